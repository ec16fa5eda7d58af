#include "detector/packets/frame_ring.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <tuple>
#include <utility>

namespace tallycast::detector {
namespace {

/// About 160,000 frames.
constexpr std::uint32_t kRingBytes = 32U << 20U;
constexpr std::uint32_t kMostRings = 8;
constexpr std::uint32_t kBlockBytes = 64U << 10U;
/// The most of a slot that the kernel takes for itself. It aligns the header that follows the link's.
constexpr std::uint32_t kBeforeEthernet = 80;
constexpr std::uint32_t kBeforeOthers = 90;
/// No header lies beyond a jumbo frame.
constexpr std::uint32_t kCopyBytes = 9728;
/// For copies that wait. The kernel caps it at net.core.rmem_max, and a frame that finds no room stays cut.
constexpr int kCopyQueueBytes = 16 << 20;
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

std::optional<Link> bare_link(std::uint16_t protocol) {
  if (protocol == ETH_P_MPLS_UC) {
    return Link::kMpls;
  }
  return protocol == ETH_P_IP || protocol == ETH_P_IPV6 ? std::optional(Link::kRawIp) : std::nullopt;
}

bool set_option(const Descriptor& socket, int level, int option, const auto& value) {
  return ::setsockopt(socket.fd(), level, option, &value, sizeof value) == 0;
}

/// The first to join, with a group of zero, gets a new one.
bool join_fanout(const Descriptor& socket, std::uint32_t& group) {
  // Before Linux 6.2 this flag does nothing, and the filter refuses departures.
  constexpr std::uint32_t kIgnoreOutgoing = 0x4000;
  constexpr std::uint32_t kWay = PACKET_FANOUT_CPU | PACKET_FANOUT_FLAG_ROLLOVER | kIgnoreOutgoing;
  socklen_t size = sizeof group;
  const std::uint32_t way = group == 0 ? kWay | PACKET_FANOUT_FLAG_UNIQUEID : kWay;
  return set_option(socket, SOL_PACKET, PACKET_FANOUT, way << 16U | (group & 0xFFFFU)) &&
         ::getsockopt(socket.fd(), SOL_PACKET, PACKET_FANOUT, &group, &size) == 0;
}

std::atomic_ref<std::uint32_t> status_of(void* slot) {
  return std::atomic_ref(static_cast<tpacket2_hdr*>(slot)->tp_status);
}

}  // namespace

void FrameRings::Unmap::operator()(std::uint8_t* memory) const { ::munmap(memory, bytes); }

FrameRings::FrameRings(const TappedPort& port, Tunnel tunnel)
    : is_ethernet_(port.is_ethernet()),
      slot_bytes_(kBeforeEthernet + snap_bytes_for(tunnel)),
      snap_bytes_(slot_bytes_ - (is_ethernet_ ? kBeforeEthernet : kBeforeOthers)),
      copy_(sizeof(Offload) + kCopyBytes) {
  // A CPU's ring is its number modulo theirs, and a card's queues are often on every second CPU.
  const std::uint32_t rings = std::min(std::bit_ceil((2 * port.queues()) - 1), kMostRings);
  // A ring takes what another spills only until it is three quarters full.
  const std::uint32_t bytes = rings == 1 ? kRingBytes : kRingBytes / 2 * 3 / rings;
  slots_ = std::size_t{bytes / kBlockBytes} * (kBlockBytes / slot_bytes_);
  for (std::uint32_t group = 0; rings_.size() < rings;) {
    rings_.push_back(open_ring(port, bytes));
    port.require(rings == 1 || join_fanout(rings_.back().socket, group));
  }
}

FrameRings::Ring FrameRings::open_ring(const TappedPort& port, std::uint32_t bytes) const {
  Descriptor socket(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const auto set = [&socket](int level, int option, const auto& value) {
    return set_option(socket, level, option, value);
  };
  port.require(socket.fd() >= 0);
  std::ignore = set(SOL_SOCKET, SO_RCVBUFFORCE, kCopyQueueBytes) || set(SOL_SOCKET, SO_RCVBUF, kCopyQueueBytes);
  // The third version would hold frames back until a block is full, and a flood would be flagged late.
  port.require(set(SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}) && set(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) &&
               set(SOL_PACKET, PACKET_VNET_HDR, 1) && set(SOL_PACKET, PACKET_COPY_THRESH, 1) && set_filter(socket));
  const std::uint32_t blocks = bytes / kBlockBytes;
  port.require(set(SOL_PACKET, PACKET_RX_RING,
                   tpacket_req{kBlockBytes, blocks, slot_bytes_, blocks * (kBlockBytes / slot_bytes_)}));
  void* const memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, socket.fd(), 0);
  port.require(memory != MAP_FAILED);
  Ring ring{std::move(socket), {static_cast<std::uint8_t*>(memory), Unmap{bytes}}};
  const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(port.index())};
  port.require(::bind(ring.socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  return ring;
}

// Reading past a frame's end would drop it, so the filter looks only into those that a slot cuts.
bool FrameRings::set_filter(const Descriptor& socket) const {
  const sock_filter snap = step(BPF_RET, snap_bytes_);
  Program program{step(BPF_LD | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE))};
  add_if(program, PACKET_OUTGOING, {step(BPF_RET, 0)});
  program.insert(program.end(), {step(BPF_LD | BPF_LEN, 0), step(BPF_JMP | BPF_JGT, snap_bytes_, 1, 0), snap,
                                 step(BPF_LD | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL))});
  add_if(program, ETH_P_IPV6, copy_if_long(is_ethernet_ ? ETH_HLEN : 0, 6));
  for (const auto& [offset, version] : wrapped_) {
    program.insert(program.end(), {byte_at(offset), step(BPF_ALU | BPF_RSH, 4)});
    add_if(program, version, copy_if_long(offset, version));
  }
  program.push_back(snap);
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  return set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, filter);
}

std::uint8_t* FrameRings::slot_of(const Ring& ring) const {
  const std::size_t in_block = kBlockBytes / slot_bytes_;
  return ring.memory.get() + (ring.place / in_block * kBlockBytes) + (ring.place % in_block * slot_bytes_);
}

void FrameRings::begin_pass() { reading_ = given_ = 0; }

bool FrameRings::next(Arrival& arrival) {
  for (; reading_ < rings_.size(); ++reading_) {
    Ring& ring = rings_[reading_];
    if (std::exchange(held_, std::nullopt)) {
      status_of(slot_of(ring)).store(TP_STATUS_KERNEL, std::memory_order_release);
      ring.place = ring.place + 1 == slots_ ? 0 : ring.place + 1;
    }
    if (given_ < slots_ && (status_of(slot_of(ring)).load(std::memory_order_acquire) & TP_STATUS_USER) != 0) {
      ++given_;
      read_slot(ring, arrival);
      return true;
    }
    given_ = 0;
  }
  end_pass();
  return false;
}

// Only a poll tells the kernel that a full ring has room again. A notice of going down would keep a socket readable.
void FrameRings::end_pass() const {
  std::array<pollfd, kMostRings> sockets{};
  std::ranges::transform(rings_, sockets.begin(), [](const Ring& ring) { return pollfd{ring.socket.fd()}; });
  ::poll(sockets.data(), rings_.size(), 0);
  for (const pollfd& socket : sockets) {
    int error = 0;
    if (socklen_t size = sizeof error; socket.revents != 0) {
      ::getsockopt(socket.fd, SOL_SOCKET, SO_ERROR, &error, &size);
    }
  }
}

void FrameRings::read_slot(const Ring& ring, Arrival& arrival) {
  const Bytes bytes(slot_of(ring), slot_bytes_);
  const auto header = load_big_endian<tpacket2_hdr>(bytes, 0);
  held_ = bytes.subspan(header.tp_mac, header.tp_snaplen);
  const Bytes frame = (header.tp_status & TP_STATUS_COPY) != 0 ? take_copy(ring).value_or(*held_) : *held_;
  const std::uint32_t skipped =
      is_ethernet_ ? 0 : std::min<std::uint32_t>(header.tp_net - header.tp_mac, header.tp_snaplen);
  arrival = {.timestamp = std::chrono::seconds(header.tp_sec) + Duration(header.tp_nsec),
             .frame = frame.subspan(skipped),
             .wire_bytes = header.tp_len - skipped,
             .link = is_ethernet_ ? Link::kEthernet
                                  : bare_link(ntohs(load_big_endian<sockaddr_ll>(bytes, sizeof header).sll_protocol)),
             .merger = load_big_endian<Offload>(bytes, header.tp_mac - sizeof(Offload)).merger()};
}

// The kernel queues the copies in the order of their slots.
std::optional<Bytes> FrameRings::take_copy(const Ring& ring) {
  ssize_t size = 0;
  do {
    size = ::recv(ring.socket.fd(), copy_.data(), copy_.size(), MSG_DONTWAIT);
  } while (size < 0 && errno == ENETDOWN);
  return std::cmp_less(size, sizeof(Offload)) ? std::nullopt
                                              : std::optional(Bytes(copy_).first(size).subspan(sizeof(Offload)));
}

void FrameRings::watch(HeaderPlace place) {
  if (place.offset + (place.version == 4 ? 0 : kIpv6Bytes) <= snap_bytes_ && wrapped_.size() < kMostPlaces &&
      wrapped_.insert(place).second) {
    for (const Ring& ring : rings_) {
      std::ignore = set_filter(ring.socket);
    }
  }
}

std::uint64_t FrameRings::new_drops() {
  std::uint64_t drops = 0;
  for (const Ring& ring : rings_) {
    tpacket_stats stats{};
    socklen_t size = sizeof stats;
    ::getsockopt(ring.socket.fd(), SOL_PACKET, PACKET_STATISTICS, &stats, &size);
    drops += stats.tp_drops;
  }
  return drops;
}

std::vector<int> FrameRings::descriptors() const {
  std::vector<int> sockets;
  std::ranges::transform(rings_, std::back_inserter(sockets), [](const Ring& ring) { return ring.socket.fd(); });
  return sockets;
}

}  // namespace tallycast::detector
