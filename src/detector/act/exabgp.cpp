#include "detector/act/exabgp.hpp"

#include <fmt/format.h>

namespace tallycast::act {
namespace {

bool is_ipv4(const ingest::Prefix& prefix) { return prefix.family() == ingest::Family::kIpv4; }

std::string route(const ingest::Prefix& prefix, const ExabgpConfig& config) {
  return fmt::format("route {} next-hop {}", prefix.to_string(),
                     is_ipv4(prefix) ? config.next_hop_v4 : config.next_hop_v6);
}

}  // namespace

std::optional<std::string> unfit_to_announce(const ingest::Prefix& prefix, const ExabgpConfig& config,
                                             std::span<const ingest::Prefix> allow) {
  const unsigned shortest = is_ipv4(prefix) ? config.shortest_v4 : config.shortest_v6;
  if (prefix.length() < shortest) {
    return fmt::format("it is wider than /{}", shortest);
  }
  for (const ingest::Prefix& allowed : allow) {
    if (prefix.contains(allowed) || allowed.contains(prefix)) {
      return fmt::format("it overlaps {} on the allow list", allowed.to_string());
    }
  }
  return std::nullopt;
}

std::string announce_command(const ingest::Prefix& prefix, const ExabgpConfig& config) {
  const std::string communities =
      config.communities.empty() ? "" : fmt::format(" community [ {} ]", fmt::join(config.communities, " "));
  return "announce " + route(prefix, config) + communities;
}

std::string withdraw_command(const ingest::Prefix& prefix, const ExabgpConfig& config) {
  return "withdraw " + route(prefix, config);
}

}  // namespace tallycast::act
