// Child processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::process {

inline constexpr int kSignalledBase = 128;

/// A running program. It has its own process group, so that Ctrl-C reaches only the parent, which can then stop its
/// children in order. The kernel kills it when the *thread* that started it ends, so start it from one that lasts.
class Child {
 public:
  /// `argv[0]` is a path. Output and errors are appended to `log`, or go where the parent's do if that is empty.
  /// Throws Error if the program cannot be started.
  explicit Child(std::vector<std::string> argv, const std::filesystem::path& log = {});
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  Child(Child&& other) noexcept;
  Child& operator=(Child&& other) noexcept;
  /// Kills it, if it still runs.
  ~Child();

  [[nodiscard]] pid_t pid() const { return pid_; }
  /// Does nothing once it has been seen to end.
  void signal(int number) const;
  /// Waits up to `limit` for its end. Returns the exit status, or kSignalledBase plus the signal, or nothing.
  std::optional<int> wait(Duration limit = {});
  /// SIGKILL, and waits for its end.
  void kill();

 private:
  [[nodiscard]] bool running() const { return pid_ > 0 && !status_; }
  void reap(int flags);

  pid_t pid_ = -1;
  std::optional<int> status_;
};

/// Sends SIGTERM to all, waking paused ones, and kills those that have not ended within `grace`.
void stop_all(std::span<Child* const> children, Duration grace);

/// The path of the running program.
std::filesystem::path own_program();

}  // namespace tallycast::process
