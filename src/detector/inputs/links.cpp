#include "detector/inputs/links.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

namespace tallycast::detector {
namespace {

LinkState parse_link(Bytes message) {
  const auto info = load_big_endian<ifinfomsg>(message, sizeof(nlmsghdr));
  return {static_cast<std::uint32_t>(info.ifi_index), info.ifi_flags,
          attributes_in(message.subspan(NLMSG_LENGTH(sizeof(ifinfomsg))))};
}

/// Empty if there is none.
Bytes attribute(const Attributes& attributes, unsigned type) {
  const auto found = attributes.find(type);
  return found == attributes.end() ? Bytes{} : found->second;
}

template <typename Number>
Number number_in(Bytes value) {
  return value.size() < sizeof(Number) ? 0 : load_big_endian<Number>(value, 0);
}

Bytes info_of(const LinkState& link, unsigned type) {
  return attribute(attributes_in(attribute(link.attributes, IFLA_LINKINFO)), type);
}

std::string_view kind_of(const LinkState& link) {
  const Bytes kind = info_of(link, IFLA_INFO_KIND);
  return kind.empty() ? "" : reinterpret_cast<const char*>(kind.data());
}

/// Reads until the end of a list, an error, or an empty socket that does not block.
void read_links(const Descriptor& socket, const std::function<void(const LinkState&)>& visitor) {
  std::vector<std::uint8_t> buffer(65'536);
  for (ssize_t size = 1; size > 0;) {
    size = ::recv(socket.fd(), buffer.data(), buffer.size(), 0);
    for (std::size_t at = 0; std::cmp_less(at, size);) {
      const auto header = load_big_endian<nlmsghdr>(buffer, at);
      if (header.nlmsg_type == RTM_NEWLINK) {
        visitor(parse_link(Bytes(buffer).subspan(at, header.nlmsg_len)));
      } else if (header.nlmsg_type != RTM_DELLINK) {
        return;
      }
      at += NLMSG_ALIGN(header.nlmsg_len);
    }
  }
}

void ask_about_links(const void* request, std::size_t size, const std::function<void(const LinkState&)>& visitor) {
  const Descriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (socket.fd() >= 0 && ::send(socket.fd(), request, size, 0) > 0) {
    read_links(socket, visitor);
  }
}

}  // namespace

Attributes attributes_in(Bytes list) {
  Attributes attributes;
  for (std::size_t at = 0; at + sizeof(rtattr) <= list.size();) {
    const auto [size, type] = load_big_endian<rtattr>(list, at);
    attributes[type] = list.subspan(at, size).subspan(sizeof(rtattr));
    at += RTA_ALIGN(size);
  }
  return attributes;
}

std::uint32_t LinkState::master() const { return number_in<std::uint32_t>(attribute(attributes, IFLA_MASTER)); }

// A veth or a tunnel names a link too, but does not receive that link's packets.
std::uint32_t LinkState::parent() const {
  const std::string_view kind = kind_of(*this);
  return !attributes.contains(IFLA_LINK_NETNSID) && (kind.ends_with("vlan") || kind.ends_with("vtap"))
             ? number_in<std::uint32_t>(attribute(attributes, IFLA_LINK))
             : 0;
}

std::optional<std::uint32_t> LinkState::underlay() const {
  constexpr std::array<std::string_view, 15> kTunnels{"vxlan",  "geneve", "bareudp", "wireguard", "gre",
                                                      "gretap", "erspan", "ip6gre",  "ip6gretap", "ip6erspan",
                                                      "ipip",   "sit",    "ip6tnl",  "vti",       "vti6"};
  const std::string_view kind = kind_of(*this);
  if (attributes.contains(IFLA_LINK_NETNSID) || std::ranges::count(kTunnels, kind) == 0) {
    return std::nullopt;
  }
  return number_in<std::uint32_t>(kind == "vxlan"
                                      ? attribute(attributes_in(info_of(*this, IFLA_INFO_DATA)), IFLA_VXLAN_LINK)
                                      : attribute(attributes, IFLA_LINK));
}

bool LinkState::ends(Tunnel tunnel) const {
  const std::string_view kind = kind_of(*this);
  const std::string_view name = kTunnelNames.at(raw(tunnel));
  // Such as "ip6gretap" and "ip6erspan".
  return tunnel != Tunnel::kNone && kind.find(name) != std::string_view::npos;
}

std::uint16_t LinkState::vlan() const {
  return kind_of(*this) == "vlan"
             ? number_in<std::uint16_t>(attribute(attributes_in(info_of(*this, IFLA_INFO_DATA)), IFLA_VLAN_ID))
             : 0;
}

void visit_links(const std::function<void(const LinkState&)>& visitor) {
  const std::pair request{nlmsghdr{NLMSG_LENGTH(sizeof(ifinfomsg)), RTM_GETLINK, NLM_F_REQUEST | NLM_F_DUMP},
                          ifinfomsg{}};
  ask_about_links(&request, sizeof request, visitor);
}

std::uint32_t interface_index(const std::string& name) {
  constexpr std::size_t kLongestName = 127;
  if (name.size() < IFNAMSIZ || name.size() > kLongestName) {
    return ::if_nametoindex(name.c_str());
  }
  struct {
    nlmsghdr header{.nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK};
    ifinfomsg link{};
    rtattr attribute{RTA_LENGTH(kLongestName + 1), IFLA_ALT_IFNAME};
    std::array<char, kLongestName + 1> name{};
  } request;
  request.header.nlmsg_len = sizeof request;
  name.copy(request.name.data(), kLongestName);
  std::uint32_t index = 0;
  ask_about_links(&request, sizeof request, [&index](const LinkState& link) { index = link.index; });
  return index;
}

std::string first_name_of(const std::string& name) {
  std::array<char, IF_NAMESIZE> first{};
  return ::if_indextoname(interface_index(name), first.data()) != nullptr ? first.data() : name;
}

LinkNotices::LinkNotices() : socket_(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE)) {
  const sockaddr_nl changes{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  if (socket_.fd() >= 0) {
    std::ignore = ::bind(socket_.fd(), reinterpret_cast<const sockaddr*>(&changes), sizeof changes);
  }
}

bool LinkNotices::visit(const std::function<void(const LinkState&)>& visitor) {
  const bool has_some = ::recv(socket_.fd(), nullptr, 0, MSG_PEEK) >= 0;
  const bool lacks_some = !has_some && errno == ENOBUFS;
  if (has_some || lacks_some) {
    read_links(socket_, visitor);
  }
  return !lacks_some;
}

bool LinkWatch::has_lapsed(const std::set<std::uint32_t>& stack) {
  bool lapsed = std::erase_if(carrier_losses_, [&](const auto& one) { return !stack.contains(one.first); }) != 0;
  const auto look = [&](const LinkState& link) {
    lapsed = (stack.contains(link.index) && shows_lapse(link)) || lapsed;
  };
  notices_.visit(look);
  // The kernel tells of a carrier up to a second late, but counts each loss at once.
  visit_links(look);
  return lapsed;
}

bool LinkWatch::shows_lapse(const LinkState& link) {
  const auto losses = number_in<std::uint32_t>(attribute(link.attributes, IFLA_CARRIER_DOWN_COUNT));
  std::uint32_t& known = carrier_losses_.try_emplace(link.index, losses).first->second;
  return losses > std::exchange(known, std::max(known, losses)) || (link.index == index_ && (link.flags & IFF_UP) == 0);
}

}  // namespace tallycast::detector
