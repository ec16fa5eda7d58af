#include "detector/bans/plan.hpp"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "detector/bans/exabgp.hpp"
#include "detector/policy/prefix_search.hpp"
#include "detector/proof/findings.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::act {
namespace {

/// What one wish asks for one target.
struct Claim {
  const Record* wish = nullptr;
  Handling handling;
  bool may_filter = false;
  /// Those of the wish's that still stand.
  std::vector<TrafficKind> filters;
  Time end;
};

/// Whether the first wish is another run's proof of the traffic for which the second has the filter.
bool has_seen(const Record& rival, const Record& wish, const TrafficKind& filter) {
  const Time seen = std::min(wish.seen(filter), wish.seen());
  return (rival.subject.actor != wish.subject.actor ||
          rival.subject.name / kMostProofs != wish.subject.name / kMostProofs) &&
         rival.passed == wish.passed && rival.first_proved <= seen &&
         (rival.lingers ? seen : wish.first_proved) < rival.seen() + kClockSpread;
}

/// A rule hides the traffic that it drops, so a later proof lacks it, and the rules of all floods are joined. Actors
/// may choose other rules for one flood, and those are added only where they fit. Absent if only a blackhole will do.
std::optional<std::vector<TrafficKind>> filters_for(std::span<const Claim> claims) {
  std::vector<TrafficKind> needed;
  std::vector<TrafficKind> others;
  for (const Claim& claim : claims) {
    for (const TrafficKind& filter : claim.filters) {
      const bool is_known = std::any_of(claims.data(), &claim, [&](const Claim& it) {
        return !it.filters.empty() && has_seen(*it.wish, *claim.wish, filter);
      });
      (is_known ? others : needed).push_back(filter);
    }
  }
  if (needed.empty()) {
    return needed;
  }
  std::vector<TrafficKind> filters = joined_filters({needed.front()}, needed);
  for (const TrafficKind& filter : others) {
    const auto is_covered = [&](const TrafficKind& it) { return filter.covers(it); };
    if (filters.size() < kMostFilters || std::ranges::any_of(filters, is_covered)) {
      filters = joined_filters(filters, {filter});
    }
  }
  return filters.empty() ? std::nullopt : std::optional(filters);
}

/// Those of floods that go on come first. An order decides the route. Otherwise a blackhole goes before a diversion.
void choose_routes(std::span<const Claim> claims, Plan::Item& item) {
  const std::optional<std::vector<TrafficKind>> filters = filters_for(claims);
  if (filters) {
    item.filters.insert(filters->begin(), filters->end());
  }
  if (item.ordered) {
    return;
  }
  const auto drops_all = [&](const Claim& claim) {
    // A flood that was proved before filters were wanted gives way to one that has some.
    const bool needs_more = claim.wish->filters.empty() && (claim.wish->grounds.is_sifted || item.filters.empty());
    return !claim.handling.diverts && (!claim.may_filter || needs_more || !filters);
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
  joint.orders.merge(item.orders);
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

using Claims = std::map<Target, std::vector<Claim>>;

/// The wish's filters that the rules still call for. The others are added to `lifts`.
std::vector<TrafficKind> standing_filters(const Record& wish, const Measures& measures, Duration linger,
                                          std::set<Lift>& lifts) {
  // A kind's time is renewed about once in a period.
  const Time since = wish.seen() - std::max(linger, 2 * wish.passed.period) - kGrace;
  std::vector<TrafficKind> filters = wish.filters;
  std::erase_if(filters, [&](const TrafficKind& it) {
    return wish.is_lifted({.of = Lift::Of::kFilter, .filter = it}) || std::ranges::count(measures.needless, it) != 0;
  });
  FilterTimes seen = wish.filters_seen;
  drop_ended_filters(filters, seen, since);
  for (const TrafficKind& filter : wish.filters) {
    if (std::ranges::count(filters, filter) == 0) {
      lifts.insert({.of = Lift::Of::kFilter, .filter = filter});
    }
  }
  return filters;
}

/// The end of the exemptions that bear on the measure, or kLongAgo. The plan notes it.
Time note_exemptions(const Record& wish, const Measure& measure, Plan& plan) {
  const Time end = plan.exemption_ends.for_wish(wish, measure);
  if (end != kLongAgo) {
    Time& last = plan.exempt_until.try_emplace(wish.subject, end).first->second;
    last = std::max(last, end);
  }
  if (wish.at <= end) {
    plan.exempt[wish.subject].push_back(measure.prefix);
  }
  return end;
}

/// The measure itself, unless new rules have it cover a diversion that was unbanned: one of the same response, this
/// flood's own, or one whose response they have replaced. It is then divided at that one's edges, into the parts that
/// were flooded.
std::vector<Measure> divided(const Record& wish, const Measure& measure, const Plan::Basis& basis) {
  using ingest::Prefix;
  const OrderSet& orders = *basis.exemptions;
  const auto is_flooded = [&](const Prefix& part) {
    return std::ranges::any_of(flooded_prefixes(*wish.subject.target.prefix, wish.grounds),
                               [&](const Prefix& it) { return it.contains(part) || part.contains(it); });
  };
  std::set<Prefix> unbanned;
  for (auto inner = orders.live().upper_bound(measure.prefix);
       measure.handling.diverts && inner != orders.live().end() && measure.prefix.contains(inner->first); ++inner) {
    const auto& [prefix, order] = *inner;
    if (order.is_ban() || order.handling.response.empty() || wish.at > order.end()) {
      continue;
    }
    const bool was_by_hand = order.handling.diverts;
    const bool is_replaced = was_by_hand ? basis.config->exabgp.response(order.handling.response) == nullptr
                                         : !basis.is_chosen(prefix, order.handling);
    if (is_replaced || order.handling.response == measure.handling.response ||
        (wish.first_proved <= order.given && is_flooded(prefix))) {
      unbanned.insert(prefix);
    }
  }
  if (unbanned.empty()) {
    return {measure};
  }
  std::vector<Measure> parts;
  const auto unban_of = [&](const Prefix& it) { return longest_around(unbanned, it); };
  for (const auto& part : uniform_parts(unbanned, measure.prefix, unban_of)) {
    if (is_flooded(part.first)) {
      parts.push_back({part.first, measure.handling});
    }
  }
  return parts;
}

/// Returns what the rules lift of the wish.
std::set<Lift> add_claims(const Record& wish, const Plan::Basis& basis, const Crew::Dissent& dissent, Time now,
                          Plan& plan, Claims& claims) {
  const Measures measures = basis.judge(wish);
  const std::span<const ingest::Prefix> flooded = flooded_prefixes(*wish.subject.target.prefix, wish.grounds);
  std::set<Lift> lifts;
  const std::vector<TrafficKind> filters = standing_filters(wish, measures, basis.config->linger, lifts);
  std::vector<Measure> allowed;
  for (const Measure& whole : left_by(wish.lifted(), measures.all, flooded)) {
    for (const Measure& measure : divided(wish, whole, basis)) {
      const auto& [prefix, handling, may_filter] = measure;
      const Time end = basis.end_of(wish, {prefix});
      const Time exempt_until = note_exemptions(wish, measure, plan);
      const bool counts = end >= now && wish.at > exempt_until;
      if (basis.may_ban(prefix, handling) || basis.is_undecided(prefix, handling)) {
        // A diversion that is void has not taken the place of a drop.
        allowed.push_back({prefix, counts ? handling : Handling{}});
      }
      if (!counts) {
        continue;
      }
      plan.lasts_until = std::min(plan.lasts_until, end);
      plan.called_for.insert(prefix);
      if (judge(prefix, handling, basis, dissent, plan)) {
        Claim& claim = claims[{prefix}].emplace_back(Claim{&wish, handling, may_filter, filters, end});
        std::erase_if(claim.filters,
                      [&](const TrafficKind& it) { return !claim.may_filter || wish.seen(it) <= exempt_until; });
      }
    }
  }
  lifts.merge(spared_by(allowed, flooded));
  return allowed.empty() ? std::set{Lift{}} : lifts;
}

void add_wishes(const Board& board, const Plan::Basis& basis, const Crew::Dissent& dissent, Time now, Plan& plan) {
  Claims claims;
  for (const Record& wish : board.of(RecordKind::kWish)) {
    if (!wish.stands()) {
      continue;
    }
    const Target& target = wish.subject.target;
    const Time end = basis.end_of(wish, target);
    std::set<Lift> lifts;
    if (end < now) {
      lifts = {Lift{}};
    } else if (target.prefix) {
      lifts = add_claims(wish, basis, dissent, now, plan, claims);
    } else {
      claims[target].push_back({.wish = &wish, .end = end});
    }
    plan.lasts_until = std::min(plan.lasts_until, end < now ? Time::max() : end);
    std::erase_if(lifts, [&](const Lift& it) { return wish.is_lifted(it); });
    if (!lifts.empty()) {
      plan.lifts[wish.subject] = std::move(lifts);
    }
  }
  if (basis.withholds_bans_by_hand) {
    std::erase_if(claims, [](const auto& it) { return it.first.prefix.has_value(); });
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

ExemptionEnds::ExemptionEnds(const OrderSet& orders, Time now) {
  for (const auto& [prefix, order] : orders.live()) {
    if (const std::optional<Time> end = orders.exemption_end(prefix, now)) {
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
  const auto spares_drops = [&](const auto& it) { return it.first.of == Lift::Of::kDrops && wish.is_lifted(it.first); };
  const bool was_drop =
      measure.handling.diverts && !wish.handling.diverts && std::ranges::none_of(wish.lifts, spares_drops);
  return std::max(of({measure.prefix}, measure.handling), was_drop ? of(wish.subject.target, {}) : kLongAgo);
}

Plan Plan::for_watching(const Board& board, Time now) {
  Plan plan;
  call_for_orders(board.orders(), now, plan);
  for (const Record& wish : board.of(RecordKind::kWish)) {
    if (wish.stands()) {
      plan.lifts[wish.subject] = {Lift{}};
    }
  }
  return plan;
}

Plan Plan::of(const Board& board, const Basis& basis, const Crew::Dissent& dissent, Time now) {
  Plan plan;
  call_for_orders(board.orders(), now, plan);
  plan.exemption_ends = ExemptionEnds(*basis.exemptions, now);
  add_bans_by_hand(board.orders(), basis, dissent, now, plan);
  add_wishes(board, basis, dissent, now, plan);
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

}  // namespace tallycast::act
