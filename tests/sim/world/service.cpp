#include "sim/world/service.hpp"

#include <sstream>

namespace tallycast::sim {
namespace {

constexpr Duration kFlagBound = 50ms;
constexpr Duration kBlindnessBound = 2s;
/// How often the status of a replica that has missed a flood is read.
constexpr Duration kBetweenLooks = 100ms;
/// As a multiple of the limit.
constexpr double kWeakestFlood = 1.15;
/// A publisher that has said nothing, or held counts back, for this long must be named.
constexpr Duration kSurelySilent = 500ms;
/// A publisher that has been sound for this long has no excuse to hold counts back.
constexpr Duration kWindowOpens = 1s;
/// A flood of twice the limit through this many ingresses is flagged at 15% loss.
constexpr std::size_t kManyIngresses = 4;

/// How many of the ingresses are left when those that the status calls silent are taken away. It names the lowest ids.
std::size_t count_heard(const std::vector<std::uint16_t>& ingresses, const NodeStatus& status) {
  const auto said = std::ranges::find_if(status.problems, [](const std::string& problem) {
    return problem.find("enters there is not seen") != std::string::npos;
  });
  if (said == status.problems.end()) {
    return ingresses.size();
  }
  constexpr std::string_view kBeforeNames = "replica ";
  std::istringstream names(said->substr(said->find(kBeforeNames) + kBeforeNames.size()));
  std::vector<std::uint16_t> named;
  for (std::uint16_t id = 0; names >> id; names.ignore()) {
    named.push_back(id);
  }
  const bool names_all = said->find("among them") == std::string::npos;
  return std::ranges::count_if(ingresses, [&](std::uint16_t ingress) {
    return std::ranges::count(named, ingress) == 0 && (names_all || ingress < named.back());
  });
}

}  // namespace

Service::Service(World& world, Hosts& hosts)
    : world_(&world),
      hosts_(&hosts),
      sound_from_(raw(std::ranges::max(hosts.nodes())) + 1, kNever),
      heard_from_(sound_from_),
      last_fresh_(sound_from_.size(), kLongAgo),
      replicas_(hosts.nodes(Role::kReplica)) {}

void Service::trust_all(Time from) {
  std::ranges::fill(sound_from_, from);
  heard_from_ = sound_from_;
}

std::size_t Service::count_sound(Role role, Time since) const {
  std::vector<std::size_t> by_shard(is_sharded(role) ? world_->plan.cluster.shards : 1);
  for (const NodeId node : hosts_->nodes(role)) {
    by_shard[hosts_->process(node).shard()] += sound(node, since) ? 1 : 0;
  }
  return std::ranges::min(by_shard);
}

std::size_t Service::count_complete() const {
  const Time now = world_->now();
  return std::ranges::count_if(replicas_, [&](NodeId node) {
    return sound(node, now - kWindowOpens) || (sound(node, now) && hosts_->replica(node).last_complete() == now);
  });
}

bool Service::core_sound(Time since) const { return can_detect(since) && count_sound(Role::kWitness, since) >= 2; }

bool Service::can_detect(Time since) const {
  return std::ranges::all_of(std::array{Role::kSwitch, Role::kLeaf, Role::kAggregator}, [&](Role role) {
    const std::vector<NodeId> nodes = hosts_->nodes(role);
    return nodes.empty() || std::ranges::any_of(nodes, [&](NodeId node) { return sound(node, since); });
  });
}

void Service::inspect() {
  const Time now = world_->now();
  inspect_misses();
  if (!core_sound(now)) {
    return;
  }
  inspect_holding(hosts_->replica(replicas_[next_reader_++ % replicas_.size()]));
  if (overloaded) {
    return;
  }
  const Time since = core_sound(now - kPatience) ? now - kPatience : kLongAgo;
  const bool owes_freshness = 2 * count_complete() >= replicas_.size();
  for (const NodeId node : replicas_) {
    if (sound(node, now)) {
      inspect_replica(hosts_->replica(node), since, owes_freshness);
    }
  }
  for (const NodeId node : hosts_->nodes(Role::kWitness)) {
    if (sound(node, since)) {
      inspect_witness(hosts_->process(node));
    }
  }
}

void Service::inspect_replica(ReplicaProcess& replica, Time since, bool owes_freshness) {
  const NodeId node = replica.node();
  if (sound(node, since) &&
      (replica.waiting_since() < since || replica.last_saved() < since - (2 * timers::kHeartbeat))) {
    throw Violation("liveness", "{} gets no acknowledgment", name_of(node));
  }
  if (!replica.subscribes()) {
    return;
  }
  const Freshness freshness = replica.ask().value_or(Freshness{});
  figures.reads += owes_freshness ? 1 : 0;
  figures.fresh_reads += owes_freshness && freshness.fresh ? 1 : 0;
  Time& last_fresh = last_fresh_[raw(node)];
  if (freshness.fresh || !owes_freshness) {
    last_fresh = world_->now();
  } else if (sound(node, since) && last_fresh < since) {
    throw Violation("liveness", "{} stays stale", name_of(node));
  }
  inspect_silence(node, freshness);
}

void Service::inspect_silence(NodeId reader, const Freshness& freshness) const {
  const Time since = world_->now() - kSurelySilent;
  if (!sound(reader, since) || !freshness.fresh) {
    return;
  }
  for (const NodeId publisher : replicas_) {
    const bool named = std::ranges::binary_search(freshness.silent_publishers, index_of(publisher));
    const Process& process = hosts_->process(publisher);
    if (named ? sound(publisher, since)
              : !process.running() && hosts_->replica(publisher).last_published() < since &&
                    hosts_->replica(publisher).last_published() > sound_from_[raw(reader)]) {
      throw Violation("P4", "{} is wrong about whether {} is silent", name_of(reader), name_of(publisher));
    }
  }
}

void Service::inspect_holding(ReplicaProcess& reader) const {
  const Time since = world_->now() - kSurelySilent;
  if (!sound(reader.node(), since) || !reader.subscribes()) {
    return;
  }
  const Freshness freshness = reader.ask().value_or(Freshness{});
  for (const NodeId publisher : replicas_) {
    const auto in = [&](const auto& named) { return std::ranges::binary_search(named, index_of(publisher)); };
    if (freshness.fresh && sound(publisher, since) && hosts_->replica(publisher).last_complete() < since &&
        !in(freshness.holding_publishers) && !in(freshness.silent_publishers)) {
      throw Violation("P4", "{} does not say that {} holds counts back", name_of(reader.node()), name_of(publisher));
    }
  }
}

bool Service::admits(const Miss& miss) const {
  const bool came = miss.replica->has_flagged(miss.key);
  if (!came && !miss.may_never_come) {
    return false;
  }
  const NodeStatus status = miss.replica->status();
  // The rate that is stated is of the ingresses that are heard.
  const double heard = miss.share * static_cast<double>(count_heard(miss.ingresses, status));
  bool is_weakened = false;
  double sure = kWeakestFlood;
  for (const Weakness& weakness : status.weaknesses) {
    if (!weakness.unseen) {
      return true;
    }
    is_weakened = is_weakened || weakness.cause != "silent_ingress" || heard < miss.strength();
    sure += static_cast<double>(weakness.unseen->bytes) / bench::gbps_to_bytes_per_s(world_->plan.threshold_gbps);
  }
  // It is for flags that come at all. For one that came late, the cause is enough.
  return is_weakened && (came || sure > heard);
}

void Service::inspect_misses() {
  if (misses_.empty() || world_->now() < next_look_) {
    return;
  }
  next_look_ = world_->now() + kBetweenLooks;
  std::erase_if(misses_, [this](const Miss& miss) { return !miss.replica->running() || admits(miss); });
  if (!misses_.empty() && world_->now() - misses_.front().begin > kBlindnessBound) {
    const Miss& miss = misses_.front();
    if (!miss.may_never_come && !miss.replica->has_flagged(miss.key)) {
      throw Violation("P8", "{} never flagged key {}, which entered by {} ingresses under loss",
                      name_of(miss.replica->node()), raw(miss.key), miss.ingresses.size());
    }
    throw Violation("P9",
                    "{} did not flag {:.2f} times the limit in time at {:.3f} ms, and has not said that it might not",
                    name_of(miss.replica->node()), miss.strength(), to_ms(miss.begin.time_since_epoch()));
  }
}

std::string Service::weakened() const {
  for (const NodeId node : replicas_) {
    if (const NodeStatus status = hosts_->process(node).status(); !status.weaknesses.empty()) {
      return fmt::format("{} reports the weakness {}", name_of(node), status.weaknesses.front().cause);
    }
  }
  return misses_.empty() ? "" : "a flood was missed";
}

void Service::require_weakened(NodeId replica, Time blind_since) const {
  const auto is_unbounded = [](const Weakness& weakness) { return !weakness.unseen; };
  if (world_->now() - blind_since > kBlindnessBound && hosts_->replica(replica).detects() &&
      std::ranges::none_of(hosts_->replica(replica).status().weaknesses, is_unbounded)) {
    throw Violation("P9", "{} has been blind since {:.3f} ms, and does not say so", name_of(replica),
                    to_ms(blind_since.time_since_epoch()));
  }
}

std::string Service::alerting() const {
  for (const NodeId node : replicas_) {
    if (const std::set<Key>& active = hosts_->replica(node).flags().active();
        sound(node, world_->now()) && !active.empty()) {
      return fmt::format("{} still has an alert on key {}", name_of(node), raw(*active.begin()));
    }
  }
  return {};
}

void Service::inspect_witness(const Process& witness) const {
  // The log grows on while a checkpoint is written.
  const std::size_t while_writing = std::size_t{world_->plan.capacity ? 512U : 32U} << 10U;
  const std::size_t limit =
      std::max(world_->plan.cluster.tuning.witness_log_bytes, 2 * witness.medium.checkpoint.size());
  if (witness.medium.log_bytes() > (2 * limit) + (while_writing * replicas_.size())) {
    throw Violation("bounds", "{} has {} bytes of log", name_of(witness.node()), witness.medium.log_bytes());
  }
}

void Service::attack(const bench::Attack& attack) {
  world_->attacks.push_back(attack);
  world_->scheduler.at(Time(attack.begin + kFlagBound + extra_delay),
                       [this, attack, may_miss = swamped, lossy = merely_lossy] {
                         check_flags(attack, may_miss || swamped, lossy && merely_lossy);
                       });
}

void Service::check_flags(const bench::Attack& attack, bool may_miss, bool by_loss_alone) {
  const Time begin(attack.begin);
  std::vector<std::uint16_t> ingresses;
  for (const NodeId node : replicas_) {
    if (attack.enters_by(index_of(node)) && heard_from_[raw(node)] <= begin) {
      ingresses.push_back(index_of(node));
    }
  }
  bench::Attack seen = attack;
  seen.strength *= static_cast<double>(ingresses.size()) / attack.ingresses;
  const bool must_come = by_loss_alone && seen.strength >= 2 && ingresses.size() >= kManyIngresses;
  if (!can_detect(begin) || !seen.must_be_flagged() || !world_->publishing) {
    return;
  }
  for (const NodeId node : replicas_) {
    ReplicaProcess& replica = hosts_->replica(node);
    if (!sound(node, begin) || !replica.detects()) {
      continue;
    }
    if (replica.has_flagged(attack.key)) {
      ++figures.flags;
    } else if (may_miss) {
      misses_.push_back({&replica, attack.key, begin, ingresses, attack.strength / attack.ingresses, !must_come});
      ++figures.misses;
    } else {
      throw Violation("P8", "{} has not flagged the flood on key {} after 50 ms", name_of(node), raw(attack.key));
    }
  }
}

}  // namespace tallycast::sim
