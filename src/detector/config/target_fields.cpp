#include "detector/config/target_fields.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <netinet/in.h>

#include "detector/policy/traffic_kind.hpp"

namespace tallycast::detector {
namespace {

constexpr double kTargetBitsInMegabit = 1e6;
constexpr unsigned kWidestHost = 48;

/// Reads `<lead>pps` and `<lead>mbps`. False if there is neither.
bool read_rate(Section& section, const std::string& lead, Rate& rate) {
  std::optional<double> megabits;
  section.read(lead + "mbps", megabits);
  section.read(lead + "pps", rate.packets_per_s);
  rate.bits_per_s = megabits ? *megabits * kTargetBitsInMegabit : rate.bits_per_s;
  return megabits || section.has(lead + "pps");
}

std::optional<std::uint8_t> read_protocol(Section& match) {
  std::optional<std::string> name;
  match.read("protocol", name);
  for (std::uint8_t number = 0; name && number < kUnknownProtocol; ++number) {
    if (absl::AsciiStrToLower(*name) == protocol_name(number) || *name == std::to_string(number)) {
      return number;
    }
  }
  if (name) {
    match.fail("protocol", R"(must be "tcp", "udp", "icmp", "icmpv6", "gre", "esp" or a number, such as "132")");
  }
  return std::nullopt;
}

std::vector<std::uint16_t> read_ports(Section& match, std::string_view key, std::optional<std::uint8_t> protocol) {
  std::vector<std::uint32_t> listed;
  match.read(key, listed);
  const std::set<std::uint32_t> ports(listed.begin(), listed.end());
  if (match.has(key) && (ports.empty() || ports.contains(0) || *ports.rbegin() > UINT16_MAX)) {
    match.fail(key, "must list ports from 1 to 65535");
  }
  if (match.has(key) && protocol && protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) {
    match.fail(key, "applies only to TCP and UDP");
  }
  return {ports.begin(), ports.end()};
}

std::optional<std::uint8_t> read_flags(Section& match) {
  constexpr std::array<std::string_view, 6> kNames{"fin", "syn", "rst", "psh", "ack", "urg"};
  std::optional<std::string> text;
  match.read("tcp_flags", text);
  if (!text) {
    return std::nullopt;
  }
  // As alerts show them.
  for (std::uint8_t flags = 0; flags <= TrafficMatch::kFlagsCompared; ++flags) {
    if (*text == flag_letters(flags)) {
      return flags;
    }
  }
  unsigned flags = 0;
  for (const auto name : absl::StrSplit(*text, '+')) {
    const auto* const found = std::ranges::find(kNames, absl::AsciiStrToLower(name));
    if (found == kNames.end()) {
      match.fail("tcp_flags",
                 fmt::format(R"(must be "none", or some of {} joined as in "syn+ack")", fmt::join(kNames, ", ")));
    }
    flags |= 1U << static_cast<unsigned>(found - kNames.begin());
  }
  return static_cast<std::uint8_t>(flags);
}

TrafficMatch read_match(Section section) {
  TrafficMatch match{.protocol = read_protocol(section), .tcp_flags = read_flags(section)};
  if (match.tcp_flags && std::exchange(match.protocol, IPPROTO_TCP).value_or(IPPROTO_TCP) != IPPROTO_TCP) {
    section.fail("tcp_flags", "applies only to TCP");
  }
  match.source_ports = read_ports(section, "source_ports", match.protocol);
  match.destination_ports = read_ports(section, "destination_ports", match.protocol);
  section.read("fragment", match.fragment);
  section.finish();
  return match;
}

/// `hosts` has the section's name, hold and window, and the figures for hosts that it inherits.
void read_limits(Section& section, TargetPolicy hosts, const std::vector<Prefix>& prefixes, TargetRules& rules) {
  const auto add = [&](const TargetPolicy& rule, std::string_view key) {
    try {
      rules.add(rule, prefixes);
    } catch (const Error& error) {
      section.fail(key, fmt::format("is refused: {}", error.what()));
    }
  };
  section.read("host_v6_length", hosts.host_v6_length);
  if (hosts.host_v6_length < kWidestHost || hosts.host_v6_length > TargetPolicy::kOneAddress) {
    section.fail("host_v6_length", fmt::format("must be from {} to {}", kWidestHost, TargetPolicy::kOneAddress));
  }
  hosts.names_length = section.has("host_v6_length");
  if (read_rate(section, "host_", hosts.rule.limit) || hosts.names_length) {
    add(hosts, section.has("host_mbps") ? "host_mbps" : "host_pps");
  }
  for (Section& limit : section.tables("limit")) {
    TargetPolicy kind = hosts;
    kind.names_length = false;
    kind.match = read_match(limit.table("match"));
    Rate of_prefix;
    const bool limits_hosts = read_rate(limit, "host_", kind.rule.limit = {});
    const bool limits_prefixes = read_rate(limit, "", of_prefix);
    std::optional<std::string> response;
    limit.read("response", response);
    if (response && response != kPolice) {
      limit.fail("response", R"(can only be "police" here. Give any other to the group)");
    }
    kind.names_police = response.has_value();
    limit.finish();
    if (kind.match.is_all()) {
      limit.fail("match", "must have a protocol, source_ports, destination_ports, tcp_flags or fragment");
    }
    if (!limits_hosts && !limits_prefixes) {
      limit.fail("match", "needs a limit beside it: host_pps, host_mbps, pps or mbps");
    }
    if (limits_hosts) {
      add(kind, "limit");
    }
    kind.rule.limit = of_prefix;
    kind.is_for_hosts = false;
    if (limits_prefixes) {
      add(kind, "limit");
    }
  }
}

}  // namespace

void read_target_limits(Section& detect, Policy& policy) {
  read_limits(detect, {.rule = {.hold = policy.hold}}, {{}, {Address::ipv6(0, 0), 0}}, policy.targets);
}

void read_target_limits(Section& section, Group& group, Policy& policy) {
  const std::vector<TargetPolicy>& earlier = policy.targets.all();
  const std::size_t before = earlier.size();
  TargetPolicy hosts;
  if (before > 0 && earlier.front().rule.name == hosts.rule.name && earlier.front().match.is_all()) {
    hosts = earlier.front();
  }
  hosts.rule = {group.name, hosts.rule.limit, group.hold.value_or(policy.hold), group.window};
  read_limits(section, hosts, group.prefixes, policy.targets);
  group.limits_targets = earlier.size() > before;
}

}  // namespace tallycast::detector
