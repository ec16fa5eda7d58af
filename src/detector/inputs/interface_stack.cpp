// Which interfaces pass their frames on to which.
#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <array>
#include <map>
#include <set>

#include "detector/inputs/links.hpp"
#include "detector/inputs/source.hpp"

namespace tallycast::ingest {
namespace {

/// From an interface to those that get what it receives: its bridge or bond, and its VLANs.
using Uppers = std::multimap<std::uint32_t, std::uint32_t>;

void add_link(LinkState link, Uppers& uppers) {
  auto& [index, flags, attributes] = link;
  if (attributes.contains(IFLA_MASTER)) {
    uppers.emplace(index, load<std::uint32_t>(attributes[IFLA_MASTER], 0));
  }
  // A veth or a tunnel names a link too, but does not receive that link's packets. The kind comes first in the info.
  const Bytes info = attributes[IFLA_LINKINFO];
  const std::string_view kind =
      info.size() > sizeof(rtattr) ? reinterpret_cast<const char*>(&info[sizeof(rtattr)]) : "";
  if (attributes.contains(IFLA_LINK) && !attributes.contains(IFLA_LINK_NETNSID) &&
      (kind.ends_with("vlan") || kind.ends_with("vtap"))) {
    uppers.emplace(load<std::uint32_t>(attributes[IFLA_LINK], 0), index);
  }
}

Uppers ask_for_uppers() {
  Uppers uppers;
  visit_links([&](const LinkState& link) { add_link(link, uppers); });
  return uppers;
}

/// The interface of this index, and all that get what it receives.
std::set<std::uint32_t> reached_from(std::uint32_t index, const Uppers& uppers) {
  std::set<std::uint32_t> reached{index};
  for (std::size_t before = 0; std::exchange(before, reached.size()) != reached.size();) {
    for (const auto& [from, to] : uppers) {
      reached.insert(reached.contains(from) ? to : index);
    }
  }
  reached.erase(0);
  return reached;
}

}  // namespace

std::vector<std::string> interfaces_below(const std::string& interface) {
  Uppers reversed;
  for (const auto& [lower, upper] : ask_for_uppers()) {
    reversed.emplace(upper, lower);
  }
  std::vector<std::string> names;
  for (const std::uint32_t index : reached_from(if_nametoindex(interface.c_str()), reversed)) {
    if (std::array<char, IF_NAMESIZE> name{};
        if_indextoname(index, name.data()) != nullptr && name.data() != interface) {
      names.emplace_back(name.data());
    }
  }
  return names;
}

std::string overlap_among(std::span<const std::string> interfaces) {
  const Uppers uppers = interfaces.size() > 1 ? ask_for_uppers() : Uppers();
  for (const std::string& lower : interfaces) {
    const std::set<std::uint32_t> reached = reached_from(if_nametoindex(lower.c_str()), uppers);
    for (const std::string& upper : interfaces) {
      if (&upper != &lower && reached.contains(if_nametoindex(upper.c_str()))) {
        return fmt::format("{} receives the packets of {}, and both are inputs, so each would be counted twice", upper,
                           lower);
      }
    }
  }
  return {};
}

}  // namespace tallycast::ingest
