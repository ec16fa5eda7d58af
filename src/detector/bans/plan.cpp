#include "detector/bans/plan.hpp"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "detector/bans/exabgp.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

/// `leases` are one target's, with those of floods that go on first. An order decides the route. Otherwise a blackhole
/// goes before a diversion.
void choose_routes(std::span<const Lease* const> leases, Plan::Item& item) {
  for (const Lease* lease : leases) {
    const std::optional<TrafficKind>& filter = lease->remedy.filter;
    if (filter && std::ranges::none_of(item.filters, [&](const TrafficKind& it) { return it.covers(*filter); })) {
      std::erase_if(item.filters, [&](const TrafficKind& it) { return filter->covers(it); });
      item.filters.insert(*filter);
    }
  }
  if (item.ordered) {
    return;
  }
  const Remedy& decider = std::ranges::min(leases, {}, [](const Lease* it) {
                            return std::pair(it->remedy.filter.has_value(), it->remedy.handling.diverts);
                          })->remedy;
  item.blackhole = !decider.filter && !decider.handling.diverts;
  item.handling = decider.handling;
}

void add_figures(std::span<const Lease* const> leases, Time now, Plan::Item& item) {
  const Lease& first = *std::ranges::min(leases, {}, [](const Lease* it) { return it->start.stamp; });
  item.first_lease = first.key();
  item.since = std::min(item.since, first.start.stamp);
  item.lingers = leases.front()->lingers(now);
  for (const Lease* lease : leases) {
    if (lease->lingers(now) != item.lingers) {
      break;
    }
    item.size = std::max(item.size, lease->flood.size);
    if (!item.lease || lease->flood.packets_per_s > item.packets_per_s) {
      item.packets_per_s = lease->flood.packets_per_s;
      item.lease = lease->key();
    }
  }
}

/// Notes whether this actor upholds a ban, and whether it is undecided. True if all uphold it, and it is decided.
bool judge(const Prefix& prefix, const Handling& handling, const Plan::Basis& basis, const ActorCrew::Dissent& dissent,
           Plan& plan) {
  const bool may_ban = basis.may_ban(prefix, handling);
  if (!may_ban && !basis.is_undecided(prefix, handling)) {
    return false;
  }
  plan.upheld.insert(prefix, handling);
  if (std::ranges::any_of(dissent,
                          [&](const auto& it) { return it.second && !it.second->contains(prefix, handling); })) {
    return false;
  }
  (may_ban ? plan.agreed : plan.undecided).insert(prefix, handling);
  return may_ban;
}

void call_for_orders(const OrderSet& orders, Time now, Plan& plan) {
  for (const auto& [prefix, order] : orders.live()) {
    if (order.bans_at(now)) {
      plan.lasts_until = std::min(plan.lasts_until, order.ban_end().value_or(Time::max()));
      std::ranges::copy(order.parts(prefix), std::inserter(plan.called_for, plan.called_for.end()));
    }
  }
}

/// Several orders may meet in one route. The one that names that very prefix decides it, or else the earliest.
void add_order(const Prefix& part, Plan::Item item, Plan& plan) {
  Plan::Item& joint = plan.bans.try_emplace({part}, item).first->second;
  const auto rank = [&](const Plan::Item& it) { return std::pair(it.ordered != part, it.since); };
  if (rank(item) < rank(joint)) {
    std::swap(item, joint);
  }
  joint.orders.merge(item.orders);
  if (item.handling == joint.handling && joint.ordered_until) {
    joint.ordered_until = item.ordered_until ? std::max(item.ordered_until, joint.ordered_until) : std::nullopt;
  }
}

void add_bans_by_hand(const OrderSet& orders, const Plan::Basis& basis, const ActorCrew::Dissent& dissent, Time now,
                      Plan& plan) {
  for (const auto& [prefix, order] : orders.live()) {
    if (!order.bans_at(now)) {
      continue;
    }
    for (const Prefix& part : order.parts(prefix)) {
      // A ban that a restore has suspended is upheld too, since another actor may have settled that already.
      if (judge(part, order.handling, basis, dissent, plan) && orders.is_in_force(order) && !basis.withholds_bans) {
        add_order(
            part,
            {.ordered = prefix,
             .orders = {{order.stamp, prefix}},
             .blackhole = !order.handling.diverts,
             .handling = order.handling.response.empty() ? Handling{basis.dropping_response(part)} : order.handling,
             .since = order.since,
             .ordered_until = order.ban_end()},
            plan);
      }
    }
  }
}

void add_leases(const BanBoard& board, const Plan::Basis& basis, const ActorCrew::Dissent& dissent, Time now,
                Plan& plan) {
  std::map<BanTarget, std::vector<const Lease*>> standing;
  for (const Lease& lease : board.leases()) {
    const auto& [target, filter, handling] = lease.remedy;
    if (plan.exemption_ends.voids(lease)) {
      continue;
    }
    if (target.prefix) {
      plan.called_for.insert(*target.prefix);
    }
    if (!target.prefix || (judge(*target.prefix, handling, basis, dissent, plan) && !basis.withholds_bans)) {
      standing[target].push_back(&lease);
      plan.lasts_until = std::min(plan.lasts_until, lease.lingers(now) ? Time::max() : lease.flood.current_until);
    }
  }
  for (auto& [target, leases] : standing) {
    // Of two responses for one flood, the later lease has the present one.
    std::ranges::sort(leases, {}, [now](const Lease* it) { return std::pair(it->lingers(now), ~it->number); });
    Plan::Item& item = plan.bans[target];
    add_figures(leases, now, item);
    if (target.prefix) {
      choose_routes(leases, item);
    }
  }
}

/// Bans by hand go first, then floods that were seen lately, then the rest. Among floods, the larger goes first.
std::vector<Route> routes_in_line(const std::map<BanTarget, Plan::Item>& bans) {
  std::vector<std::pair<std::tuple<bool, bool, double, std::uint64_t>, Route>> aged;
  for (const auto& [target, item] : bans) {
    const bool by_alert = !item.ordered;
    const std::tuple rank(by_alert, by_alert && item.lingers, by_alert ? -item.size : 0, item.since);
    if (target.prefix && (item.blackhole || item.handling.diverts)) {
      aged.emplace_back(rank, Route{*target.prefix});
    }
    if (target.prefix && !item.blackhole) {
      for (const TrafficKind& filter : item.filters) {
        aged.emplace_back(rank, Route{*target.prefix, filter});
      }
    }
  }
  std::ranges::sort(aged);
  std::vector<Route> routes(aged.size());
  std::ranges::transform(aged, routes.begin(), [](const auto& route) { return route.second; });
  return routes;
}

}  // namespace

ExemptionEnds::ExemptionEnds(const OrderSet& orders, Time now) {
  for (const auto& [prefix, order] : orders.live()) {
    if (const std::optional<Time> end = orders.exemption_end(prefix, now)) {
      ends_.emplace_hint(ends_.end(), prefix, End{*end, order.is_ban() ? Handling{} : order.handling});
      lengths_.insert(prefix.length());
    }
  }
}

Time ExemptionEnds::of(const BanTarget& target, const Handling& handling) const {
  Time end = kAgesAgo;
  if (!target.prefix) {
    return end;
  }
  const Prefix& prefix = *target.prefix;
  for (auto inner = ends_.lower_bound(prefix); inner != ends_.end() && prefix.contains(inner->first); ++inner) {
    const auto& [time, lifted] = inner->second;
    const bool was_such = !lifted.response.empty() && (!lifted.diverts || lifted.response == handling.response);
    end = std::max(end, !handling.diverts || was_such ? time : end);
  }
  for (const unsigned length : lengths_) {
    if (const auto outer = ends_.find({prefix.address(), std::min(length, prefix.length())}); outer != ends_.end()) {
      end = std::max(end, outer->second.time);
    }
  }
  return end;
}

Plan Plan::for_watching(const BanBoard& board, Time now) {
  Plan plan;
  call_for_orders(board.orders(), now, plan);
  return plan;
}

Plan Plan::of(const BanBoard& board, const Basis& basis, const ActorCrew::Dissent& dissent, Time now) {
  Plan plan;
  call_for_orders(board.orders(), now, plan);
  plan.exemption_ends = ExemptionEnds(board.orders(), now);
  add_bans_by_hand(board.orders(), basis, dissent, now, plan);
  add_leases(board, basis, dissent, now, plan);
  for (const Route& route : basis.config->exabgp.pipe.empty() ? std::vector<Route>() : routes_in_line(plan.bans)) {
    const Handling& handling = plan.bans.at({route.prefix}).handling;
    TALLYCAST_ASSERT(plan.upheld.contains(route.prefix, route.filter ? Handling{} : handling));
    if (plan.routes.size() >= basis.config->exabgp.max_announcements) {
      plan.waiting.push_back(route);
      continue;
    }
    plan.routes.emplace(route, route_id(route));
    if (const std::string& name = handling.response; !name.empty()) {
      plan.responses.emplace(route.prefix, *basis.config->exabgp.response(name));
    }
  }
  return plan;
}

}  // namespace tallycast::detector
