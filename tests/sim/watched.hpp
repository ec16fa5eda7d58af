// A script for the tests of the fast lane.
#pragma once

#include "sim/sums_script.hpp"

namespace tallycast::sim {

inline constexpr Key kVictim{1};

/// A cluster that owes flags.
class Watched : public Script {
 public:
  explicit Watched(Plan plan) : Script(std::move(plan)) {
    run_for(400ms);
    service.trust_all(world.now());
    service.overloaded = true;
  }

  [[nodiscard]] std::vector<NodeId> meters() const {
    return hosts.nodes(world.plan.cluster.aggregators.empty() ? Role::kReplica : Role::kAggregator);
  }

  /// The weakest flood that is promised a flag, through every ingress.
  void expect_flags(Key key = kVictim) {
    const std::uint64_t before = service.figures.flags;
    flood(key, 1.15, 30ms, world.plan.topics.size());
    run_for(60ms);
    EXPECT_GT(service.figures.flags, before);
  }

  void flood_through(NodeId replica, Key key, double strength, Duration length) {
    flood(key, 0, 0ms, 1);
    bench::Attack attack = world.attacks.back();
    attack.end = attack.begin + length;
    attack.strength = strength;
    attack.bytes_per_s = bench::gbps_to_bytes_per_s(world.plan.threshold_gbps) * strength;
    while (!attack.enters_by(index_of(replica))) {
      ++attack.salt;
    }
    service.attack(attack);
  }

  /// P9: the cause must be shown within 2 s.
  void require_cause(NodeId replica, std::string_view cause) {
    const auto shown = [&] {
      return std::ranges::count(hosts.process(replica).status().weaknesses, cause, &Weakness::cause) > 0;
    };
    if (!run_until(shown, 2s)) {
      throw Violation("P9", "{} does not report {}", name_of(replica), cause);
    }
  }
};

}  // namespace tallycast::sim
