// Starts alerts. It is all of a detector that a flag waits for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/alerts/rule_table.hpp"
#include "protocol/base/fast_timers.hpp"

namespace tallycast::detector {

/// Two reports are placed on this node's clock separately, so the same moment may seem this far apart in them.
inline constexpr Duration kJoint = std::chrono::milliseconds(5);

/// What became of the floods in one report.
struct Judgment {
  /// In place of an id: the peak is another copy of a rise.
  static constexpr std::uint64_t kCopy = UINT64_MAX;

  /// For each peak, the id of the alert that it has started, or else 0.
  std::vector<std::uint64_t> ids;
  bool started_alert = false;
  /// One was proved, and has got no alert.
  bool missed = false;
  /// The last time at which a subject that has no alert may have been over its limit.
  std::optional<Time> unflagged;
};

/// What the book of alerts has to tell of one of them.
struct News {
  enum class Kind : std::uint8_t { kProof, kCalm, kLostSight, kGivenUp };

  Kind kind = Kind::kProof;
  Alert alert;
  /// If it should end, the time up to which it is proved calm.
  Time calm_to;
};

/// The answer to the news that an alert should end.
struct EndVerdict {
  std::uint64_t id = 0;
  /// If it has not ended, this is when its subject was over the limit again.
  Time at;
  bool has_ended = false;
  bool lost_sight = false;
};

/// For DetectorOptions::clock. It is up to a tick of the kernel behind Clock::now, which would be a third of a flag's
/// cost.
Time roughly_now();
/// Whether the peak proves a rate over the rule's limit.
bool is_over(const RatePeak& peak, const Rule& rule, const RuleTable& rules);
/// Fills in the alert that a peak starts, and keeps the memory that `alert` has.
void describe(Alert& alert, std::uint64_t id, const RatePeak& peak, const RateReport& report, const RuleTable& rules,
              Time now);

/// A subject that has an alert has a flag here, and everything else is in the AlertBook. The book may be behind, so an
/// alert ends only when this agrees. It belongs to the thread that gives reports, and makes all calls on that one.
class Flags {
 public:
  /// All are as in DetectorOptions.
  struct Options {
    std::size_t max_alerts = 0;
    std::size_t reserved_tracks = 0;
    std::function<void(const Alert&)> on_alert;
    std::function<void(const Alert&)> on_proof;
    std::function<Time()> clock;
    std::function<bool(const RatePeak&, Time)> holds_back;
  };

  explicit Flags(Options options);

  /// A flood gets an alert only above `bar` times its limit. The result is valid until the next call.
  const Judgment& judge(const RateReport& report, const RuleTable& rules, double bar, Time now);
  /// Tells of a proof or an end. It refuses to end an alert whose subject has risen again since the book looked.
  std::optional<EndVerdict> tell(News& news, Time now);
  [[nodiscard]] std::size_t size() const { return flags_.size(); }

 private:
  struct Flag {
    std::uint64_t id = 0;
    Time last_over;
  };

  /// Returns its entry in Judgment::ids.
  std::uint64_t take(const RatePeak& peak, const RateReport& report, const RuleTable& rules, double bar, Time now);
  [[nodiscard]] bool is_news(const RatePeak& peak, Time now) const;

  Options options_;
  absl::flat_hash_map<WholeSubject, Flag> flags_;
  /// For each alert that has just ended, the time up to which it was proved calm.
  absl::flat_hash_map<WholeSubject, Time> just_ended_;
  /// A peak from longer ago than this starts no alert, so that nothing is flagged a second after its traffic.
  Duration too_old_ = timers::kTooOld;
  Time swept_;
  std::uint64_t started_ = 0;
  /// These two are kept for the sake of their memory.
  Judgment judgment_;
  Alert alert_;
};

}  // namespace tallycast::detector
