#include "detector/ingest/claim_records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

namespace tallycast::ingest {

VariableSpec key_claims_variable(std::uint32_t spare_keys, std::uint8_t shards) {
  return {std::string(kClaimsVariable), spare_keys * shards, shards, "key-claims-1"};
}

void refuse_claim(const Prefix& prefix) {
  throw Error(
      fmt::format("another node uses the key of {} for a different prefix, so their files of prefix changes differ; "
                  "copy the file from a node that reports no such problem",
                  prefix.to_string()));
}

ClaimPlaces::ClaimPlaces(const Cluster& cluster)
    : shards_(cluster), traffic_(shards_.whole().variable_named(kTrafficVariable)) {
  if (const auto found = std::ranges::find(cluster.variables, kClaimsVariable, &VariableSpec::name);
      found != cluster.variables.end()) {
    spare_keys_ = found->keys / found->topics;
    first_spare_ = cluster.variables[traffic_].keys - spare_keys_;
    spread_ = found->topics > 1;
  }
}

std::vector<Key> ClaimPlaces::first_records(std::size_t count) const {
  std::vector<Key> records;
  records.reserve(count);
  for (std::uint32_t nth = 0; nth < count; ++nth) {
    records.push_back(record(nth));
  }
  return records;
}

std::optional<std::vector<Counts>> read_current(const Variable& variable, std::span<const Key> keys, Time deadline) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(2);
  const Time asked = Clock::now();
  std::vector<Counts> totals;
  while (totals.size() < keys.size()) {
    const Time now = Clock::now();
    const std::optional<Reading> reading =
        variable.read(keys.subspan(totals.size(), std::min(keys.size() - totals.size(), kMaxReadKeys)));
    if (reading && reading->freshness().age && now - *reading->freshness().age >= asked) {
      std::ranges::copy(reading->even_if_stale(), std::back_inserter(totals));
    } else if (now > deadline) {
      return std::nullopt;
    } else {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return totals;
}

bool save_by(const Variable& variable, std::span<const Entry> entries, Time deadline) {
  if (entries.empty()) {
    return true;
  }
  std::future<PublishResult> result = variable.publish(entries);
  return result.wait_for(deadline - Clock::now()) == std::future_status::ready &&
         result.get().outcome == Outcome::kSaved;
}

}  // namespace tallycast::ingest
