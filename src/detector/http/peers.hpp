// A running node's calls to the replicas.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "detector/config/distance.hpp"
#include "detector/config/roster.hpp"
#include "detector/http/http_client.hpp"

namespace tallycast::detector {

/// Usable from any thread.
struct HttpPeers {
  const Roster* roster = nullptr;
  std::function<std::vector<std::uint16_t>()> silent_publishers;
  NodeName self;

  [[nodiscard]] HttpAnswer ask(NodeName node, const Call& call) const {
    return Client(roster->get()->cluster).ask(node, call);
  }
  [[nodiscard]] std::vector<HttpAnswer> ask_all(std::span<const NodeName> nodes, const Call& call) const {
    return Client(roster->get()->cluster).ask_all(nodes, call);
  }
  [[nodiscard]] std::vector<NodeName> in_reach(std::span<const NodeName> nodes) const {
    return Client(roster->get()->cluster).in_reach(nodes);
  }

  [[nodiscard]] Duration longest_round_trip() const { return detector::longest_round_trip(roster->get()->cluster); }

  /// Leaves out the silent ones, which would cost a timeout. With no switch all are silent, and none is left out.
  [[nodiscard]] std::vector<NodeName> heard(std::vector<NodeName> replicas) const {
    const auto is_silent = [silent = silent_publishers()](NodeName name) {
      return std::ranges::count(silent, name.id) != 0;
    };
    if (!std::ranges::all_of(replicas, is_silent)) {
      std::erase_if(replicas, is_silent);
    }
    return replicas;
  }
};

}  // namespace tallycast::detector
