#include "detector/packets/tap.hpp"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "detector/prefixes/text.hpp"

namespace tallycast::detector {

TappedPort::TappedPort(std::string name, std::uint32_t index)
    : name_(std::move(name)), index_(index), socket_(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)) {
  if (socket() < 0) {
    refuse(errno == EPERM ? "it needs the capability CAP_NET_RAW" : "");
  }
  ifreq device{};
  require(::if_indextoname(index, device.ifr_name) != nullptr, "No such device exists");
  require(::ioctl(socket(), SIOCGIFFLAGS, &device) == 0);
  require((device.ifr_flags & IFF_UP) != 0, "That device is not up");
  require(::ioctl(socket(), SIOCGIFHWADDR, &device) == 0);
  is_ethernet_ = device.ifr_hwaddr.sa_family == ARPHRD_ETHER || device.ifr_hwaddr.sa_family == ARPHRD_LOOPBACK;
  const sockaddr_ll port{AF_PACKET, 0, static_cast<int>(index)};
  const packet_mreq all{port.sll_ifindex, PACKET_MR_PROMISC};
  require(::setsockopt(socket(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &all, sizeof all) == 0 &&
          ::bind(socket(), reinterpret_cast<const sockaddr*>(&port), sizeof port) == 0);
}

void TappedPort::refuse(std::string_view cause) const {
  const std::string reason = cause.empty() ? last_system_error() : std::string(cause);
  throw Error(fmt::format("cannot capture on the interface {}: {}", quote(name_), reason));
}

bool TappedPort::is_gone() const {
  sockaddr_ll port{};
  socklen_t size = sizeof port;
  return ::getsockname(socket(), reinterpret_cast<sockaddr*>(&port), &size) == 0 && port.sll_ifindex < 0;
}

void TappedPort::ask_driver(void* question) const {
  ifreq request{};
  request.ifr_data = static_cast<char*>(question);
  if (::if_indextoname(index_, request.ifr_name) != nullptr) {
    ::ioctl(socket(), SIOCETHTOOL, &request);
  }
}

std::uint32_t TappedPort::queues() const {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ask_driver(&channels);
  return std::max(channels.rx_count + channels.combined_count, 1U);
}

bool TappedPort::merges_before_xdp() const {
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ask_driver(&info);
  return std::string_view(info.driver) == "tun";
}

void Tap::look_for_cut(const Packet& packet) {
  constexpr std::size_t kThroughTcpFlags = 14;
  const Bytes ip = packet.captured;
  const Bytes frame = held();
  if (ip.empty() || std::to_address(ip.end()) != std::to_address(frame.end())) {
    return;
  }
  const std::optional<Transport> transport = transport_of(ip);
  if (!transport || (transport->captured.data() != nullptr && transport->captured.size() < kThroughTcpFlags)) {
    watch({static_cast<std::uint32_t>(frame.size() - ip.size()), static_cast<std::uint32_t>(ip[0] >> 4U)});
  }
}

}  // namespace tallycast::detector
