#include "detector/bans/plan.hpp"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "detector/bans/exabgp.hpp"
#include "detector/proof/findings.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::act {
namespace {

/// The filters of all wishes, without those that another covers. Each actor's own are few enough, and are enough.
void add_filters(const std::vector<TrafficKind>& more, std::set<TrafficKind>& filters) {
  std::set<TrafficKind> all = filters;
  for (const TrafficKind& kind : more) {
    if (std::ranges::none_of(all, [&](const TrafficKind& it) { return it.covers(kind); })) {
      std::erase_if(all, [&](const TrafficKind& it) { return kind.covers(it); });
      all.insert(kind);
    }
  }
  filters = all.size() > kMostFilters ? filters : all;
}

/// What one wish asks for one target.
struct Claim {
  const Record* wish = nullptr;
  Handling handling;
  bool may_filter = false;
  Time end;
};

/// Those of floods that go on come first. An order decides the route. Otherwise a blackhole goes before a diversion.
void choose_routes(std::span<const Claim> claims, Plan::Item& item) {
  for (const Claim& claim : claims) {
    if (claim.may_filter) {
      add_filters(claim.wish->filters, item.filters);
    }
  }
  if (item.ordered) {
    return;
  }
  const auto drops_all = [&](const Claim& claim) {
    // A flood that was proved before filters were wanted gives way to one that has some.
    const bool needs_more = claim.wish->filters.empty() && (claim.wish->grounds.is_sifted || item.filters.empty());
    return !claim.handling.diverts && (!claim.may_filter || needs_more);
  };
  auto decider = std::ranges::find_if(claims, drops_all);
  item.blackhole = decider != claims.end();
  if (!item.blackhole) {
    decider = std::ranges::find_if(claims, [](const Claim& it) { return it.handling.diverts; });
  }
  item.handling = decider == claims.end() ? Handling{} : decider->handling;
}

void add_figures(std::span<const Claim> claims, Plan::Item& item) {
  item.lingers = std::ranges::all_of(claims, [](const Claim& it) { return it.wish->lingers; });
  const Record& first = *std::ranges::min(claims, {}, [](const Claim& it) { return it.wish->since; }).wish;
  item.first_wish = first.subject;
  item.since = std::min(item.since, first.since);
  for (const Claim& claim : claims) {
    const Record& wish = *claim.wish;
    item.until = std::max(item.until, claim.end);
    if (wish.lingers != item.lingers) {
      continue;
    }
    item.size = std::max(item.size, share_of(highest(wish.rate(), wish.proved), wish.passed.limit));
    if (!item.wish || wish.packets_per_s > item.packets_per_s) {
      item.packets_per_s = wish.packets_per_s;
      item.wish = wish.subject;
    }
  }
}

/// Notes whether this actor upholds a ban, and whether it is undecided. True if all uphold it, and it is decided.
bool judge(const ingest::Prefix& prefix, const Handling& handling, const Plan::Basis& basis,
           const Crew::Dissent& dissent, Plan& plan) {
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
void add_order(const ingest::Prefix& part, Plan::Item item, Plan& plan) {
  Plan::Item& joint = plan.bans.try_emplace({part}, item).first->second;
  const auto rank = [&](const Plan::Item& it) { return std::pair(it.ordered != part, it.since); };
  if (rank(item) < rank(joint)) {
    std::swap(item, joint);
  }
  if (item.handling == joint.handling && joint.ordered_until) {
    joint.ordered_until = item.ordered_until ? std::max(item.ordered_until, joint.ordered_until) : std::nullopt;
  }
}

void add_bans_by_hand(const OrderSet& orders, const Plan::Basis& basis, const Crew::Dissent& dissent, Time now,
                      Plan& plan) {
  for (const auto& [prefix, order] : orders.live()) {
    if (!order.bans_at(now)) {
      continue;
    }
    for (const ingest::Prefix& part : order.parts(prefix)) {
      // A ban that a restore has suspended is upheld too, since another actor may have settled that already.
      if (judge(part, order.handling, basis, dissent, plan) && orders.is_in_force(order) &&
          !basis.withholds_bans_by_hand) {
        add_order(
            part,
            {.ordered = prefix,
             .blackhole = !order.handling.diverts,
             .handling = order.handling.response.empty() ? Handling{basis.dropping_response(part)} : order.handling,
             .since = order.since,
             .ordered_until = order.ban_end()},
            plan);
      }
    }
  }
}

using Claims = std::map<Target, std::vector<Claim>>;

void add_claims(const Record& wish, const Plan::Basis& basis, const Crew::Dissent& dissent, Time now, Plan& plan,
                Claims& claims) {
  const Measures measures = basis.judge(wish);
  bool is_refused = true;
  for (const Measure& measure : measures.all) {
    const auto& [prefix, handling, may_filter] = measure;
    const Time end = basis.end_of(wish, {prefix});
    is_refused = is_refused && !basis.may_ban(prefix, handling) && !basis.is_undecided(prefix, handling);
    if (end < now) {
      continue;
    }
    plan.lasts_until = std::min(plan.lasts_until, end);
    if (const Time exempt_until = plan.exemption_ends.for_wish(wish, measure); exempt_until != kLongAgo) {
      Time& last = plan.exempt_until.try_emplace(wish.subject, exempt_until).first->second;
      last = std::max(last, exempt_until);
      if (wish.at <= exempt_until) {
        plan.exempt[wish.subject].push_back(prefix);
        continue;
      }
    }
    plan.called_for.insert(prefix);
    if (!judge(prefix, handling, basis, dissent, plan)) {
      continue;
    }
    claims[{prefix}].push_back({&wish, handling, may_filter, end});
    if (handling.diverts && !plan.diverted.contains(wish.subject)) {
      plan.diverted[wish.subject] = *measures.droppable();
    }
  }
  if (is_refused) {
    plan.refused.push_back(wish.subject);
  }
}

void add_wishes(const Board& board, const Plan::Basis& basis, const Crew::Dissent& dissent, Time now, Plan& plan) {
  Claims claims;
  for (const Record& wish : board.of(RecordKind::kWish)) {
    const Target& target = wish.subject.target;
    const Time end = wish.on ? basis.end_of(wish, target) : kLongAgo;
    if (end >= now && target.prefix) {
      add_claims(wish, basis, dissent, now, plan, claims);
    } else if (end >= now) {
      plan.lasts_until = std::min(plan.lasts_until, end);
      claims[target].push_back({.wish = &wish, .end = end});
    }
  }
  for (auto& [target, all] : claims) {
    std::ranges::stable_sort(all, {}, [](const Claim& it) { return it.wish->lingers; });
    Plan::Item& item = plan.bans[target];
    add_figures(all, item);
    if (target.prefix) {
      choose_routes(all, item);
    }
  }
}

/// Bans by hand go first, then floods that were seen lately, then the rest. Among floods, the larger goes first.
std::vector<Route> routes_in_line(const std::map<Target, Plan::Item>& bans) {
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

ExemptionEnds::ExemptionEnds(const OrderSet& orders) {
  for (const auto& [prefix, order] : orders.live()) {
    if (const std::optional<Time> end = order.exemption_end()) {
      ends_.emplace_hint(ends_.end(), prefix, *end);
      lengths_.insert(prefix.length());
    }
  }
}

Time ExemptionEnds::of(const Target& target, const Handling& handling) const {
  Time end = kLongAgo;
  if (!target.prefix) {
    return end;
  }
  const ingest::Prefix& prefix = *target.prefix;
  for (auto inner = ends_.lower_bound(prefix);
       !handling.diverts && inner != ends_.end() && prefix.contains(inner->first); ++inner) {
    end = std::max(end, inner->second);
  }
  for (const unsigned length : lengths_) {
    if (const auto outer = ends_.find({prefix.address(), std::min(length, prefix.length())}); outer != ends_.end()) {
      end = std::max(end, outer->second);
    }
  }
  return end;
}

Time ExemptionEnds::for_wish(const Record& wish, const Measure& measure) const {
  const bool was_drop = measure.handling.diverts && !wish.grounds.droppable && !wish.handling.diverts;
  return std::max(of({measure.prefix}, measure.handling), was_drop ? of(wish.subject.target, {}) : kLongAgo);
}

Plan Plan::for_watching(const Board& board, Time now) {
  Plan plan;
  call_for_orders(board.orders(), now, plan);
  for (const Record& wish : board.of(RecordKind::kWish)) {
    if (wish.on) {
      plan.refused.push_back(wish.subject);
    }
  }
  return plan;
}

Plan Plan::of(const Board& board, const Basis& basis, const Crew::Dissent& dissent, Time now) {
  Plan plan;
  call_for_orders(board.orders(), now, plan);
  plan.exemption_ends = ExemptionEnds(board.orders());
  add_bans_by_hand(board.orders(), basis, dissent, now, plan);
  add_wishes(board, basis, dissent, now, plan);
  for (const Route& route : basis.exabgp->pipe.empty() ? std::vector<Route>() : routes_in_line(plan.bans)) {
    const Handling& handling = plan.bans.at({route.prefix}).handling;
    TALLYCAST_ASSERT(plan.upheld.contains(route.prefix, route.filter ? Handling{} : handling));
    if (plan.routes.size() >= basis.exabgp->max_announcements) {
      plan.waiting.push_back(route);
      continue;
    }
    plan.routes.emplace(route, route_id(route));
    if (const std::string& name = handling.response; !name.empty()) {
      plan.responses.emplace(route.prefix, *basis.exabgp->response(name));
    }
  }
  return plan;
}

}  // namespace tallycast::act
