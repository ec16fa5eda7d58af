#include "migrations/bans/old_wishes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "detector/bans/exabgp.hpp"
#include "detector/bans/message.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

/// A wish outlasted its ban by this much.
constexpr Duration kOldGrace = std::chrono::seconds(3);

bool overlaps(const std::set<Prefix>& prefixes, const Prefix& other) {
  return longest_around(prefixes, other) != nullptr || first_within(prefixes, other) != nullptr;
}

std::vector<Remedy> remedies_for(const OldWish& wish, const MeasureChoice& judge) {
  const auto& [target, filter, handling] = wish.lease.remedy;
  if (!target.prefix || handling.diverts) {
    return {wish.lease.remedy};
  }
  const bool is_sum = target.prefix == kWholeSum;
  std::vector<Remedy> remedies;
  for (const Measure& measure : judge(*target.prefix, target.group).all) {
    const Prefix& flooded = is_sum || target.prefix->contains(measure.prefix) ? measure.prefix : *target.prefix;
    if (longest_around(wish.unbanned, flooded) != nullptr || (is_sum && !overlaps(wish.members, flooded)) ||
        (!measure.handling.diverts && (overlaps(wish.unbanned, flooded) || overlaps(wish.undropped, flooded)))) {
      continue;
    }
    if (!measure.filters || wish.filters.empty()) {
      remedies.push_back({{measure.prefix}, {}, measure.handling});
      continue;
    }
    for (const TrafficKind& kind : std::views::keys(wish.filters)) {
      remedies.push_back({{measure.prefix}, kind});
    }
  }
  return remedies;
}

}  // namespace

void OldWish::shift(Duration offset) {
  Leases alone{{std::move(lease)}};
  alone.shift(offset);
  lease = std::move(alone.leases.front());
  for (Time& seen : std::views::values(filters)) {
    seen += offset;
  }
}

std::vector<Lease> leases_for(const std::vector<OldWish>& wishes, const MeasureChoice& judge, Time now) {
  std::map<std::pair<BanTarget, std::uint64_t>, const OldWish*> latest;
  for (const OldWish& wish : wishes) {
    const OldWish*& known = latest[{wish.lease.remedy.target, wish.lease.issuer}];
    known = known == nullptr || known->lease.stamp <= wish.lease.stamp ? &wish : known;
  }
  std::vector<Lease> leases;
  for (const OldWish* wish : std::views::values(latest)) {
    for (const Remedy& remedy : wish->is_on ? remedies_for(*wish, judge) : std::vector<Remedy>()) {
      Lease lease = wish->lease;
      const Time seen = lease.flood.last_over;
      const Time kind_seen = remedy.filter ? std::min(wish->filters.at(*remedy.filter), seen) : seen;
      lease.remedy = remedy;
      // Every actor that has the wish gives its lease the same key.
      lease.number = name_of(fmt::format("{} {} {}", lease.issuer, lease.stamp, route_id({{}, remedy.filter}))) / 2;
      lease.flood.proved_from = std::min(lease.flood.proved_from, kind_seen);
      lease.flood.current_until = seen;
      // Nothing says what was heard before the upgrade, so only the rest of its time must be.
      lease.flood.last_over = now;
      lease.ends -= kOldGrace;
      if (lease.ends > now) {
        leases.push_back(std::move(lease));
      }
    }
  }
  return leases;
}

}  // namespace tallycast::detector
