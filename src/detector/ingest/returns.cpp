#include "detector/ingest/returns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tallycast::ingest {

std::size_t count_returns(const PrefixTable& table) {
  // Each retirement is undone by a return or a reclaim, or still holds.
  using enum PrefixChange::Kind;
  const auto count = [&](PrefixChange::Kind kind) {
    return std::ranges::count(table.changes(), kind, &PrefixChange::kind);
  };
  return static_cast<std::size_t>(count(kRetire) - count(kReclaim)) - table.retired_keys();
}

bool may_lack_returns(const PrefixTable& table) {
  return table.origins().empty() && count_returns(table) >= table.spare_keys();
}

Key Returns::record_of(std::size_t nth_return) const {
  return places_->record(static_cast<std::uint32_t>(places_->spare_keys() - 1 - nth_return));
}

bool Returns::is_marked(const PrefixTable& table, std::size_t nth_return, const Counts& record) const {
  const std::size_t nth = places_->spare_keys() - 1 - nth_return;
  return nth < table.claims().size() ? !all_for(*table.claims()[nth].prefix, bids_in(record)) : bids_in(record) != 0;
}

bool Returns::record(const PrefixTable& table, Duration limit) {
  const Time deadline = Clock::now() + limit;
  std::vector<Key> keys;
  const std::size_t returns = std::min<std::size_t>(count_returns(table), places_->spare_keys());
  for (std::size_t nth = recorded_; nth < returns; ++nth) {
    keys.push_back(record_of(nth));
  }
  if (keys.empty()) {
    return true;
  }
  const Variable variable = replica_->variable(kClaimsVariable);
  const std::optional<std::vector<Counts>> records = read_current(variable, keys, deadline);
  if (!records) {
    return false;
  }
  std::vector<Entry> marks;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (!is_marked(table, recorded_ + i, (*records)[i])) {
      marks.push_back({keys[i], kMark});
    }
  }
  if (!save_by(variable, marks, deadline)) {
    return false;
  }
  recorded_ += keys.size();
  return true;
}

void Returns::require_all(const PrefixTable& table, Duration limit) const {
  if (may_lack_returns(table)) {
    return;
  }
  const auto read = [&](std::string_view variable, std::span<const Key> keys) {
    std::optional<std::vector<Counts>> totals = read_current(replica_->variable(variable), keys, Clock::now() + limit);
    return totals ? std::move(*totals) : throw Error("the totals of retired prefixes could not be checked");
  };
  std::vector<Key> retired;
  for (const PrefixChange& change : table.changes()) {
    if (const std::optional<Key> key = table.find(change.prefix); key && table.retired(*key)) {
      retired.push_back(*key);
    }
  }
  const std::vector<Counts> totals = read(kTrafficVariable, retired);
  const auto counted = std::ranges::find_if(totals, [](const Counts& total) { return total != Counts{}; });
  if (counted == totals.end()) {
    return;
  }
  const std::string prefix = table.prefix_of(retired[counted - totals.begin()])->to_string();
  if (!table.origins().empty()) {
    throw Error(
        fmt::format("the totals of retired prefixes such as {} would be forgotten, and the cluster has no record "
                    "of whether they were added again",
                    prefix));
  }
  if (const std::size_t next = count_returns(table);
      is_marked(table, next, read(kClaimsVariable, std::array{record_of(next)}).front())) {
    throw Error(
        fmt::format("a retired prefix, such as {}, was added again, and the file of prefix changes here lacks "
                    "that; copy the latest",
                    prefix));
  }
}

}  // namespace tallycast::ingest
