#include "detector/act/exabgp.hpp"

#include <fmt/format.h>

#include <array>

namespace tallycast::act {
namespace {

bool is_ipv4(const ingest::Prefix& prefix) { return prefix.family() == ingest::Family::kIpv4; }

/// Of the flags that tell one kind of segment from another, those that the filter has must be set, and no others.
std::string flags_match(std::uint8_t flags) {
  constexpr std::array<std::string_view, 6> kNames{"fin", "syn", "rst", "push", "ack", "urgent"};
  std::array<std::string, kNames.size()> terms;
  for (unsigned bit = 0; bit < kNames.size(); ++bit) {
    terms[bit] = fmt::format("{}{}", (flags >> bit & 1U) != 0 ? "=" : "!", kNames[bit]);
  }
  return fmt::format(" tcp-flags [ {} ];", fmt::join(terms, "&"));
}

std::string route(const Target& target, const ExabgpConfig& config) {
  const ingest::Prefix& prefix = target.prefix;
  if (!target.filter) {
    return fmt::format("route {} next-hop {}", prefix.to_string(),
                       is_ipv4(prefix) ? config.next_hop_v4 : config.next_hop_v6);
  }
  const auto& [protocol, port, flags, fragment] = *target.filter;
  return fmt::format("flow route {{ match {{ destination {}; {} ={};{}{}{} }} then {{ discard; }} }}",
                     prefix.to_string(), is_ipv4(prefix) ? "protocol" : "next-header", protocol.value_or(0),
                     port ? fmt::format(" source-port ={};", *port) : "", flags ? flags_match(*flags) : "",
                     fragment ? " fragment [ is-fragment first-fragment ];" : "");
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

std::string announce_command(const Target& target, const ExabgpConfig& config) {
  const std::string communities = config.communities.empty() || target.filter
                                      ? ""
                                      : fmt::format(" community [ {} ]", fmt::join(config.communities, " "));
  return "announce " + route(target, config) + communities;
}

std::string withdraw_command(const Target& target, const ExabgpConfig& config) {
  return "withdraw " + route(target, config);
}

}  // namespace tallycast::act
