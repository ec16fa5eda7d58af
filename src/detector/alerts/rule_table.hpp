// Rules in the form that the detector looks up.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "detector/alerts/rules.hpp"
#include "protocol/fast/signal/key_names.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::detector {

/// Whether `limit` has a figure, in bits or in packets, of which `level` says nothing.
constexpr bool lacks_figure(const Rate& level, const Rate& limit) {
  return (limit.bits_per_s > 0 && level.bits_per_s == 0) || (limit.packets_per_s > 0 && level.packets_per_s == 0);
}

class RuleTable {
 public:
  /// `window` is for the rules that have none of their own. Throws Error for a bad rule.
  RuleTable(Rules rules, Duration window);

  [[nodiscard]] const RatePlan& plan() const { return plan_; }
  /// Only sums have their keys, in order.
  [[nodiscard]] const Rules& rules() const { return rules_; }
  /// For a sum or a target that is not in the rules, one with no limit.
  [[nodiscard]] const Rule& rule(Subject subject, const RateTarget& target = {}) const;
  /// By either of its ids. Null if there is none.
  [[nodiscard]] const TargetRule* target_rule(std::uint32_t id) const;
  /// The rule whose bans the target's rate proves, if it is measured only for that.
  [[nodiscard]] const TargetRule* proved_rule(const RateTarget& target) const {
    const TargetRule* const own = target ? target_rule(target.limit) : nullptr;
    return own != nullptr && own->proof_id == target.limit ? own : nullptr;
  }
  [[nodiscard]] std::vector<TargetLimit> target_limits() const;
  /// What the reports on targets are compared with. Null if there are no such rules.
  [[nodiscard]] const RuleTable* of_targets() const { return of_targets_.get(); }
  [[nodiscard]] RateLimit general() const {
    return {rules_.fallback.limit, window(rules_.fallback), rules_.fallback.polices};
  }
  /// For each window, shortest first, the rules with its lowest limits in bits and in packets. Each states its window.
  [[nodiscard]] const std::vector<Rule>& strictest() const { return strictest_; }
  /// Those for which the sure rate speaks: the default, or all rules for targets.
  [[nodiscard]] std::span<const Rule> stated() const {
    return is_of_targets_ ? std::span(strictest_) : std::span(&rules_.fallback, 1);
  }
  /// Whether a meter that states these has the same rules.
  [[nodiscard]] bool is_metered_by(const RateLimit& limit, std::uint64_t digest) const {
    return limit == general() && digest == digest_;
  }
  [[nodiscard]] Duration window(const Rule& rule) const { return rule.window.value_or(window_); }
  [[nodiscard]] unsigned min_samples() const { return rules_.min_samples; }
  [[nodiscard]] const KeyNames& names() const { return names_; }
  [[nodiscard]] std::uint32_t name_of(Subject subject) const {
    const std::optional<Key> key = key_of(subject);
    return key ? names_.of(*key) : 0;
  }

 private:
  /// The table of_targets().
  RuleTable(const RuleTable& of_keys, std::uint64_t digest);

  void note_strictest(const std::vector<const Rule*>& rules, Duration usual_window);

  RatePlan plan_;
  Rules rules_;
  KeyNames names_;
  Duration window_;
  Rule no_limit_;
  std::uint64_t digest_ = plan_.digest();
  /// Positions in Rules::targets.
  std::map<std::uint32_t, std::size_t> target_rules_;
  std::shared_ptr<const RuleTable> of_targets_;
  bool is_of_targets_ = false;
  std::vector<Rule> strictest_;
};

}  // namespace tallycast::detector
