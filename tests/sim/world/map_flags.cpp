#include "sim/world/map_flags.hpp"

#include <cmath>
#include <set>

namespace tallycast::sim {
namespace {

/// P8's, beyond light.
constexpr Duration kPromptFlag = 50ms;
/// A flag that is later than this is a miss, whatever has failed.
constexpr Duration kLastFlag = 1s;
/// After a fault ends, a replica has this long to catch up, and its region to be used alone again.
constexpr Duration kMended = 1s;

std::uint64_t percentile_us(std::vector<double> times, double share) {
  std::ranges::sort(times);
  const auto rank = static_cast<std::size_t>(std::ceil(share * static_cast<double>(times.size())));
  return static_cast<std::uint64_t>(1000 * std::max(times.at(std::max<std::size_t>(rank, 1) - 1), 0.0));
}

bench::FaultSpec draw_regional_fault(Dice& dice, std::size_t regions, Duration at) {
  const auto region = static_cast<std::uint8_t>(dice.below(regions));
  bench::FaultSpec fault{.at = at, .length = dice.between(100ms, 1200ms), .region = region};
  const std::size_t kind = dice.below(7);
  if (kind < 2) {
    fault.harm = bench::Harm::kCut;
  } else if (kind < 4) {
    fault.is_core = true;
  } else if (kind == 4) {
    fault.harm = bench::Harm::kLengthen;
    fault.to = static_cast<std::uint8_t>((region + 1 + dice.below(regions - 1)) % regions);
    fault.longer = dice.between(1ms, 40ms);
  } else {
    fault.harm = dice.pick({bench::Harm::kKill, bench::Harm::kPause, bench::Harm::kDeafen, bench::Harm::kMute});
    fault.role = kind == 5 ? Role::kAggregator : Role::kSwitch;
  }
  return fault;
}

}  // namespace

MapFlags::MapFlags(Simulation& simulation, const bench::Scenario& scenario, const std::vector<bench::Fault>& faults)
    : simulation_(&simulation),
      scenario_(&scenario),
      faults_(&faults),
      atlas_(scenario),
      start_(simulation.world.now()),
      judged_by_(start_) {}

void MapFlags::attack(const bench::Attack& attack) {
  bench::Attack& timed = simulation_->world.attacks.emplace_back(attack);
  timed.begin += start_.time_since_epoch();
  timed.end += start_.time_since_epoch();
  const Time due = start_ + attack.begin + atlas_.longest() + kLastFlag;
  judged_by_ = std::max(judged_by_, due);
  simulation_->world.scheduler.at(due, [this, attack] { judge(attack); });
}

void MapFlags::finish() { simulation_->run_for(std::max(judged_by_ + 1ms - simulation_->world.now(), Duration{})); }

bool MapFlags::is_faulted(bench::NodeId node, Duration begin, Duration end) const {
  return std::ranges::any_of(*faults_, [&](const bench::Fault& fault) {
    return fault.harm != bench::Harm::kCut && fault.begin <= end && begin < fault.end.value_or(24h) + kMended &&
           std::ranges::count(fault.nodes, node) > 0;
  });
}

bool MapFlags::has_core(std::size_t region, Duration begin, Duration end) const {
  const auto has = [&](Role role) {
    const std::vector<NodeId> all = simulation_->hosts.nodes(role);
    return all.empty() || std::ranges::any_of(all, [&](NodeId one) {
             const bench::NodeId node{role, index_of(one)};
             return atlas_.place(node).region == region && !is_faulted(node, begin, end);
           });
  };
  return has(Role::kSwitch) && has(Role::kAggregator);
}

std::optional<MapFlags::Owed> MapFlags::owed(const bench::Attack& attack, std::span<const bench::NodeId> ingresses,
                                             bench::NodeId subscriber) const {
  const Duration last = attack.begin + atlas_.longest() + kLastFlag;
  if (!bench::detects_key(*scenario_, subscriber.id, attack.key) || is_faulted(subscriber, attack.begin, last)) {
    return std::nullopt;
  }
  const std::size_t home = atlas_.place(subscriber).region;
  Owed owed;
  Duration way{};
  std::set<std::size_t> regions{home};
  bench::Attack seen = attack;
  seen.strength = 0;
  for (const bench::NodeId ingress : ingresses) {
    const std::size_t from = atlas_.place(ingress).region;
    if (const Duration delay = atlas_.delay(ingress, subscriber);
        !atlas_.is_cut(from, home, attack.begin, attack.end + bench::kTick + delay)) {
      owed.light = std::max(owed.light, delay);
      // Even its own traffic goes by its core.
      way = std::max(way, ingress == subscriber ? 2 * atlas_.place(ingress).to_core : delay);
      seen.strength += attack.strength / attack.ingresses;
      regions.insert(from);
    }
  }
  // A region with no core of its own depends on another, which any cut may take from it.
  const bool is_direct = std::ranges::all_of(regions, [&](auto one) { return has_core(one, attack.begin, last); });
  bool has_any_core = false;
  bool is_cut = false;
  for (std::size_t region = 0; region < atlas_.regions(); ++region) {
    has_any_core = has_any_core || has_core(region, attack.begin, last);
    is_cut = is_cut || atlas_.is_cut(region, home, attack.begin - kLastFlag, last);
  }
  if (!seen.must_be_flagged() || (!is_direct && (is_cut || !has_any_core))) {
    return std::nullopt;
  }
  Duration longer = 5 * (scenario_->network.delay + scenario_->network.jitter);
  for (const bench::FaultSpec& fault : scenario_->faults) {
    longer += fault.longer;
  }
  owed.within = is_direct ? way + longer + kPromptFlag : last - attack.begin;
  return owed;
}

void MapFlags::judge(const bench::Attack& attack) {
  std::vector<bench::NodeId> ingresses;
  std::set<std::size_t> entered;
  for (std::uint16_t replica = 0; replica < attack.replicas; ++replica) {
    if (const bench::NodeId node{Role::kReplica, replica};
        attack.enters_by(replica) && !is_faulted(node, attack.begin, attack.end + bench::kTick)) {
      entered.insert(atlas_.place(ingresses.emplace_back(node)).region);
    }
  }
  std::optional<Duration> over_light;
  std::optional<Duration> in_region;
  for (const NodeId node : simulation_->hosts.nodes(Role::kReplica)) {
    const bench::NodeId subscriber{Role::kReplica, index_of(node)};
    const Duration took = simulation_->hosts.replica(node).flags().first_flag(attack.key) - start_ - attack.begin;
    if (attack.begin + took < attack.earliest_flag(scenario_->detect)) {
      throw Violation("P8", "{} flags key {} before its traffic has passed the limit", name_of(node), raw(attack.key));
    }
    const std::optional<Owed> due = owed(attack, ingresses, subscriber);
    if (!due) {
      continue;
    }
    if (took > due->within) {
      throw Violation("P8", "{} has not flagged the flood of {:.3f} s on key {} within {:.1f} ms{}", name_of(node),
                      bench::to_seconds(attack.begin), raw(attack.key), to_ms(due->within),
                      took < 1h ? fmt::format(", but after {:.1f}", to_ms(took)) : "");
    }
    ++flags_;
    over_light = std::max(over_light, std::optional(took - due->light));
    if (entered == std::set<std::size_t>{atlas_.place(subscriber).region}) {
      in_region = std::max(in_region, std::optional(took));
    }
  }
  if (over_light) {
    over_light_.push_back(to_ms(*over_light));
    simulation_->world.tell("the flood of {:.3f} s on key {} was flagged {:.1f} ms after light",
                            bench::to_seconds(attack.begin), raw(attack.key), to_ms(*over_light));
  }
  if (in_region) {
    in_region_.push_back(to_ms(*in_region));
  }
}

void MapFlags::count(const Packet& packet) {
  if (simulation_->world.now() >= start_ + scenario_->length) {
    return;
  }
  const auto add = [&packet](Load& load) {
    load = {load.datagrams + 1, load.bytes + packet.bytes.size() + kNetworkOverhead};
  };
  const auto region_of = [this](NodeId node) { return atlas_.place({role_of(node), index_of(node)}).region; };
  if (region_of(packet.from) != region_of(packet.to)) {
    add(long_haul_);
    if (is_fast(packet.kind())) {
      add(fast_long_haul_);
    }
  }
  if (role_of(packet.to) == Role::kAggregator) {
    add(loads_[packet.to]);
  }
  if (role_of(packet.from) == Role::kSwitch) {
    add(loads_[packet.from]);
  }
}

void MapFlags::add_to(Report& report) const {
  report.counts["flags"] += flags_;
  for (const auto& [name, share] : {std::pair("p50", 0.5), std::pair("p99", 0.99), std::pair("worst", 1.0)}) {
    if (!over_light_.empty()) {
      report.peaks[fmt::format("flag_over_light_{}_us", name)] = percentile_us(over_light_, share);
    }
  }
  if (!in_region_.empty()) {
    report.peaks["flag_in_region_p99_us"] = percentile_us(in_region_, 0.99);
  }
  const auto per_s = [this](std::uint64_t count) { return count * 1000 / (scenario_->length / 1ms); };
  report.peaks["long_haul_kbit"] = per_s(long_haul_.bytes) / 125;
  report.peaks["long_haul_fast_kbit"] = per_s(fast_long_haul_.bytes) / 125;
  for (const auto& [node, load] : loads_) {
    const std::string name = fmt::format("region_{}_{}", atlas_.place({role_of(node), index_of(node)}).region,
                                         role_of(node) == Role::kSwitch ? "switch" : "meter");
    report.add(
        {.peaks = {{name + "_datagrams_per_s", per_s(load.datagrams)}, {name + "_kbit", per_s(load.bytes) / 125}}});
  }
}

bench::Scenario draw_map_scenario(std::uint64_t seed) {
  Dice dice(seed);
  bench::Scenario scenario{.seed = dice.bits(),
                           .length = 2500ms,
                           .cluster = {.replicas = 0, .prefixes = 2000, .switches = 0, .registers = 64},
                           .traffic = {.prefixes_per_tick = 3, .total_gbps = 0.05, .aligned_ticks = dice.chance(0.2)}};
  bench::ClusterShape& cluster = scenario.cluster;
  const std::size_t regions = dice.pick({2, 3, 3, 4});
  std::vector<Duration> to_middle;
  for (std::size_t nth = 0; nth < regions; ++nth) {
    const bench::Region& region =
        scenario.regions.emplace_back(bench::Region{.replicas = dice.pick<std::uint16_t>({1, 2, 3}),
                                                    .switches = 2,
                                                    .aggregators = dice.pick<std::uint16_t>({1, 2}),
                                                    .delay = dice.pick<Duration>({0ms, 5ms, 15ms})});
    cluster.replicas += region.replicas;
    cluster.switches += region.switches;
    cluster.aggregators = cluster.aggregators.value_or(0) + region.aggregators;
    to_middle.push_back(dice.between(2ms, dice.pick<Duration>({20ms, 85ms})));
  }
  cluster.subscribers = cluster.replicas;
  const double loss = dice.pick({0.0, 0.001, 0.001});
  for (std::size_t pair = 0; pair < regions * regions; ++pair) {
    const bool is_path = pair / regions != pair % regions;
    scenario.paths.push_back(is_path
                                 ? bench::LongPath{2 * (to_middle[pair / regions] + to_middle[pair % regions]), loss}
                                 : bench::LongPath{});
  }
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    ++scenario.regions[witness < regions ? witness : 0].witnesses;
  }
  for (const double strength : {0.9, 0.9, 1.15, 2.0, 4.0}) {
    bench::FloodSpec flood{.at = dice.between(0ms, 200ms), .times_threshold = strength};
    flood.length = strength < 1 ? 2200ms : dice.pick<Duration>({30ms, 100ms});
    flood.every = dice.between(150ms, 400ms) + flood.length;
    const auto region = static_cast<std::uint8_t>(dice.below(regions));
    flood.regions = dice.chance(0.5) ? std::vector{region} : std::vector<std::uint8_t>{};
    const std::uint16_t most = flood.regions.empty() ? cluster.replicas : scenario.regions[region].replicas;
    flood.ingresses = dice.chance(0.5) ? most : static_cast<std::uint16_t>(1 + dice.below(most));
    scenario.floods.push_back(flood);
  }
  for (std::size_t left = dice.pick({0, 1, 1, 1, 2}); left > 0; --left) {
    scenario.faults.push_back(draw_regional_fault(dice, regions, dice.between(100ms, 1200ms)));
  }
  return scenario;
}

}  // namespace tallycast::sim
