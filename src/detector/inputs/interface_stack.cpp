#include "detector/inputs/interface_stack.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <map>
#include <memory>
#include <set>

#include "detector/inputs/links.hpp"
#include "detector/inputs/source.hpp"

namespace tallycast::detector {
namespace {

/// From an interface to those that get what it receives: its bridge or bond, and its VLANs.
using Uppers = std::multimap<std::uint32_t, std::uint32_t>;

Uppers ask_for_uppers() {
  Uppers uppers;
  visit_links([&](const LinkState& link) {
    if (link.master() != 0) {
      uppers.emplace(link.index, link.master());
    }
    if (link.parent() != 0) {
      uppers.emplace(link.parent(), link.index);
    }
  });
  return uppers;
}

Uppers ask_for_lowers() {
  Uppers reversed;
  for (const auto& [lower, upper] : ask_for_uppers()) {
    reversed.emplace(upper, lower);
  }
  return reversed;
}

void visit_addresses(const std::function<void(const ifaddrs&, const Address&)>& visitor) {
  ifaddrs* first = nullptr;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(::getifaddrs(&first) == 0 ? first : nullptr, &::freeifaddrs);
  for (const ifaddrs* one = list.get(); one != nullptr; one = one->ifa_next) {
    const auto* const bytes = reinterpret_cast<const std::uint8_t*>(one->ifa_addr);
    if (bytes != nullptr && one->ifa_addr->sa_family == AF_INET) {
      visitor(*one, ipv4_at({bytes, sizeof(sockaddr_in)}, offsetof(sockaddr_in, sin_addr)));
    } else if (bytes != nullptr && one->ifa_addr->sa_family == AF_INET6) {
      visitor(*one, ipv6_at({bytes, sizeof(sockaddr_in6)}, offsetof(sockaddr_in6, sin6_addr)));
    }
  }
}

/// Those at which the host takes packets from others.
std::set<std::uint32_t> addressed_interfaces() {
  std::set<std::uint32_t> indexes;
  visit_addresses([&](const ifaddrs& one, const Address& /*address*/) {
    if ((one.ifa_flags & IFF_LOOPBACK) == 0) {
      indexes.insert(interface_index(one.ifa_name));
    }
  });
  return indexes;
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

/// The host's tunnels that may get the copies which come by that port. The host takes a packet for any of its addresses
/// at any port, so the way to a tunnel matters only if the mirror names no end.
std::vector<std::uint32_t> tunnels_over(std::uint32_t port, const Mirror& mirror) {
  bool ends_here = false;
  visit_addresses([&](const ifaddrs& /*one*/, const Address& own) {
    ends_here = ends_here || std::ranges::any_of(mirror.to, [&](const Prefix& end) { return end.contains(own); });
  });
  std::vector<std::uint32_t> tunnels;
  visit_links([&](const LinkState& link) {
    if (link.ends(mirror.tunnel)) {
      tunnels.push_back(link.index);
    }
  });
  std::erase_if(tunnels, [&](std::uint32_t tunnel) {
    return mirror.to.empty() ? !way_to(tunnel).possible.contains(port) : !ends_here;
  });
  return tunnels;
}

}  // namespace

std::set<std::uint32_t> stack_of(std::uint32_t index) { return reached_from(index, ask_for_lowers()); }

Underlay way_to(std::uint32_t index) {
  Uppers lowers = ask_for_lowers();
  std::set<std::uint32_t> tunnels;
  std::set<std::uint32_t> unbound;
  visit_links([&](const LinkState& link) {
    if (const std::optional<std::uint32_t> below = link.underlay()) {
      tunnels.insert(link.index);
      if (*below == 0) {
        unbound.insert(link.index);
      } else {
        lowers.emplace(link.index, *below);
      }
    }
  });
  Underlay way{.known = reached_from(index, lowers)};
  if (std::ranges::any_of(unbound, [&](std::uint32_t tunnel) { return way.known.contains(tunnel); })) {
    for (const std::uint32_t port : addressed_interfaces()) {
      lowers.emplace(index, tunnels.contains(port) ? index : port);
    }
  }
  way.possible = reached_from(index, lowers);
  return way;
}

std::vector<std::string> interface_names(const std::set<std::uint32_t>& indexes) {
  std::vector<std::string> names;
  for (const std::uint32_t index : indexes) {
    if (std::array<char, IF_NAMESIZE> name{}; if_indextoname(index, name.data()) != nullptr) {
      names.emplace_back(name.data());
    }
  }
  return names;
}

std::vector<std::string> StackWatch::joined() {
  std::set<std::uint32_t> added;
  bool has_changed = false;
  const bool has_all = notices_.visit([&](const LinkState& link) {
    if (!stack_.contains(link.master())) {
      has_changed = (link.index != index_ && stack_.erase(link.index) != 0) || has_changed;
    } else if (stack_.insert(link.index).second) {
      added.merge(stack_of(link.index));
      has_changed = true;
    }
  });
  if (has_changed || !has_all) {
    stack_ = stack_of(index_);
  }
  if (!has_all) {
    added.insert(stack_.begin(), stack_.end());
    added.erase(index_);
  }
  return interface_names(added);
}

std::string overlap_among(std::span<const std::string> interfaces, const std::map<std::string, Mirror>& insides) {
  const Uppers uppers = interfaces.size() > 1 ? ask_for_uppers() : Uppers();
  for (const std::string& lower : interfaces) {
    std::set<std::uint32_t> reached = reached_from(interface_index(lower), uppers);
    if (const auto inside = insides.find(lower); inside != insides.end() && interfaces.size() > 1) {
      for (const std::uint32_t tunnel : tunnels_over(interface_index(lower), inside->second)) {
        reached.merge(reached_from(tunnel, uppers));
      }
    }
    for (const std::string& upper : interfaces) {
      if (&upper != &lower && reached.contains(interface_index(upper))) {
        return fmt::format("{} receives the packets of {}, and both are inputs, so each would be counted twice", upper,
                           lower);
      }
    }
  }
  return {};
}

std::string HostInterfaces::overlap() const { return overlap_among(names, insides); }

}  // namespace tallycast::detector
