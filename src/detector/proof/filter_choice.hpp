// Chooses the Flowspec rules for one victim. It has no I/O and no clock.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "detector/policy/traffic_kind.hpp"
#include "detector/proof/evidence.hpp"

namespace tallycast::detector {

/// For each filter, until when its kind of traffic is known to have been part of the flood.
using FilterTimes = std::map<TrafficKind, Time>;

/// A victim's own clients may send nearly all that the limit allows, so the proof of its ban says little of the attack.
/// Each rule therefore needs that same proof, for the traffic that no narrower rules could drop. A blackhole is the
/// widest rule.
class FilterChoice {
 public:
  /// How many widths of rule there are, the blackhole included.
  static constexpr std::size_t kRungs = 7;

  /// `packets` are the victim's that have been heard so far, if any. Its traffic was proved at `now`.
  FilterChoice(const Allowance& allowance, std::span<const Sample> packets, Time now);

  /// Each later packet, once.
  void hear(const Sample& packet);
  /// Call it whenever the victim's flood has moved on. A rule goes once that has gone on for `linger` without its kind.
  void review(Time now, Duration linger);
  /// The flood is over, so waiting would show no more. Without this, pulses of light kinds would never be dropped.
  void conclude();

  /// It waits to learn which kind is the attack.
  [[nodiscard]] bool is_open() const { return filters_.empty() && !is_blackhole_; }
  /// Empty for a blackhole, which is final.
  [[nodiscard]] const std::vector<TrafficKind>& filters() const { return filters_; }
  [[nodiscard]] const FilterTimes& seen() const { return seen_; }

 private:
  /// If no rule is chosen yet, and all packets so far are of one kind: the narrowest rule for that.
  [[nodiscard]] std::optional<TrafficKind> sole_rule() const;
  /// For traffic that stays over the limit though no rule is proved: the narrowest that is over it, by estimate.
  [[nodiscard]] std::optional<TrafficKind> estimated_rule(Time now) const;
  /// A rule with no protocol is the blackhole.
  void drop(const TrafficKind& rule);
  /// Drops the rules whose kinds were last seen before `since`, except the latest.
  void end_rules(Time since);
  void note_dropped(const TrafficKind& rule, const Span& packet);

  Allowance allowance_;
  /// A kind that is well over the limit has been proved after this long.
  Duration patience_;
  std::vector<TrafficKind> filters_;
  FilterTimes seen_;
  /// The recent traffic of each rule.
  std::map<TrafficKind, Span> dropped_;
  bool is_blackhole_ = false;
  /// The traffic that no rule drops: a sample of its recent packets, their sums, and since when those are a proof.
  std::vector<Sample> packets_;
  SampleEvidence rest_;
  std::optional<Time> rest_proved_;
  /// What the heaviest rules of each width would have dropped since then.
  std::array<std::map<TrafficKind, SampledLoad>, kRungs> since_proof_;
  /// What to drop if the flood ends before a rule is proved.
  std::optional<TrafficKind> last_resort_;
};

}  // namespace tallycast::detector
