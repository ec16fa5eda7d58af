// Reads what a rule needs of a frame. It agrees with parse_packet() and MatchedFields.
#pragma once

#include <linux/in.h>
#include <linux/in6.h>

#include "detector/kernel/helpers.hpp"
#include "detector/kernel/layout.hpp"
#include "detector/kernel/link_headers.hpp"

namespace tallycast::detector::kernel {

/// As many as a record can hold.
inline constexpr __u32 kMostExtensions = kWholeBytes / 8;

extern "C" {

struct Headers {
  /// The destination.
  __u64 high;
  __u64 low;
  __u32 is_ipv6;
  __u32 traits;
  __u16 source_port;
  __u16 destination_port;
  /// The packet's length by its header, which may be zero, and by its frame.
  __u32 stated_bytes;
  __u32 framed_bytes;
  __u32 segments;
};

union IpHeader {
  __u8 bytes[40];
  __u16 halves[20];
  __u64 longs[5];
};

}  // extern "C"

inline constexpr bool kSwapsBytes = __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__;
[[gnu::always_inline]] inline __u16 half_of(__u16 sent) { return kSwapsBytes ? __builtin_bswap16(sent) : sent; }
[[gnu::always_inline]] inline __u64 long_of(__u64 sent) { return kSwapsBytes ? __builtin_bswap64(sent) : sent; }

[[gnu::always_inline]] inline bool is_extension(__u32 next) {
  return next == IPPROTO_HOPOPTS || next == IPPROTO_ROUTING || next == IPPROTO_DSTOPTS || next == IPPROTO_FRAGMENT;
}

/// A frame as link_headers.hpp wants it. The two functions take the context and a load's two fields.
template <typename Frame, auto kCarried, auto kJudged>
struct LinkFrame : Frame {
  [[gnu::always_inline]] __u32 half_at(__u32 offset) const {
    __u16 half = 0;
    this->load(offset, &half, sizeof half);
    return half_of(half);
  }
  [[gnu::always_inline]] bool has(__u32 bytes) const { return this->size() >= bytes; }
  [[gnu::always_inline]] Load carried(Load load) const {
    return __builtin_bit_cast(Load, kCarried(this->context, load.at, load.type));
  }
  [[gnu::always_inline]] Likeness judged(Load load) const {
    return static_cast<Likeness>(kJudged(this->context, load.at, load.type));
  }
};

template <typename Frame>
class HeaderReader {
 public:
  [[gnu::always_inline]] HeaderReader(Frame frame, Headers& headers) : frame_(frame), headers_(&headers) {}

  /// False if the frame has no IP packet.
  [[gnu::always_inline]] bool read() {
    const Load load = innermost(frame_, {14, frame_.half_at(12)});
    at_ = load.at;
    headers_->framed_bytes = frame_.size() - at_;
    headers_->segments = frame_.segments();
    return is_ip(frame_, load) && (load.type == kTypeIpv4 ? read_ipv4() : read_ipv6());
  }

 private:
  [[gnu::always_inline]] bool read_ipv4() {
    IpHeader ip{};
    if (!frame_.load(at_, &ip, kIpv4HeaderBytes)) {
      return false;
    }
    const __u32 fragment = half_of(ip.halves[3]) & 0x3FFFU;
    headers_->high = long_of(ip.longs[2]);
    headers_->stated_bytes = half_of(ip.halves[1]);
    headers_->traits = fragment != 0 ? kIsFragment : 0;
    at_ += (ip.bytes[0] & 0xFU) * 4;
    read_transport(ip.bytes[9], (fragment & 0x1FFFU) == 0);
    return true;
  }

  [[gnu::always_inline]] bool read_ipv6() {
    IpHeader ip{};
    if (!frame_.load(at_, &ip, sizeof ip)) {
      return false;
    }
    at_ += sizeof ip;
    headers_->is_ipv6 = 1;
    headers_->stated_bytes = sizeof ip + half_of(ip.halves[2]);
    headers_->high = long_of(ip.longs[3]);
    headers_->low = long_of(ip.longs[4]);
    __u32 next = ip.bytes[6];
    __u32 fragment = 0;
    for (__u32 nth = 0; fragment < 8 && is_extension(next); ++nth) {
      if (nth == kMostExtensions || !frame_.load(at_, &ip, 4)) {
        headers_->traits = kNoProtocol;
        return true;
      }
      fragment |= next == IPPROTO_FRAGMENT ? half_of(ip.halves[1]) & 0xFFF9U : 0;
      at_ += next == IPPROTO_FRAGMENT ? 8 : 8 + (ip.bytes[1] * 8U);
      next = ip.bytes[0];
    }
    headers_->traits = fragment != 0 ? kIsFragment : 0;
    read_transport(next, fragment < 8);
    return true;
  }

  [[gnu::always_inline]] void read_transport(__u32 protocol, bool has_header) {
    headers_->traits |= protocol;
    IpHeader header{};
    if (!has_header || (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) || !frame_.load(at_, &header, 4)) {
      return;
    }
    headers_->source_port = half_of(header.halves[0]);
    headers_->destination_port = half_of(header.halves[1]);
    if (protocol == IPPROTO_TCP && frame_.load(at_ + 13, &header, 1)) {
      headers_->traits |= kShowsTcpFlags | __u32{header.bytes[0]} << kTcpFlagsShift;
    }
  }

  Frame frame_;
  Headers* headers_;
  __u32 at_ = 0;
};

}  // namespace tallycast::detector::kernel
