// Chooses the Flowspec rules for one victim. It has no I/O and no clock.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "detector/act/findings.hpp"

namespace tallycast::act {

/// The newest packets only propose a kind, since they may hold a burst of the victim's own clients that the limit
/// allows. It is dropped once the traffic that no rule drops is proved to pass the allowance, and so does its own.
class FilterChoice {
 public:
  /// `packets` are the victim's that have been heard so far, in order of time. Its traffic was proved at `now`.
  FilterChoice(const Allowance& allowance, std::span<const ingest::Sample> packets, Time now);

  /// Each later packet, once.
  void hear(const ingest::Sample& packet);
  /// `packets` are as above, and have some flood in them.
  void review(std::span<const ingest::Sample> packets, Time now);

  /// It waits to learn which kind is the attack.
  [[nodiscard]] bool is_open() const { return filters_.empty() && !is_blackhole_; }
  /// The best guess while it is open, for a flood that has ended meanwhile.
  [[nodiscard]] const TrafficKind& largest() const { return largest_; }
  /// Empty for a blackhole, which is final. They only grow.
  [[nodiscard]] const std::vector<TrafficKind>& filters() const { return filters_; }

 private:
  void follow_rest(Time now);
  void drop(const TrafficKind& kind, std::span<const ingest::Sample> packets);
  /// Of the packets that neither a rule nor a narrower candidate has, those of this kind, or of any.
  [[nodiscard]] Evidence evidence_in(std::span<const ingest::Sample> packets,
                                     const std::optional<TrafficKind>& kind) const;
  [[nodiscard]] bool counts_for(const std::optional<TrafficKind>& candidate, const TrafficKind& packet) const;
  void add(Evidence& evidence, const ingest::Sample& packet) const;

  Allowance allowance_;
  std::vector<TrafficKind> filters_;
  bool is_blackhole_ = false;
  std::map<TrafficKind, Evidence> candidates_;
  TrafficKind largest_;
  /// The traffic that no rule drops, and since when it has been proved.
  Evidence rest_;
  std::optional<Evidence::Flood> rest_flood_;
  std::optional<Time> rest_proved_;
};

}  // namespace tallycast::act
