// What one replica polices: from the meters' present rates to a table for its interfaces, and what that has dropped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <set>

#include "detector/config/configuration.hpp"
#include "detector/policy/drop_plan.hpp"
#include "detector/reports/police_report.hpp"

namespace tallycast::detector {

/// It has no I/O and no clock. It polices nothing until it has both rules and exemptions.
class DropBook {
 public:
  void set_rules(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
                 std::set<Prefix> nodes);
  void set_exempt(std::set<Prefix> exempt);
  [[nodiscard]] bool has_exempt() const { return exempt_.has_value(); }
  void take(std::uint16_t meter, const PresentRates& present, Time now);
  /// Gives the time of the last list of any meter.
  void set_heard(Time at) { heard_ = at; }

  /// Make another within kTableRenewed, unless it has no rules.
  [[nodiscard]] DropTable table(Time now);
  /// Takes what the interfaces have dropped since the last call.
  void count(const DropCounts& dropped, Time now);
  [[nodiscard]] PoliceReport report(Time now) const;

  static constexpr Duration kTableRenewed = std::chrono::milliseconds(50);

 private:
  struct Case {
    PresentRate subject;
    /// Empty unless the rules choose to police it.
    std::optional<DropPlan> plan;
    /// For DropRule::id. The lowest bit says that it is a dry run.
    std::uint32_t id = 0;
    /// When a meter last had it over its limit, and when it last lost packets.
    Time over;
    Time policed = Time::min();
    /// As it last was, and at its worst.
    PolicedSubject latest;
    PolicedSubject worst;
    /// As `totals_`.
    std::array<Counts, 2> dropped{};
  };

  /// `before` has the rules that the plans were made by.
  void restate(const Configuration* before);
  void make_plan(Case& one) const;
  void add_rules(const Case& one, double pass, bool is_capped, DropTable& table) const;

  std::shared_ptr<const Configuration> configuration_;
  std::shared_ptr<const RuleTable> rules_;
  std::optional<std::set<Prefix>> exempt_;
  std::set<Prefix> nodes_;
  Shares shares_;
  absl::flat_hash_map<WholeSubject, Case> cases_;
  std::uint32_t last_id_ = 0;
  Time heard_ = Time::min();
  /// What was dropped, and what a dry run would have.
  std::array<Counts, 2> totals_{};
};

}  // namespace tallycast::detector
