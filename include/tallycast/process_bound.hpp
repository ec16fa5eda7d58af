// Keeps the child of a fork() away from its parent's nodes. For the library's own use.
#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "tallycast/types.hpp"

namespace tallycast {

/// Higher in the child of a fork() than in its parent, and otherwise constant.
std::uint64_t fork_depth();

/// A pointer that only the process which made it can follow. The child of a fork() has a copy of the object but none
/// of its threads, so its locks may be held for ever, and nothing would do its work.
template <typename Pointer>
class ProcessBound {
 public:
  explicit ProcessBound(Pointer pointer) : pointer_(std::move(pointer)) {}

  [[nodiscard]] bool is_inherited() const { return depth_ != fork_depth(); }
  /// These three throw Error if it is inherited.
  [[nodiscard]] const Pointer& get() const {
    if (is_inherited()) {
      throw Error("a node or meter cannot be used in the child of a fork(); make a new one there");
    }
    return pointer_;
  }
  const Pointer& operator->() const { return get(); }
  auto& operator*() const { return *get(); }

  /// Forgets an inherited object, whose destructor would wait for threads that are not there. True if it was one.
  bool abandon_if_inherited() {
    if (is_inherited()) {
      std::construct_at(&pointer_);
    }
    return is_inherited();
  }

 private:
  Pointer pointer_;
  std::uint64_t depth_ = fork_depth();
};

}  // namespace tallycast
