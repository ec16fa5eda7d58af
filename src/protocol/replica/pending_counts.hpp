// The counts of one variable that a replica has yet to publish.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "protocol/replica/gatherer.hpp"
#include "protocol/replica/held_counts.hpp"
#include "protocol/replica/light_filter.hpp"
#include "protocol/state/machine.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// What one tick may carry.
struct Quota {
  /// The most entries that are too heavy to be held back.
  std::size_t heavy = 0;
  /// The most light entries and drained ones together.
  std::size_t paced = 0;
};

/// Heavy first: when a tick does not fit its quota, the entries above a cut go now, and the rest are held back and
/// drained later. Nothing is dropped, and memory is bounded by the number of keys.
class PendingCounts {
 public:
  /// What goes out in one tick. Both lists are in key order, and valid until the next cut.
  struct Tick {
    std::span<const Entry> live;
    std::span<const Entry> drained;
    /// The drained counts passed at some time since this.
    Time held_since;
    /// How much of the quota's paced part it uses.
    std::size_t paced = 0;
    /// Whether anything was held back in this tick or was still waiting, and the most that a key lacks of this tick.
    bool holding = false;
    Cut cut;
    std::uint32_t sampling = 1;
  };

  explicit PendingCounts(std::uint32_t keys) : held_(keys) {}

  /// The counts of a tick that lasted `span` are about to be added, at one of so many publishers. If they far exceed
  /// the quota, the light ones are held back as they come.
  void prepare(const Quota& quota, Duration span, std::size_t publishers);
  void add(std::span<const Entry> entries);
  /// Adds an entry that is never held back, and so keeps its place in the publisher's order.
  void add_in_order(const Entry& entry) {
    gathered_.add(entry);
    in_order_.push_back(entry.key);
  }
  void set_limits(KeyLimits limits) { limits_ = std::move(limits); }
  void note_sampled(std::uint32_t packets) { sampling_ = std::max(sampling_, packets); }

  /// How many entries it would take to publish everything.
  [[nodiscard]] std::size_t size() const { return gathered_.entries().size() + held_.size(); }
  [[nodiscard]] std::size_t held() const { return held_.size(); }
  [[nodiscard]] bool has_in_order() const { return !in_order_.empty(); }

  /// Ends the tick that has been prepared, which began at `begin`.
  Tick cut(const Quota& quota, Time begin);

 private:
  /// Holds back all but the heavy entries, and the heaviest `light` of the others. Returns how many of those stay.
  /// `lacking` is the most that any key lacks of the tick, before and after.
  std::size_t hold_back(std::size_t most_heavy, std::size_t light, LightFilter::Passed& lacking);

  Gatherer gathered_;
  std::vector<Key> in_order_;
  KeyLimits limits_;
  std::uint32_t sampling_ = 1;
  HeldCounts held_;
  Time held_since_ = kNever;

  /// Of the tick that is being gathered: its length, and the most weight that a key may lack of it.
  double seconds_ = 1;
  float bound_ = 0;
  /// Past this many keys, entries meet the filter first. Zero: all are held back.
  std::size_t gathers_freely_ = SIZE_MAX;
  LightFilter filter_;

  /// Scratch space.
  std::vector<float> weights_;
  std::vector<float> ranked_;
  std::array<Entry, 256> filtered_;
  std::vector<Entry> lightest_;
};

}  // namespace tallycast
