// Adds up what the nodes used.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "bench/judge/judge.hpp"

namespace tallycast::bench {
namespace {

/// How the metrics begin that count the sent datagrams of one kind.
constexpr std::string_view kSent = "sent_";

/// Some lives together.
struct Sum {
  Usage usage;
  std::map<std::string, std::uint64_t> metrics;
  /// The mean over the run. On an overloaded machine a life's first and last measurements can come late.
  double cores = 0;
  /// The most datagrams a second of any one life.
  double most_sent = 0;
  double most_received = 0;

  void add(const LifeEvidence& life, Duration length) {
    const Duration ran = std::min(life.usage.begin + life.usage.elapsed, length) - std::max(life.born, Duration{});
    if (life.usage.elapsed > Duration{} && ran > Duration{}) {
      cores += to_seconds(life.usage.user + life.usage.system) / to_seconds(life.usage.elapsed) * to_seconds(ran) /
               to_seconds(length);
    }
    usage.elapsed += life.usage.elapsed;
    usage.user += life.usage.user;
    usage.system += life.usage.system;
    usage.waits += life.usage.waits;
    usage.preemptions += life.usage.preemptions;
    usage.peak_kib = std::max(usage.peak_kib, life.usage.peak_kib);
    for (const auto& [name, value] : life.metrics) {
      metrics[name] += value;
      const double rate = static_cast<double>(value) / std::max(to_seconds(life.usage.elapsed), 1.0);
      most_sent = name == "datagrams_sent" ? std::max(most_sent, rate) : most_sent;
      most_received = name == "datagrams_received" ? std::max(most_received, rate) : most_received;
    }
  }

  [[nodiscard]] double cpu_seconds() const { return to_seconds(usage.user + usage.system); }
  [[nodiscard]] double metric(const std::string& name) const {
    const auto found = metrics.find(name);
    return found != metrics.end() ? static_cast<double>(found->second) : 0;
  }

  [[nodiscard]] std::string describe(double seconds) const {
    std::string text = fmt::format(
        "{:.2f} user and {:.2f} system cores, {:.0f} waits and {:.0f} preemptions a second, {} MiB at most;",
        to_seconds(usage.user) / seconds, to_seconds(usage.system) / seconds,
        static_cast<double>(usage.waits) / seconds, static_cast<double>(usage.preemptions) / seconds,
        usage.peak_kib / 1024);
    for (const auto& [name, value] : metrics) {
      text += value != 0 && !name.starts_with(kSent) ? fmt::format(" {}={}", name, value) : "";
    }
    return text;
  }

  /// Datagrams a second in all, and then by kind, the commonest first.
  [[nodiscard]] std::string describe_sent(double seconds) const {
    std::multimap<std::uint64_t, std::string, std::greater<>> kinds;
    for (const auto& [name, value] : metrics) {
      if (value != 0 && name.starts_with(kSent)) {
        kinds.emplace(value, name.substr(kSent.size()));
      }
    }
    std::string text = fmt::format("{:.0f} datagrams a second", metric("datagrams_sent") / seconds);
    for (const auto& [value, kind] : kinds) {
      text += fmt::format(", {} {:.1f}", kind, static_cast<double>(value) / seconds);
    }
    return text;
  }
};

/// An update lost on its way into a switch is lost to every subscriber, and into a leaf, to that leaf's part of them.
double bytes_lost(const ClusterShape& cluster, std::map<Role, Sum>& roles, const Sum& all) {
  const double subscribers = cluster.subscribers - (cluster.partial_subscribers / 2.0) + kWitnesses;
  const double behind_a_leaf = subscribers / std::max<double>(1, cluster.leaves.value_or(0));
  return all.metric("impaired_bytes") + (roles[Role::kSwitch].metric("impaired_update_bytes") * (subscribers - 1)) +
         (roles[Role::kLeaf].metric("impaired_update_bytes") * (behind_a_leaf - 1));
}

}  // namespace

void Judge::add_costs(Report& report) const {
  const ClusterShape& cluster = brief_.scenario.cluster;
  const Duration length = brief_.scenario.length;
  const double seconds = to_seconds(length);
  Subscription typical = Subscription::kRates;
  for (std::uint16_t replica = 0; replica < cluster.replicas; ++replica) {
    typical = std::max(typical, subscription_of(cluster, replica));
  }
  Sum all;
  Sum subscribers;
  std::map<Role, Sum> roles;
  std::vector<std::string> complaints;
  double long_haul_bytes = 0;
  for (const LifeEvidence& life : evidence_.lives) {
    all.add(life, length);
    long_haul_bytes += static_cast<double>(life.long_haul_bytes);
    roles[life.node.role].add(life, length);
    if (life.node.role == Role::kReplica && subscription_of(cluster, life.node.id) == typical) {
      subscribers.add(life, length);
    }
    if (!life.complaints.empty()) {
      complaints.push_back(fmt::format("{}: {}", name_of(life.node), life.complaints));
    }
  }
  report.explain("node problems", complaints);
  report.explain("node output", evidence_.output);
  for (const auto& [role, sum] : roles) {
    report.details.push_back(fmt::format("every {}: {}", tallycast::name_of(role), sum.describe(seconds)));
    report.details.push_back(fmt::format("every {} sent: {}", tallycast::name_of(role), sum.describe_sent(seconds)));
    report.details.push_back(fmt::format("busiest {}: {:.0f} datagrams a second sent, {:.0f} received",
                                         tallycast::name_of(role), sum.most_sent, sum.most_received));
  }
  if (const double elapsed = to_seconds(subscribers.usage.elapsed); elapsed > 0) {
    report.set("replica_cores", subscribers.cpu_seconds() / elapsed);
    report.set("replica_mib", static_cast<double>(subscribers.usage.peak_kib) / 1024);
    report.set("replica_mbit", subscribers.metric("bytes_received") * 8 / 1e6 / elapsed);
    const double ticks = elapsed / to_seconds(kTick);
    report.set("wakeups_per_tick", static_cast<double>(subscribers.usage.waits) / ticks);
    report.set("datagrams_per_tick",
               (subscribers.metric("datagrams_received") - subscribers.metric("received_rollups")) / ticks);
    if (cluster.subscribers < cluster.replicas) {
      report.details.push_back("every subscriber: " + subscribers.describe(seconds));
    }
  }
  report.set("switch_cores", roles[Role::kSwitch].cores + roles[Role::kLeaf].cores);
  report.set("switch_datagrams_per_s", roles[Role::kSwitch].metric("datagrams_sent") / seconds);
  report.set("witness_cores", roles[Role::kWitness].cores);
  report.set("witness_mib", static_cast<double>(roles[Role::kWitness].usage.peak_kib) / 1024);
  report.set("aggregator_cores", roles[Role::kAggregator].cores);
  report.set("total_cores", all.cores);
  report.set("machine_cores", brief_.machine_cores);
  const double lost = bytes_lost(cluster, roles, all);
  report.set("repair_ratio", lost > 0 ? all.metric("repair_bytes_received") / lost : 0);
  report.set("datagrams_lost", all.metric("impaired_datagrams"));
  report.set("long_haul_mbit", long_haul_bytes * 8 / 1e6 / seconds);
  report.set("evictions", all.metric("evictions"));
}

}  // namespace tallycast::bench
