// Says when the reports of rates are not enough to flag every flood in time.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "detector/alerts/flags.hpp"
#include "detector/alerts/rule_table.hpp"
#include "detector/alerts/sure_rate.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

class Outlook {
 public:
  struct Namer {
    /// Lists some replicas for a sentence.
    std::function<std::string(const std::vector<std::uint16_t>&)> replicas;
    /// In the order of RatePeak::regions.
    std::vector<std::string> regions;
  };

  /// Reports are expected from `started` on.
  explicit Outlook(Time started) : started_(started) {}

  void note(const RateReport& report, const Judgment& judgment, const RuleTable& rules, Time now);
  /// The report has started an alert. If it is a list or a late repeat, the rise itself was missed.
  void note_new_alert(const RateReport& report, Time now);
  /// One good source is enough, so it describes the best of those that have run throughout.
  /// Without a namer, replicas and regions go by number. `expected` is what the node knows of counts that no meter has
  /// had yet.
  void add_weaknesses(NodeStatus& status, const RuleTable& rules, const Namer& name, Time now,
                      const Coarseness& expected = {}) const;
  /// When the best source's latest list was made, or Time::max() with none. It proves nothing of any later time.
  [[nodiscard]] Time proved_to(const RuleTable& rules, Time now) const;
  [[nodiscard]] bool has_lists(const RuleTable& rules, Time now) const { return best(rules, now) != nullptr; }
  /// By the best source. Empty if that hears nobody, or cannot tell which ingresses are blind.
  [[nodiscard]] std::optional<Heard> heard(const RuleTable& rules, Time now) const;
  /// By the latest list of that meter.
  [[nodiscard]] bool hears_signals(std::uint16_t source) const;
  /// By all sources.
  [[nodiscard]] Coarseness coarseness(Time now) const;

 private:
  /// The latest list of one meter.
  struct Source {
    Time heard;
    /// Its lists have left no time out since then.
    Time began;
    /// When a list last came that was measured by this node's rules, and when one last came late.
    std::optional<Time> agreed;
    std::optional<Time> late;
    /// If lists were lost just before this one, when the last one that came was made.
    std::optional<Time> gap_from;
    RateCoverage coverage;
    RateLimit limit;
    std::uint64_t digest = 0;
  };

  void extend_cover(const RateCoverage& coverage, Time now);
  /// Since when the oldest of the meters that are heard has run.
  [[nodiscard]] Time metered_since(Time now) const;
  void add_if_young(NodeStatus& status, const RuleTable& rules, Time now) const;
  /// Null if no meter's lists arrive.
  [[nodiscard]] const Source* best(const RuleTable& rules, Time now) const;

  Time started_;
  /// The lists of all meters and all their runs have left no time out up to here, since the last hole was found.
  std::optional<Time> covered_to_;
  /// Each value that metered_since() has had lately.
  std::vector<Time> beginnings_;
  /// As in the latest list.
  Duration reach_{};
  std::optional<Time> hole_;
  std::optional<Time> rise_missed_;
  std::vector<std::optional<Source>> sources_;
};

}  // namespace tallycast::detector
