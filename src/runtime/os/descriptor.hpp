// Owning a file descriptor, and turning a failed system call into an Error.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <memory>
#include <string>
#include <system_error>
#include <utility>

#include "runtime/os/fork.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// Passes on a result that is not negative, and otherwise throws Error with `what` and the reason in errno.
template <typename Result>
Result checked(Result result, const std::string& what) {
  if (result < 0) {
    throw Error(what + ": " + std::generic_category().message(errno));
  }
  return result;
}

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)), on_fork_(std::move(other.on_fork_)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    std::swap(on_fork_, other.on_fork_);
    return *this;
  }
  ~Descriptor() {
    const bool is_open = fd_ >= 0 && (!on_fork_ || on_fork_->is_pending());
    // Once it is closed, its number may be that of another file.
    on_fork_.reset();
    if (is_open) {
      close(fd_);
    }
  }

  [[nodiscard]] int fd() const { return fd_; }
  /// Otherwise the child of a fork() would keep a node's address or folder taken after the node has ended.
  void close_on_fork() {
    on_fork_ = std::make_unique<OnFork>([fd = fd_] { close(fd); });
  }

 private:
  int fd_ = -1;
  std::unique_ptr<OnFork> on_fork_;
};

}  // namespace tallycast
