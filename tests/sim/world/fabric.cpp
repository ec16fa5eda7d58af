#include "sim/world/fabric.hpp"

#include "protocol/wire/messages.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kMostReordered = 2ms;

bool is_being_published(const Packet& packet) {
  return packet.kind() == Kind::kUpdate && role_of(packet.to) == Role::kSwitch;
}

}  // namespace

Fabric::Fabric(Scheduler& scheduler, Dice& dice, Duration radius, std::function<void(const Packet&)> deliver)
    : scheduler_(&scheduler), dice_(&dice), radius_(radius), salt_(dice.bits()), deliver_(std::move(deliver)) {}

Fabric::RuleId Fabric::add(Match match, bool holds) {
  rules_[next_rule_] = {std::move(match), holds};
  return next_rule_++;
}

void Fabric::lift(RuleId rule) {
  if (const auto lifted = rules_.extract(rule)) {
    for (const Packet& packet : lifted.mapped().held) {
      send(packet);
    }
  }
}

void Fabric::lift_all() {
  while (!rules_.empty()) {
    lift(rules_.begin()->first);
  }
}

void Fabric::send(const Packet& packet) {
  ++datagrams;
  bytes_of_[packet.from].second += packet.bytes.size() + kNetworkOverhead;
  bytes_of_[packet.to].first += packet.bytes.size() + kNetworkOverhead;
  if (packet.kind() == Kind::kSnapshotPage) {
    const SnapshotPage page = parse<SnapshotPage>(packet.frame().body()).value_or(SnapshotPage{});
    images_[packet.to] = {std::max<std::size_t>(images_[packet.to].first, page.image_bytes), scheduler_->now()};
  }
  bytes_of_updates += is_being_published(packet) ? packet.bytes.size() : 0;
  const std::uint64_t ends = (std::uint64_t{raw(packet.from)} << 16U) | raw(packet.to);
  const auto now = static_cast<std::uint64_t>(scheduler_->now().time_since_epoch().count());
  trace = bench::Random::hash(trace + ends, now ^ load<8>(packet.bytes.last(8).data()));
  for (auto& [id, rule] : rules_) {
    if (!rule.match(packet)) {
      continue;
    }
    if (rule.holds) {
      rule.held.push_back(packet);
    } else {
      lose(packet);
    }
    return;
  }
  if (weather.loss > 0 && is_lost(packet)) {
    lose(packet);
    return;
  }
  carry(packet);
  if (dice_->chance(weather.duplicate)) {
    carry(packet);
  }
}

void Fabric::lose(const Packet& packet) {
  const std::size_t bytes = packet.bytes.size() + kNetworkOverhead;
  lost_bytes += bytes;
  lost_before_switch += is_being_published(packet) ? bytes : 0;
}

bool Fabric::is_lost(const Packet& packet) {
  bool& in_burst = in_burst_[{packet.from, packet.to}];
  const double burst_ends = 1 / weather.loss_burst;
  return in_burst = dice_->chance(in_burst ? 1 - burst_ends : burst_ends * weather.loss / (1 - weather.loss));
}

Duration Fabric::distance(NodeId node) const {
  return radius_ * (1 + static_cast<int>(bench::Random::hash(salt_, raw(node)) % 8)) / 8;
}

std::optional<Duration> Fabric::cross(NodeId end, const Packet& packet) {
  const auto found = paths_.find(end);
  if (found == paths_.end()) {
    return Duration{};
  }
  const Path& path = found->second.path;
  if (path.bytes_per_s == 0) {
    return path.round_trip / 2;
  }
  const auto time_for = [&](std::size_t bytes) {
    return bench::from_seconds(static_cast<double>(bytes) / path.bytes_per_s);
  };
  Time& empty_at = end == packet.to ? found->second.inward : found->second.outward;
  const Time now = scheduler_->now();
  const Time through = std::max(empty_at, now) + time_for(packet.bytes.size() + kNetworkOverhead);
  if (through - now > time_for(path.queue_bytes)) {
    return std::nullopt;
  }
  empty_at = through;
  return (path.round_trip / 2) + (path.policed ? Duration{} : through - now);
}

void Fabric::carry(const Packet& packet) {
  const std::optional<Duration> queued = queueing ? queueing(packet) : Duration{};
  const std::optional<Duration> left = queued ? cross(packet.from, packet) : std::nullopt;
  const std::optional<Duration> came = left ? cross(packet.to, packet) : std::nullopt;
  const Way way = map ? map(packet) : Way{};
  if (!queued || !left || !came || (way.loss > 0 && dice_->chance(way.loss))) {
    lose(packet);
    return;
  }
  Duration delay = *queued + *left + *came + distance(packet.from) + distance(packet.to) + weather.delay + way.delay;
  if (weather.jitter > 0ms) {
    delay += dice_->between(0ms, weather.jitter);
  }
  if (dice_->chance(weather.reorder)) {
    delay += dice_->between(0ms, kMostReordered);
  }
  scheduler_->after(delay, [this, packet] {
    if (!takes || !takes(packet)) {
      deliver_(packet);
    }
  });
}

}  // namespace tallycast::sim
