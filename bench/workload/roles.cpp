#include "bench/workload/roles.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/workload/floods.hpp"
#include "bench/workload/random.hpp"

namespace tallycast::bench {
namespace {

/// How many of the first `items` of `all` are chosen, when `chosen` of them are, at even distances.
std::uint32_t chosen_among(std::uint32_t items, std::uint32_t chosen, std::uint32_t all) {
  return ((2 * items * chosen) + all) / (2 * all);
}

bool is_chosen(std::uint32_t item, std::uint32_t chosen, std::uint32_t all) {
  return chosen_among(item + 1, chosen, all) > chosen_among(item, chosen, all);
}

/// Deals the nodes that faults strike.
class Dealer {
 public:
  explicit Dealer(const Scenario& scenario) : scenario_(&scenario), all_(nodes_of(scenario.cluster)) {
    for (const NodeId node : all_) {
      decks_[node.role].push_back(node);
    }
    const std::uint64_t salt = Random(scenario.seed, Purpose::kFaults)();
    for (auto& [role, deck] : decks_) {
      const auto size = static_cast<std::uint32_t>(deck.size());
      if (role != Role::kSwitch) {
        std::ranges::sort(deck, {}, [&](NodeId node) { return shuffled(node.id, size, salt); });
      }
    }
  }

  void deal(const FaultSpec& spec, Fault& fault) {
    const auto is_eligible = [&](NodeId node) {
      return (!spec.region || place_of(*scenario_, node).region == spec.region) &&
             (!spec.is_core || (node.role != Role::kReplica && node.role != Role::kLeaf));
    };
    if (spec.role) {
      fault.nodes = draw(decks_[*spec.role], spec.count, fault.begin, is_eligible);
    } else if (spec.harm != Harm::kLengthen) {
      std::ranges::copy_if(all_, std::back_inserter(fault.nodes), is_eligible);
    }
    if (spec.harm != Harm::kCut) {
      for (const NodeId node : fault.nodes) {
        busy_until_[node] = std::max(busy_until_[node], fault.end.value_or(Duration::max()));
      }
    }
  }

 private:
  std::vector<NodeId> draw(std::vector<NodeId>& deck, std::size_t count, Duration now, const auto& is_eligible) {
    std::ranges::stable_partition(deck, [&](NodeId node) { return busy_until_[node] <= now; });
    const std::size_t eligible = deck.size() - std::ranges::stable_partition(deck, is_eligible).size();
    const auto last = deck.begin() + static_cast<std::ptrdiff_t>(std::min(count, eligible));
    std::vector<NodeId> drawn(deck.begin(), last);
    std::ranges::rotate(deck, last);
    return drawn;
  }

  const Scenario* scenario_;
  std::vector<NodeId> all_;
  std::map<Role, std::vector<NodeId>> decks_;
  std::map<NodeId, Duration> busy_until_;
};

}  // namespace

std::string name_of(NodeId node) { return fmt::format("{} {}", tallycast::name_of(node.role), node.id); }

std::vector<NodeId> nodes_of(const ClusterShape& cluster) {
  std::vector<NodeId> nodes;
  const auto add = [&](Role role, std::size_t count) {
    for (std::size_t id = 0; id < count; ++id) {
      nodes.push_back({role, static_cast<std::uint16_t>(id)});
    }
  };
  add(Role::kSwitch, cluster.switches);
  add(Role::kLeaf, cluster.leaves.value_or(0));
  add(Role::kWitness, kWitnesses * cluster.shards);
  add(Role::kReplica, cluster.replicas);
  add(Role::kAggregator, cluster.aggregators.value_or(0));
  return nodes;
}

ShardKeys::ShardKeys(const ClusterShape& cluster) {
  for (std::uint64_t shard = 1; shard < cluster.shards; ++shard) {
    const std::uint64_t topic = ((shard * cluster.topics) + cluster.shards - 1) / cluster.shards;
    firsts_.push_back(
        Key{static_cast<std::uint32_t>(((topic * cluster.prefixes) + cluster.topics - 1) / cluster.topics)});
  }
}

Impairment impairment_of(const Scenario& scenario, NodeId node) {
  Impairment impairment = scenario.network;
  impairment.seed = Random(scenario.seed, Purpose::kNetwork, (std::uint64_t{raw(node.role)} << 16U) | node.id)();
  std::vector<Role> core{Role::kSwitch, Role::kAggregator};
  if (scenario.witnesses_beside_switches) {
    core.push_back(Role::kWitness);
  }
  if (std::ranges::find(core, node.role) != core.end()) {
    impairment.beside = core;
  }
  return impairment;
}

Duration clock_offset_of(const Scenario& scenario, NodeId node) {
  Random random(scenario.seed, Purpose::kClocks, (std::uint64_t{raw(node.role)} << 16U) | node.id);
  return std::chrono::duration_cast<Duration>(scenario.clock_offset * ((2 * random.share()) - 1));
}

Subscription subscription_of(const ClusterShape& cluster, std::uint16_t replica) {
  const std::uint32_t before = chosen_among(replica, cluster.subscribers, cluster.replicas);
  if (!is_chosen(replica, cluster.subscribers, cluster.replicas)) {
    return Subscription::kNone;
  }
  if (is_chosen(before, cluster.partial_subscribers, cluster.subscribers)) {
    return Subscription::kHalf;
  }
  const std::uint32_t whole_before = before - chosen_among(before, cluster.partial_subscribers, cluster.subscribers);
  const std::uint32_t whole = cluster.subscribers - cluster.partial_subscribers;
  return is_chosen(whole_before, cluster.rates_only, whole) ? Subscription::kRates : Subscription::kAll;
}

bool takes_topic(const Scenario& scenario, std::uint16_t replica, Topic topic) {
  const Subscription subscription = subscription_of(scenario.cluster, replica);
  if (subscription != Subscription::kHalf) {
    return subscription == Subscription::kAll;
  }
  const std::uint32_t topics = scenario.cluster.topics;
  return shuffled(raw(topic), topics, Random(scenario.seed, Purpose::kTopics, replica)()) < (topics + 1) / 2;
}

bool takes_key(const Scenario& scenario, std::uint16_t replica, Key key) {
  const std::uint64_t topic = std::uint64_t{raw(key)} * scenario.cluster.topics / scenario.cluster.prefixes;
  return takes_topic(scenario, replica, Topic{static_cast<std::uint32_t>(topic)});
}

bool detects_key(const Scenario& scenario, std::uint16_t replica, Key key) {
  return subscription_of(scenario.cluster, replica) == Subscription::kRates || takes_key(scenario, replica, key);
}

std::optional<std::vector<Topic>> topics_of(const Scenario& scenario, std::uint16_t replica) {
  if (subscription_of(scenario.cluster, replica) == Subscription::kAll) {
    return std::nullopt;
  }
  std::vector<Topic> topics;
  for (std::uint32_t topic = 0; topic < scenario.cluster.topics; ++topic) {
    if (takes_topic(scenario, replica, Topic{topic})) {
      topics.push_back(Topic{topic});
    }
  }
  return topics;
}

std::vector<Fault> plan_faults(const Scenario& scenario) {
  constexpr std::size_t kMostFaults = 100'000;
  std::vector<std::pair<Duration, const FaultSpec*>> starts;
  for (const FaultSpec& spec : scenario.faults) {
    for (const Duration begin : repeats(spec.at, spec.every, spec.length.value_or(Duration{}), scenario.length)) {
      starts.emplace_back(begin, &spec);
    }
    if (starts.size() > kMostFaults) {
      throw Error(fmt::format("the scenario has more faults than the limit of {}", kMostFaults));
    }
  }
  std::ranges::sort(starts);
  Dealer dealer(scenario);
  std::vector<Fault> faults;
  for (const auto& [begin, spec] : starts) {
    const auto end = spec->length ? std::optional(begin + *spec->length) : std::nullopt;
    faults.push_back({begin, end, spec->harm, spec->disk, {}, spec->datagrams_per_s});
    dealer.deal(*spec, faults.back());
  }
  // An option may have taken away all the nodes of a role.
  std::erase_if(faults, [](const Fault& fault) { return fault.nodes.empty() && fault.harm != Harm::kLengthen; });
  return faults;
}

}  // namespace tallycast::bench
