#include "bench/judge/reach.hpp"

#include <algorithm>

namespace tallycast::bench {

// A fault that strikes an ingress after a whole window of the flood has been sent excuses nothing.
Reach::Reach(const Attack& attack, const Scenario& scenario, const Atlas& atlas, const Timeline& timeline)
    : attack_(&attack), scenario_(&scenario), atlas_(&atlas), timeline_(&timeline), sources_(atlas.regions()) {
  const Duration sent_by = std::min(attack.end, attack.begin + scenario.detect.window + (3 * kTick));
  for (std::uint16_t replica = 0; replica < attack.replicas; ++replica) {
    const NodeId node{Role::kReplica, replica};
    if (attack.enters_by(replica) && !timeline.muted(node, attack.begin, sent_by)) {
      Source& source = sources_[atlas.place(node).region];
      ++sending_;
      ++source.ingresses;
      source.farthest.push_back(node);
      std::ranges::sort(source.farthest, std::greater{}, [&](NodeId one) { return atlas.place(one).to_core; });
      source.farthest.resize(std::min<std::size_t>(source.farthest.size(), 2));
    }
  }
}

std::optional<Duration> Reach::light_to(std::uint16_t subscriber) const {
  const NodeId to{Role::kReplica, subscriber};
  const std::size_t region = atlas_->place(to).region;
  Duration light{};
  unsigned reaching = 0;
  bool is_cut = false;
  for (std::size_t from = 0; from < sources_.size(); ++from) {
    Duration longest{};
    for (const NodeId ingress : sources_[from].farthest) {
      longest = std::max(longest, atlas_->delay(ingress, to));
    }
    is_cut = is_cut || atlas_->is_cut(from, region, attack_->begin - kGrace, attack_->end + atlas_->longest());
    if (!atlas_->is_cut(from, region, attack_->begin, attack_->end + kTick + longest)) {
      light = std::max(light, longest);
      reaching += sources_[from].ingresses;
    }
  }
  if (is_cut) {
    Attack seen = *attack_;
    seen.strength *= static_cast<double>(reaching) / attack_->ingresses;
    const ClusterShape& cluster = scenario_->cluster;
    if ((reaching < sending_ && !seen.must_be_flagged()) || !is_served(region, Role::kSwitch, cluster.switches) ||
        (cluster.has_aggregators() && !is_served(region, Role::kAggregator, *cluster.aggregators))) {
      return std::nullopt;
    }
  }
  return light;
}

bool Reach::is_served(std::size_t region, Role role, std::uint16_t count) const {
  const Duration begin = attack_->begin - kGrace;
  for (std::uint16_t id = 0; id < count; ++id) {
    if (!atlas_->is_cut(atlas_->place({role, id}).region, region, begin, attack_->end + atlas_->longest()) &&
        !timeline_->stopped({role, id}, begin, attack_->end)) {
      return true;
    }
  }
  return false;
}

std::optional<std::uint8_t> Reach::only_region() const {
  const auto found = std::ranges::find(sources_, sending_, &Source::ingresses);
  return found != sources_.end() ? std::optional(static_cast<std::uint8_t>(found - sources_.begin())) : std::nullopt;
}

}  // namespace tallycast::bench
