#include "tallycast/adder.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "protocol/state/pages.hpp"
#include "protocol/wire/small_counts.hpp"

namespace tallycast {
namespace {

constexpr Key kMark{UINT32_MAX};

}  // namespace

/// Where counts wait while the queue is full. They lose their own marks, and are dated evenly over all of those.
/// A key has four bytes for small counts, so that a spray touches few pages, and a wide cell for the rest.
class Adder::Overflow {
 public:
  Overflow(std::uint32_t keys, Touch touch)
      : small_(keys, touch), wide_(keys, Touch::kLater), dirty_((keys / 64) + 1, touch) {}

  [[nodiscard]] bool empty() const { return !any_.load(std::memory_order_acquire); }

  void add(std::span<const Entry> entries, const std::optional<Period>& passed) {
    const auto date = [&](bool is_first) {
      if (passed) {
        from_.store(is_first ? passed->from : std::min(passed->from, from_.load()), std::memory_order_relaxed);
        to_.store(is_first ? passed->to : std::max(passed->to, to_.load()), std::memory_order_relaxed);
      }
    };
    date(empty());
    for (std::size_t index = 0; index < entries.size(); ++index) {
      __builtin_prefetch(&small_[raw(entries[std::min(index + kLookAhead, entries.size() - 1)].key)], 1);
      add(entries[index]);
    }
    if (!any_.exchange(true, std::memory_order_release)) {
      date(true);
    }
  }

  void collect(const Take& take) {
    if (empty()) {
      return;
    }
    Period passed{from_, to_};
    any_.exchange(false, std::memory_order_acquire);
    for (std::uint32_t word = 0; word < dirty_.size(); ++word) {
      std::uint64_t bits =
          dirty_[word].load(std::memory_order_relaxed) == 0 ? 0 : dirty_[word].exchange(0, std::memory_order_acquire);
      for (; bits != 0; bits &= bits - 1) {
        collect(Key{(word * 64) + static_cast<std::uint32_t>(std::countr_zero(bits))});
      }
      if (taken_.size() >= kTakenAtOnce || word + 1 == dirty_.size()) {
        // Some were added meanwhile, and too short a period would show a rate that never was.
        passed = {std::min(passed.from, from_.load()), std::max(passed.to, to_.load())};
        take(taken_, passed.to == Time::min() ? std::nullopt : std::optional(passed));
        taken_.clear();
      }
    }
  }

 private:
  static constexpr std::size_t kLookAhead = 16;
  static constexpr std::size_t kTakenAtOnce = 4096;

  /// It only ever grows, and its version keeps the collector from taking its bytes without its packets.
  struct Wide {
    /// Odd while the adder is writing.
    std::atomic<std::uint64_t> version;
    std::atomic<std::uint64_t> bytes;
    std::atomic<std::uint64_t> packets;
    /// The collector's own.
    Counts taken;
  };

  void add(const Entry& entry) {
    const std::uint32_t key = raw(entry.key);
    const std::uint32_t packed = small::pack(entry.counts.bytes, entry.counts.packets);
    // Only the collector changes it meanwhile, and only to zero.
    const std::uint32_t before = small_[key].load(std::memory_order_relaxed) & ~small::kTooLarge;
    if (((packed | (before + packed)) & small::kCarries) == 0) {
      small_[key].fetch_add(packed, std::memory_order_relaxed);
    } else {
      const auto raise = [](std::atomic<std::uint64_t>& value, std::uint64_t by) {
        value.store(value.load(std::memory_order_relaxed) + by, std::memory_order_release);
      };
      Wide& wide = wide_[key];
      raise(wide.version, 1);
      raise(wide.bytes, entry.counts.bytes);
      raise(wide.packets, entry.counts.packets);
      raise(wide.version, 1);
      small_[key].fetch_or(small::kTooLarge, std::memory_order_release);
    }
    dirty_[key / 64].fetch_or(std::uint64_t{1} << (key % 64), std::memory_order_release);
  }

  /// A wide cell that is being written is left for the next tick: its writer is about to mark it again.
  void collect(Key key) {
    const std::uint32_t packed = small_[raw(key)].exchange(0, std::memory_order_acquire);
    Counts counts = small::unpack(packed & ~small::kTooLarge);
    if (Wide& wide = wide_[raw(key)]; packed >= small::kTooLarge) {
      const std::uint64_t version = wide.version.load(std::memory_order_acquire);
      const Counts sum{wide.bytes.load(std::memory_order_acquire), wide.packets.load(std::memory_order_acquire)};
      if (version % 2 == 0 && wide.version.load(std::memory_order_acquire) == version) {
        counts += {sum.bytes - wide.taken.bytes, sum.packets - wide.taken.packets};
        wide.taken = sum;
      }
    }
    taken_.push_back({key, counts});
  }

  /// Packed counts, with small::kTooLarge if the wide cell has more.
  Pages<std::atomic<std::uint32_t>> small_;
  Pages<Wide> wide_;
  Pages<std::atomic<std::uint64_t>> dirty_;
  std::atomic<bool> any_{false};
  std::atomic<Time> from_{Time::max()};
  std::atomic<Time> to_{Time::min()};
  /// The collector's.
  std::vector<Entry> taken_;
};

Adder::Adder(std::uint32_t keys, std::size_t queue, std::function<void()> when_full, bool expects_overflow)
    : keys_(keys),
      mask_(std::bit_ceil(std::max<std::size_t>(queue, 2)) - 1),
      queue_(mask_ + 1),
      overflow_(std::make_unique<Overflow>(keys, expects_overflow ? Touch::kNow : Touch::kLater)),
      when_full_(std::move(when_full)) {}

Adder::~Adder() = default;

void Adder::mark(Time from, Time to) noexcept {
  marked_ = {from, to};
  // The next add queues it, so marks that nothing follows take no room.
  mark_waits_ = true;
  end_ = head_.load(std::memory_order_relaxed);
}

bool Adder::push_slowly(const Entry& entry) noexcept {
  std::size_t head = head_.load(std::memory_order_relaxed);
  const auto find_room = [&] {
    end_ = tail_.load(std::memory_order_acquire) + queue_.size();
    // Counts that were queued meanwhile would lie on top of those that the table spreads over the same time.
    return end_ - head > (mark_waits_ ? 1 : 0) && overflow_->empty();
  };
  if (!find_room() && when_full_) {
    when_full_();
  }
  if (!find_room()) {
    end_ = head;
    return false;
  }
  if (std::exchange(mark_waits_, false) && marked_) {
    queue_[head++ & mask_] = {kMark,
                              {std::bit_cast<std::uint64_t>(marked_->from), std::bit_cast<std::uint64_t>(marked_->to)}};
  }
  queue_[head & mask_] = entry;
  head_.store(head + 1, std::memory_order_release);
  return true;
}

void Adder::overflow(Key key, Counts counts) noexcept { overflow_->add(std::array{Entry{key, counts}}, marked_); }

void Adder::add(std::span<const Entry> entries) noexcept {
  while (!entries.empty()) {
    const std::size_t head = head_.load(std::memory_order_relaxed);
    const std::size_t count = std::min({entries.size(), end_ - head, queue_.size() - (head & mask_)});
    if (count > 0) {
      std::ranges::copy(entries.first(count), &queue_[head & mask_]);
      head_.store(head + count, std::memory_order_release);
    } else if (!push(entries.front())) {
      overflow_->add(entries, marked_);
      return;
    }
    entries = entries.subspan(std::max<std::size_t>(count, 1));
  }
}

void Adder::collect(const Take& take) {
  const std::size_t head = head_.load(std::memory_order_acquire);
  for (std::size_t at = tail_.load(std::memory_order_relaxed); at != head;) {
    const std::span<const Entry> rest =
        std::span(queue_).subspan(at & mask_, std::min(head - at, queue_.size() - (at & mask_)));
    const auto mark = std::ranges::find(rest, kMark, &Entry::key);
    if (mark == rest.begin()) {
      collected_mark_ = {std::bit_cast<Time>(mark->counts.bytes), std::bit_cast<Time>(mark->counts.packets)};
      ++at;
    } else {
      take({rest.begin(), mark}, collected_mark_);
      at += static_cast<std::size_t>(mark - rest.begin());
    }
  }
  tail_.store(head, std::memory_order_release);
  collects_overflow_ = true;
  overflow_->collect(take);
  collects_overflow_ = false;
}

}  // namespace tallycast
