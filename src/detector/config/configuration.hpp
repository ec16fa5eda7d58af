// Prefixes, and the rules in terms of their keys.
#pragma once

#include <memory>

#include "detector/config/rules_file.hpp"

namespace tallycast::detector {

/// How much of the rules must fit the prefixes.
enum class Fit : std::uint8_t { kAny, kWhole };

struct Configuration {
  std::shared_ptr<const PrefixTable> table;
  RulesFile rules;
  Rules compiled;
  /// Why some rule cannot apply to all of the traffic that it names. Empty if all can.
  std::string misfit;

  /// A node must follow the witnesses' prefixes whatever its rules say, so this applies as much of them as fits. With
  /// Fit::kWhole it throws Error instead, naming the file.
  static Configuration of(std::shared_ptr<const PrefixTable> table, RulesFile rules, Fit fit = Fit::kAny);
  /// Reads the rules. Throws Error, naming the file, unless they all fit.
  static Configuration load(const Settings& settings, std::shared_ptr<const PrefixTable> table);
  /// What a node that runs by this one goes on with. Throws Error as of() does.
  [[nodiscard]] Configuration with(RulesFile next, Fit fit) const;

  /// The prefixes that were applied with the rules have yet to come.
  [[nodiscard]] bool awaits_prefixes() const { return table->changes() < rules.prefix_changes; }

  /// Throws Error if going from one table to the other would take some traffic out of a rule.
  void require_fit(const PrefixTable& now, const PrefixTable& next) const;
};

}  // namespace tallycast::detector
