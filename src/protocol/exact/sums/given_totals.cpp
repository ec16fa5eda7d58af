#include "protocol/exact/sums/given_totals.hpp"
#include <ranges>

namespace tallycast {

GivenTotals::Table& GivenTotals::table_of(std::uint32_t variable, Key key) {
  const std::size_t segment = raw(key) / Segment::kMostKeys;
  if (variable >= tables_.size() || segment >= tables_[variable].size()) [[unlikely]] {
    tables_.resize(std::max<std::size_t>(tables_.size(), variable + 1));
    tables_[variable].resize(segment + 1);
  }
  return tables_[variable][segment];
}

void GivenTotals::note(std::uint32_t variable, std::span<const Key> keys, const Answer& answer) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    Table& table = table_of(variable, keys[index]);
    table.latest = {answer.source, answer.version, answer.obtained};
    table.keys[keys[index]] = {answer.totals[index], table.latest};
  }
}

bool GivenTotals::is_ahead_of(std::uint32_t variable, std::span<const Key> keys, const Answer& own) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const auto& table = table_of(variable, keys[index]).keys;
    // Totals wrap, so a larger one is not known to be later.
    if (const auto found = table.find(keys[index]);
        found != table.end() && found->second.total != own.totals[index] && !own.covers(found->second.origin)) {
      return true;
    }
  }
  return false;
}

void GivenTotals::forget_covered(const Answer& own) {
  for (Table& table : std::views::join(tables_)) {
    if (!table.keys.empty() && own.covers(table.latest)) {
      table = Table();
    }
  }
}

}  // namespace tallycast
