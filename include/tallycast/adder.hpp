// The packet path.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

/// Takes counts from one thread, with no lock, allocation or system call, and never drops any.
/// The replica collects them at each tick. Get one from Variable::make_adder.
class Adder {
 public:
  /// `when_full` is called on the adding thread. If that thread may collect, it does so and returns true.
  Adder(std::uint32_t keys, std::size_t queue, std::function<bool()> when_full = {});
  Adder(const Adder&) = delete;
  Adder& operator=(const Adder&) = delete;
  Adder(Adder&&) = delete;
  Adder& operator=(Adder&&) = delete;
  ~Adder();

  /// False, and nothing is added, if the key is out of range.
  bool add(Key key, Counts counts) noexcept {
    if (raw(key) >= keys_) [[unlikely]] {
      return false;
    }
    const std::size_t head = head_.load(std::memory_order_relaxed);
    if (head - tail_.load(std::memory_order_acquire) > mask_) [[unlikely]] {
      if (!make_room_or_add(key, counts)) {
        return true;
      }
    }
    queue_[head & mask_] = {key, counts};
    head_.store(head + 1, std::memory_order_release);
    return true;
  }

  /// For the replica's thread: hands over all that has been added.
  void collect(const std::function<void(std::span<const Entry>)>& take);

 private:
  class Overflow;
  /// True if the queue has been emptied. Otherwise the counts have gone into the overflow table.
  bool make_room_or_add(Key key, Counts counts) noexcept;

  std::uint32_t keys_;
  std::size_t mask_;
  std::vector<Entry> queue_;
  std::unique_ptr<Overflow> overflow_;
  std::function<bool()> when_full_;
  std::atomic<std::size_t> head_{0};
  alignas(64) std::atomic<std::size_t> tail_{0};
};

}  // namespace tallycast
