#include "detector/inputs/links.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

namespace tallycast::ingest {
namespace {

LinkState parse_link(Bytes message) {
  const auto info = load<ifinfomsg>(message, sizeof(nlmsghdr));
  LinkState link{static_cast<std::uint32_t>(info.ifi_index), info.ifi_flags};
  for (std::size_t at = NLMSG_LENGTH(sizeof(ifinfomsg)); at + sizeof(rtattr) <= message.size();) {
    const auto [size, type] = load<rtattr>(message, at);
    link.attributes[type] = message.subspan(at, size).subspan(sizeof(rtattr));
    at += RTA_ALIGN(size);
  }
  return link;
}

/// Reads until the end of a list, an error, or an empty socket that does not block.
void read_links(const Descriptor& socket, const std::function<void(const LinkState&)>& visitor) {
  std::vector<std::uint8_t> buffer(65'536);
  for (ssize_t size = 1; size > 0;) {
    size = ::recv(socket.fd(), buffer.data(), buffer.size(), 0);
    for (std::size_t at = 0; std::cmp_less(at, size);) {
      const auto header = load<nlmsghdr>(buffer, at);
      if (header.nlmsg_type == RTM_NEWLINK) {
        visitor(parse_link(Bytes(buffer).subspan(at, header.nlmsg_len)));
      } else if (header.nlmsg_type != RTM_DELLINK) {
        return;
      }
      at += NLMSG_ALIGN(header.nlmsg_len);
    }
  }
}

}  // namespace

void visit_links(const std::function<void(const LinkState&)>& visitor) {
  const Descriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const std::pair request{nlmsghdr{NLMSG_LENGTH(sizeof(ifinfomsg)), RTM_GETLINK, NLM_F_REQUEST | NLM_F_DUMP},
                          ifinfomsg{}};
  if (socket.fd() >= 0 && ::send(socket.fd(), &request, sizeof request, 0) > 0) {
    read_links(socket, visitor);
  }
}

LinkWatch::LinkWatch(std::uint32_t index)
    : index_(index), socket_(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE)) {
  const sockaddr_nl changes{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  if (socket_.fd() >= 0) {
    std::ignore = ::bind(socket_.fd(), reinterpret_cast<const sockaddr*>(&changes), sizeof changes);
  }
}

bool LinkWatch::has_lapsed() {
  bool lapsed = false;
  const auto look = [&](const LinkState& link) { lapsed = shows_lapse(link) || lapsed; };
  if (socket_.fd() >= 0) {
    read_links(socket_, look);
  }
  // The kernel tells of a carrier up to a second late, but counts each loss at once.
  visit_links(look);
  return lapsed;
}

bool LinkWatch::shows_lapse(const LinkState& link) {
  if (link.index != index_) {
    return false;
  }
  const auto count = link.attributes.find(IFLA_CARRIER_DOWN_COUNT);
  const std::uint32_t losses = count == link.attributes.end() ? 0 : load<std::uint32_t>(count->second, 0);
  const std::uint32_t before = carrier_losses_.value_or(losses);
  carrier_losses_ = std::max(before, losses);
  return losses > before || (link.flags & IFF_UP) == 0;
}

}  // namespace tallycast::ingest
