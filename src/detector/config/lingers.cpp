#include "detector/config/lingers.hpp"

#include <algorithm>
#include <chrono>

namespace tallycast::detector {
namespace {

/// From when an input is found silent until the actors know: its replica's next look, a signal and a list.
constexpr Duration kSilenceTravels = std::chrono::milliseconds(1500);

// A router may fail just before a flood's next report, and is missed only a while after that. One of its line cards
// is missed after two intervals of flow records.
Duration least_linger_of(const Router& router) {
  constexpr Duration kSecond = std::chrono::seconds(1);
  const Duration timeout = std::max(router.measuring.timeout.value_or(kSecond), kSecond);
  const bool has_flows = router.measuring.sends == Sends::kFlows;
  return timeout + std::max(router.silent_after, has_flows ? 2 * (timeout + kSecond) : Duration()) + kSilenceTravels;
}

}  // namespace

std::map<std::uint16_t, LeastLinger> least_lingers(const Settings& settings) {
  std::map<std::uint16_t, LeastLinger> lingers;
  const auto need = [&](std::uint32_t id, Duration span, const std::string& input) {
    if (id < settings.cluster.replicas.size() && !settings.cluster.replicas[id].retired) {
      LeastLinger& least = lingers[static_cast<std::uint16_t>(id)];
      least = span > least.span ? LeastLinger{span, input} : least;
    }
  };
  for (const InputSpec& input : settings.inputs) {
    for (const std::uint32_t id : input.replicas) {
      if (!input.interface.empty()) {
        need(id, input.silent_after + kSilenceTravels, "the interface " + input.interface);
      }
    }
  }
  for (const Router& router : settings.routers->all()) {
    for (const std::uint16_t id : {router.owner, router.standby.value_or(router.owner)}) {
      if (router.measuring.has_border()) {
        need(id, least_linger_of(router), "the exporter " + router.name);
      }
    }
  }
  return lingers;
}

}  // namespace tallycast::detector
