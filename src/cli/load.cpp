#include "cli/load.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "protocol/fast/lane/halves.hpp"

namespace tallycast::cli {
namespace {

constexpr double kTicksPerSecond = 100;
constexpr double kEntriesInUpdate = 300;
constexpr double kEntriesInSignal = 170;
/// A second. A witness sums them on one thread, which more would leave too little room to answer fresh.
constexpr double kEntriesOfShard = 100e6;
/// In a tick with no flood.
constexpr double kMostSignalFrames = 1.3;
/// The rest are in datagrams a second. A switch sends each replica its rates and Welcomes.
constexpr double kForEachReplica = 250;
constexpr double kMostPages = 6400;
constexpr double kDigestsOfShard = 2000;
/// The part of its limit that a host is planned to use. A switch's bursts delay flags long before it drops any.
constexpr double kUsedPart = 0.6;
constexpr double kUsedPartOfSwitch = 0.45;

std::size_t times(double whole, double part) { return static_cast<std::size_t>(std::ceil(whole / part)); }

void require_room(std::string_view node, double datagrams, double part, const PlannedLoad& load) {
  if (datagrams > part * static_cast<double>(load.host_datagrams)) {
    throw Error(fmt::format("this load needs hosts that carry {} datagrams a second, for {}; --host-datagrams is {}",
                            1000 * times(datagrams / part, 1000), node, load.host_datagrams));
  }
}

}  // namespace

Needs needs_of(const Ingresses& ingresses, const PlannedLoad& load) {
  const auto replicas = static_cast<double>(ingresses.replicas);
  const auto in_tick = static_cast<double>(std::min(load.prefixes_per_tick, ingresses.prefixes));
  const double of_replica = kTicksPerSecond * in_tick / kEntriesInUpdate;
  const double updates = replicas * of_replica;
  const double all_updates = updates + (static_cast<double>(ingresses.elsewhere) * of_replica);
  const double signals = replicas * kTicksPerSecond * std::min(in_tick / kEntriesInSignal, kMostSignalFrames);
  const bool takes_sums = ingresses.aggregators > 0;
  const bool is_halved = ingresses.aggregators >= 3 && ingresses.replicas >= Halves::kFewestReplicas;
  const auto signal_copies = static_cast<double>((kWays * ingresses.aggregators) - (is_halved ? 2 : 0));
  // However light a tick is, its updates and its two signals come in datagrams of their own.
  const double at_switches = std::max((kWitnesses * updates) + (signal_copies * signals) + (kForEachReplica * replicas),
                                      updates + ((2 + kWays) * replicas * kTicksPerSecond));
  require_room("each meter", kWays * signals, 1, load);
  require_room("each of 16 switches", at_switches / (kMaxSwitches - 1), kUsedPartOfSwitch, load);

  const double usable = kUsedPart * static_cast<double>(load.host_datagrams);
  const double of_switch = kUsedPartOfSwitch * static_cast<double>(load.host_datagrams);
  Needs needs{.shards =
                  std::max<std::size_t>(1, times(all_updates, std::min(usable, kEntriesOfShard / kEntriesInUpdate)))};
  const double fed = takes_sums
                         ? std::min(all_updates, kMostPages) + (kDigestsOfShard * static_cast<double>(needs.shards))
                         : all_updates + (kWays * signals);
  require_room("each replica", fed, kUsedPart / 2, load);
  // Signals are halved only in pairs of switches.
  needs.switches = 2 * times(static_cast<double>(times(at_switches, of_switch) + 1), 2);

  const double of_one_switch = at_switches / static_cast<double>(needs.switches - 1);
  const auto leaves_for = [&](std::size_t ports) {
    return times(static_cast<double>(ports), std::floor(usable / fed)) + 1;
  };
  // Each shard's rollups take one switch.
  const auto at_feeder = [&](std::size_t ports) {
    return of_one_switch + (fed * static_cast<double>(ports) / static_cast<double>(needs.shards));
  };
  const std::size_t alone = ingresses.replicas - ingresses.in_crowds;
  needs.leaves = alone > 0 && (ingresses.crowds > 0 || at_feeder(alone) > usable) ? leaves_for(alone) : 0;
  const std::size_t below = needs.leaves + ingresses.crowds;
  needs.first_tier = at_feeder(below) > usable && leaves_for(below) < below ? leaves_for(below) : 0;
  needs.are_apart = needs.switches > 2 || at_feeder(ingresses.replicas) > usable;
  return needs;
}

}  // namespace tallycast::cli
