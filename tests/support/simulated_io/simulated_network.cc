#include "tests/support/simulated_io/simulated_network.h"

#include <algorithm>

#include "base/errors.h"
#include "io/buffered_stream.h"

namespace twinleaf::simulated_io {
namespace {

// The bytes that socket buffers would hold.
constexpr size_t kWindowSize = size_t{256} << 10;

std::string GetHost(const std::string& address) { return address.substr(0, address.rfind(':')); }

void ChargeMessages(size_t message_count, size_t byte_count) {
  ChargeServiceTime(&ServiceTimes::message, message_count);
  ChargeServiceTime(&ServiceTimes::byte, byte_count);
}

}  // namespace

// One direction of a connection.
struct Fabric::Pipe {
  size_t GetUnreadSize() const { return unpublished_size + in_flight.size() + arrived.size(); }

  std::string source_host;
  std::string target_host;
  size_t unpublished_size = 0;  // Sent by a thread whose time is ahead.
  std::string in_flight;
  std::string arrived;
  size_t in_flight_message_count = 0;
  size_t arrived_message_count = 0;
  bool is_closed_by_writer = false;
  bool has_close_arrived = false;
  bool is_scheduled = false;
  bool is_stalled = false;
  PipeStream* reader = nullptr;
  PipeStream* writer = nullptr;
  // Set until the connection request has reached `listen_address`.
  std::shared_ptr<Pipe> unaccepted_reverse;
  std::string listen_address;
};

// One end of a connection.
class Fabric::PipeSocket final : public io::Socket {
 public:
  PipeSocket(Fabric* owner, std::shared_ptr<Pipe> input_pipe, std::shared_ptr<Pipe> output_pipe)
      : fabric(owner), input(std::move(input_pipe)), output(std::move(output_pipe)) {}
  ~PipeSocket() override {
    fabric->scheduler_->Publish([owner = fabric, pipe = output] {
      pipe->is_closed_by_writer = true;
      owner->ScheduleTransmission(pipe);
    });
  }

  Fabric* fabric;
  std::shared_ptr<Pipe> input;
  std::shared_ptr<Pipe> output;
};

class Fabric::PipeStream final : public io::BufferedStream {
 public:
  PipeStream(SimulatedLoop* loop, std::unique_ptr<PipeSocket> socket)
      : BufferedStream(loop, {}), loop_(loop), socket_(std::move(socket)) {
    socket_->input->reader = socket_->output->writer = this;
    NotifyReadable();
  }

  ~PipeStream() override {
    if (!socket_) return;
    if (!loop_->is_halted()) SendOutput();
    socket_->input->reader = socket_->output->writer = nullptr;
  }

  std::unique_ptr<io::Socket> ReleaseSocket() {
    socket_->input->reader = socket_->output->writer = nullptr;
    socket_->input->arrived.insert(0, TakeUnconsumedInput());
    return std::move(socket_);
  }

  // Each call counts as one message.
  std::string& GetOutputBuffer() override {
    ++output_message_count_;
    if (!std::exchange(is_send_scheduled_, true)) {
      loop_->DeferSend(BindWeakly<PipeStream, &PipeStream::SendOutput>());
    }
    return output_;
  }

  size_t GetPendingOutputSize() const override {
    return output_.size() + std::max(socket_->output->GetUnreadSize(), kWindowSize) - kWindowSize;
  }

  std::string GetPeerAddress() const override { return socket_->output->target_host + ":1"; }

  void NotifyReadable() { loop_->Post(BindWeakly<PipeStream, &PipeStream::ReceiveInput>()); }

  void NotifyWritable() {
    if (is_drain_awaited_ && socket_->output->GetUnreadSize() <= kWindowSize) {
      is_drain_awaited_ = false;
      ScheduleOutputDrained();
    }
  }

 private:
  bool HasWithheldInput() const override { return !socket_->input->arrived.empty(); }
  void DeliverWithheldInput() override { ReceiveInput(); }

  void ReceiveInput() {
    const std::shared_ptr<Pipe> pipe = socket_->input;
    if (is_accepting_input() && !pipe->arrived.empty()) {
      const std::string input = std::exchange(pipe->arrived, {});
      ChargeMessages(std::exchange(pipe->arrived_message_count, 0), input.size());
      if (pipe->writer != nullptr) pipe->writer->NotifyWritable();
      if (!DeliverInput(input)) return;
    }
    if (pipe->has_close_arrived) {
      DeliverClose(MakeError(errors::kNetwork, "the peer closed the connection"));
    }
  }

  void SendOutput() {
    is_send_scheduled_ = false;
    if (output_.empty()) return;
    if (output_.size() > kDrainReportSize) is_drain_awaited_ = true;
    if (SendFilter& filter = socket_->fabric->send_filter_) filter(output_);
    const size_t message_count = std::exchange(output_message_count_, 0);
    ChargeMessages(message_count, output_.size());
    socket_->output->unpublished_size += output_.size();
    socket_->fabric->scheduler_->Publish([fabric = socket_->fabric, pipe = socket_->output,
                                          bytes = std::exchange(output_, {}), message_count] {
      pipe->unpublished_size -= bytes.size();
      if (!pipe->is_closed_by_writer) pipe->in_flight.append(bytes);
      pipe->in_flight_message_count += message_count;
      fabric->ScheduleTransmission(pipe);
    });
    if (GetPendingOutputSize() > 0) is_drain_awaited_ = true;
    NotifyWritable();
  }

  SimulatedLoop* loop_;
  std::unique_ptr<PipeSocket> socket_;
  std::string output_;
  size_t output_message_count_ = 0;
  bool is_send_scheduled_ = false;
  bool is_drain_awaited_ = false;
};

class Fabric::PipeListener final : public io::Listener {
 public:
  PipeListener(Fabric* fabric, std::string address, SimulatedLoop* loop,
               io::Network::AcceptCallback callback)
      : fabric_(fabric), address_(std::move(address)), loop_(loop), callback_(std::move(callback)) {
    fabric_->listeners_[address_] = this;
  }
  ~PipeListener() override { fabric_->listeners_.erase(address_); }

  void Accept(std::unique_ptr<io::Socket> socket) {
    if (loop_->is_halted()) return;
    loop_->Post([self = weak_factory_.GetPointer(), socket = std::move(socket)]() mutable {
      if (self) self->callback_(std::move(socket));
    });
  }

 private:
  Fabric* fabric_;
  std::string address_;
  SimulatedLoop* loop_;
  io::Network::AcceptCallback callback_;
  WeakPointerFactory<PipeListener> weak_factory_{this};
};

class Fabric::LoopNetwork final : public io::Network {
 public:
  LoopNetwork(Fabric* fabric, std::string host, SimulatedLoop* loop)
      : fabric_(fabric), host_(std::move(host)), loop_(loop) {}

  StatusOr<std::unique_ptr<io::Listener>> Listen(const std::string& address,
                                                 AcceptCallback callback) override {
    if (GetHost(address) != host_ || fabric_->listeners_.contains(address)) {
      return MakeError(errors::kNetwork, "host {} cannot listen on {}", host_, address);
    }
    return std::make_unique<PipeListener>(fabric_, address, loop_, std::move(callback));
  }

  std::unique_ptr<io::Stream> Connect(const std::string& address) override {
    const std::shared_ptr<Pipe> output = CreatePipe(host_, GetHost(address));
    const std::shared_ptr<Pipe> input = CreatePipe(GetHost(address), host_);
    output->listen_address = address;
    output->unaccepted_reverse = input;
    fabric_->ScheduleTransmission(output);
    return Attach(std::make_unique<PipeSocket>(fabric_, input, output));
  }

  std::unique_ptr<io::Stream> Attach(std::unique_ptr<io::Socket> socket) override {
    return std::make_unique<PipeStream>(
        loop_, std::unique_ptr<PipeSocket>(static_cast<PipeSocket*>(socket.release())));
  }

  std::unique_ptr<io::Socket> Detach(std::unique_ptr<io::Stream> stream) override {
    return static_cast<PipeStream&>(*stream).ReleaseSocket();
  }

 private:
  std::shared_ptr<Pipe> CreatePipe(const std::string& source_host, const std::string& target_host) {
    auto pipe = std::make_shared<Pipe>(Pipe{source_host, target_host});
    auto& pipes = fabric_->pipes_[{source_host, target_host}];
    std::erase_if(pipes, [](const std::weak_ptr<Pipe>& entry) { return entry.expired(); });
    pipes.push_back(pipe);
    return pipe;
  }

  Fabric* fabric_;
  std::string host_;
  SimulatedLoop* loop_;
};

void Fabric::SetBlocked(const std::string& source_host, const std::string& target_host,
                        bool is_blocked) {
  if (is_blocked) {
    blocked_directions_.emplace(source_host, target_host);
  } else {
    blocked_directions_.erase({source_host, target_host});
    RetryHeldPipes();
  }
}

void Fabric::SetIsolated(const std::string& host, bool is_isolated) {
  if (is_isolated) {
    isolated_hosts_.insert(host);
  } else {
    isolated_hosts_.erase(host);
    RetryHeldPipes();
  }
}

void Fabric::Heal() {
  blocked_directions_.clear();
  isolated_hosts_.clear();
  RetryHeldPipes();
}

void Fabric::BreakConnections(const std::string& first_host, const std::string& second_host) {
  for (const auto& hosts :
       {std::pair(first_host, second_host), std::pair(second_host, first_host)}) {
    for (const std::weak_ptr<Pipe>& entry : pipes_[hosts]) {
      const std::shared_ptr<Pipe> pipe = entry.lock();
      if (!pipe) continue;
      pipe->in_flight.resize(scheduler_->random()() % (pipe->in_flight.size() + 1));
      pipe->is_closed_by_writer = true;
      ScheduleTransmission(pipe);
    }
  }
}

void Fabric::StallConnections(const std::string& source_host, const std::string& target_host) {
  for (const std::weak_ptr<Pipe>& entry : pipes_[{source_host, target_host}]) {
    if (const std::shared_ptr<Pipe> pipe = entry.lock()) pipe->is_stalled = true;
  }
}

void Fabric::SetLatency(Duration minimum, Duration maximum) {
  min_latency_ = minimum;
  max_latency_ = maximum;
}

void Fabric::SetPowered(const std::string& host, bool is_powered) {
  if (!is_powered) {
    unpowered_hosts_.insert(host);
  } else if (unpowered_hosts_.erase(host) > 0) {
    RetryHeldPipes();
  }
}

std::unique_ptr<io::Network> Fabric::CreateNetwork(const std::string& host, SimulatedLoop* loop) {
  return std::make_unique<LoopNetwork>(this, host, loop);
}

bool Fabric::IsReachable(const std::string& source_host, const std::string& target_host) const {
  const auto is_connected = [this](const std::string& host) {
    return !isolated_hosts_.contains(host) && !unpowered_hosts_.contains(host);
  };
  return source_host == target_host ||
         (is_connected(source_host) && is_connected(target_host) &&
          (blocked_directions_.empty() ||
           !blocked_directions_.contains({source_host, target_host})));
}

void Fabric::ScheduleTransmission(const std::shared_ptr<Pipe>& pipe) {
  if (std::exchange(pipe->is_scheduled, true)) return;
  scheduler_->Schedule(scheduler_->DrawDuration(min_latency_, max_latency_),
                       [this, pipe] { Transmit(pipe); });
}

void Fabric::Transmit(const std::shared_ptr<Pipe>& pipe) {
  pipe->is_stalled |=
      pipe->in_flight.size() > 1500 && (small_packet_hosts_.contains(pipe->source_host) ||
                                        small_packet_hosts_.contains(pipe->target_host));
  if (pipe->is_stalled) return;
  const bool is_connecting = pipe->unaccepted_reverse != nullptr;
  if (!IsReachable(pipe->source_host, pipe->target_host) ||
      (is_connecting && !IsReachable(pipe->target_host, pipe->source_host))) {
    // An abandoned connection request is not sent again.
    if (!is_connecting || !pipe->is_closed_by_writer) held_pipes_.push_back(pipe);
    return;
  }
  pipe->is_scheduled = false;
  if (is_connecting) Establish(pipe);
  transmitted_sizes_[pipe->source_host] += pipe->in_flight.size();
  pipe->arrived.append(std::exchange(pipe->in_flight, {}));
  pipe->arrived_message_count += std::exchange(pipe->in_flight_message_count, 0);
  pipe->has_close_arrived = pipe->is_closed_by_writer;
  if (pipe->reader != nullptr) pipe->reader->NotifyReadable();
}

void Fabric::Establish(const std::shared_ptr<Pipe>& pipe) {
  // Without a listener the socket is destroyed, which refuses the connection.
  auto socket = std::make_unique<PipeSocket>(this, pipe, std::move(pipe->unaccepted_reverse));
  if (const auto listener = listeners_.find(pipe->listen_address); listener != listeners_.end()) {
    listener->second->Accept(std::move(socket));
  }
}

void Fabric::RetryHeldPipes() {
  for (const std::shared_ptr<Pipe>& pipe : std::exchange(held_pipes_, {})) {
    pipe->is_scheduled = false;
    ScheduleTransmission(pipe);
  }
}

}  // namespace twinleaf::simulated_io
