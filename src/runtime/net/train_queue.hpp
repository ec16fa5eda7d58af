// Trains that one thread has received for another.
#pragma once

#include <atomic>

#include "runtime/net/udp.hpp"

namespace tallycast {

/// A bounded queue in which neither thread ever waits. A train that was received into room() is not copied.
class TrainQueue {
 public:
  /// A whole rollup of two million keys takes 9 MB and comes at once, between the pages of the others. A thread that
  /// gets a core only now and then could never catch up if that did not fit.
  static constexpr std::size_t kBytes = std::size_t{24} << 20U;
  /// Only a thread that has fallen behind needs more.
  static constexpr std::size_t kUsualBytes = std::size_t{8} << 20U;
  static constexpr std::size_t kTrains = 4096;

  /// Before any other call. A backlog comes when the host is full, and page faults would then take what is left of it.
  void touch();

  /// These three are for the thread that gives. The first has room for any train, or is empty if the queue is full.
  [[nodiscard]] std::span<std::uint8_t> room();
  /// The train must have a sender and some bytes. False if the queue is full.
  bool push(const Delivery& delivery, Time now);
  /// The other thread should take what there is, whatever it is.
  [[nodiscard]] bool is_filling() const;

  /// For that thread: calls `take(delivery)` for up to `most` trains, and returns whether it has left any.
  bool take(std::size_t most, Time now, const auto& take) {
    const std::size_t given = given_.load(std::memory_order_acquire);
    std::size_t next = taken_.load(std::memory_order_relaxed);
    for (; next != given && most > 0; --most) {
      const Item& item = items_[next % kTrains];
      take(Delivery{item.from, bytes_.subspan(item.begin, item.size), item.segment,
                    std::max(now - item.came, Duration{})});
      taken_.store(++next, std::memory_order_release);
    }
    return next != given;
  }
  [[nodiscard]] std::size_t size() const {
    return given_.load(std::memory_order_acquire) - taken_.load(std::memory_order_acquire);
  }

 private:
  struct Item {
    Time came;
    std::uint32_t begin = 0;
    std::uint32_t size = 0;
    std::uint32_t segment = 0;
    NodeId from{};
  };

  std::optional<Pages<std::uint8_t>> memory_;
  std::span<std::uint8_t> bytes_ = memory_.emplace(kBytes, Touch::kLater).all();
  Pages<Item> items_{kTrains, Touch::kLater};
  /// Where the next train goes.
  std::size_t end_ = 0;
  std::atomic<std::size_t> given_{0};
  std::atomic<std::size_t> taken_{0};
};

}  // namespace tallycast
