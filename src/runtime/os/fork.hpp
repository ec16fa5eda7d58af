// What the library does in the child of a fork().
#pragma once

#include <functional>
#include <list>

namespace tallycast {

/// While it lives, a fork() calls `in_child` in the child before it returns there. That process has only one thread, so
/// `in_child` must take no lock. It is not called again in that child's own children.
class OnFork {
 public:
  explicit OnFork(std::function<void()> in_child);
  OnFork(const OnFork&) = delete;
  OnFork& operator=(const OnFork&) = delete;
  OnFork(OnFork&&) = delete;
  OnFork& operator=(OnFork&&) = delete;
  ~OnFork();

  /// Calls `instead`. Every child either finds that done, or calls `in_child`.
  void cancel(const std::function<void()>& instead);
  /// It has been neither cancelled nor called.
  [[nodiscard]] bool is_pending() const { return *in_child_ != nullptr; }

 private:
  std::list<std::function<void()>>::iterator in_child_;
};

}  // namespace tallycast
