#include "tallycast/adder.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/state/pages.hpp"

namespace tallycast {

/// A cell for every key, in memory that costs nothing until the queue first fills.
/// Each cell only ever grows, and a version number keeps the collector from taking its bytes without its packets.
class Adder::Overflow {
 public:
  explicit Overflow(std::uint32_t keys) : cells_(keys, Touch::kLater), dirty_((keys / 64) + 1, Touch::kLater) {}

  void add(Key key, Counts counts) {
    Cell& cell = cells_[raw(key)];
    const auto raise = [](std::atomic<std::uint64_t>& value, std::uint64_t by) {
      value.store(value.load(std::memory_order_relaxed) + by, std::memory_order_release);
    };
    raise(cell.version, 1);
    raise(cell.bytes, counts.bytes);
    raise(cell.packets, counts.packets);
    raise(cell.version, 1);
    dirty_[raw(key) / 64].fetch_or(std::uint64_t{1} << (raw(key) % 64), std::memory_order_release);
    any_.store(true, std::memory_order_release);
  }

  void collect(const std::function<void(const Entry&)>& take) {
    if (!any_.exchange(false, std::memory_order_acquire)) {
      return;
    }
    for (std::uint32_t word = 0; word < dirty_.size(); ++word) {
      std::uint64_t bits =
          dirty_[word].load(std::memory_order_relaxed) == 0 ? 0 : dirty_[word].exchange(0, std::memory_order_acquire);
      for (; bits != 0; bits &= bits - 1) {
        collect(Key{(word * 64) + static_cast<std::uint32_t>(std::countr_zero(bits))}, take);
      }
    }
  }

 private:
  struct Cell {
    /// Odd while the adder is writing.
    std::atomic<std::uint64_t> version;
    std::atomic<std::uint64_t> bytes;
    std::atomic<std::uint64_t> packets;
    /// The collector's own.
    Counts taken;
  };

  /// A cell that is being written is left for the next tick: its writer is about to mark it dirty again.
  void collect(Key key, const std::function<void(const Entry&)>& take) {
    Cell& cell = cells_[raw(key)];
    constexpr int kAttempts = 1000;
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      const std::uint64_t version = cell.version.load(std::memory_order_acquire);
      const Counts sum{cell.bytes.load(std::memory_order_acquire), cell.packets.load(std::memory_order_acquire)};
      if (version % 2 == 0 && cell.version.load(std::memory_order_acquire) == version) {
        take({key, {sum.bytes - cell.taken.bytes, sum.packets - cell.taken.packets}});
        cell.taken = sum;
        return;
      }
    }
  }

  Pages<Cell> cells_;
  Pages<std::atomic<std::uint64_t>> dirty_;
  std::atomic<bool> any_{false};
};

Adder::Adder(std::uint32_t keys, std::size_t queue, std::function<bool()> when_full)
    : keys_(keys),
      mask_(std::bit_ceil(std::max<std::size_t>(queue, 1)) - 1),
      queue_(mask_ + 1),
      overflow_(std::make_unique<Overflow>(keys)),
      when_full_(std::move(when_full)) {}

Adder::~Adder() = default;

bool Adder::make_room_or_add(Key key, Counts counts) noexcept {
  if (when_full_ && when_full_()) {
    return true;
  }
  overflow_->add(key, counts);
  return false;
}

void Adder::collect(const std::function<void(std::span<const Entry>)>& take) {
  const std::size_t head = head_.load(std::memory_order_acquire);
  for (std::size_t at = tail_.load(std::memory_order_relaxed); at != head;) {
    const std::size_t count = std::min(head - at, queue_.size() - (at & mask_));
    take(std::span(queue_).subspan(at & mask_, count));
    at += count;
  }
  tail_.store(head, std::memory_order_release);
  overflow_->collect([&take](const Entry& entry) { take({&entry, 1}); });
}

}  // namespace tallycast
