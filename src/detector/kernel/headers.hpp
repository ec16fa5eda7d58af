// Reads what a rule needs of a frame. It agrees with parse_packet() and MatchedFields, or else finds nothing.
#pragma once

#include <linux/in.h>
#include <linux/in6.h>

#include "detector/kernel/helpers.hpp"
#include "detector/kernel/layout.hpp"

namespace tallycast::detector::kernel {

inline constexpr int kMostTags = 4;
inline constexpr int kMostLabels = 8;
inline constexpr int kMostExtensions = 8;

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

template <typename Frame>
class HeaderReader {
 public:
  [[gnu::always_inline]] HeaderReader(Frame frame, Headers& headers) : frame_(frame), headers_(&headers) {}

  /// False if the frame has no IP packet that is sure to count for its destination.
  [[gnu::always_inline]] bool read() {
    const __u32 version = skip_links();
    headers_->framed_bytes = frame_.size() - at_;
    headers_->segments = frame_.segments();
    return (version == 4 && read_ipv4()) || (version == 6 && read_ipv6());
  }

 private:
  /// Zero past the frame's end.
  [[gnu::always_inline]] __u32 half_at(__u32 offset) const {
    __u16 half = 0;
    frame_.load(offset, &half, sizeof half);
    return half_of(half);
  }

  /// Gives the version of IP that follows, or zero.
  [[gnu::always_inline]] __u32 skip_links() {
    __u32 type = half_at(12);
    for (int tags = 0; tags < kMostTags && (type == 0x8100 || type == 0x88A8 || type == 0x9100 || type == 0x9200);
         ++tags) {
      type = half_at(at_ + 2);
      at_ += 4;
    }
    if (type == 0x0800 || type == 0x86DD) {
      return type == 0x0800 ? 4 : 6;
    }
    if (type == 0x8864) {
      const __u32 protocol = half_at(at_ + 6);
      at_ += 8;
      return protocol == 0x0021 || protocol == 0x0057 ? half_at(at_) >> 12U : 0;
    }
    for (int labels = 0; labels < kMostLabels && !is_labelled_ && (type == 0x8847 || type == 0x8848); ++labels) {
      is_labelled_ = (half_at(at_ + 2) & 0x100U) != 0;
      at_ += 4;
    }
    return is_labelled_ ? half_at(at_) >> 12U : 0;
  }

  [[gnu::always_inline]] bool read_ipv4() {
    IpHeader ip{};
    if (!frame_.load(at_, &ip, 20) || ip.bytes[0] >> 4U != 4) {
      return false;
    }
    const __u32 header_bytes = (ip.bytes[0] & 0xFU) * 4;
    const __u32 stated = half_of(ip.halves[1]);
    __u32 sum = 0;
    for (int i = 0; i < 10; ++i) {
      sum += ip.halves[i];
    }
    // Behind labels it may be a pseudowire's Ethernet frame.
    if (header_bytes < 20 || (stated != 0 && stated < header_bytes) ||
        (is_labelled_ && (header_bytes != 20 || sum % 0xFFFF != 0))) {
      return false;
    }
    const __u32 fragment = half_of(ip.halves[3]) & 0x3FFFU;
    headers_->high = long_of(ip.longs[2]);
    headers_->stated_bytes = stated;
    headers_->traits = fragment != 0 ? kIsFragment : 0;
    at_ += header_bytes;
    read_transport(ip.bytes[9], (fragment & 0x1FFFU) == 0);
    return true;
  }

  [[gnu::always_inline]] bool read_ipv6() {
    constexpr __u32 kLongestTrailer = 24;
    IpHeader ip{};
    if (!frame_.load(at_, &ip, sizeof ip) || ip.bytes[0] >> 4U != 6) {
      return false;
    }
    at_ += sizeof ip;
    if (is_labelled_ && (ip.bytes[24] >> 5U != 1 || frame_.size() - at_ - half_of(ip.halves[2]) > kLongestTrailer)) {
      return false;
    }
    headers_->is_ipv6 = 1;
    headers_->stated_bytes = sizeof ip + half_of(ip.halves[2]);
    headers_->high = long_of(ip.longs[3]);
    headers_->low = long_of(ip.longs[4]);
    __u32 next = ip.bytes[6];
    __u32 fragment = 0;
    for (int nth = 0; fragment < 8 && is_extension(next); ++nth) {
      if (nth == kMostExtensions || !frame_.load(at_, &ip, 4)) {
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
    headers_->traits |= kShowsProtocol | protocol;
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
  __u32 at_ = 14;
  bool is_labelled_ = false;
};

}  // namespace tallycast::detector::kernel
