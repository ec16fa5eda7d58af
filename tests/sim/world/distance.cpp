#include "sim/world/distance.hpp"

#include "protocol/exact/sums/timing.hpp"
#include "sim/world/chaos.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kReplicas = 4;
/// A tick must fit.
constexpr std::size_t kLeastQueue = 10 * kMaxDatagram;
/// At least what a key takes in a snapshot or a whole rollup.
constexpr double kBytesOfKey = 6;
/// P9 gives a status this long.
constexpr Duration kUnreported = 2s;
constexpr std::string_view kSilentlyBehind = "is behind, and its status does not say so";
/// It has caught up once it has stayed level for this long.
constexpr Duration kSteady = 2s;

}  // namespace

Setback draw_setback(std::uint64_t seed) {
  Dice dice(seed);
  Setback setback;
  setback.node = dice.pick({replica_id(1), replica_id(1), replica_id(1), witness_id(0), witness_id(2), witness_id(1)});
  const bool sums = dice.chance(0.5);
  setback.takes = sums ? Takes::kSums : Takes::kUpdates;
  setback.round_trip = dice.pick<Duration>({0ms, dice.between(0ms, 100ms), dice.between(100ms, 500ms), 500ms});
  setback.link = dice.pick({0.0, 1.5, 1.5, 3.0});
  setback.queue = dice.pick<Duration>({5ms, 30ms, 80ms});
  setback.policed = dice.chance(0.25);
  setback.absence = dice.between(0ms, dice.pick<Duration>({1s, 4s}));
  setback.restarts = dice.chance(0.5);
  setback.quiet = dice.chance(0.1);
  setback.keys = dice.pick({2000, 20'000, 100'000});
  setback.entries = dice.pick({20, 200, 1000});
  setback.leaves = dice.pick({0, 0, 0, 2});
  setback.witnesses_are_apart = dice.chance(0.2) && role_of(setback.node) != Role::kWitness;
  return setback;
}

Plan plan_for(const Setback& setback, std::uint64_t seed) {
  Plan plan = small_plan(kReplicas);
  plan.seed = Dice(~seed).bits();
  plan.cluster.variables[0].keys = setback.keys;
  plan.cluster.leaves.resize(setback.leaves);
  plan.background = random_background(plan, setback.entries);
  const std::size_t bytes_per_s = kReplicas * 100 * (150 + (2 * setback.entries));
  Tuning& tuning = plan.cluster.tuning;
  tuning.replica_retain_bytes = bytes_per_s / 2;
  tuning.witness_retain_bytes = tuning.witness_log_bytes = 2 * bytes_per_s;
  plan.inspections_per_read = 100;
  return setback.takes == Takes::kSums ? with_sums(std::move(plan), 2) : plan;
}

DistanceRun::DistanceRun(Simulation& simulation, const Setback& setback)
    : simulation_(&simulation), world_(&simulation.world), setback_(setback) {}

Duration DistanceRun::run() {
  simulation_->await_recovery();
  fill_totals();
  const double stream = measure_bytes_per_s();
  const double rate = setback_.link * stream;
  const std::size_t queue_bytes =
      std::max(kLeastQueue, static_cast<std::size_t>(rate * bench::to_seconds(setback_.queue)));
  world_->tell("{} is {:.0f} ms away, over a link of {} times {:.0f} bytes a second that {} {}; {} keys, {} leaves",
               name_of(setback_.node), to_ms(setback_.round_trip), setback_.link, stream,
               setback_.policed ? "is policed to bursts of" : "queues", queue_bytes, setback_.keys, setback_.leaves);
  world_->fabric.set_path(setback_.node, {setback_.round_trip, rate, queue_bytes, setback_.policed});
  const Fabric::RuleId apart = world_->fabric.drop([cut = setback_.witnesses_are_apart](const Packet& packet) {
    const auto is_one = [](NodeId node) { return node == witness_id(0) || node == witness_id(1); };
    return cut && is_one(packet.from) && is_one(packet.to);
  });
  stay_away();
  world_->publishing = !setback_.quiet;
  // It may first try to repair all that it missed, and may leave half of the link's spare room unused.
  const double bytes = (kBytesOfKey * setback_.keys) + (stream * bench::to_seconds(setback_.absence));
  const Duration carrying = bench::from_seconds(setback_.link == 0 ? 0 : bytes / ((setback_.link - 1) * stream));
  const Duration took = await_catching_up(3s + (20 * setback_.round_trip) + (2 * carrying));
  world_->fabric.set_path(setback_.node, {});
  world_->fabric.lift(apart);
  simulation_->run_for(setback_.round_trip + 1s);
  simulation_->await_convergence(true);
  return took;
}

void DistanceRun::fill_totals() {
  constexpr std::uint32_t kKeysInTick = 2000;
  for (std::uint32_t key = kFloodKeys; key < setback_.keys; ++key) {
    simulation_->hosts.replica(replica_id(0)).add(0, {Key{key}, {1 + world_->dice.below(60'000), 1}});
    if (key % kKeysInTick == 0) {
      simulation_->run_for(world_->plan.cluster.tuning.tick);
    }
  }
  // Rollups repeat those keys until their base moves.
  simulation_->run_for(setback_.takes == Takes::kSums ? 10 * sums::kRollupInterval : 500ms);
}

double DistanceRun::measure_bytes_per_s() {
  const Duration length = (setback_.takes == Takes::kSums ? 8 : 1) * sums::kRollupInterval;
  const auto [to_before, by_before] = world_->fabric.bytes_of(setback_.node);
  simulation_->run_for(length);
  const auto [to, by] = world_->fabric.bytes_of(setback_.node);
  return static_cast<double>(std::max(to - to_before, by - by_before)) / bench::to_seconds(length);
}

void DistanceRun::stay_away() {
  Hosts& hosts = simulation_->hosts;
  if (setback_.restarts) {
    hosts.kill(setback_.node);
    hosts.harm_disk(setback_.node, world_->dice.pick({Fate::kKept, Fate::kEmpty}));
    simulation_->run_for(setback_.absence);
    hosts.start(setback_.node);
    return;
  }
  world_->tell("it is cut off for {:.1f} ms", to_ms(setback_.absence));
  const Fabric::RuleId cut = world_->fabric.drop(traffic_of(setback_.node, true, true));
  simulation_->run_for(setback_.absence);
  world_->fabric.lift(cut);
}

bool DistanceRun::is_within(Duration lag) const {
  const bool by_rollups = role_of(setback_.node) == Role::kReplica && setback_.takes == Takes::kSums;
  // A lost update takes half a round trip to be missed, and may have to be asked for twice.
  lag += (3 * setback_.round_trip) + (by_rollups ? 2 * sums::kRollupInterval : 0ms);
  return simulation_->hosts.process(setback_.node).audit()->has_all_saved(world_->now() - lag);
}

std::string DistanceRun::complaint() const {
  const NodeStatus status = simulation_->hosts.process(setback_.node).status();
  if (!status.ready) {
    return "is not ready";
  }
  // Detection is rightly weaker at a distance.
  if (status.problems.size() > status.weaknesses.size()) {
    return "reports: " + status.problems.front();
  }
  if (!is_within(1s)) {
    return std::string(kSilentlyBehind);
  }
  const bool waits =
      role_of(setback_.node) == Role::kReplica &&
      simulation_->hosts.replica(setback_.node).waiting_since() < world_->now() - 1s - (3 * setback_.round_trip);
  return waits ? "gets no acknowledgment" : "";
}

Duration DistanceRun::await_catching_up(Duration limit) {
  const Time began = world_->now();
  Time level_since = began;
  Time truthful_at = began;
  std::string last;
  for (; world_->now() - level_since < kSteady; simulation_->run_for(20ms)) {
    const std::string wrong = complaint();
    truthful_at = wrong == kSilentlyBehind ? truthful_at : world_->now();
    if (world_->now() - truthful_at > kUnreported) {
      throw Violation("P10", "{} {}", name_of(setback_.node), wrong);
    }
    if (!wrong.empty()) {
      if (std::exchange(last, wrong) != wrong) {
        world_->tell("it {}", wrong);
      }
      level_since = world_->now();
    }
    if (level_since - began > limit) {
      throw Violation("P10", "after {:.1f} s, {} {}", bench::to_seconds(limit), name_of(setback_.node), last);
    }
  }
  world_->tell("it caught up after {:.0f} ms, of {:.0f} allowed", to_ms(level_since - began), to_ms(limit));
  return level_since - began;
}

}  // namespace tallycast::sim
