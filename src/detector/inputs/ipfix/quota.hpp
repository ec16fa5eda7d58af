// A bound on the memory that senders can make a node take.
#pragma once

#include <cstddef>

namespace tallycast::detector {

/// One sender's part of a pool of bytes. It returns all that it has taken when it ends.
class Quota {
 public:
  /// `pool` counts the bytes that are left to all, and must outlive it.
  Quota(std::size_t most, std::size_t& pool) : most_(most), pool_(&pool) {}
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  Quota(Quota&&) = delete;
  Quota& operator=(Quota&&) = delete;
  ~Quota() { give(taken_); }

  [[nodiscard]] bool take(std::size_t bytes) {
    if (bytes > most_ - taken_ || bytes > *pool_) {
      return false;
    }
    taken_ += bytes;
    *pool_ -= bytes;
    return true;
  }

  void give(std::size_t bytes) {
    taken_ -= bytes;
    *pool_ += bytes;
  }

 private:
  std::size_t most_;
  std::size_t* pool_;
  std::size_t taken_ = 0;
};

}  // namespace tallycast::detector
