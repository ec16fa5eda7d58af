// Checks a query, and makes a plan of it.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <cmath>
#include <set>

#include "protocol/fast/rates/table.hpp"
#include "protocol/wire/sha256.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace {

void check_limit(std::string_view name, const RateLimit& limit) {
  for (const auto& [value, unit] : {std::pair(limit.rate.bits_per_s, "bits"), {limit.rate.packets_per_s, "packets"}}) {
    if (value != 0 && (!std::isfinite(value) || value < 1e-3 || value > 1e18)) {
      throw Error(fmt::format("rule '{}': a limit of {} {} a second is out of range: use 0.001 to 1e18, or 0 for none",
                              name, value, unit));
    }
  }
  if (limit.window < kMinWindow || limit.window > kMaxWindow) {
    throw Error(fmt::format("rule '{}': the window must be from 10 ms to 60 s", name));
  }
}

}  // namespace

Subject subject_of_sum(std::string_view name) {
  const std::uint64_t digest = load<8>(sha256({std::as_bytes(std::span(name))}).data());
  return Subject{raw(kFirstSum) + (digest % (raw(kLastSubject) - raw(kFirstSum)))};
}

void RateQuery::validate() const {
  check_limit("default", limit);
  if (min_samples < 1 || min_samples > kMaxMinSamples) {
    throw Error(fmt::format("min_samples is {}: it must be from 1 to {}", min_samples, kMaxMinSamples));
  }
  std::set<Duration> windows{limit.window};
  absl::flat_hash_map<Key, const RateGroup*> owners;
  for (const RateGroup& group : each) {
    check_limit(group.name, group.limit);
    windows.insert(group.limit.window);
    for (const Key key : group.keys) {
      const RateGroup* owner = owners.try_emplace(key, &group).first->second;
      if (owner != &group) {
        throw Error(fmt::format("key {} is in both rule '{}' and rule '{}'", raw(key), owner->name, group.name));
      }
    }
  }
  absl::flat_hash_map<Subject, std::string_view> sum_names;
  for (const RateGroup& group : sums) {
    check_limit(group.name, group.limit);
    windows.insert(group.limit.window);
    if (const auto [other, is_new] = sum_names.try_emplace(subject_of_sum(group.name), group.name); !is_new) {
      throw Error(other->second == group.name ? fmt::format("two limits on sums are named '{}'", group.name)
                                              : fmt::format("the names '{}' and '{}' have the same digest: change one",
                                                            other->second, group.name));
    }
  }
  if (windows.size() > kMaxWindows) {
    throw Error(fmt::format("the rules have {} different windows: use at most {}", windows.size(), kMaxWindows));
  }
}

Limits RateQuery::limits() const {
  Limits limits{.general = limit.rate, .names = names};
  for (const RateGroup& group : each) {
    limits.groups.push_back({group.limit.rate, group.keys});
  }
  for (const RateGroup& group : sums) {
    limits.sums.push_back({group.limit.rate, group.keys});
  }
  return limits;
}

RatePlan::RatePlan(const RateQuery& query) : table_(std::make_shared<const rates::Table>(query)) {}

std::optional<std::size_t> RatePlan::group_of(Subject subject) const {
  const rates::Profile* const profile = table_->find(subject);
  return profile != nullptr ? profile->group : std::nullopt;
}

std::uint64_t RatePlan::digest() const { return table_->digest(); }

}  // namespace tallycast
