#include "detector/act/plan.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "detector/act/exabgp.hpp"
#include "detector/act/findings.hpp"
#include "protocol/state/invariant.hpp"

namespace tallycast::act {
namespace {

/// When each prefix was last unbanned by an operator.
class Unbans {
 public:
  explicit Unbans(const Board& board) {
    Time first_flood = Time::max();
    for (const Record& wish : board.of(RecordKind::kWish)) {
      first_flood = std::min(first_flood, wish.at);
    }
    for (const Record& order : board.of(RecordKind::kOrder)) {
      if (!order.on && order.at >= first_flood) {
        times_[*order.subject.target.prefix] = order.at;
        lengths_.insert(order.subject.target.prefix->length());
      }
    }
  }

  /// Whether anything that overlaps the prefix was unbanned at that time or later.
  [[nodiscard]] bool since(const ingest::Prefix& prefix, Time time) const {
    for (auto inner = times_.lower_bound(prefix); inner != times_.end() && prefix.contains(inner->first); ++inner) {
      if (inner->second >= time) {
        return true;
      }
    }
    return std::ranges::any_of(lengths_, [&](unsigned length) {
      const auto outer = times_.find({prefix.address(), std::min(length, prefix.length())});
      return outer != times_.end() && outer->second >= time;
    });
  }

 private:
  std::map<ingest::Prefix, Time> times_;
  std::set<unsigned> lengths_;
};

std::set<Subject> unbanned_in(const Board& board) {
  std::set<Subject> wishes;
  const Unbans unbans(board);
  const Record* sweep = board.find({RecordKind::kSweep});
  for (const Record& wish : board.of(RecordKind::kWish)) {
    const std::optional<ingest::Prefix>& prefix = wish.subject.target.prefix;
    const bool is_swept = sweep != nullptr && wish.since < sweep->since && wish.at < sweep->at;
    if (wish.on && prefix && (is_swept || unbans.since(*prefix, wish.at))) {
      wishes.insert(wishes.end(), wish.subject);
    }
  }
  return wishes;
}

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

void add(const Record& record, const Plan::Basis& basis, Plan::Item& item) {
  item.blackhole = item.blackhole || record.filters.empty() || !basis.may_filter(record);
  add_filters(record.filters, item.filters);
  item.since = std::min(item.since, record.since);
  if (record.subject.kind == RecordKind::kOrder) {
    item.by_hand = true;
    return;
  }
  item.until = std::max(item.until, basis.end_of(record));
  item.lingers = item.lingers && record.lingers;
  item.size = std::max(item.size, share_of(record.rate(), record.passed.limit));
  if (record.packets_per_s >= item.packets_per_s) {
    item.packets_per_s = record.packets_per_s;
    item.wish = record.subject;
  }
}

/// Bans by hand go first, then floods that were seen lately, then the rest. Among floods, the larger goes first.
std::vector<Route> routes_in_line(const std::map<Target, Plan::Item>& bans) {
  std::vector<std::pair<std::tuple<bool, bool, double, std::uint64_t>, Route>> aged;
  for (const auto& [target, item] : bans) {
    const bool by_alert = !item.by_hand;
    const std::tuple rank(by_alert, by_alert && item.lingers, by_alert ? -item.size : 0, item.since);
    if (target.prefix && item.blackhole) {
      aged.emplace_back(rank, Route{*target.prefix});
    } else if (target.prefix) {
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

bool Plan::may_be_unbanned(const Record& wish, const Board& board) const {
  return std::ranges::any_of(board.of(RecordKind::kWish, wish.subject.target), [&](const Record& other) {
    return other.subject != wish.subject && unbanned.contains(other.subject) && other.last_over > wish.at - kGrace;
  });
}

Plan Plan::for_watching(const Board& board) { return {.unbanned = unbanned_in(board)}; }

Plan Plan::of(const Board& board, const Basis& basis, const Crew::Dissent& dissent, Time now) {
  Plan plan;
  const auto consider = [&](const Record& record) {
    if (const std::optional<ingest::Prefix>& prefix = record.subject.target.prefix) {
      plan.called_for.insert(*prefix);
      if (!basis.upholds(record)) {
        return;
      }
      plan.upheld.insert(*prefix);
      if (std::ranges::any_of(dissent, [&](const auto& it) { return it.second && !it.second->contains(*prefix); })) {
        return;
      }
    }
    add(record, basis, plan.bans[record.subject.target]);
  };
  for (const Record& order : board.of(RecordKind::kOrder)) {
    if (order.on) {
      consider(order);
    }
  }
  plan.unbanned = unbanned_in(board);
  for (const Record& wish : board.of(RecordKind::kWish)) {
    if (wish.on && basis.end_of(wish) >= now && !plan.unbanned.contains(wish.subject) &&
        !(wish.in_doubt && plan.may_be_unbanned(wish, board))) {
      plan.lasts_until = std::min(plan.lasts_until, basis.end_of(wish));
      consider(wish);
    }
  }
  for (const Route& route : basis.max_routes ? routes_in_line(plan.bans) : std::vector<Route>()) {
    TALLYCAST_ASSERT(plan.upheld.contains(route.prefix));
    if (plan.routes.size() < *basis.max_routes) {
      plan.routes.emplace(route, route_id(route));
    } else {
      plan.waiting.push_back(route);
    }
  }
  return plan;
}

}  // namespace tallycast::act
