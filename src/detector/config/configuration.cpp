#include "detector/config/configuration.hpp"

#include <fmt/format.h>

#include "detector/config/host_rules.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

Configuration Configuration::of(std::shared_ptr<const PrefixTable> table, RulesFile rules, Fit fit) {
  Configuration made{std::move(table), std::move(rules)};
  if (made.awaits_prefixes() && made.rules.is_apply_over && made.table->is_confirmed()) {
    made.rules.prefix_changes = 0;
  }
  Misfits misfits;
  made.compiled = made.rules.compile(*made.table, &misfits);
  made.compiled.names = made.table->names();
  made.misfit = misfits.empty() ? "" : fmt::format("{}: {}", made.rules.file.string(), misfits.front());
  return fit == Fit::kAny || made.misfit.empty() ? std::move(made) : throw Error(made.misfit);
}

Configuration Configuration::load(const Settings& settings, std::shared_ptr<const PrefixTable> table) {
  return of(std::move(table), HostRules::load(settings).rules, Fit::kWhole);
}

Configuration Configuration::with(RulesFile next, Fit fit) const {
  // A table that was confirmed before the revision came may be older than its `apply`, whatever the clock says.
  next.is_apply_over = next.is_apply_over && (next.revision == rules.revision || !table->is_confirmed());
  return of(table, std::move(next), fit);
}

void Configuration::require_fit(const PrefixTable& now, const PrefixTable& next) const try {
  naming_file(rules.file, [&] { require_rules_kept(rules.policy, now, next); });
  // Rules may name prefixes that a restore has taken away, and those can be added again one at a time.
  Misfits before;
  Misfits after;
  std::ignore = rules.compile(now, &before);
  std::ignore = rules.compile(next, &after);
  std::ranges::sort(before);
  for (const std::string& cause : after) {
    if (!std::ranges::binary_search(before, cause)) {
      throw Error(fmt::format("{}: {}", rules.file.string(), cause));
    }
  }
} catch (const Error& error) {
  throw Error(fmt::format("the rules would not fit: {}", error.what()));
}

}  // namespace tallycast::detector
