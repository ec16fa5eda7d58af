// Where a frame's IP packet begins. The replica counts by this, and the program in the kernel drops by it, so every
// frame that is counted can be dropped.
//
// A Frame answers half_at(offset), which is zero past its end, has(bytes), and size(), which is its length on the wire.
// Its carried() and judged() call the functions with those names here, so that the kernel checks each only once.
#pragma once

#include <linux/types.h>

namespace tallycast::detector::kernel {

/// Tags and labels together. No more fit in a record.
inline constexpr int kMostLinkHeaders = 64;

inline constexpr __u32 kTypeIpv4 = 0x0800;
inline constexpr __u32 kTypeIpv6 = 0x86DD;
/// In a result, it stands for what follows the last label.
inline constexpr __u32 kTypeMpls = 0x8847;
/// In a result, these stand for anything that hides no IP, and for a frame that cannot be read.
inline constexpr __u32 kTypeChatter = 0x8863;
inline constexpr __u32 kTypeUnreadable = 0xFFFF;

/// What begins at an offset of a frame.
struct Load {
  __u32 at = 0;
  /// An EtherType.
  __u32 type = kTypeUnreadable;
};

/// How much a load is like an IP packet. Each level includes those before it.
enum class Likeness : __u8 {
  kNone,
  /// Its header is whole and can be read.
  kIp,
  /// Its checksum is right. IPv6 has none, so its destination must be one that is routed.
  kSound,
  /// For IPv6, its length fits the frame too.
  kCertain,
};

/// The bytes from the end of a tag's own type to the end of the next type. Zero if it is no tag.
[[gnu::always_inline]] inline __u32 tag_bytes(__u32 type) {
  switch (type) {
    case 0x8100:  // VLAN.
    case 0x88A8:
    case 0x9100:
    case 0x9200:
      return 4;
    case 0x8926:  // Cisco's VN-Tag.
      return 6;
    case 0x893F:  // The E-Tag of 802.1BR, and Cisco's metadata.
    case 0x8909:
      return 8;
    case 0x88E7:  // The I-Tag of 802.1ah, with the customer's two addresses.
      return 18;
    default:
      return 0;
  }
}

/// For carriers that do not name their load.
[[gnu::always_inline]] inline Load ip_at(const auto& frame, __u32 at) {
  const __u32 version = frame.half_at(at) >> 12U;
  if (version == 4) {
    return {at, kTypeIpv4};
  }
  return {at, version == 6 ? kTypeIpv6 : kTypeUnreadable};
}

/// What lies behind the tags, labels or PPPoE header with which a load begins.
[[gnu::always_inline]] inline Load carried(const auto& frame, Load load) {
  for (int nth = 0; nth < kMostLinkHeaders && frame.has(load.at); ++nth) {
    if (load.type == kTypeIpv4 || load.type == kTypeIpv6) {
      return load;
    }
    if (const __u32 bytes = tag_bytes(load.type); bytes != 0) {
      load = {load.at + bytes, frame.half_at(load.at + bytes - 2)};
    } else if (load.type == kTypeMpls || load.type == 0x8848) {
      const bool is_last = (frame.half_at(load.at + 2) & 0x100U) != 0;
      load = {load.at + 4, kTypeMpls};
      if (is_last) {
        return load;
      }
    } else if (load.type == 0x8864) {
      const __u32 protocol = frame.half_at(load.at + 6);
      // The high numbers are PPP's control protocols.
      const Load other{load.at, protocol >= 0x8000 ? kTypeChatter : kTypeUnreadable};
      return protocol == 0x0021 || protocol == 0x0057 ? ip_at(frame, load.at + 8) : other;
    } else {
      return load;
    }
  }
  return {};
}

inline constexpr __u32 kIpv4HeaderBytes = 20;
inline constexpr __u32 kIpv6HeaderBytes = 40;

[[gnu::always_inline]] inline bool is_ip(const auto& frame, Load load) {
  const __u32 first = frame.half_at(load.at);
  if (load.type == kTypeIpv6) {
    return first >> 12U == 6 && frame.has(load.at + kIpv6HeaderBytes);
  }
  if (load.type != kTypeIpv4 || first >> 12U != 4 || !frame.has(load.at + kIpv4HeaderBytes)) {
    return false;
  }
  const __u32 header_bytes = (first >> 8U & 0xFU) * 4;
  const __u32 stated = frame.half_at(load.at + 2);
  return header_bytes >= kIpv4HeaderBytes && (stated != 0 ? stated : frame.size() - load.at) >= header_bytes;
}

[[gnu::always_inline]] inline Likeness judged(const auto& frame, Load load) {
  // What may follow a packet in its frame: padding, the checksum and a tap's timestamp.
  constexpr __u32 kLongestTrailer = 24;
  constexpr __u32 kLongestHeader = 60;
  const auto& [at, type] = load;
  if (!is_ip(frame, load)) {
    return Likeness::kNone;
  }
  if (type == kTypeIpv6) {
    const __u32 first = frame.half_at(at + 24);
    const bool is_translated = first == 0x0064 && frame.half_at(at + 26) == 0xFF9B;
    if (first >> 13U != 1 && first < 0xFC00 && !is_translated) {
      return Likeness::kIp;
    }
    const bool fits = frame.size() - at - kIpv6HeaderBytes - frame.half_at(at + 4) <= kLongestTrailer;
    return fits ? Likeness::kCertain : Likeness::kSound;
  }
  const __u32 header_bytes = (frame.half_at(at) >> 8U & 0xFU) * 4;
  __u32 sum = 0;
  for (__u32 offset = 0; offset < kLongestHeader && offset < header_bytes; offset += 2) {
    sum += frame.half_at(at + offset);
  }
  return sum % 0xFFFF == 0 ? Likeness::kCertain : Likeness::kIp;
}

/// The load of a pseudowire's Ethernet frame. No second pseudowire is opened.
[[gnu::always_inline]] inline Load in_pseudowire(const auto& frame, __u32 at) {
  const Load load = frame.carried({at + 14, frame.half_at(at + 12)});
  if (load.type != kTypeMpls) {
    return load;
  }
  const Load as_ip = ip_at(frame, load.at);
  return frame.judged(as_ip) >= Likeness::kSound ? as_ip : Load{};
}

/// Labels do not say whether IP follows or a pseudowire's Ethernet frame, whose address may begin like an IP header.
/// The sender of an IP packet can make it read as both, so a checksum or a length that fits decides for IP.
[[gnu::always_inline]] inline Load behind_labels(const auto& frame, __u32 at) {
  const Load as_ip = ip_at(frame, at);
  const Likeness likeness = frame.judged(as_ip);
  if (likeness == Likeness::kCertain) {
    return as_ip;
  }
  const Load bare = in_pseudowire(frame, at);
  const Likeness of_bare = frame.judged(bare);
  if (likeness != Likeness::kNone) {
    if (of_bare >= Likeness::kSound) {
      return bare;
    }
    return likeness == Likeness::kSound ? as_ip : Load{};
  }
  const __u32 first_digit = frame.half_at(at) >> 12U;
  const Load after_control_word = first_digit == 0 ? in_pseudowire(frame, at + 4) : Load{};
  if (frame.judged(after_control_word) == Likeness::kNone && of_bare != Likeness::kNone) {
    return bare;
  }
  return first_digit == 1 ? Load{at, kTypeChatter} : after_control_word;
}

/// Its type is one of IP's even if the header there cannot be read, so ask is_ip().
[[gnu::always_inline]] inline Load innermost(const auto& frame, Load load) {
  load = frame.carried(load);
  return load.type == kTypeMpls ? behind_labels(frame, load.at) : load;
}

}  // namespace tallycast::detector::kernel
