// What the evidence calls for, and what may never be banned. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/policy/config.hpp"
#include "detector/policy/policy.hpp"
#include "detector/proof/filter_choice.hpp"
#include "detector/proof/findings.hpp"

namespace tallycast::detector {

/// Stands for the prefix in the conviction of a group's sum.
inline constexpr Prefix kWholeSum;
/// Looks are at most a second apart. A flood that nobody looks at any more, as when its prefix is retired, is taken to
/// go on for no longer than this.
inline constexpr Duration kLastsUnrenewed = std::chrono::seconds(3);

/// An address, or a prefix, whose own traffic is over its limit.
struct Conviction {
  Prefix prefix;
  /// The kinds of traffic to drop, each with a Flowspec rule. Empty: all of it, with a blackhole.
  std::vector<TrafficKind> filters;
  Rate rate;
  Allowance passed;
  /// The most that surely passed within one of its periods.
  Rate proved;
  /// The start of the newest stretch of traffic that proves it by itself.
  Time proved_from;
  Time last_over;
  /// The flood of a proof may still go on.
  bool lasting = true;
  /// Of its own flood, and never null.
  std::shared_ptr<const Findings> findings = std::make_shared<const Findings>();
  FilterTimes filters_seen;
  /// A flood that is reported seldom may go on until then with no sign of it.
  std::optional<Time> report_due;
  /// The largest of those that have carried it, and of those whose traffic last moved it on.
  std::vector<IngressShare> ingresses;
  std::vector<IngressShare> latest_ingresses;
  /// Otherwise it is only a reading: over the limit, but not for the allowance's whole period. That starts no ban, and
  /// extends one that stands.
  bool is_proof = true;
  /// The rules under which it was proved have no ban for it. It starts none under those that have replaced them since.
  bool is_spared = false;
};

struct Verdict {
  Conviction flood;
  /// For a group's sum, its `rule` names the group.
  Alert alert;
  /// It is an alert on a group's sum, which gives only JSON lines.
  bool is_only_alert = false;
};

/// An ingress may be passing a router on. It is then heard without the router's floods, so only the heir can show that
/// one has ended.
struct Succession {
  std::uint16_t giver = 0;
  std::uint16_t heir = 0;
  friend auto operator<=>(const Succession&, const Succession&) = default;
};

/// What an actor has learnt since it last said so.
struct Sightings {
  std::vector<Verdict> verdicts;
  /// These and the earlier verdicts have all floods of that time.
  std::optional<Heard> heard;
  /// As their givers have just stated them.
  std::set<Succession> successions;
};

/// What the meters say of a host: its proof if it has one, and a reading if it has been over its limit since. `sums`
/// are those of its alert.
std::vector<Conviction> convictions_by(const Alert& alert, const MeteredSums& sums, Time now);

/// Why no output may cover the prefix, as in "it is wider than /24", or empty. It holds for every ban, whether by hand
/// or by an alert, and whether new or in force when the settings change.
std::optional<std::string> why_never_banned(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                            const PrefixTable& table, const Handling& handling = {});
/// The same, but only for the causes that hold whatever is tracked.
std::optional<std::string> why_forbidden(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                         const Handling& handling = {});

}  // namespace tallycast::detector
