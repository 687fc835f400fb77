#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <list>
#include <string>
#include <thread>

#include "base/errors.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/linux_runtime.h"

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeerTimeout = 500ms;

// A stream that discards its input.
struct Connection final : StreamHandler {
  explicit Connection(std::unique_ptr<Stream> open_stream) : stream(std::move(open_stream)) {
    stream->SetHandler(this);
  }
  size_t HandleInput(std::string_view input) override { return input.size(); }
  void HandleClose(const Status&) override { is_closed = true; }

  std::unique_ptr<Stream> stream;
  bool is_closed = false;
};

// Host names are resolved only by `look_up`.
class TcpNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = *environment.network->Listen(GetAddress(kOpenPort), [this](auto socket) {
      accepted.emplace_back(environment.network->Attach(std::move(socket)));
    });
    runtime.Start();
  }
  void TearDown() override { runtime.Stop(); }

  // The process id selects a loopback address, so that concurrent runs do not collide.
  static std::string GetAddress(int port) {
    return fmt::format("127.2.{}.{}:{}", getpid() / 256 % 256, getpid() % 256, port);
  }
  static SocketAddress GetSocketAddress(int port) {
    return SocketAddress::Parse(GetAddress(port))->front();
  }

  static FileDescriptor ConnectRawSocket(int port) {
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const SocketAddress address = GetSocketAddress(port);
    EXPECT_EQ(connect(client.get(), address.data(), address.size), 0);
    return client;
  }

  static void DropIncomingPackets(const FileDescriptor& descriptor) {
    sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program = {1, &instruction};
    ASSERT_EQ(setsockopt(descriptor.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)),
              0);
  }

  // Returns a socket that owns `port` and refuses connections.
  static FileDescriptor BindRawSocket(int port) {
    FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
    const SocketAddress address = GetSocketAddress(port);
    EXPECT_EQ(bind(descriptor.get(), address.data(), address.size), 0);
    return descriptor;
  }

  template <typename Function>
  auto RunOnLoop(Function function) {
    std::packaged_task task(std::move(function));
    auto result = task.get_future();
    environment.loop->Post(std::move(task));
    return result.get();
  }

  template <typename Condition>
  bool WaitUntil(Condition condition, Duration timeout = 60s) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!RunOnLoop(condition)) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(5ms);
    }
    return true;
  }

  void Connect(const std::string& address) {
    RunOnLoop([&] { dialed.emplace_back(environment.network->Connect(address)); });
  }

  bool WaitForAccepted(size_t count) {
    return WaitUntil([&] { return accepted.size() == count; });
  }

  void SendToClient(size_t size) {
    RunOnLoop([&] { accepted.front().stream->GetOutputBuffer().append(size, 'x'); });
  }

  static constexpr int kOpenPort = 15990;
  static constexpr int kClosedPort = 15991;
  static constexpr int kSilentPort = 15992;

  NameResolver::LookupFunction look_up;
  std::atomic<int> lookup_count = 0;
  LinuxRuntime runtime{{kPeerTimeout, [this](const std::string& address) {
                          ++lookup_count;
                          return look_up(address);
                        }}};
  Environment environment = runtime.CreateLoop("test", Runtime::Priority::kNormal);
  std::unique_ptr<Listener> listener;
  std::list<Connection> accepted;
  std::list<Connection> dialed;
};

TEST_F(TcpNetworkTest, SkipsAddressesThatRefuseOrDoNotAnswer) {
  const FileDescriptor refusing = BindRawSocket(kClosedPort);
  const FileDescriptor silent = BindRawSocket(kSilentPort);
  ASSERT_EQ(listen(silent.get(), 1), 0);
  DropIncomingPackets(silent);
  look_up = [](const std::string&) {
    return std::vector{GetSocketAddress(kClosedPort), GetSocketAddress(kSilentPort),
                       GetSocketAddress(kOpenPort)};
  };
  Connect("node.test:1");
  EXPECT_TRUE(WaitForAccepted(1));
}

TEST_F(TcpNetworkTest, ClosesTheStreamIfAllAddressesRefuse) {
  const FileDescriptor refusing = BindRawSocket(kClosedPort);
  look_up = [](const std::string&) { return std::vector(2, GetSocketAddress(kClosedPort)); };
  Connect("node.test:1");
  EXPECT_TRUE(WaitUntil([&] { return dialed.front().is_closed; }));
}

TEST_F(TcpNetworkTest, BlockedLookupDelaysNeitherWorkersNorOtherNames) {
  std::promise<void> timeout;
  look_up = [expired =
                 timeout.get_future().share()](const std::string& address) -> NameResolver::Result {
    if (address == "live.test:1") return std::vector{GetSocketAddress(kOpenPort)};
    expired.wait();
    return MakeError(errors::kNetwork, "timeout");
  };
  for (int i = 0; i < 300; ++i) Connect("dead.test:1");
  environment.workers->Submit([this] { Connect("live.test:1"); });
  EXPECT_TRUE(WaitForAccepted(1));
  timeout.set_value();
  EXPECT_TRUE(
      WaitUntil([&] { return std::ranges::count(dialed, true, &Connection::is_closed) == 300; }));
  EXPECT_EQ(lookup_count, 2);
}

TEST_F(TcpNetworkTest, KeepsAddressesWhileLookupsFail) {
  look_up = [this](const std::string&) -> NameResolver::Result {
    if (lookup_count == 1) return std::vector{GetSocketAddress(kOpenPort)};
    return MakeError(errors::kNetwork, "timeout");
  };
  for (size_t count = 1; lookup_count < 3; ++count) {
    Connect("node.test:1");
    ASSERT_TRUE(WaitForAccepted(count));
    std::this_thread::sleep_for(100ms);
  }
}

TEST_F(TcpNetworkTest, FollowsANameToItsNewAddress) {
  const FileDescriptor refusing = BindRawSocket(kClosedPort);
  look_up = [this](const std::string&) {
    return std::vector{GetSocketAddress(lookup_count == 1 ? kClosedPort : kOpenPort)};
  };
  EXPECT_TRUE(WaitUntil([&] {
    dialed.emplace_back(environment.network->Connect("node.test:1"));
    return !accepted.empty();
  }));
}

TEST_F(TcpNetworkTest, ClosesTheStreamOfAVanishedPeerWithUnacknowledgedOutput) {
  const FileDescriptor client = ConnectRawSocket(kOpenPort);
  ASSERT_TRUE(WaitForAccepted(1));
  DropIncomingPackets(client);
  SendToClient(1);
  EXPECT_TRUE(WaitUntil([&] { return accepted.front().is_closed; }));
}

TEST_F(TcpNetworkTest, KeepsAPeerThatDoesNotReadUntilItVanishes) {
  const FileDescriptor client = ConnectRawSocket(kOpenPort);
  ASSERT_TRUE(WaitForAccepted(1));
  SendToClient(size_t{30} << 20);
  const auto is_closed = [&] { return accepted.front().is_closed; };
  EXPECT_FALSE(WaitUntil(is_closed, 3 * kPeerTimeout));
  DropIncomingPackets(client);
  EXPECT_TRUE(WaitUntil(is_closed));
}

}  // namespace
}  // namespace twinleaf::io
