// What one router has lately sent, so that nothing counts again if it comes by another way.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// A router's ways bring one sample or record within this time of each other.
inline constexpr Duration kCopiesApart = std::chrono::seconds(10);

/// Remembers hashes for at least a given time, with a value for each.
template <typename Value>
class Remembered {
 public:
  /// If more come in that time, it forgets sooner.
  static constexpr std::size_t kMost = std::size_t{1} << 20U;

  explicit Remembered(Duration lasts) : lasts_(lasts) {}

  void lengthen(Duration lasts) { lasts_ = std::max(lasts_, lasts); }
  /// It keeps so many, however old they are.
  void keep_at_least(std::size_t count) { least_ = count; }

  /// Gives the value that it had.
  std::optional<Value> exchange(std::uint64_t hash, const Value& value, Time now) {
    if (newer_.empty() && older_.empty()) {
      turned_ = now;
    } else if (newer_.size() == kMost) {
      crowded_until_ = older_.empty() ? crowded_until_ : turned_ + lasts_;
      turn(now);
    }
    sweep(now);
    if (const auto [found, is_new] = newer_.try_emplace(hash, value); !is_new) {
      return std::exchange(found->second, value);
    }
    const auto found = older_.find(hash);
    return found == older_.end() ? std::nullopt : std::optional(found->second);
  }
  void sweep(Time now) {
    if (now - turned_ >= lasts_ && std::max(newer_.size(), older_.size() / 2) >= least_) {
      turn(now);
    }
  }
  /// It has forgotten some before their time.
  [[nodiscard]] bool is_crowded(Time now) const { return now < crowded_until_; }
  /// Whether it still has all that it was given from then on.
  [[nodiscard]] bool has_all_since(Time time) const { return !forgotten_ || *forgotten_ <= time; }

 private:
  void turn(Time now) {
    forgotten_ = older_.empty() ? forgotten_ : turned_;
    turned_ = now;
    older_ = std::exchange(newer_, {});
    newer_.reserve(older_.size());
  }

  Duration lasts_;
  std::size_t least_ = 1;
  absl::flat_hash_map<std::uint64_t, Value> newer_;
  absl::flat_hash_map<std::uint64_t, Value> older_;
  Time turned_;
  Time crowded_until_;
  std::optional<Time> forgotten_;
};

/// By which way a sample or record came, with what uptime, and when.
struct CopyStamp {
  std::uint32_t way = 0;
  /// A flow record has none, and has the kin of its sender here.
  std::uint32_t uptime_ms = 0;
  Time arrived;
};

/// All inputs of a replica share it. No other router can make it forget.
struct RouterCopies {
  /// The router has more than one way to send, so it may well send copies.
  void expect() {
    has_ways = true;
    samples.lengthen(kCopiesApart);
  }
  /// What comes now may be the copy of something that it has forgotten.
  [[nodiscard]] bool is_crowded(Time now) const {
    return has_ways && (samples.is_crowded(now) || datagrams.is_crowded(now));
  }
  /// So may a record that has waited since then.
  [[nodiscard]] bool has_forgotten(Time came) const { return has_shown && !samples.has_all_since(came - kWaysDiffer); }

  /// Each way fills its own datagrams, for up to a second.
  static constexpr Duration kWaysDiffer = std::chrono::seconds(2);

  /// Until a second way shows, it need only last until that one's first datagram.
  Remembered<CopyStamp> samples{kWaysDiffer};
  /// One of sFlow has a bit for each input that has had it.
  Remembered<std::uint64_t> datagrams{kCopiesApart};
  bool has_ways = false;
  /// Two of its addresses have brought one record.
  bool has_shown = false;
};

}  // namespace tallycast::detector
