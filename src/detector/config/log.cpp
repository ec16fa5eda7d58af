#include "detector/config/log.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostWaitingLines = 1000;
constexpr auto kPatience = std::chrono::seconds(1);

bool write_all(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(STDERR_FILENO, text.data(), text.size()));
    if (written <= 0) {
      return false;
    }
    text.remove_prefix(static_cast<std::size_t>(written));
  }
  return true;
}

/// Never destroyed, since its thread may be stuck in a write when the process ends.
class Writer {
 public:
  Writer() {
    std::thread([this] { run(); }).detach();
  }

  void add(std::string line) {
    std::unique_lock lock(mutex_);
    if (lines_.size() >= kMostWaitingLines) {
      ++lost_;
      return;
    }
    lines_.push_back(std::move(line));
    changed_.notify_all();
    is_stalled_ = is_stalled_ || !changed_.wait_for(lock, kPatience, [this] { return lines_.empty(); });
  }

 private:
  [[noreturn]] void run() {
    // A reader that has gone, or a file at its limit, must not end the node.
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [this] { return !lines_.empty(); });
      const std::size_t lost = std::exchange(lost_, 0);
      const std::string text =
          (lost == 0 ? "" : fmt::format("\n{} lines of this log are lost\n", lost)) + lines_.front();
      lock.unlock();
      const bool written = write_all(text);
      lock.lock();
      lost_ += written ? 0 : lost + 1;
      lines_.pop_front();
      is_stalled_ = is_stalled_ && !lines_.empty();
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  /// The first is being written.
  std::deque<std::string> lines_;
  std::size_t lost_ = 0;
  bool is_stalled_ = false;
};

}  // namespace

void log(NodeName node, std::string_view text) {
  static Writer& writer = *new Writer;  // NOLINT(cppcoreguidelines-owning-memory): see Writer.
  writer.add(fmt::format("{:%FT%TZ} {}: {}\n", fmt::gmtime(std::time(nullptr)), node.to_string(), text));
}

}  // namespace tallycast::detector
