#include "detector/detect/rules.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <cmath>
#include <set>

namespace tallycast::detect {
namespace {

constexpr Duration kMaxHold = std::chrono::hours(24 * 7);

void check_limit(const Rule& rule, double value, std::string_view unit) {
  if (value != 0 && (!std::isfinite(value) || value < 1e-3 || value > 1e18)) {
    throw Error(fmt::format("rule '{}': a limit of {} {} a second is out of range: use 0.001 to 1e18, or 0 for none",
                            rule.name, value, unit));
  }
}

}  // namespace

void Rule::validate() const {
  check_limit(*this, limit.bits_per_s, "bits");
  check_limit(*this, limit.packets_per_s, "packets");
  if (hold < Duration::zero() || hold > kMaxHold) {
    throw Error(fmt::format("rule '{}': the hold time must be from 0 to 7 days", name));
  }
}

Limits Rules::limits() const {
  Limits limits{.general = fallback.limit};
  for (const GroupRule& group : each) {
    limits.groups.push_back({group.rule.limit, group.keys});
  }
  for (const GroupRule& group : sums) {
    const auto parts = static_cast<double>(std::max<std::size_t>(group.keys.size(), 1));
    limits.groups.push_back(
        {{group.rule.limit.bits_per_s / parts, group.rule.limit.packets_per_s / parts}, group.keys});
  }
  return limits;
}

void Rules::validate() const {
  fallback.validate();
  if (min_samples < 1 || min_samples > kMaxMinSamples) {
    throw Error(fmt::format("min_samples is {}: it must be from 1 to {}", min_samples, kMaxMinSamples));
  }
  absl::flat_hash_map<Key, const Rule*> owners;
  for (const GroupRule& group : each) {
    group.rule.validate();
    for (const Key key : group.keys) {
      const Rule* owner = owners.try_emplace(key, &group.rule).first->second;
      if (owner != &group.rule) {
        throw Error(fmt::format("key {} is in both rule '{}' and rule '{}'", raw(key), owner->name, group.rule.name));
      }
    }
  }
  std::set<std::string_view> names;
  for (const GroupRule& group : sums) {
    group.rule.validate();
    if (!names.insert(group.rule.name).second) {
      throw Error(fmt::format("two limits on sums are named '{}'", group.rule.name));
    }
  }
}

}  // namespace tallycast::detect
