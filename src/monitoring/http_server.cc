#include "monitoring/http_server.h"

#include <absl/strings/numbers.h>
#include <httplib.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "monitoring/metrics.h"
#include "monitoring/phase_report.h"
#include "monitoring/status_page.h"
#include "monitoring/status_report.h"

namespace twinleaf::monitoring {
namespace {

constexpr size_t kThreadCount = 4;
constexpr size_t kMaxConnectionCount = 16;
constexpr Duration kLoopTimeout = std::chrono::seconds(3);
// However many pages are open, the other nodes are asked no more often than this.
constexpr Duration kStatusLifetime = std::chrono::milliseconds(500);
constexpr size_t kMaxRequestSize = size_t{16} << 10;
constexpr Duration kRequestTimeout = std::chrono::seconds(1);
constexpr int kMethodNotAllowed = 405;
constexpr int kServiceUnavailable = 503;

void Refuse(httplib::Response& response, const std::string& reason) {
  response.status = kServiceUnavailable;
  response.set_content(reason + "\n", "text/plain");
}

void SendJson(httplib::Response& response, const nlohmann::json& report) {
  response.set_content(report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                       "application/json");
}

// Blocks the listener while it is full, so that further connections take no file descriptors.
class BoundedThreadPool final : public httplib::ThreadPool {
 public:
  BoundedThreadPool() : ThreadPool(kThreadCount) {}

  void enqueue(std::function<void()> task) override {
    std::unique_lock lock(count_mutex_);
    count_decreased_.wait(lock, [this] { return task_count_ < kMaxConnectionCount; });
    ++task_count_;
    ThreadPool::enqueue([this, task = std::move(task)] {
      task();
      const std::lock_guard count_lock(count_mutex_);
      --task_count_;
      count_decreased_.notify_one();
    });
  }

 private:
  std::mutex count_mutex_;
  std::condition_variable count_decreased_;
  size_t task_count_ = 0;
};

// Returns the time since the handshake of `socket`, on which nothing has been sent.
Duration GetConnectionAge(socket_t socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_sent);
}

// Fails once a request has exceeded kMaxRequestSize or kRequestTimeout. The timeout includes the
// wait for a thread, so the delays that slow clients cause for a health check do not add up.
class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(httplib::Stream* stream) : stream_(stream) {}

  ssize_t read(char* buffer, size_t size) override {
    const int64_t timeout_ms =
        (deadline_ - std::chrono::steady_clock::now()) / std::chrono::milliseconds(1);
    pollfd input{.fd = socket(), .events = POLLIN};
    if (remaining_size_ == 0 || poll(&input, 1, std::max<int>(timeout_ms, 0)) <= 0) return -1;
    const ssize_t read_size = recv(socket(), buffer, std::min(size, remaining_size_), MSG_DONTWAIT);
    remaining_size_ -= std::max<ssize_t>(read_size, 0);
    return read_size;
  }
  ssize_t write(const char* data, size_t size) override { return stream_->write(data, size); }
  bool is_readable() const override { return stream_->is_readable(); }
  bool is_writable() const override { return stream_->is_writable(); }
  void get_remote_ip_and_port(std::string& ip, int& port) const override {
    stream_->get_remote_ip_and_port(ip, port);
  }
  void get_local_ip_and_port(std::string& ip, int& port) const override {
    stream_->get_local_ip_and_port(ip, port);
  }
  socket_t socket() const override { return stream_->socket(); }

 private:
  httplib::Stream* stream_;
  size_t remaining_size_ = kMaxRequestSize;
  std::chrono::steady_clock::time_point deadline_ =
      std::chrono::steady_clock::now() + kRequestTimeout - GetConnectionAge(stream_->socket());
};

// Serves one small request on each connection. The library bounds neither the headers, nor a body
// after its decompression, nor the copies of a response that a Range header asks for.
class BoundedServer final : public httplib::Server {
 public:
  BoundedServer() {
    // This runs before the body is read.
    set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
      if (request.method == "GET" || request.method == "HEAD") return HandlerResponse::Unhandled;
      response.status = kMethodNotAllowed;
      return HandlerResponse::Handled;
    });
  }

 private:
  bool process_and_close_socket(socket_t socket) override {
    const bool is_served = httplib::detail::process_client_socket(
        socket, read_timeout_sec_, 0, write_timeout_sec_, 0, [this](httplib::Stream& stream) {
          BoundedStream bounded_stream(&stream);
          bool is_closed = false;
          return process_request(bounded_stream, /*close_connection=*/true, is_closed,
                                 [](httplib::Request& request) { request.ranges.clear(); });
        });
    shutdown(socket, SHUT_RDWR);
    httplib::detail::close_socket(socket);
    return is_served;
  }
};

class ThreadedHttpServer final : public HttpServer {
 public:
  explicit ThreadedHttpServer(const NodeSources& sources)
      : sources_(sources), node_id_(sources.control->GetNodeId()) {
    server_.new_task_queue = [] { return new BoundedThreadPool; };
    // The library's default, SO_REUSEPORT, would let two nodes share a port unnoticed.
    server_.set_socket_options([this](int socket) {
      socket_ = socket;
      const int is_enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
    server_.set_read_timeout(1);
    server_.set_default_headers({{"Cache-Control", "no-store"},
                                 {"Content-Security-Policy", "default-src 'self'; img-src data:"},
                                 {"X-Content-Type-Options", "nosniff"}});
    AddRoute("/health/live", &ThreadedHttpServer::ServeLiveness);
    AddRoute("/health/ready", &ThreadedHttpServer::ServeReadiness);
    AddRoute("/metrics", &ThreadedHttpServer::ServeMetrics);
    if (sources.aggregator == nullptr) return;
    AddRoute("/status\\.json", &ThreadedHttpServer::ServeStatus);
    AddRoute("/phases\\.json", &ThreadedHttpServer::ServePhases);
    AddFile("/", kStatusPageHtml, "text/html; charset=utf-8");
    AddFile("/status_page\\.css", kStatusPageStyle, "text/css");
    AddFile("/status_page\\.js", kStatusPageScript, "text/javascript");
  }

  ~ThreadedHttpServer() override {
    server_.stop();
    if (listener_.joinable()) listener_.join();
  }

  void FailReadinessCheck() override { is_stopping_ = true; }
  bool HasReportedReadiness() const override { return has_reported_readiness_; }

  Status Listen(const std::string& address) {
    const size_t colon = address.rfind(':');
    std::string host = address.substr(0, colon);
    std::erase_if(host, [](char character) { return character == '[' || character == ']'; });
    int port = 0;
    if (!absl::SimpleAtoi(address.substr(colon + 1), &port) || !server_.bind_to_port(host, port)) {
      return MakeSystemError(errno, fmt::format("cannot listen for HTTP on {}", address));
    }
    // The library's backlog of 5 would drop the health checks of several load balancers.
    listen(socket_, SOMAXCONN);
    listener_ = std::thread([this] { server_.listen_after_bind(); });
    return OkStatus();
  }

 private:
  void AddRoute(const std::string& pattern, void (ThreadedHttpServer::*serve)(httplib::Response&)) {
    server_.Get(pattern, [this, serve](const httplib::Request&, httplib::Response& response) {
      (this->*serve)(response);
    });
  }

  void AddFile(const std::string& pattern, const char* contents, const char* type) {
    server_.Get(pattern, [contents, type](const httplib::Request&, httplib::Response& response) {
      response.set_content(contents, type);
    });
  }

  // Runs `start` on the control loop with a callback. Returns nothing if that is not called in
  // time.
  template <typename Result, typename Start>
  std::optional<Result> AskControlLoop(Start start) {
    const auto promise = std::make_shared<std::promise<Result>>();
    std::future<Result> future = promise->get_future();
    sources_.environment.loop->Post([promise, start] {
      start([promise](Result result) { promise->set_value(std::move(result)); });
    });
    if (future.wait_for(kLoopTimeout) != std::future_status::ready) return std::nullopt;
    return future.get();
  }

  std::optional<topology::ClusterMapPointer> FetchMap() {
    return AskControlLoop<topology::ClusterMapPointer>(
        [control = sources_.control](const auto& callback) { callback(control->GetMap()); });
  }

  std::optional<topology::ClusterStatus> FetchClusterStatus(MonotonicTime* sample_time) {
    const std::lock_guard lock(mutex_);
    if (!status_ || sources_.environment.clock->GetMonotonicTime() > status_expiry_time_) {
      status_time_ = sources_.environment.clock->GetMonotonicTime();
      status_ = AskControlLoop<topology::ClusterStatus>(
          [control = sources_.control](const auto& callback) {
            control->QueryClusterStatus(callback);
          });
      status_expiry_time_ = sources_.environment.clock->GetMonotonicTime() + kStatusLifetime;
    }
    *sample_time = status_time_;
    return status_;
  }

  bool IsCutOff() {
    const std::optional<bool> has_master = AskControlLoop<bool>(
        [control = sources_.control](const auto& callback) { callback(control->HasMaster()); });
    if (has_master.value_or(false)) return false;
    MonotonicTime sample_time;
    const std::optional<topology::ClusterStatus> status = FetchClusterStatus(&sample_time);
    return status && status->loads.empty();
  }

  void ServeLiveness(httplib::Response& response) {
    if (!FetchMap()) return Refuse(response, "the control loop does not respond");
    response.set_content("live\n", "text/plain");
  }

  // An aggregator is ready without a master and with unavailable partitions, since every other
  // aggregator would be no better. One that is cut off gets no map that declares it down.
  void ServeReadiness(httplib::Response& response) {
    const std::optional<topology::ClusterMapPointer> map = FetchMap();
    if (!map) return Refuse(response, "the control loop does not respond");
    const auto& nodes = (*map)->state().nodes();
    const auto node = std::find_if(nodes.begin(), nodes.end(), [&](const topology::Node& other) {
      return other.id() == node_id_;
    });
    if (node == nodes.end()) return Refuse(response, "the node has not joined its cluster");
    if (is_stopping_ || node->is_stopping()) return Refuse(response, "the node is stopping");
    if (node->is_degraded()) return Refuse(response, "the master has declared the node degraded");
    if (node->is_down()) return Refuse(response, "the master has declared the node down");
    if (sources_.aggregator != nullptr && IsCutOff()) {
      return Refuse(response, "the node reaches neither a master nor a leaf");
    }
    has_reported_readiness_ = true;
    response.set_content("ready\n", "text/plain");
  }

  void ServeMetrics(httplib::Response& response) {
    const std::optional<topology::ClusterMapPointer> map = FetchMap();
    if (!map) return Refuse(response, "the control loop does not respond");
    MetricSet metrics;
    metrics.AddNodeMetrics(**map);
    if (!sources_.archivers.empty()) metrics.AddArchiveMetrics(sources_.archivers);
    if (sources_.aggregator != nullptr) {
      metrics.AddServerMetrics(sources_.aggregator->GetStatistics());
      metrics.AddPhaseMetrics(*sources_.aggregator->GetPhaseHistograms(),
                              sources_.aggregator->GetLatencyHistory().ListSlowLeaves());
      MonotonicTime sample_time;
      // The zeros of an aggregator that has not joined would mask the figures of the others.
      const auto status = FetchClusterStatus(&sample_time);
      if (status && status->map->FindNode(node_id_) != nullptr) {
        metrics.AddClusterMetrics(*status);
        if (status->master_id == node_id_) metrics.AddLeafMetrics(*status);
      }
    }
    response.set_content(metrics.Serialize(), "text/plain; version=0.0.4");
  }

  void ServeStatus(httplib::Response& response) {
    MonotonicTime sample_time;
    const std::optional<topology::ClusterStatus> status = FetchClusterStatus(&sample_time);
    if (!status) return Refuse(response, "the control loop does not respond");
    nlohmann::json report = BuildStatusReport(*status, sample_time);
    report["latency"] = BuildLatencyReport(sources_.aggregator->GetLatencyHistory(),
                                           sources_.environment.clock->GetMonotonicTime());
    SendJson(response, report);
  }

  void ServePhases(httplib::Response& response) {
    const std::optional<topology::ClusterMapPointer> map = FetchMap();
    if (!map) return Refuse(response, "the control loop does not respond");
    SendJson(response, BuildPhaseReport(*sources_.aggregator, **map));
  }

  NodeSources sources_;
  NodeId node_id_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_reported_readiness_ = false;
  std::mutex mutex_;
  std::optional<topology::ClusterStatus> status_;
  MonotonicTime status_time_;
  MonotonicTime status_expiry_time_;
  BoundedServer server_;
  int socket_ = -1;  // Owned by `server_`.
  std::thread listener_;
};

}  // namespace

StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(const std::string& address,
                                                        const NodeSources& sources) {
  auto server = std::make_unique<ThreadedHttpServer>(sources);
  TL_RETURN_IF_ERROR(server->Listen(address));
  return server;
}

}  // namespace twinleaf::monitoring
