#include "detector/act/plan.hpp"

#include <algorithm>
#include <utility>

#include "detector/act/exabgp.hpp"

namespace tallycast::act {
namespace {

/// When each prefix was last unbanned by an operator.
class Unbans {
 public:
  explicit Unbans(const Board& board) {
    Time first_alert = Time::max();
    for (const Record& wish : board.of(RecordKind::kWish)) {
      first_alert = std::min(first_alert, wish.at);
    }
    for (const Record& order : board.of(RecordKind::kOrder)) {
      if (!order.on && order.at >= first_alert) {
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

void add(const Record& record, Plan::Item& item) {
  item.blackhole = item.blackhole || record.filters.empty();
  item.filters.insert(record.filters.begin(), record.filters.end());
  item.since = std::min(item.since, record.since);
  if (record.subject.kind == RecordKind::kOrder) {
    item.by_hand = true;
  } else if (record.packets_per_s >= item.packets_per_s) {
    item.packets_per_s = record.packets_per_s;
    item.wish = record.subject;
  }
}

std::vector<Route> routes_by_age(const std::map<Target, Plan::Item>& bans) {
  std::vector<std::pair<std::uint64_t, Route>> aged;
  for (const auto& [target, item] : bans) {
    if (target.prefix && item.blackhole) {
      aged.emplace_back(item.since, Route{*target.prefix});
    } else if (target.prefix) {
      for (const TrafficKind& filter : item.filters) {
        aged.emplace_back(item.since, Route{*target.prefix, filter});
      }
    }
  }
  std::ranges::sort(aged);
  std::vector<Route> routes(aged.size());
  std::ranges::transform(aged, routes.begin(), [](const auto& route) { return route.second; });
  return routes;
}

}  // namespace

Plan Plan::of(const Board& board, const Veto& veto, std::optional<std::size_t> max_routes) {
  Plan plan;
  for (const Record& order : board.of(RecordKind::kOrder)) {
    if (order.on) {
      add(order, plan.bans[order.subject.target]);
    }
  }
  const Unbans unbans(board);
  for (const Record& wish : board.of(RecordKind::kWish)) {
    const Target& target = wish.subject.target;
    if (wish.on && !(target.prefix && unbans.since(*target.prefix, wish.at))) {
      add(wish, plan.bans[target]);
    }
  }
  std::erase_if(plan.bans, [&](const auto& ban) { return ban.first.prefix && veto(*ban.first.prefix); });
  for (const Route& route : max_routes ? routes_by_age(plan.bans) : std::vector<Route>()) {
    if (plan.routes.size() < *max_routes) {
      plan.routes.emplace(route, route_id(route));
    } else {
      plan.waiting.push_back(route);
    }
  }
  return plan;
}

}  // namespace tallycast::act
