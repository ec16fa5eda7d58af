#include "detector/routes/exabgp_config.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>

#include "detector/prefixes/prefix.hpp"
#include "detector/prefixes/text.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

constexpr std::string_view kHead =
    R"(# Written by `tallycast exabgp-config`. This ExaBGP is for bans alone, and gets none if you give it other routes.
process tallycast {{
  run {} exabgp {};
  encoder text;
}}
)";

/// The hold time bounds how long a router keeps the routes of a host that is cut off. An ExaBGP that stored the
/// routers' full tables would stand still for longer than that.
constexpr std::string_view kNeighbour = R"(neighbor {} {{
  router-id {};
  local-address {};
  local-as {};
  peer-as {};
  hold-time 9;
  adj-rib-in false;
  family {{ ipv4 unicast; ipv6 unicast; ipv4 flow; ipv6 flow; }}
  api {{ processes [ tallycast ]; }}
}}
)";

Address address_in(const std::string& text) {
  const Prefix prefix = Prefix::parse(text);
  if (prefix.length() != prefix.address().width()) {
    throw Error(fmt::format("{} is a prefix, and a session needs one address", quote(text)));
  }
  return prefix.address();
}

std::string word_for(const std::filesystem::path& path) {
  const auto is_plain = [](char it) { return absl::ascii_isalnum(it) || absl::StrContains("/._-+", it); };
  if (!path.is_absolute() || !std::ranges::all_of(path.native(), is_plain)) {
    throw Error(
        fmt::format("ExaBGP needs a full path of letters, digits and /._-+, which {} is not", quote(path.native())));
  }
  return path;
}

}  // namespace

std::string exabgp_config(const ExabgpSetup& setup, const std::filesystem::path& program) {
  const Address own = address_in(setup.address);
  const Address id = setup.router_id.empty() ? own : address_in(setup.router_id);
  if (id.family != Family::kIpv4) {
    throw Error("BGP needs an IPv4 address as this host's id, so give one with --router-id");
  }
  std::string text = fmt::format(kHead, word_for(program), word_for(setup.pipe));
  std::set<std::string> routers;
  for (const std::string& router : setup.routers) {
    const Address address = address_in(router);
    if (address.family != own.family) {
      throw Error(
          fmt::format("the router {} and this host's address {} are of different families", router, setup.address));
    }
    if (routers.insert(address.to_string()).second) {
      text += fmt::format(kNeighbour, address.to_string(), id.to_string(), own.to_string(), setup.as,
                          setup.router_as == 0 ? setup.as : setup.router_as);
    }
  }
  return text;
}

// After a route refresh ExaBGP 4.2 holds every change back. With graceful restart a router keeps the routes of lifted
// bans. The routers of a range share one queue of changes, so each misses some.
std::string flaw_in_config(std::span<const std::string> lines) {
  std::string router;
  std::set<std::string> processes;
  std::set<std::string> unserved;
  for (const std::string& line : lines) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" ;[]{}"), absl::SkipEmpty());
    if (words.size() != 2) {
      continue;
    }
    const auto& [setting, value] = std::tie(words[0], words[1]);
    if (setting == "neighbor") {
      unserved.insert(router = value);
    } else if (setting == "processes") {
      processes.insert(value);
      unserved.erase(router);
    }
    if (setting == "neighbor" && value.find('/') != std::string::npos) {
      return fmt::format("its neighbor {} is a range", router);
    }
    if (((setting == "route-refresh" || setting == "graceful-restart") && value != "disable") ||
        (setting == "adj-rib-out" && value != "true")) {
      return fmt::format("it has '{} {}' for the router {}", setting, value, router);
    }
  }
  if (processes.size() > 1) {
    return fmt::format("it takes routes from the processes '{}' and '{}'", *processes.begin(), *processes.rbegin());
  }
  return unserved.empty() ? "" : fmt::format("its router {} takes no routes from Tallycast", *unserved.begin());
}

}  // namespace tallycast::detector
