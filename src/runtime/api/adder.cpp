#include "tallycast/adder.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "protocol/base/pages.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/wire/small_counts.hpp"
#include "runtime/os/fork.hpp"
#include "runtime/threads/extents.hpp"

namespace tallycast {
namespace {

constexpr Key kMark{UINT32_MAX};
constexpr std::size_t kUnpackedAtOnce = 256;

std::size_t before_mark(std::span<const PackedAdds::Word> words) {
  const auto mark = std::ranges::find(words, kMark, [](auto word) { return PackedAdds::key_of(word); });
  return static_cast<std::size_t>(mark - words.begin());
}

}  // namespace

/// Where counts wait while the queue is full. They share one interval, which holds all of their marks.
/// A key has four bytes for small counts, so that a spray touches few pages. Once it has outgrown those, all its adds
/// go to a wide cell, so that none is collected before an earlier one.
class Adder::Overflow {
 public:
  /// Collecting takes no memory, since a failure half way would lose counts.
  Overflow(std::uint32_t keys, Touch touch) : tables_(keys, touch) {
    taken_.reserve(kTakenAtOnce + 64);
    taken_wide_.reserve(kTakenAtOnce + 64);
  }

  void grow(std::uint32_t keys) { tables_.grow(keys, Touch::kLater); }

  [[nodiscard]] bool empty() const { return waiting_.load(std::memory_order_acquire) == nullptr; }

  void add(std::span<const Entry> entries, const std::optional<Period>& marked) {
    const Period passed = marked.value_or(Period{kUnmarked, kUnmarked});
    Interval* interval = waiting_.load(std::memory_order_acquire);
    const bool is_first = interval == nullptr;
    is_first ? begin_interval(passed) : interval->widen(passed);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const auto [table, place] = tables_.find(raw(entries[std::min(index + kLookAhead, entries.size() - 1)].key));
      __builtin_prefetch(&table->small[place], 1);
      add(entries[index]);
    }
    if (!is_first) {
      if (waiting_.compare_exchange_strong(interval, interval)) {
        return;
      }
      // The collector has taken the interval, and perhaps not all of these counts.
      begin_interval(passed);
    }
    waiting_.store(&intervals_.at(begun_ % 2), std::memory_order_release);
  }

  void collect(const TakePacked& take) {
    Interval* const taken = waiting_.exchange(nullptr);
    tables_.for_each([&](Table& table, std::uint32_t first) {
      for (std::uint32_t word = 0; word < table.dirty.size(); ++word) {
        std::atomic<std::uint64_t>& dirty = table.dirty[word];
        std::uint64_t bits =
            dirty.load(std::memory_order_relaxed) == 0 ? 0 : dirty.exchange(0, std::memory_order_acquire);
        for (; bits != 0; bits &= bits - 1) {
          collect(table, first, (word * 64) + static_cast<std::uint32_t>(std::countr_zero(bits)));
        }
        if (taken_.size() >= kTakenAtOnce || word + 1 == table.dirty.size()) {
          take({taken_, taken_wide_}, passed());
          taken_wide_.clear();
          taken_.clear();
        }
      }
    });
    taken->set(Interval::kNone);
  }

 private:
  static constexpr Time kUnmarked = Time::min();
  static constexpr std::size_t kLookAhead = 16;
  static constexpr std::size_t kTakenAtOnce = 4096;

  /// The adder widens it before it adds, and the collector reads it after it takes. So it is never too short.
  struct Interval {
    static constexpr Period kNone{Time::max(), Time::min()};

    void set(const Period& passed) {
      from.store(passed.from, std::memory_order_relaxed);
      to.store(passed.to, std::memory_order_relaxed);
    }
    void widen(const Period& passed) { set({std::min(passed.from, from.load()), std::max(passed.to, to.load())}); }

    std::atomic<Time> from{kNone.from};
    std::atomic<Time> to{kNone.to};
  };

  /// Its sum only ever grows. Each is written beside the last, so the collector finds a whole one even if the adder
  /// stands still halfway.
  struct Wide {
    struct Sum {
      std::atomic<std::uint64_t> bytes;
      std::atomic<std::uint64_t> packets;
    };

    void add(Counts counts) {
      const std::uint64_t last = adds.load(std::memory_order_relaxed);
      counts += after(last);
      Sum& next = sums.at((last + 1) % 2);
      next.bytes.store(counts.bytes, std::memory_order_release);
      next.packets.store(counts.packets, std::memory_order_release);
      adds.store(last + 1, std::memory_order_release);
    }
    Counts take() {
      while (true) {
        const std::uint64_t last = adds.load(std::memory_order_acquire);
        if (const Counts sum = after(last); adds.load(std::memory_order_acquire) == last) {
          const Counts before = std::exchange(taken, sum);
          return {sum.bytes - before.bytes, sum.packets - before.packets};
        }
      }
    }
    [[nodiscard]] Counts after(std::uint64_t nth) const {
      const Sum& sum = sums.at(nth % 2);
      return {sum.bytes.load(std::memory_order_acquire), sum.packets.load(std::memory_order_acquire)};
    }

    std::atomic<std::uint64_t> adds;
    std::array<Sum, 2> sums;
    /// The collector's own.
    Counts taken;
  };

  struct Table {
    Table(std::uint32_t keys, Touch touch)
        : small(keys, touch), wide(keys, Touch::kLater), dirty((keys / 64) + 1, touch) {}

    /// Packed counts, with small::kTooLarge once the wide cell is in use.
    Pages<std::atomic<std::uint32_t>> small;
    Pages<Wide> wide;
    Pages<std::atomic<std::uint64_t>> dirty;
  };

  void begin_interval(const Period& passed) { intervals_.at(++begun_ % 2).set(passed); }

  /// Of the counts that are being collected, some of which may have been added since that began.
  [[nodiscard]] std::optional<Period> passed() const {
    const Time from = std::min(intervals_[0].from.load(), intervals_[1].from.load());
    const Time to = std::max(intervals_[0].to.load(), intervals_[1].to.load());
    return to == kUnmarked ? std::nullopt : std::optional(Period{from == kUnmarked ? Time{} : from, to});
  }

  void add(const Entry& entry) {
    const auto [table, key] = tables_.find(raw(entry.key));
    const std::uint32_t packed = small::pack(entry.counts.bytes, entry.counts.packets);
    // Only the collector changes it meanwhile, and only to take the counts out.
    const std::uint32_t before = table->small[key].load(std::memory_order_relaxed);
    if (((before | packed | (before + packed)) & small::kCarries) == 0) {
      table->small[key].fetch_add(packed, std::memory_order_release);
    } else {
      table->wide[key].add(entry.counts);
      table->small[key].fetch_or(small::kTooLarge, std::memory_order_release);
    }
    table->dirty[key / 64].fetch_or(std::uint64_t{1} << (key % 64), std::memory_order_release);
  }

  void collect(Table& table, std::uint32_t first, std::uint32_t place) {
    const std::uint32_t packed = table.small[place].fetch_and(small::kTooLarge, std::memory_order_acquire);
    Counts counts = small::unpack(packed & ~small::kTooLarge);
    if (packed >= small::kTooLarge) {
      counts += table.wide[place].take();
    }
    taken_.push_back(PackedAdds::pack(Key{first + place}, counts, taken_wide_.size()));
    taken_wide_.push_back(counts);
  }

  Extents<Table> tables_;
  /// They take turns. While the collector has one, new counts begin the other.
  std::array<Interval, 2> intervals_;
  /// That of the counts that wait, or null if none do.
  std::atomic<Interval*> waiting_{nullptr};
  /// The adder's.
  std::size_t begun_ = 0;
  /// The collector's.
  std::vector<PackedAdds::Word> taken_;
  std::vector<Counts> taken_wide_;
};

Adder::Adder(std::uint32_t keys, std::size_t queue, std::function<void()> when_full, bool expects_overflow)
    : keys_(keys),
      mask_(std::bit_ceil(std::clamp<std::size_t>(queue, 2, PackedAdds::kWide)) - 1),
      queue_(mask_ + 1),
      wide_(mask_ + 1),
      overflow_(std::make_unique<Overflow>(keys, expects_overflow ? Touch::kNow : Touch::kLater)),
      when_full_(std::move(when_full)),
      on_fork_(std::make_unique<OnFork>([this] { keys_ = 0; })) {}

Adder::~Adder() = default;

void Adder::grow(std::uint32_t keys) {
  overflow_->grow(keys);
  keys_.store(keys, std::memory_order_release);
}

void Adder::mark(Time from, Time to) noexcept {
  if (!marked_) {
    is_marked_.store(true, std::memory_order_relaxed);
  }
  marked_ = {std::min(from, to), std::max(from, to)};
  // The next add queues it, so marks that nothing follows take no room.
  mark_waits_ = true;
  end_ = head_.load(std::memory_order_relaxed);
}

bool Adder::push_slowly(Key key, Counts counts) noexcept {
  std::size_t head = head_.load(std::memory_order_relaxed);
  const auto find_room = [&] {
    end_ = tail_.load(std::memory_order_acquire) + queue_.size();
    // Counts that were queued meanwhile would be collected before earlier ones in the table.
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
    put(head++, kMark, {std::bit_cast<std::uint64_t>(marked_->from), std::bit_cast<std::uint64_t>(marked_->to)});
  }
  put(head, key, counts);
  head_.store(head + 1, std::memory_order_release);
  return true;
}

void Adder::overflow(Key key, Counts counts) noexcept { overflow_->add(std::array{Entry{key, counts}}, marked_); }

bool Adder::add(std::span<const Entry> entries) noexcept {
  Counts bits;
  for (const Entry& entry : entries) {
    bits = {bits.bytes | entry.counts.bytes, bits.packets | entry.counts.packets};
  }
  if (keys_ == 0 || bits.negative()) {
    return false;
  }
  add_sums(entries);
  return true;
}

void Adder::add_sums(std::span<const Entry> entries) noexcept {
  while (!entries.empty()) {
    const std::size_t head = head_.load(std::memory_order_relaxed);
    const std::size_t count = std::min({entries.size(), end_ - head, queue_.size() - (head & mask_)});
    if (count > 0) {
      for (std::size_t nth = 0; nth < count; ++nth) {
        put(head + nth, entries[nth].key, entries[nth].counts);
      }
      head_.store(head + count, std::memory_order_release);
    } else if (!push(entries.front().key, entries.front().counts)) {
      overflow_->add(entries, marked_);
      break;
    }
    entries = entries.subspan(std::max<std::size_t>(count, 1));
  }
}

void Adder::collect(const Take& take) {
  collect_packed([&take](PackedAdds adds, std::optional<Period> passed) {
    std::array<Entry, kUnpackedAtOnce> entries;
    for (std::size_t at = 0; at < adds.size(); at += entries.size()) {
      const std::span part = std::span(entries).first(std::min(entries.size(), adds.size() - at));
      std::ranges::generate(part, [&adds, nth = at]() mutable { return adds[nth++]; });
      take(part, passed);
    }
  });
}

void Adder::collect_packed(const TakePacked& take) {
  prefetch_all(std::span(overflow_.get(), 1));
  const auto collect_queue = [&] {
    const std::size_t head = head_.load(std::memory_order_acquire);
    for (std::size_t at = tail_.load(std::memory_order_relaxed); at != head;) {
      const std::span<const PackedAdds::Word> rest =
          std::span(queue_).subspan(at & mask_, std::min(head - at, queue_.size() - (at & mask_)));
      if (const std::size_t count = before_mark(rest); count > 0) {
        take({rest.first(count), wide_}, collected_mark_);
        at += count;
      } else {
        const Counts times = PackedAdds{rest, wide_}[0].counts;
        collected_mark_ = {std::bit_cast<Time>(times.bytes), std::bit_cast<Time>(times.packets)};
        ++at;
      }
    }
    tail_.store(head, std::memory_order_release);
  };
  collect_queue();
  if (!overflow_->empty()) {
    overflow_->collect(take);
    // The table may have had adds that are later than some which were queued meanwhile.
    collect_queue();
  }
}

}  // namespace tallycast
