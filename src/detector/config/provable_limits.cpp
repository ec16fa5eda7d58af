#include "detector/config/provable_limits.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast::detector {

void require_provable(const TargetRules& limits, const Routers& routers) {
  const auto joining = std::ranges::find_if(routers.all(), [](const Router& router) {
    return router.measuring.sends == Sends::kFlows && router.measuring.has_border();
  });
  const auto of_flags = std::ranges::find_if(limits.all(), [](const TargetPolicy& one) {
    return one.match.tcp_flags && (one.rule.limit.packets_per_s > 0 || one.rule.limit.bits_per_s > 0);
  });
  if (joining != routers.all().end() && of_flags != limits.all().end()) {
    throw Error(fmt::format(
        "the limit on {} cannot be proved, since the exporter {} sends flows. A flow's record joins the TCP flags of "
        "all its packets, so one ACK hides any flood. Limit TCP by its protocol and ports instead, or have that router "
        "send sFlow or sampled headers",
        describe(of_flags->match), joining->name));
  }
}

void require_dropping(const Settings& settings) {
  for (const InputSpec& input : settings.inputs) {
    std::string cause;
    if (input.listener) {
      cause = fmt::format("the input at {} only hears what routers export", input.listener->listen);
    } else if (input.interface.empty()) {
      cause = fmt::format("the input {} is a capture file", input.pcap.string());
    } else if (input.inside.tunnel != Tunnel::kNone) {
      cause = fmt::format("the input {} only sees copies in a tunnel", input.interface);
    } else if (input.capture == CaptureWay::kRing) {
      cause = fmt::format(R"(the input {} has capture = "ring")", input.interface);
    }
    const auto is_retired = [&](std::uint32_t id) { return settings.cluster.replicas.at(id).retired; };
    if (!cause.empty() && !std::ranges::all_of(input.replicas, is_retired)) {
      throw Error(fmt::format(R"("police" needs every input to drop packets, but {}. Choose another response)", cause));
    }
  }
}

}  // namespace tallycast::detector
