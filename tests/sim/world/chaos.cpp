#include "sim/world/chaos.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <set>

namespace tallycast::sim {

Match traffic_of(NodeId node, bool received, bool sent) {
  return [=](const Packet& packet) { return (received && packet.to == node) || (sent && packet.from == node); };
}

std::vector<NodeId> stop_witnesses(Simulation& simulation) {
  World& world = simulation.world;
  const auto shard = static_cast<std::uint8_t>(world.dice.below(world.plan.cluster.shards));
  const std::size_t spared = world.dice.below(kWitnesses + 1);
  const std::size_t way = world.dice.below(4);
  std::vector<NodeId> stopped;
  for (std::size_t index = 0; index < kWitnesses; ++index) {
    if (index == spared) {
      continue;
    }
    const NodeId witness = stopped.emplace_back(world.member(shard, witness_id(index)));
    world.tell("{} {}", name_of(witness),
               std::array{"is lost", "pauses", "has its disk stall", "fills its disk"}.at(way));
    simulation.service.doubt(witness);
    Process& process = simulation.hosts.process(witness);
    if (way == 0) {
      simulation.hosts.kill(witness);
    } else if (way == 1) {
      process.pause(true);
    } else if (way == 2) {
      process.disk()->stalled_until = kNever;
    } else {
      process.disk()->full = true;
    }
  }
  return stopped;
}

Chaos::Chaos(Simulation& simulation)
    : simulation_(&simulation), world_(&simulation.world), hosts_(&simulation.hosts), dice_(&simulation.world.dice) {
  if (has_sums()) {
    std::fill_n(std::back_inserter(roles_), 3, Role::kAggregator);
  }
}

void Chaos::run(Duration length) {
  end_ = world_->now() + length;
  longest_ = length;
  constexpr std::array kKinds{&Chaos::crash,         &Chaos::crash,      &Chaos::crash,       &Chaos::pause,
                              &Chaos::zombie,        &Chaos::cut_node,   &Chaos::cut_link,    &Chaos::cut_link,
                              &Chaos::cut_kind,      &Chaos::cut_kind,   &Chaos::partition,   &Chaos::shared_burst,
                              &Chaos::switch_outage, &Chaos::power_loss, &Chaos::hinder_disk, &Chaos::change_weather,
                              &Chaos::stall_thread};
  std::vector favoured{&Chaos::back_up};
  for (int kinds = dice_->pick({2, 4, 6, 12}); kinds > 0; --kinds) {
    favoured.push_back(kKinds.at(dice_->below(kKinds.size())));
  }
  if (has_sums() && dice_->chance(0.4)) {
    favoured.push_back(&Chaos::stall_second_thread);
  }
  if (dice_->chance(0.2)) {
    roles_ = {Role::kWitness, Role::kWitness, Role::kWitness, dice_->pick({Role::kWitness, Role::kReplica})};
    favoured = {&Chaos::back_up, &Chaos::crash, &Chaos::crash, &Chaos::crash, favoured.back()};
    ration();
  }
  for (int faults = dice_->pick({3, 6, 12, 24, 40}); faults > 0; --faults) {
    const auto kind = favoured[dice_->below(favoured.size())];
    later(dice_->between(0ms, length), [this, kind] { (this->*kind)(); });
  }
  for (std::uint32_t nth = kFloodKeys / 2; nth < kFloodKeys; ++nth) {
    later(dice_->between(0ms, 2 * length), [this, nth] { flood(nth); });
  }
  simulation_->run_for(length);
}

void Chaos::flood(std::uint32_t nth) {
  const Duration length = dice_->between(30ms, 100ms);
  simulation_->flood(flood_key(world_->plan, nth), 2, length, 1 + dice_->below(world_->plan.topics.size()));
}

void Chaos::later(Duration wait, std::function<void()> action) {
  if (world_->now() + wait < end_) {
    world_->scheduler.after(wait, std::move(action));
  }
}

Duration Chaos::draw_length() { return dice_->between(0ms, dice_->pick<Duration>({5ms, 40ms, 150ms, longest_})); }

NodeId Chaos::draw_node() {
  const Role role = roles_[dice_->below(roles_.size())];
  const std::size_t count = world_->plan.cluster.nodes(role).size();
  return count > 0 ? node_id(role, dice_->below(count)) : draw_witness();
}

NodeId Chaos::draw_witness() { return witness_id(dice_->below(world_->plan.cluster.witnesses.size())); }

Fate Chaos::draw_fate() { return dice_->pick({Fate::kKept, Fate::kOld, Fate::kEmpty, Fate::kCorrupt}); }

void Chaos::change_weather() {
  Impairment& weather = world_->fabric.weather;
  weather = {.loss = dice_->pick({0.0, 0.01, 0.05, 0.3}),
             .loss_burst = dice_->pick({1.0, 1.5, 4.0, 20.0}),
             .duplicate = dice_->pick({0.0, 0.05}),
             .reorder = dice_->pick({0.0, 0.1}),
             .delay = dice_->pick<Duration>({0ms, 0ms, 0ms, 2ms, 12ms}),
             .jitter = dice_->pick<Duration>({0ms, 0ms, 1ms, 25ms})};
  world_->tell("the network loses {} in bursts of {}, and delays by {} + {} ms", weather.loss, weather.loss_burst,
               to_ms(weather.delay), to_ms(weather.jitter));
}

void Chaos::back_up() {
  for (const NodeId node : hosts_->nodes()) {
    hosts_->back_up(node);
  }
}

void Chaos::crash() {
  const NodeId node = draw_node();
  hosts_->kill(node);
  hosts_->harm_disk(node, draw_fate());
  later(draw_length(), [this, node] { hosts_->start(node); });
}

void Chaos::pause() {
  Process& process = hosts_->process(draw_node());
  const Duration length = draw_length();
  world_->tell("{} pauses for {:.1f} ms", name_of(process.node()), to_ms(length));
  process.pause(true);
  later(length, [&process] { process.pause(false); });
}

void Chaos::zombie() {
  const NodeId node = draw_node();
  const Fate fate = draw_fate();
  if (Process* const old = hosts_->make_zombie(node, fate, dice_->pick({0.0, 0.1, 0.5, 1.0}))) {
    const Duration asleep = draw_length();
    later(asleep, [this, old] {
      world_->tell("the zombie of {} wakes", name_of(old->node()));
      old->pause(false);
    });
    later(asleep + draw_length(), [this, node] { hosts_->kill_zombie(node); });
  }
}

void Chaos::hinder(std::string_view what, Match match) {
  const bool holds = dice_->chance(0.4);
  const Duration length = draw_length();
  world_->tell("the network {} {} for {:.1f} ms", holds ? "holds" : "drops", what, to_ms(length));
  const Fabric::RuleId rule = holds ? world_->fabric.hold(std::move(match)) : world_->fabric.drop(std::move(match));
  later(length, [this, rule] { world_->fabric.lift(rule); });
}

void Chaos::cut_node() {
  const NodeId node = draw_node();
  const std::size_t way = dice_->below(3);
  hinder(std::array{"all to ", "all from ", "all to and from "}.at(way) + name_of(node),
         traffic_of(node, way != 1, way != 0));
}

void Chaos::cut_link() {
  const NodeId from = draw_node();
  const NodeId to = draw_node();
  hinder(fmt::format("all from {} to {}", name_of(from), name_of(to)),
         [from, to](const Packet& packet) { return packet.from == from && packet.to == to; });
}

Kind Chaos::draw_kind() {
  if (has_sums() && dice_->chance(0.6)) {
    return dice_->pick(
        {Kind::kRollup, Kind::kRollup, Kind::kReply, Kind::kQuery, Kind::kDisk, Kind::kEcho, Kind::kRates});
  }
  if (dice_->chance(0.1)) {
    return dice_->pick({Kind::kSignal, Kind::kFastWelcome});
  }
  return dice_->chance(0.6) ? dice_->pick({Kind::kUpdate, Kind::kUpdate, Kind::kDigest, Kind::kProgress})
                            : static_cast<Kind>(1 + dice_->below(raw(Kind::kAnswered)));
}

void Chaos::cut_kind() {
  const Kind kind = draw_kind();
  const NodeId node = draw_node();
  const std::size_t way = dice_->below(4);
  hinder(fmt::format("kind {} {} {}", raw(kind), std::array{"to", "not to", "of", "not of"}.at(way), name_of(node)),
         [=](const Packet& packet) {
           const bool named = (way < 2 ? packet.to : packet.frame().sender()) == node;
           return packet.frame().kind() == kind && named == (way % 2 == 0) && role_of(packet.to) >= Role::kWitness;
         });
}

void Chaos::ration() {
  // One bit for each witness, and each publisher has its own if they are uneven.
  const std::uint64_t some = dice_->bits();
  const std::uint64_t fed = some & dice_->bits();
  const bool uneven = dice_->chance(0.3);
  const Duration length = dice_->between(5ms, 80ms);
  world_->tell("the witnesses are fed by the mask {:#o}{}", fed % 01000, uneven ? "" : ", its last digit only");
  const Fabric::RuleId rule = world_->fabric.drop([fed, uneven](const Packet& packet) {
    const std::optional<Update> update =
        role_of(packet.to) == Role::kWitness ? Update::open(packet.frame()) : std::nullopt;
    const unsigned group = update && uneven ? update->header.id.publisher % 3 : 0;
    return update && ((fed >> ((group * kWitnesses) + (index_of(packet.to) % kWitnesses))) & 1U) == 0;
  });
  later(length, [this, rule] {
    world_->fabric.lift(rule);
    ration();
  });
}

void Chaos::partition() {
  std::set<NodeId> side;
  std::vector<std::string> names;
  for (const NodeId node : hosts_->nodes()) {
    if (dice_->chance(0.5)) {
      side.insert(node);
      names.push_back(name_of(node));
    }
  }
  const bool one_way = dice_->chance(0.3);
  hinder(fmt::format("all {} [{}]", one_way ? "into" : "across", fmt::join(names, ", ")),
         [side, one_way](const Packet& packet) {
           return side.contains(packet.from) != side.contains(packet.to) && (!one_way || side.contains(packet.to));
         });
}

void Chaos::shared_burst() {
  hinder("all that the switches multicast", [](const Packet& packet) {
    return role_of(packet.from) == Role::kSwitch && is_multicast(packet.frame().kind());
  });
}

void Chaos::switch_outage() {
  const Duration length = draw_length();
  for (const NodeId node : hosts_->nodes(Role::kSwitch)) {
    hosts_->kill(node);
    later(length, [this, node] { hosts_->start(node); });
  }
}

void Chaos::power_loss() {
  const NodeId unlucky = draw_witness();
  const Fate fate = draw_fate();
  hosts_->kill(unlucky);
  hosts_->harm_disk(unlucky, fate);
  for (const NodeId node : hosts_->nodes()) {
    hosts_->kill(node);
    hosts_->kill_zombie(node);
    later(dice_->between(0ms, 20ms), [this, node] { hosts_->start(node); });
  }
}

void Chaos::stall_second_thread() {
  const NodeId node = witness_id(dice_->below(world_->plan.cluster.witnesses.size()));
  const Duration length = draw_length();
  world_->tell("the second thread of {} stalls for {:.1f} ms", name_of(node), to_ms(length));
  hosts_->witness(node).second->stall_until(world_->now() + length, dice_->chance(0.5));
}

void Chaos::stall_thread() {
  const NodeId node = draw_node();
  const bool fast = dice_->chance(0.5);
  const Duration length = draw_length();
  world_->tell("the {} thread of {} stalls for {:.1f} ms", fast ? "fast" : "first", name_of(node), to_ms(length));
  hosts_->process(node).thread(fast ? Thread::Lane::kFast : Thread::Lane::kExact).stall_until(world_->now() + length);
}

void Chaos::hinder_disk() {
  const NodeId node = draw_witness();
  SimulatedDisk& disk = *hosts_->process(node).disk();
  const Duration length = draw_length();
  if (dice_->chance(0.7)) {
    world_->tell("the disk of {} stalls for {:.1f} ms", name_of(node), to_ms(length));
    disk.stalled_until = world_->now() + length;
    return;
  }
  world_->tell("the disk of {} is full", name_of(node));
  disk.full = true;
  later(length, [this, node] {
    hosts_->kill(node);
    hosts_->start(node);
  });
}

}  // namespace tallycast::sim
