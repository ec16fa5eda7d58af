#include "bench/node/network.hpp"

#include "bench/workload/atlas.hpp"

namespace tallycast::bench {

void surround(Node& node, const Scenario& scenario, Record& record) {
  const NodeId self = record.orders.node;
  Impairment impairment = impairment_of(scenario, self);
  if (!scenario.regions.empty()) {
    const Atlas atlas(scenario);
    impairment.shortest_way = atlas.place(self).to_core;
    impairment.way = [atlas, self, &record](Role role, std::uint16_t id, Time sent, std::size_t bytes) {
      const Duration at = record.since_start(sent);
      if (atlas.place({role, id}).region != atlas.place(self).region && at >= Duration{} && at < record.orders.length) {
        record.long_haul_bytes += bytes;
      }
      return atlas.way({role, id}, self, at);
    };
  }
  TestHooks::impair(node, impairment);
}

}  // namespace tallycast::bench
