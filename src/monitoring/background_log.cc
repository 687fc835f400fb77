#include "monitoring/background_log.h"

#include <absl/strings/str_replace.h>
#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <chrono>
#include <future>
#include <memory>
#include <string>
#include <utility>

#include "io/linux/thread_pool.h"

namespace twinleaf::monitoring {
namespace {

using spdlog::details::log_msg;
using spdlog::details::log_msg_buffer;

constexpr size_t kMaxBacklogSize = size_t{1} << 20;
constexpr auto kFlushTimeout = std::chrono::seconds(2);

// spdlog's asynchronous logger cannot wait for a flush, so it would lose the cause of a crash.
class BackgroundSink final : public spdlog::sinks::sink {
 public:
  explicit BackgroundSink(spdlog::sink_ptr target) : target_(std::move(target)) {}

  void log(const log_msg& message) override {
    if (backlog_size_ > kMaxBacklogSize) {
      ++dropped_count_;
      return;
    }
    backlog_size_ += GetSize(message);
    writer_.Submit([this, copy = log_msg_buffer(message)] { WriteMessage(copy); });
  }

  void flush() override {
    std::packaged_task<void()> task([this] { target_->flush(); });
    const std::future<void> completion = task.get_future();
    writer_.Submit(std::move(task));
    completion.wait_for(kFlushTimeout);
  }

  void set_pattern(const std::string& pattern) override { target_->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    target_->set_formatter(std::move(formatter));
  }

 private:
  static size_t GetSize(const log_msg& message) {
    return sizeof(log_msg_buffer) + message.payload.size();
  }

  void WriteMessage(const log_msg& message) {
    // Names and error messages must not start a line of their own. A crash report is kept.
    const std::string text = absl::StrReplaceAll({message.payload.data(), message.payload.size()},
                                                 {{"\n", "\\n"}, {"\r", "\\r"}});
    log_msg line = message;
    if (message.level != spdlog::level::critical) line.payload = text;
    target_->log(line);
    backlog_size_ -= GetSize(message);
    if (backlog_size_ == 0 && dropped_count_ > 0) {
      spdlog::warn("the log's output was blocked, and {} messages were dropped",
                   dropped_count_.exchange(0));
    }
  }

  const spdlog::sink_ptr target_;
  std::atomic<size_t> backlog_size_ = 0;
  std::atomic<size_t> dropped_count_ = 0;
  io::ThreadPool writer_{1, "logger"};
};

}  // namespace

void EnableBackgroundLog() {
  spdlog::sink_ptr& sink = spdlog::default_logger()->sinks().front();
  // It is never destroyed, because its thread can be blocked at the exit.
  sink = spdlog::sink_ptr(new BackgroundSink(sink), [](const BackgroundSink*) {});
}

}  // namespace twinleaf::monitoring
