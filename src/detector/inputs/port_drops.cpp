#include "detector/inputs/port_drops.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "detector/inputs/links.hpp"

namespace tallycast::detector {
namespace {

std::uint64_t excess(std::uint64_t count, std::uint64_t over) { return count - std::min(count, over); }

PortDrops::Counters counters_of(Bytes attribute) {
  // The structure has grown over the kernel's releases.
  rtnl_link_stats64 stats{};
  std::memcpy(&stats, attribute.data(), std::min(attribute.size(), sizeof stats));
  // Drivers differ in which of these they add to the total.
  const std::uint64_t itemised = stats.rx_length_errors + stats.rx_over_errors + stats.rx_crc_errors +
                                 stats.rx_frame_errors + stats.rx_fifo_errors;
  return {std::max<std::uint64_t>(stats.rx_errors, itemised) + stats.rx_missed_errors, stats.rx_dropped};
}

std::vector<sock_filter> unwanted_frames(const PortDrops::Takers& takers) {
  constexpr std::uint32_t kLinkLocal = 0x0180'C200;
  constexpr std::uint32_t kVlanMask = 0xFFF;
  std::vector<sock_filter> program;
  const auto read = [&](int offset) {
    program.push_back({BPF_LD | BPF_ABS, 0, 0, static_cast<std::uint32_t>(offset)});
  };
  const auto end_if = [&](std::uint32_t value, bool is_unwanted) {
    program.push_back({BPF_JMP | BPF_JEQ, 0, 1, value});
    program.push_back({BPF_RET, 0, 0, is_unwanted ? 1U : 0U});
  };
  read(SKF_AD_OFF + SKF_AD_PROTOCOL);
  for (const std::uint32_t protocol : {ETH_P_IP, ETH_P_IPV6, ETH_P_ARP}) {
    end_if(protocol, false);
  }
  read(SKF_AD_OFF + SKF_AD_PKTTYPE);
  end_if(PACKET_OUTGOING, false);
  if (takers.has_master) {
    // A bridge takes all but the link's own chatter, such as LLDP.
    read(0);
    end_if(kLinkLocal, true);
  } else {
    // A capture counts as a protocol, until the kernel has offered the frame to a guest or taken off its tag.
    read(SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT);
    end_if(0, takers.has_guest);
    read(SKF_AD_OFF + SKF_AD_VLAN_TAG);
    program.push_back({BPF_ALU | BPF_AND, 0, 0, kVlanMask});
    for (const std::uint16_t vlan : takers.vlans) {
      end_if(vlan, false);
    }
  }
  program.push_back({BPF_RET, 0, 0, takers.has_master ? 0U : 1U});
  return program;
}

/// Nobody reads the socket. Its statistics include what finds it full.
Descriptor open_filter(std::uint32_t index, const PortDrops::Takers& takers) {
  Descriptor socket(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  std::vector<sock_filter> steps = unwanted_frames(takers);
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  const sockaddr_ll port{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(index)};
  const int least = 0;
  if (socket.fd() >= 0 && ::setsockopt(socket.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0) {
    ::setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUF, &least, sizeof least);
    std::ignore = ::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&port), sizeof port);
  }
  return socket;
}

std::uint64_t take_count(const Descriptor& filter) {
  tpacket_stats stats{};
  socklen_t size = sizeof stats;
  ::getsockopt(filter.fd(), SOL_PACKET, PACKET_STATISTICS, &stats, &size);
  return stats.tp_packets;
}

}  // namespace

std::uint64_t PortDrops::Port::settle(const Counters& now, std::uint64_t surely_unwanted, std::uint64_t most_unwanted) {
  const Counters before = std::exchange(last, now);
  const std::uint64_t unexplained = excess(excess(now.dropped, before.dropped), unmatched);
  // A hook has all of the doubtful frames dropped. A few may have come after the counters were read.
  const bool may_have_hook = unexplained + 1 + (most_unwanted / 16) >= most_unwanted;
  const std::uint64_t unwanted = may_have_hook ? most_unwanted : surely_unwanted;
  unmatched = excess(unwanted, unexplained);
  return excess(now.errors, before.errors) + excess(unexplained, unwanted);
}

PortDrops::Losses PortDrops::look(std::uint32_t index, const std::set<std::uint32_t>& way, bool has_hook) {
  std::map<std::uint32_t, Takers> takers;
  std::map<std::uint32_t, Counters> counters;
  visit_links([&](const LinkState& link) {
    takers[link.index].has_master = link.master() != 0;
    if (link.vlan() != 0) {
      takers[link.parent()].vlans.insert(link.vlan());
    } else {
      takers[link.parent()].has_guest = true;
    }
    if (way.contains(link.index) && link.attributes.contains(IFLA_STATS64)) {
      counters[link.index] = counters_of(link.attributes.at(IFLA_STATS64));
    }
  });
  takers[index].has_guest = takers[index].has_guest || has_hook;
  std::erase_if(ports_, [&](const auto& port) { return !counters.contains(port.first); });

  std::uint64_t below = 0;
  Losses most{.worst = index};
  std::uint64_t all_unwanted = 0;
  std::uint64_t all_at_most = 0;
  for (auto& [at, port] : ports_) {
    const std::uint64_t unwanted = take_count(port.filter);
    const std::uint64_t at_most = port.wide_filter.fd() < 0 ? unwanted : take_count(port.wide_filter);
    all_unwanted += unwanted;
    all_at_most += at_most;
    const std::uint64_t lost = at == index ? 0 : port.settle(counters[at], unwanted, at_most);
    below += lost;
    most = lost > most.frames ? Losses{lost, at} : most;
  }
  // A bond's counters include those of its ports, and a bridge's or a VLAN's do not.
  const std::uint64_t own =
      ports_.contains(index) ? ports_.at(index).settle(counters[index], all_unwanted, all_at_most) : 0;

  for (const auto& [at, now] : counters) {
    if (!ports_.contains(at) || ports_.at(at).takers != takers[at]) {
      Takers with_hook = takers[at];
      with_hook.has_guest = true;
      Descriptor wide = takers[at].has_guest || takers[at].has_master ? Descriptor() : open_filter(at, with_hook);
      ports_.insert_or_assign(at, Port{takers[at], open_filter(at, takers[at]), std::move(wide), now});
    }
  }
  return {std::max(own, below), own > below ? index : most.worst};
}

}  // namespace tallycast::detector
