// A bound on the memory that senders can make a node take.
#pragma once

#include <algorithm>
#include <cstddef>

namespace tallycast::detector {

/// The room of several senders.
struct QuotaPool {
  /// What is left to all of them, beyond their own.
  std::size_t left = 0;
  /// Each has this much, whatever the others take.
  std::size_t own = 0;
};

/// One sender's part of a pool. It returns all that it has taken when it ends.
class Quota {
 public:
  /// `pool` must outlive it.
  Quota(std::size_t most, QuotaPool& pool) : most_(most), pool_(&pool) {}
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  Quota(Quota&&) = delete;
  Quota& operator=(Quota&&) = delete;
  ~Quota() { give(taken_); }

  [[nodiscard]] bool take(std::size_t bytes) {
    if (bytes > most_ - taken_ || pooled(taken_ + bytes) - pooled(taken_) > pool_->left) {
      return false;
    }
    set(taken_ + bytes);
    return true;
  }

  void give(std::size_t bytes) { set(taken_ - bytes); }

 private:
  [[nodiscard]] std::size_t pooled(std::size_t taken) const { return std::max(taken, pool_->own) - pool_->own; }
  void set(std::size_t taken) {
    pool_->left = pool_->left + pooled(taken_) - pooled(taken);
    taken_ = taken;
  }

  std::size_t most_;
  QuotaPool* pool_;
  std::size_t taken_ = 0;
};

}  // namespace tallycast::detector
