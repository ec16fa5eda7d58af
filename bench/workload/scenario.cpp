#include "bench/workload/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <set>
#include <span>

#include "bench/workload/atlas.hpp"
#include "bench/workload/figures.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::bench {
namespace {

constexpr std::array<std::string_view, 8> kHarms{"kill", "pause",    "isolate", "deafen",
                                                 "mute", "throttle", "cut",     "lengthen"};
constexpr std::array<std::string_view, 3> kDisks{"kept", "empty", "old"};
constexpr std::array<std::string_view, 7> kRoles{"switch", "leaf", "witness", "replica", "aggregator", "all", "core"};
constexpr double kShortestFlood = 1e-6;
constexpr double kShortestRepeat = 1e-3;
constexpr double kMaxGbps = 100'000;
constexpr double kEntriesInAFrame = 400;

std::optional<double> number(Section& in, std::string_view key, double low, double high) {
  std::optional<double> value;
  in.read(key, value);
  if (value && (*value < low || *value > high)) {
    in.fail(key, fmt::format("must be from {} to {}", low, high));
  }
  return value;
}

template <typename T>
std::optional<T> whole(Section& in, std::string_view key, std::uint64_t low, std::uint64_t high) {
  std::optional<std::uint64_t> value;
  in.read(key, value);
  if (value && (*value < low || *value > high)) {
    in.fail(key, fmt::format("must be from {} to {}", low, high));
  }
  return value ? std::optional(static_cast<T>(*value)) : std::nullopt;
}

/// A key whose name ends in `_ms` is in milliseconds, and any other in seconds.
std::optional<Duration> span(Section& in, std::string_view key, double low, double high = kMaxSeconds) {
  const std::optional<double> value = number(in, key, low, high);
  return value ? std::optional(from_seconds(key.ends_with("_ms") ? *value / 1e3 : *value)) : std::nullopt;
}

/// The position of the key's value among `words`, or 0 if it is absent.
std::size_t choice(Section& in, std::string_view key, std::span<const std::string_view> words) {
  std::string word(words.front());
  in.read(key, word);
  const auto found = std::ranges::find(words, word);
  if (found == words.end()) {
    in.fail(key, fmt::format("must be one of \"{}\"", fmt::join(words, "\", \"")));
  }
  return found - words.begin();
}

/// An unknown key is reported before a missing one, as it is most often that one misspelled.
void finish(const Section& in, std::initializer_list<std::string_view> required) {
  in.finish();
  for (const std::string_view key : required) {
    if (!in.has(key)) {
      in.fail(key, "is missing");
    }
  }
}

TrafficShape read_traffic(Section& in) {
  TrafficShape out;
  out.prefixes_per_tick = number(in, "prefixes_per_tick", 0, kMaxKeys).value_or(0);
  out.total_gbps = number(in, "total_gbps", 0, kMaxGbps).value_or(0);
  out.zipf = number(in, "zipf", 0, 10).value_or(out.zipf);
  out.shared_popularity = number(in, "shared_popularity", 0, 1).value_or(out.shared_popularity);
  out.ingress_skew = number(in, "ingress_skew", 0, 10).value_or(out.ingress_skew);
  out.churn_per_s = number(in, "churn_per_s", 0, 100).value_or(out.churn_per_s);
  in.read("aligned_ticks", out.aligned_ticks);
  finish(in, {"prefixes_per_tick", "total_gbps"});
  return out;
}

ClusterShape read_cluster(Section& in, const TrafficShape& traffic) {
  ClusterShape out;
  out.replicas = whole<std::uint16_t>(in, "replicas", 1, kMaxReplicas).value_or(kMaxReplicas);
  out.subscribers = whole<std::uint16_t>(in, "subscribers", 0, out.replicas).value_or(out.replicas);
  out.partial_subscribers = whole<std::uint16_t>(in, "partial_subscribers", 0, out.subscribers).value_or(0);
  out.prefixes = whole<std::uint32_t>(in, "prefixes", 1, kMaxKeys).value_or(kMaxKeys);
  out.switches = whole<std::uint16_t>(in, "switches", 1, kMaxSwitches).value_or(out.switches);
  out.leaves = whole<std::uint16_t>(in, "leaves", 0, kMaxLeaves);
  out.registers = whole<std::uint32_t>(in, "registers", kMinRegisters, kMaxRegisters).value_or(out.registers);
  const auto filled = static_cast<std::uint32_t>(traffic.prefixes_per_tick / kEntriesInAFrame);
  out.topics = whole<std::uint32_t>(in, "topics", 1, out.prefixes).value_or(std::clamp(filled, 1U, out.prefixes));
  out.aggregators = whole<std::uint16_t>(in, "aggregators", 0, kMaxAggregators);
  out.shards = whole<std::uint16_t>(in, "shards", 1, kMaxShards).value_or(1);
  finish(in, {"replicas", "prefixes"});
  if (traffic.prefixes_per_tick > out.prefixes) {
    in.fail("prefixes", "must be at least traffic.prefixes_per_tick");
  }
  return out;
}

Impairment read_network(Section& in) {
  Impairment out;
  out.loss = number(in, "loss", 0, 1).value_or(0);
  out.loss_burst = number(in, "loss_burst", 1, 1e6).value_or(1);
  out.duplicate = number(in, "duplicate", 0, 1).value_or(0);
  out.reorder = number(in, "reorder", 0, 1).value_or(0);
  out.delay = span(in, "delay_ms", 0, 10'000).value_or(Duration{});
  out.jitter = span(in, "jitter_ms", 0, 10'000).value_or(Duration{});
  in.finish();
  return out;
}

Detection read_detection(Section& in) {
  Detection out;
  out.window = span(in, "window_ms", 10, 60'000).value_or(out.window);
  out.threshold_gbps = number(in, "threshold_gbps", 1e-6, kMaxGbps).value_or(0);
  in.read("hosts", out.hosts);
  finish(in, {"threshold_gbps"});
  return out;
}

Region read_region(Section& in, const std::vector<Region>& earlier) {
  Region out;
  in.read("name", out.name);
  out.replicas = whole<std::uint16_t>(in, "replicas", 0, kMaxReplicas).value_or(0);
  out.switches = whole<std::uint16_t>(in, "switches", 0, kMaxSwitches).value_or(0);
  out.aggregators = whole<std::uint16_t>(in, "aggregators", 0, kMaxAggregators).value_or(0);
  out.witnesses = whole<std::uint16_t>(in, "witnesses", 0, kWitnesses).value_or(0);
  out.delay = span(in, "delay_ms", 0, 10'000).value_or(Duration{});
  finish(in, {"name"});
  if (std::ranges::count(earlier, out.name, &Region::name) > 0 || earlier.size() == kMaxRegions) {
    in.fail("name", fmt::format("must differ from the other regions', of which there can be {}", kMaxRegions));
  }
  return out;
}

std::uint8_t region_named(const Section& in, std::string_view key, const std::string& name, const Scenario& scenario) {
  const auto found = std::ranges::find(scenario.regions, name, &Region::name);
  if (found == scenario.regions.end()) {
    in.fail(key, fmt::format("names \"{}\", which is no [[region]]", name));
  }
  return static_cast<std::uint8_t>(found - scenario.regions.begin());
}

std::optional<std::uint8_t> one_region(Section& in, std::string_view key, const Scenario& scenario) {
  std::optional<std::string> name;
  in.read(key, name);
  return name ? std::optional(region_named(in, key, *name, scenario)) : std::nullopt;
}

/// In order, and each once.
std::vector<std::uint8_t> some_regions(Section& in, std::string_view key, const Scenario& scenario) {
  std::vector<std::string> names;
  in.read(key, names);
  std::set<std::uint8_t> regions;
  for (const std::string& name : names) {
    regions.insert(region_named(in, key, name, scenario));
  }
  return {regions.begin(), regions.end()};
}

void read_map(const Section& top, std::vector<Section>& regions, std::vector<Section>& paths, Scenario& out) {
  for (Section& region : regions) {
    out.regions.push_back(read_region(region, out.regions));
  }
  const std::size_t count = out.regions.size();
  out.paths.resize(count * count);
  std::set<std::vector<std::uint8_t>> pairs;
  for (Section& in : paths) {
    const std::vector<std::uint8_t> ends = some_regions(in, "between", out);
    const LongPath path{span(in, "rtt_ms", 0, 20'000).value_or(Duration{}), number(in, "loss", 0, 1).value_or(0)};
    finish(in, {"between", "rtt_ms"});
    if (ends.size() != 2 || !pairs.insert(ends).second) {
      in.fail("between", "must name two regions that no other path joins");
    }
    out.paths[(ends[0] * count) + ends[1]] = out.paths[(ends[1] * count) + ends[0]] = path;
  }
  if (count == 0) {
    return;
  }
  if (pairs.size() != count * (count - 1) / 2) {
    top.fail("region", "needs a [[path]] for every pair of regions");
  }
  const auto sum = [&](std::uint16_t Region::* field) {
    return std::transform_reduce(out.regions.begin(), out.regions.end(), std::size_t{}, std::plus{},
                                 std::mem_fn(field));
  };
  ClusterShape& cluster = out.cluster;
  cluster.aggregators = cluster.aggregators.value_or(std::min(sum(&Region::aggregators), kMaxAggregators));
  if (sum(&Region::replicas) != cluster.replicas || sum(&Region::switches) != cluster.switches ||
      sum(&Region::aggregators) != cluster.aggregators || sum(&Region::witnesses) != kWitnesses) {
    top.fail("region", fmt::format("must add up to {} replicas, {} switches, {} aggregators and {} witnesses",
                                   cluster.replicas, cluster.switches, *cluster.aggregators, kWitnesses));
  }
}

/// Where a flood or a spray enters. By default that is at every replica of its regions.
void read_ingresses(Section& in, const Scenario& scenario, auto& out) {
  out.regions = some_regions(in, "regions", scenario);
  const Pool pool = pool_of(scenario, out.regions);
  const std::size_t most = pool ? pool->size() : scenario.cluster.replicas;
  if (most == 0) {
    in.fail("regions", "have no replica");
  }
  out.ingresses = whole<std::uint16_t>(in, "ingresses", 1, most).value_or(most);
}

FloodSpec read_flood(Section& in, const Scenario& scenario) {
  const ClusterShape& cluster = scenario.cluster;
  FloodSpec out;
  out.at = span(in, "at_s", 0).value_or(Duration{});
  out.length = span(in, "seconds", kShortestFlood).value_or(Duration{});
  out.every = span(in, "every_s", kShortestRepeat);
  out.prefixes = whole<std::uint32_t>(in, "prefixes", 1, cluster.prefixes).value_or(1);
  read_ingresses(in, scenario, out);
  out.times_threshold = number(in, "times_threshold", 0, 1e4).value_or(0);
  finish(in, {"at_s", "seconds", "times_threshold"});
  return out;
}

SpraySpec read_spray(Section& in, const Scenario& scenario) {
  const ClusterShape& cluster = scenario.cluster;
  SpraySpec out;
  out.at = span(in, "at_s", 0).value_or(Duration{});
  out.length = span(in, "seconds", to_seconds(kTick)).value_or(Duration{});
  out.every = span(in, "every_s", to_seconds(kTick));
  read_ingresses(in, scenario, out);
  out.prefixes_per_tick = whole<std::uint32_t>(in, "prefixes_per_tick", 1, cluster.prefixes).value_or(1);
  out.packet_bytes = whole<std::uint32_t>(in, "packet_bytes", 1, UINT16_MAX).value_or(out.packet_bytes);
  finish(in, {"at_s", "seconds", "prefixes_per_tick"});
  return out;
}

/// The nodes that a fault strikes.
void read_victims(Section& in, const Scenario& scenario, FaultSpec& out) {
  const ClusterShape& cluster = scenario.cluster;
  const std::size_t role = choice(in, "role", kRoles);
  out.is_core = kRoles.at(role) == "core";
  out.role = kRoles.at(role) == "all" || out.is_core ? std::nullopt : std::optional(static_cast<Role>(role));
  out.region = one_region(in, "region", scenario);
  std::array<std::size_t, kRoles.size()> most{
      cluster.switches, cluster.leaves.value_or(kMaxLeaves),           kWitnesses * cluster.shards,
      cluster.replicas, cluster.aggregators.value_or(kMaxAggregators), UINT16_MAX,
      UINT16_MAX};
  if (most.at(role) == 0) {
    in.fail("role", out.role == Role::kLeaf ? "is \"leaf\", but cluster.leaves is 0"
                                            : "is \"aggregator\", but cluster.aggregators is 0");
  }
  if (out.region && out.role && out.role != Role::kLeaf) {
    most.at(role) = std::ranges::count_if(nodes_of(cluster), [&](NodeId node) {
      return node.role == out.role && place_of(scenario, node).region == out.region;
    });
    if (most.at(role) == 0) {
      in.fail("region", "has no node of that role");
    }
  }
  out.count = whole<std::uint16_t>(in, "count", out.role ? 1 : 0, most.at(role)).value_or(1);
  out.disk = static_cast<Disk>(choice(in, "disk", kDisks));
  out.datagrams_per_s = number(in, "datagrams_per_s", 1, 1e9).value_or(0);
  finish(in, {"at_s", "do", "role"});
  if (out.harm == Harm::kThrottle) {
    finish(in, {"datagrams_per_s"});
  }
}

FaultSpec read_fault(Section& in, const Scenario& scenario) {
  FaultSpec out;
  out.at = span(in, "at_s", 0).value_or(Duration{});
  out.harm = static_cast<Harm>(choice(in, "do", kHarms));
  out.length = span(in, "for_s", 0);
  out.every = span(in, "every_s", kShortestRepeat);
  if (out.harm == Harm::kCut) {
    out.region = one_region(in, "region", scenario);
    finish(in, {"at_s", "region"});
  } else if (out.harm == Harm::kLengthen) {
    out.region = one_region(in, "from", scenario);
    out.to = one_region(in, "to", scenario).value_or(0);
    out.longer = span(in, "by_ms", 0, 10'000).value_or(Duration{});
    finish(in, {"at_s", "from", "to", "by_ms"});
    if (out.region == out.to) {
      in.fail("to", "must be another region");
    }
  } else {
    read_victims(in, scenario, out);
  }
  return out;
}

std::vector<Expectation> read_expectations(Section& in) {
  std::vector<Expectation> out;
  const auto read = [&](std::string_view field, std::string_view suffix) {
    std::optional<double> limit;
    in.read(fmt::format("{}{}", field, suffix), limit);
    if (limit) {
      out.push_back({std::string(field), suffix != "_min", *limit});
    }
  };
  read("flag_p99_ms", "");
  for (const std::string_view field : kFigures) {
    read(field, "_max");
    read(field, "_min");
  }
  in.finish();
  return out;
}

}  // namespace

std::string_view name_of(Harm harm) { return kHarms.at(raw(harm)); }

Duration rest_limit(const Scenario& scenario) {
  constexpr double kUsualSeconds = 20;
  // Rest itself takes a while to recognise.
  double seconds = 5;
  for (const auto& [field, is_maximum, limit] : scenario.expect) {
    seconds += is_maximum && (field == "drain_ms" || field == "converge_ms") ? limit / 1e3 : 0;
  }
  return from_seconds(std::clamp(seconds, kUsualSeconds, kMaxSeconds));
}

Scenario load_scenario(const std::filesystem::path& file) {
  Section top = Section::parse(file);
  Scenario out{.name = file.stem()};
  top.read("name", out.name);
  top.read("seed", out.seed);
  out.length = span(top, "seconds", kMinSeconds).value_or(Duration{});
  Section cluster = top.table("cluster");
  Section traffic = top.table("traffic");
  Section network = top.table("network");
  Section detect = top.table("detect");
  Section expect = top.table("expect");
  std::vector<Section> regions = top.tables("region");
  std::vector<Section> paths = top.tables("path");
  std::vector<Section> floods = top.tables("flood");
  std::vector<Section> sprays = top.tables("spray");
  std::vector<Section> faults = top.tables("fault");
  finish(top, {"seconds"});

  out.traffic = read_traffic(traffic);
  out.cluster = read_cluster(cluster, out.traffic);
  network.read("witnesses_beside_switches", out.witnesses_beside_switches);
  out.clock_offset = span(network, "clock_offset_ms", 0, 10'000).value_or(out.clock_offset);
  out.network = read_network(network);
  out.detect = read_detection(detect);
  out.expect = read_expectations(expect);
  read_map(top, regions, paths, out);
  for (Section& flood : floods) {
    out.floods.push_back(read_flood(flood, out));
  }
  for (Section& spray : sprays) {
    out.sprays.push_back(read_spray(spray, out));
  }
  for (Section& fault : faults) {
    out.faults.push_back(read_fault(fault, out));
  }
  return out;
}

}  // namespace tallycast::bench
