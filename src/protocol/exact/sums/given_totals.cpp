#include "protocol/exact/sums/given_totals.hpp"

namespace tallycast {

void GivenTotals::note(std::uint32_t variable, std::span<const Key> keys, const Answer& answer) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    Table& table = tables_[segments_->index_of(variable, keys[index])];
    table.latest = {answer.source, answer.version, answer.obtained};
    table.keys[keys[index]] = {answer.totals[index], table.latest};
  }
}

bool GivenTotals::is_ahead_of(std::uint32_t variable, std::span<const Key> keys, const Answer& own) const {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const auto& table = tables_[segments_->index_of(variable, keys[index])].keys;
    // Totals wrap, so a larger one is not known to be later.
    if (const auto found = table.find(keys[index]);
        found != table.end() && found->second.total != own.totals[index] && !own.covers(found->second.origin)) {
      return true;
    }
  }
  return false;
}

void GivenTotals::forget_covered(const Answer& own) {
  for (Table& table : tables_) {
    if (!table.keys.empty() && own.covers(table.latest)) {
      table = Table();
    }
  }
}

}  // namespace tallycast
