#include "io/linux/linux_runtime.h"

#include <gtest/gtest.h>
#include <liburing.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <string>

#include "base/errors.h"

static std::atomic<int> failing_submission_count = 0;

// Replaces liburing's function in this program.
int io_uring_submit(io_uring* ring) {
  return failing_submission_count-- > 0 ? -EAGAIN : io_uring_submit_and_wait(ring, 0);
}

namespace twinleaf::io {
namespace {

// Collects input until it has `expected_size` bytes or the stream closes.
struct Collector final : StreamHandler {
  size_t HandleInput(std::string_view input) override {
    if (input.size() < expected_size) return 0;
    result.set_value(std::string(input));
    return input.size();
  }
  void HandleClose(const Status&) override { closed.set_value(); }

  size_t expected_size = 0;
  std::promise<std::string> result;
  std::promise<void> closed;
};

class LinuxRuntimeTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(environment.disk->CreateDirectories(directory).ok()); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  LinuxRuntime runtime;
  Environment environment = runtime.CreateLoop("test", Runtime::Priority::kNormal);
  const std::string directory = "io_test_" + std::to_string(getpid());
  // The process id selects a loopback address, so that concurrent runs do not collide.
  const std::string address = fmt::format("127.1.{}.{}:9099", getpid() / 256 % 256, getpid() % 256);
};

TEST_F(LinuxRuntimeTest, SendsMoreThanTheSocketBuffersHold) {
  const std::string data = std::string(30 << 20, 'a') + "end";
  Collector receiver;
  Collector sender;
  receiver.expected_size = data.size();
  std::unique_ptr<Stream> accepted;
  const auto listener = environment.network->Listen(address, [&](std::unique_ptr<Socket> socket) {
    accepted = environment.network->Attach(std::move(socket));
    accepted->SetHandler(&receiver);
  });
  ASSERT_TRUE(listener.ok()) << listener.status();
  std::unique_ptr<Stream> stream = environment.network->Connect(address);
  stream->SetHandler(&sender);
  stream->GetOutputBuffer().append(data);
  runtime.Start();
  EXPECT_TRUE(receiver.result.get_future().get() == data);
  environment.loop->Post([&] { stream.reset(); });
  receiver.closed.get_future().wait();
  runtime.Stop();
}

TEST_F(LinuxRuntimeTest, DurableWriteIsReadBack) {
  // As if the kernel lacked memory at first.
  failing_submission_count = 2;
  const auto file =
      environment.disk->OpenFile(directory + "/log", Disk::OpenMode::kCreateIfMissing);
  const std::string block(kBlockSize, 'b');
  std::promise<Status> result;
  environment.loop->Post([&] {
    (*file)->WriteDurably(kBlockSize, block, *environment.loop,
                          [&](const Status& status) { result.set_value(status); });
  });
  runtime.Start();
  EXPECT_EQ(result.get_future().get(), OkStatus());
  runtime.Stop();
  EXPECT_EQ(*(*file)->Read(kBlockSize, 2 * kBlockSize), block);
}

TEST_F(LinuxRuntimeTest, ReadsAFileWithoutWritePermission) {
  const std::string path = directory + "/backup";
  ASSERT_TRUE(WriteCheckedFile(*environment.disk, path, 1, "contents").ok());
  std::filesystem::permissions(path, std::filesystem::perms::owner_read);
  EXPECT_EQ(ReadCheckedFile(*environment.disk, path, 1).value_or("error"), "contents");
}

TEST_F(LinuxRuntimeTest, FailedWriteOfACheckedFileLeavesNoTemporaryFile) {
  ASSERT_TRUE(environment.disk->CreateDirectories(directory + "/manifest").ok());
  EXPECT_FALSE(WriteCheckedFile(*environment.disk, directory + "/manifest", 1, "contents").ok());
  EXPECT_EQ(*environment.disk->ListDirectory(directory), std::vector<std::string>{"manifest"});
}

TEST_F(LinuxRuntimeTest, CheckedFileDetectsDamageAndOtherVersions) {
  Disk& disk = *environment.disk;
  const std::string path = directory + "/state";
  EXPECT_TRUE(HasErrorCode(ReadCheckedFile(disk, path, 1).status(), errors::kFileNotFound));
  ASSERT_TRUE(WriteCheckedFile(disk, path, 1, "contents").ok());
  EXPECT_EQ(*ReadCheckedFile(disk, path, 1), "contents");
  EXPECT_TRUE(HasErrorCode(ReadCheckedFile(disk, path, 2).status(), errors::kUnsupported));
  ASSERT_TRUE((*disk.OpenFile(path, Disk::OpenMode::kExisting))->Write(14, "X").ok());
  EXPECT_TRUE(HasErrorCode(ReadCheckedFile(disk, path, 1).status(), errors::kCorruption));
}

}  // namespace
}  // namespace twinleaf::io
