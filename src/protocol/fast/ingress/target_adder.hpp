// Brings the counts of targets from the thread that reads packets to the tick.
#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "protocol/base/pages.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast {

/// For one thread at each end, with no lock, allocation or system call. Its queue bounds what a scan can cost a tick.
/// Counts that do not fit are dropped, and the collector is told. Those of a flood are the last to be.
class TargetAdder {
 public:
  static constexpr std::size_t kQueue = kMostLentKeys / 2;

  /// When some counts passed, the most packets that one of their samples stands for, and its most bytes.
  struct Mark {
    Period passed;
    std::uint32_t sampling = 1;
    std::uint32_t largest_sample = 0;
    friend bool operator==(const Mark&, const Mark&) = default;
  };

  /// These four are for the adding thread. The collector gets nothing until the next flush().
  void mark(const Mark& mark) {
    if (mark != mark_) {
      flush();
      mark_ = mark;
      mark_waits_ = true;
    }
  }
  void add(const RateTarget& target, Counts counts) {
    const std::uint64_t hash = hash_of(target, 0);
    Recent& recent = recent_[hash % recent_.size()];
    const bool is_repeated = std::exchange(recent.hash, hash) == hash;
    if (Add& earlier = queue_[recent.at % kQueue];
        is_repeated && recent.at - flushed_ < next_ - flushed_ && earlier.target == target) {
      earlier.counts += counts;
    } else if (has_room(is_repeated || counts.packets > mark_.sampling ? 2 : kKeptForFloods)) {
      recent.at = next_;
      queue_[next_++ % kQueue] = {target, counts};
    }
  }
  void flush() { head_.store(flushed_ = next_, std::memory_order_release); }
  /// Some traffic is in no target's rate, though it may belong there.
  void note_omitted() { overflowed_.store(true, std::memory_order_relaxed); }

  /// The rest are for the collector.
  [[nodiscard]] std::size_t waiting() const { return head_.load(std::memory_order_acquire) - tail_; }
  /// Calls `see(target, counts)` for the adds that collect() would be given, and perhaps later ones.
  void look(std::size_t most, const auto& see) const {
    const std::size_t first = tail_;
    for (std::size_t at = first; at != first + most; ++at) {
      if (const auto& [target, counts] = queue_[at % kQueue]; target) {
        see(target, counts);
      }
    }
  }
  /// Calls `begin(mark)` before each run of calls of `take(target, counts)`, for at most `most` adds. Those that passed
  /// after `now` wait for the next call, since a stall here must not squeeze them into too short a time.
  void collect(std::size_t most, Time now, const auto& begin, const auto& take) {
    const auto begin_run = [&] {
      const auto [from, to] = collected_.passed;
      begin(Mark{{std::min(from, now), std::min(to, now)}, collected_.sampling, collected_.largest_sample});
    };
    std::size_t at = tail_;
    const std::size_t seen_before = std::exchange(seen_, at + most);
    for (begin_run(); at != seen_; ++at) {
      const auto& [target, counts] = queue_[at % kQueue];
      if (!target) {
        collected_ = {{std::bit_cast<Time>(target.high), std::bit_cast<Time>(target.low)},
                      static_cast<std::uint32_t>(counts.packets),
                      static_cast<std::uint32_t>(counts.bytes)};
        begin_run();
      } else if (collected_.passed.to > now + kRoundedUp && at >= seen_before) {
        break;
      } else {
        take(target, counts);
      }
    }
    tail_.store(at, std::memory_order_release);
  }
  /// Whether any counts have been dropped since the last call.
  bool take_overflow() { return overflowed_.load(std::memory_order_relaxed) && overflowed_.exchange(false); }

 private:
  /// The inputs round the end of an interval up by this much.
  static constexpr Duration kRoundedUp = std::chrono::microseconds(250);

  /// The last of the queue's room is for targets that come again at once, or with several packets.
  static constexpr std::size_t kKeptForFloods = kQueue / 8;

  struct Recent {
    std::uint64_t hash = 0;
    /// Where it was last queued.
    std::size_t at = 0;
  };
  /// With no target it is a mark, whose times take the place of the address.
  struct Add {
    RateTarget target;
    Counts counts;
  };

  /// Also queues the mark, if that is new.
  bool has_room(std::size_t least) {
    if (end_ - next_ < least) [[unlikely]] {
      end_ = tail_.load(std::memory_order_acquire) + kQueue;
      if (end_ - next_ < least) {
        overflowed_.store(true, std::memory_order_relaxed);
        return false;
      }
    }
    if (std::exchange(mark_waits_, false)) {
      queue_[next_++ % kQueue] = {
          {std::bit_cast<std::uint64_t>(mark_.passed.from), std::bit_cast<std::uint64_t>(mark_.passed.to)},
          {.bytes = mark_.largest_sample, .packets = mark_.sampling}};
    }
    return true;
  }

  Pages<Add> queue_{kQueue, Touch::kNow};

  /// The adding thread's. The adds from `flushed_` to `next_` may still grow, and there is room up to `end_`.
  std::size_t flushed_ = 0;
  std::size_t next_ = 0;
  std::size_t end_ = 0;
  Mark mark_;
  bool mark_waits_ = false;
  /// By the hash of a target. So a flood takes little of the queue.
  std::array<Recent, 256> recent_{};
  std::atomic<std::size_t> head_{0};
  std::atomic<bool> overflowed_{false};

  /// The collector's.
  alignas(64) std::atomic<std::size_t> tail_{0};
  std::size_t seen_ = 0;
  Mark collected_;
};

}  // namespace tallycast
