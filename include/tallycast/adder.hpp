// The packet path.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

class OnFork;

/// Adds as they wait for a tick. Most take 8 bytes, since the memory that an add touches is most of its cost.
struct PackedAdds {
  /// From the top: a key, bytes and packets. Counts that do not fit are kWide, plus their position in `wide`.
  using Word = std::uint64_t;
  static constexpr unsigned kKeyAt = 32;
  static constexpr unsigned kBytesAt = 10;
  static constexpr std::uint32_t kWide = 1U << 31U;

  /// All ones if they do not fit a word, and otherwise zero. A branch would be guessed wrong in mixed traffic.
  static Word if_wide(Counts counts) noexcept {
    return 0 - static_cast<Word>(((counts.bytes >> (kKeyAt - 1 - kBytesAt)) | (counts.packets >> kBytesAt)) != 0);
  }
  static Word pack(Key key, Counts counts, std::size_t position) noexcept {
    const Word narrow = (counts.bytes << kBytesAt) | counts.packets;
    return (Word{raw(key)} << kKeyAt) | (narrow ^ ((narrow ^ (kWide | position)) & if_wide(counts)));
  }
  static Key key_of(Word word) { return Key{static_cast<std::uint32_t>(word >> kKeyAt)}; }

  [[nodiscard]] std::size_t size() const { return words.size(); }
  [[nodiscard]] Entry operator[](std::size_t nth) const {
    const Word counts = words[nth] & UINT32_MAX;
    return {key_of(words[nth]),
            counts >= kWide ? wide[counts - kWide] : Counts{counts >> kBytesAt, counts % (1U << kBytesAt)}};
  }

  std::span<const Word> words;
  std::span<const Counts> wide;
};

/// Takes counts from one thread, with no lock, allocation or system call, and never drops any.
/// The replica collects them at each tick. Get one from Variable::make_adder.
///
/// A rate counts traffic when it passed. Say when that was with mark(), once for each batch of packets. The counts of
/// an adder that has never been marked passed at unknown moments since they were last collected. To keep that short,
/// the replica wakes twice more in each tick.
class Adder {
 public:
  /// The period is empty for counts that were added before the first mark.
  using Take = std::function<void(std::span<const Entry>, std::optional<Period>)>;
  using TakePacked = std::function<void(PackedAdds, std::optional<Period>)>;

  /// `when_full` is called on the adding thread. If that thread may collect, it does so. With
  /// `expects_overflow`, the slower table has its memory from the start.
  Adder(std::uint32_t keys, std::size_t queue, std::function<void()> when_full = {}, bool expects_overflow = false);
  Adder(const Adder&) = delete;
  Adder& operator=(const Adder&) = delete;
  Adder(Adder&&) = delete;
  Adder& operator=(Adder&&) = delete;
  ~Adder();

  /// False, and nothing is added, if the key is out of range or the counts are negative(), or in the child of a fork().
  [[nodiscard]] bool add(Key key, Counts counts) noexcept {
    if (raw(key) >= keys_.load(std::memory_order_acquire) || counts.negative()) [[unlikely]] {
      return false;
    }
    if (!push(key, counts)) [[unlikely]] {
      overflow(key, counts);
    }
    return true;
  }
  /// The same for many, whose keys must be in range.
  [[nodiscard]] bool add(std::span<const Entry> entries) noexcept;

  /// The counts that are added from now on passed at this moment. It need not be later than the last. Counts that are
  /// over 650 ms old, or marked with Time{}, enter the totals but no rate, and a time that has not come is taken for
  /// the present.
  void mark(Time at) noexcept {
    // Marking each packet must not fill the queue with marks.
    if (!marked_ || marked_->from != marked_->to || std::chrono::abs(at - marked_->to) > kSameMoment) {
      mark(at, at);
    }
  }
  /// The same, for counts that passed at unknown moments between these two. They prove a rate only in spans that hold
  /// both, and none if the two are over kMaxInterval apart.
  void mark(Time from, Time to) noexcept;

  /// These are for the replica's thread. The first two hand over all that has been added.
  void collect_packed(const TakePacked& take);
  void collect(const Take& take);
  [[nodiscard]] bool is_marked() const { return is_marked_.load(std::memory_order_relaxed); }
  /// Takes counts that have been checked once already. They may be sums of any size, since those wrap as totals do.
  void add_sums(std::span<const Entry> entries) noexcept;
  /// For one thread at a time, while others add and collect.
  void grow(std::uint32_t keys);

 private:
  class Overflow;
  static constexpr Duration kSameMoment = std::chrono::microseconds(50);

  /// It takes no Entry, which would be built on the stack. Reading that back would stall for longer than the rest
  /// takes.
  bool push(Key key, Counts counts) noexcept {
    const std::size_t head = head_.load(std::memory_order_relaxed);
    if (head == end_) [[unlikely]] {
      return push_slowly(key, counts);
    }
    put(head, key, counts);
    head_.store(head + 1, std::memory_order_release);
    return true;
  }
  void put(std::size_t position, Key key, Counts counts) noexcept {
    const std::size_t wide_at = wide_adds_ & mask_;
    queue_[position & mask_] = PackedAdds::pack(key, counts, wide_at);
    // Copied whole, they too would pass through the stack.
    wide_[wide_at] = {counts.bytes, counts.packets};
    wide_adds_ = wide_at - PackedAdds::if_wide(counts);
  }
  bool push_slowly(Key key, Counts counts) noexcept;
  void overflow(Key key, Counts counts) noexcept;

  std::atomic<std::uint32_t> keys_;
  std::size_t mask_;
  /// A mark is an add whose key no variable has.
  std::vector<PackedAdds::Word> queue_;
  /// A ring as long as the queue, so its next place is free whenever the queue's is.
  std::vector<Counts> wide_;
  std::unique_ptr<Overflow> overflow_;
  std::function<void()> when_full_;
  std::atomic<bool> is_marked_{false};
  /// Leaves the child of a fork() no key in range, which costs add() nothing.
  std::unique_ptr<OnFork> on_fork_;

  /// The adding thread's. The queue has room up to `end_`, and unless `mark_waits_`, has the latest mark.
  alignas(64) std::atomic<std::size_t> head_{0};
  std::size_t end_ = 0;
  std::size_t wide_adds_ = 0;
  std::optional<Period> marked_;
  bool mark_waits_ = false;

  /// The collecting thread's.
  alignas(64) std::atomic<std::size_t> tail_{0};
  std::optional<Period> collected_mark_;
};

}  // namespace tallycast
