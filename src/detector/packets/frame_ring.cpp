#include "detector/packets/frame_ring.hpp"

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <tuple>
#include <utility>

#include "detector/prefixes/text.hpp"

namespace tallycast::ingest {
namespace {

/// About 160,000 frames.
constexpr std::uint32_t kRingBytes = 32U << 20U;
constexpr std::uint32_t kBlockBytes = 64U << 10U;
/// They leave 128 and 208 bytes of Ethernet: two VLAN tags, sixteen MPLS labels and an IPv6 header, and a tunnel.
constexpr std::uint32_t kSlotBytes = 208;
constexpr std::uint32_t kTunnelSlotBytes = 288;
/// The most of a slot that the kernel takes for itself. It aligns the header that follows the link's.
constexpr std::uint32_t kBeforeEthernet = 80;
constexpr std::uint32_t kBeforeOthers = 90;
/// No header lies beyond a jumbo frame.
constexpr std::uint32_t kCopyBytes = 9728;
/// For copies that wait. The kernel caps it at net.core.rmem_max, and a frame that finds no room stays cut.
constexpr int kCopyQueueBytes = 16 << 20;
/// Each lengthens the filter that every large frame passes.
constexpr std::size_t kMostWrapped = 16;
constexpr std::uint32_t kIpv6Bytes = 40;

/// As virtio_net_hdr, whose own header is not C++.
struct Offload {
  static constexpr std::uint8_t kTypeMask = 0x7F;
  static constexpr std::uint8_t kUdpSegments = 5;
  static constexpr std::array<std::uint8_t, 2> kTcpSegments{1, 4};
  std::uint8_t flags;
  std::uint8_t type;
  std::uint16_t header_bytes;
  std::uint16_t segment_bytes;
  std::array<std::uint16_t, 2> checksum;

  [[nodiscard]] std::optional<Merger> merger() const {
    const auto kind = static_cast<std::uint8_t>(type & kTypeMask);
    const int other = kind == kUdpSegments ? int{IPPROTO_UDP} : int{kUnknownProtocol};
    const auto protocol = static_cast<std::uint8_t>(std::ranges::count(kTcpSegments, kind) != 0 ? IPPROTO_TCP : other);
    return kind == 0 ? std::nullopt : std::optional(Merger{protocol, segment_bytes});
  }
};

using Program = std::vector<sock_filter>;

sock_filter step(unsigned code, std::uint32_t operand, std::uint8_t skip_if = 0, std::uint8_t skip_unless = 0) {
  return {static_cast<std::uint16_t>(code), skip_if, skip_unless, operand};
}
sock_filter byte_at(std::uint32_t offset) { return step(BPF_LD | BPF_B | BPF_ABS, offset); }

/// Appends steps that run only if the last value read is `value`.
void add_if(Program& program, std::uint32_t value, const Program& steps) {
  program.push_back(step(BPF_JMP | BPF_JEQ, value, 0, static_cast<std::uint8_t>(steps.size())));
  program.insert(program.end(), steps.begin(), steps.end());
}

/// Asks for a copy if the header there has options or extensions. A fragment's header alone is no reason.
Program copy_if_long(std::uint32_t offset, std::uint32_t version) {
  const sock_filter copy = step(BPF_RET, kCopyBytes);
  if (version == 4) {
    return {byte_at(offset), step(BPF_JMP | BPF_JGT, 0x45, 0, 1), copy};
  }
  Program program{byte_at(offset + 6)};
  add_if(program, IPPROTO_FRAGMENT, {byte_at(offset + kIpv6Bytes)});
  for (const std::uint32_t next : {IPPROTO_HOPOPTS, IPPROTO_ROUTING, IPPROTO_DSTOPTS, IPPROTO_FRAGMENT}) {
    add_if(program, next, {copy});
  }
  return program;
}

Packet parse_bare(std::uint16_t protocol, Bytes frame, std::uint32_t wire_bytes) {
  if (protocol == ETH_P_MPLS_UC) {
    return parse_packet(Link::kMpls, frame, wire_bytes);
  }
  return protocol == ETH_P_IP || protocol == ETH_P_IPV6 ? parse_packet(Link::kRawIp, frame, wire_bytes)
                                                        : Packet{.kind = Packet::Kind::kNotIp};
}

std::atomic_ref<std::uint32_t> status_of(void* slot) {
  return std::atomic_ref(static_cast<tpacket2_hdr*>(slot)->tp_status);
}

}  // namespace

void FrameRing::Unmap::operator()(std::uint8_t* ring) const { ::munmap(ring, kRingBytes); }

FrameRing::FrameRing(const std::string& name, std::uint32_t index, Tunnel tunnel)
    : socket_(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)),
      slot_bytes_(tunnel == Tunnel::kNone ? kSlotBytes : kTunnelSlotBytes),
      copy_(sizeof(Offload) + kCopyBytes) {
  const auto require = [&](bool holds, std::string_view cause = {}) {
    if (!holds) {
      const std::string reason = cause.empty() ? last_system_error() : std::string(cause);
      throw Error(fmt::format("cannot capture on the interface {}: {}", quote(name), reason));
    }
  };
  const auto set = [this](int level, int option, const auto& value) {
    return ::setsockopt(socket(), level, option, &value, sizeof value) == 0;
  };
  require(socket() >= 0, errno == EPERM ? "it needs the capability CAP_NET_RAW" : "");
  ifreq device{};
  require(::if_indextoname(index, device.ifr_name) != nullptr, "No such device exists");
  require(::ioctl(socket(), SIOCGIFFLAGS, &device) == 0);
  require((device.ifr_flags & IFF_UP) != 0, "That device is not up");
  require(::ioctl(socket(), SIOCGIFHWADDR, &device) == 0);
  is_ethernet_ = device.ifr_hwaddr.sa_family == ARPHRD_ETHER || device.ifr_hwaddr.sa_family == ARPHRD_LOOPBACK;
  snap_bytes_ = slot_bytes_ - (is_ethernet_ ? kBeforeEthernet : kBeforeOthers);

  std::ignore = set(SOL_SOCKET, SO_RCVBUFFORCE, kCopyQueueBytes) || set(SOL_SOCKET, SO_RCVBUF, kCopyQueueBytes);
  // The third version would hold frames back until a block is full, and a flood would be flagged late.
  require(set(SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}) && set(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) &&
          set(SOL_PACKET, PACKET_VNET_HDR, 1) && set(SOL_PACKET, PACKET_COPY_THRESH, 1) && set_filter());
  constexpr std::uint32_t kBlocks = kRingBytes / kBlockBytes;
  require(set(SOL_PACKET, PACKET_RX_RING,
              tpacket_req{kBlockBytes, kBlocks, slot_bytes_, kBlocks * (kBlockBytes / slot_bytes_)}));
  void* const ring = ::mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, socket(), 0);
  require(ring != MAP_FAILED);
  ring_.reset(static_cast<std::uint8_t*>(ring));
  const sockaddr_ll port{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(index)};
  require(set(SOL_PACKET, PACKET_ADD_MEMBERSHIP, packet_mreq{port.sll_ifindex, PACKET_MR_PROMISC}) &&
          ::bind(socket(), reinterpret_cast<const sockaddr*>(&port), sizeof port) == 0);
}

// Reading past a frame's end would drop it, so the filter looks only into those that a slot cuts.
bool FrameRing::set_filter() const {
  const sock_filter snap = step(BPF_RET, snap_bytes_);
  Program program{step(BPF_LD | BPF_LEN, 0), step(BPF_JMP | BPF_JGT, snap_bytes_, 1, 0), snap,
                  step(BPF_LD | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL))};
  add_if(program, ETH_P_IPV6, copy_if_long(is_ethernet_ ? ETH_HLEN : 0, 6));
  for (const auto& [offset, version] : wrapped_) {
    program.insert(program.end(), {byte_at(offset), step(BPF_ALU | BPF_RSH, 4)});
    add_if(program, version, copy_if_long(offset, version));
  }
  program.push_back(snap);
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  return ::setsockopt(socket(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0;
}

std::uint8_t* FrameRing::slot(std::size_t number) const {
  const std::size_t in_block = kBlockBytes / slot_bytes_;
  return ring_.get() + (number / in_block * kBlockBytes) + (number % in_block * slot_bytes_);
}

std::optional<FrameRing::Arrival> FrameRing::next() {
  if (std::exchange(held_, std::nullopt)) {
    status_of(slot(place_)).store(TP_STATUS_KERNEL, std::memory_order_release);
    place_ = slot(place_ + 1) == ring_.get() + kRingBytes ? 0 : place_ + 1;
  }
  const std::uint32_t status = status_of(slot(place_)).load(std::memory_order_acquire);
  if ((status & TP_STATUS_USER) == 0) {
    look_for_end();
    return std::nullopt;
  }
  const Bytes bytes(slot(place_), slot_bytes_);
  const auto header = load<tpacket2_hdr>(bytes, 0);
  held_ = bytes.subspan(header.tp_mac, header.tp_snaplen);
  const Bytes frame = (status & TP_STATUS_COPY) != 0 ? take_copy().value_or(*held_) : *held_;
  const std::uint32_t link_bytes = std::min<std::uint32_t>(header.tp_net - header.tp_mac, header.tp_snaplen);
  return Arrival{std::chrono::seconds(header.tp_sec) + Duration(header.tp_nsec),
                 is_ethernet_ ? parse_packet(Link::kEthernet, frame, header.tp_len)
                              : parse_bare(ntohs(load<sockaddr_ll>(bytes, sizeof header).sll_protocol),
                                           frame.subspan(link_bytes), header.tp_len - link_bytes),
                 load<Offload>(bytes, header.tp_mac - sizeof(Offload)).merger()};
}

// The kernel queues the copies in the order of their slots.
std::optional<Bytes> FrameRing::take_copy() {
  ssize_t size = 0;
  while ((size = ::recv(socket(), copy_.data(), copy_.size(), MSG_DONTWAIT)) < 0 && errno == ENETDOWN) {
    was_down_ = true;
  }
  return std::cmp_less(size, sizeof(Offload)) ? std::nullopt
                                              : std::optional(Bytes(copy_).first(size).subspan(sizeof(Offload)));
}

void FrameRing::allow_for(const Packet& packet) {
  constexpr std::size_t kThroughTcpFlags = 14;
  const Bytes ip = packet.captured;
  if (ip.empty() || !held_ || std::to_address(ip.end()) != std::to_address(held_->end()) ||
      ip.size() >= packet.ip_bytes) {
    return;
  }
  const std::uint32_t version = ip[0] >> 4U;
  const std::optional<Transport> transport = transport_of(ip);
  const auto offset = static_cast<std::uint32_t>(held_->size() - ip.size());
  const bool is_cut =
      !transport || (transport->captured.data() != nullptr && transport->captured.size() < kThroughTcpFlags);
  if (is_cut && offset + (version == 4 ? 0 : kIpv6Bytes) <= snap_bytes_ && wrapped_.size() < kMostWrapped &&
      wrapped_.emplace(offset, version).second) {
    std::ignore = set_filter();
  }
}

// The kernel's one notice is for going down, and a deletion may follow at any time.
void FrameRing::look_for_end() {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket(), SOL_SOCKET, SO_ERROR, &error, &size);
  was_down_ = was_down_ || error == ENETDOWN;
  sockaddr_ll port{};
  size = sizeof port;
  is_gone_ =
      was_down_ && ::getsockname(socket(), reinterpret_cast<sockaddr*>(&port), &size) == 0 && port.sll_ifindex < 0;
}

std::uint32_t FrameRing::new_drops() const {
  tpacket_stats stats{};
  socklen_t size = sizeof stats;
  ::getsockopt(socket(), SOL_PACKET, PACKET_STATISTICS, &stats, &size);
  return stats.tp_drops;
}

}  // namespace tallycast::ingest
