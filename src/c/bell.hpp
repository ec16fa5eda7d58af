// The descriptor that a C program polls.
#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "runtime/os/descriptor.hpp"

namespace tallycast::c {

/// Only the first ring, and the answer to it, make a system call.
class Bell {
 public:
  Bell() { descriptor_.close_on_fork(); }

  [[nodiscard]] int fd() const { return descriptor_.fd(); }
  /// Call after leaving the news.
  void ring() {
    if (!is_claimed_.exchange(true)) {
      eventfd_write(fd(), 1);
    }
  }
  /// Call before looking for news. False if there is none, or if the descriptor is only about to show it.
  bool answer() {
    eventfd_t rings = 0;
    return is_claimed_ && eventfd_read(fd(), &rings) == 0 && is_claimed_.exchange(false);
  }

 private:
  Descriptor descriptor_{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")};
  std::atomic<bool> is_claimed_{false};
};

}  // namespace tallycast::c
