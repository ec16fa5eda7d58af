#include "protocol/witness/refill.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "protocol/state/timers.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMostNamed = 8;

bool is_recent(Time at, Time now) { return now - at < timers::kHopeless; }

/// A replica that takes sums, or only some topics, serves no snapshot.
bool can_supply(const Cluster& cluster, NodeId node) {
  if (role_of(node) != Role::kReplica) {
    return true;
  }
  const std::size_t index = index_of(node);
  return index < cluster.replicas.size() && cluster.replicas[index].takes == Takes::kUpdates &&
         cluster.replicas[index].serves_peers;
}

Finding joined(Finding all, const auto& heard, Time now) {
  for (const auto& [one, at] : heard) {
    if (is_recent(at, now)) {
      const bool differs = all.history != ClusterId{} && one.history != ClusterId{} && all.history != one.history;
      all = {std::max(all.history, one.history), all.is_torn || one.is_torn || differs,
             all.is_accepted || one.is_accepted};
    }
  }
  return all;
}

}  // namespace

Finding Refill::own(Time now) const { return joined({}, holders_ | std::views::values, now); }

Finding Refill::with_others(Time now) const { return joined(own(now), others_, now); }

void Refill::ask(Finding told) {
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    if (witness != index_of(context_->self)) {
      context_->send(node_id(Role::kWitness, witness), Published{.token = told.token()});
    }
  }
  for (const Role role : {Role::kReplica, Role::kAggregator}) {
    for (std::size_t index = 0; !agreed_ && index < context_->cluster.nodes(role).size(); ++index) {
      context_->send(node_id(role, index), Published{});
    }
  }
}

Time Refill::poll(LostUpdates& lost, Time now) {
  const Finding all = with_others(now);
  Finding told = own(now);
  if (is_torn(now)) {
    // If the word stood, the death of the wrong node could choose the history.
    lost.withdraw();
  } else if (!agreed_ && all.history != ClusterId{} && (all.is_accepted || lost.is_accepted())) {
    lost.accept_for_refill(now);
    told = {.history = all.history, .is_accepted = true};
    const auto agrees = [&](const Heard& other) { return is_recent(other.at, now) && other.finding == told; };
    if (std::ranges::count_if(others_, agrees) == kWitnesses - 1 && now - since_ > timers::kLongestRoundTrip) {
      agreed_ = all.history;
    }
  }
  if (now >= ask_due_) {
    ask(agreed_ ? Finding{.history = *agreed_, .is_accepted = true} : told);
    ask_due_ = now + timers::kHeartbeat;
  }
  return ask_due_;
}

std::string Refill::advice(Time now) const {
  const bool torn = is_torn(now);
  std::map<ClusterId, std::vector<std::string>> names;
  for (const auto& [node, heard] : holders_) {
    if (is_recent(heard.at, now) && (torn || can_supply(context_->cluster, node)) &&
        names[heard.finding.history].size() <= kMostNamed) {
      std::vector<std::string>& group = names[heard.finding.history];
      group.push_back(group.size() < kMostNamed ? context_->name_of_node(node) : "others");
    }
  }
  std::vector<std::string> groups;
  for (const std::vector<std::string>& group : names | std::views::values) {
    groups.push_back(fmt::format("({})", fmt::join(group, ", ")));
  }
  if (torn) {
    return fmt::format(
        " That is refused for now, since the running nodes hold different histories, of which this witness hears [{}]. "
        "First stop the nodes that missed a restore or an accepted loss.",
        fmt::join(groups, " and "));
  }
  // A witness of an earlier release tells the others nothing, and gives up by itself.
  const auto takes_part = [now](const Heard& other) { return is_recent(other.at, now); };
  if (agreed_ || groups.empty() || std::ranges::count_if(others_, takes_part) < std::ssize(others_) - 1) {
    return "";
  }
  return fmt::format(
      " That first refills the folders with what the running nodes hold {}. Before it, stop any of them that missed a "
      "restore or an accepted loss.",
      groups.front());
}

}  // namespace tallycast
