// The memory that the program in the kernel shares with its replica. The kernel takes only types that C could declare.
#pragma once

#include <linux/types.h>

namespace tallycast::detector::kernel {

/// Each CPU fills a chain of blocks, which it takes from one pool. So a single queue can use all of the memory.
inline constexpr __u32 kBlockBytes = 32U << 10U;
inline constexpr __u32 kPoolBlocks = 1024;
inline constexpr __u32 kMostBlocks = 4096;
/// With fewer blocks free, only one frame in kThinning is recorded, at random. The rates then stay right.
inline constexpr __u32 kScarceBlocks = 128;
inline constexpr __u32 kThinning = 64;
/// The most that a record keeps of a frame with usual headers. No header lies beyond a jumbo frame.
inline constexpr __u32 kMostSnapBytes = 208;
inline constexpr __u32 kWholeBytes = 9728;
inline constexpr __u32 kMostWatched = 18;

inline constexpr __u32 kMostRanges = 1U << 16U;
inline constexpr __u32 kMostListed = 1U << 17U;
inline constexpr __u32 kMostRules = 1U << 14U;
inline constexpr __u32 kMostPorts = 1U << 18U;
inline constexpr __u32 kMostRulesInRange = 32;
inline constexpr __u32 kMostPortsInList = 1U << 16U;
inline constexpr __u64 kDebtOverSavings = 4;

/// The flags of a record.
inline constexpr __u16 kOfWallClock = 1;
inline constexpr __u16 kIsThinned = 2;
inline constexpr __u16 kIsPoliced = 4;

extern "C" {

/// The frame's first bytes follow it, padded to a multiple of eight.
struct Record {
  /// Of CLOCK_MONOTONIC, unless the kernel had stamped the frame.
  __u64 stamp;
  __u32 wire_bytes;
  /// The id of the rule that has policed it.
  __u32 rule;
  __u16 captured_bytes;
  __u16 flags;
  /// Zero unless offload has merged it. Their number may be zero even then.
  __u16 segment_bytes;
  __u16 segments;
};

struct Block {
  /// Of `records`. It is final once there is a next.
  __u32 used;
  /// That block's number and one, or zero.
  __u32 next;
  __u8 records[kBlockBytes - 8];
};

/// One for each CPU.
struct alignas(64) Lane {
  __u32 block;
  __u32 is_thinning;
  /// Frames with no record.
  __u64 lost;
};

/// Where IP headers of that version may be so long that the frame must be recorded whole.
struct Watched {
  __u8 offset;
  __u8 version;
};

/// What has passed a rule in its present window.
struct Spent {
  /// Of CLOCK_MONOTONIC.
  __u64 since;
  __u64 owner;
  __u64 bytes;
  __u64 packets;
  /// When the allowances will have made up for all that was offered.
  __u64 paid_at;
};

struct Control {
  /// Nothing is dropped from this time of CLOCK_MONOTONIC on. It is zero while there are no rules.
  __u64 drops_until;
  /// Its last bit says which of two tables is in force. The replica writes the other.
  __u32 edition;
  /// The next record rings the bell.
  __u32 is_asleep;
  __u32 snap_bytes;
  __u32 watched_size;
  Watched watched[kMostWatched];
  /// The pool is a ring. The nth block to be given has the slot n, which then holds n + 1 above its 16 bits of number.
  alignas(64) __u64 taken;
  alignas(64) __u64 pool[kMostBlocks];
  /// By a rule's id, and for the program alone. Two rules that meet here clear each other's window, so more passes.
  Spent spent[kMostRules];
};

/// The addresses from this one up to the next range's have the same rules, of which the strictest is listed first.
struct Range {
  __u64 high;
  __u64 low;
  __u32 first_listed;
  __u32 rules;
};

/// Its ports rise.
struct PortList {
  __u32 first;
  __u32 size;
};

struct Rule {
  /// A packet is policed if its random number, of 32 bits, is this or more.
  __u64 threshold;
  /// So it is once more than either of these has passed in a window. That is in nanoseconds, and zero if there is none.
  __u64 most_bytes;
  __u64 most_packets;
  __u64 window;
  /// As in DropRule, and in nanoseconds.
  __u64 savings;
  /// For Spent. A window begins anew when this changes.
  __u64 owner;
  __u32 id;
  /// A packet's traits must have these values in these bits.
  __u32 traits;
  __u32 traits_mask;
  PortList source_ports;
  PortList destination_ports;
  __u32 is_dry;
};

struct Table {
  /// The ranges of IPv4 come first, and those of IPv6 follow.
  __u32 ranges_of[2];
  Range ranges[kMostRanges];
  __u16 listed[kMostListed];
  Rule rules[kMostRules];
  __u16 ports[kMostPorts];
};

}  // extern "C"

/// A packet's traits are its protocol, its TCP flags above that, and these.
inline constexpr __u32 kTcpFlagsShift = 8;
inline constexpr __u32 kShowsTcpFlags = 1U << 17U;
inline constexpr __u32 kIsFragment = 1U << 18U;
/// The protocol of a packet whose extensions never end.
inline constexpr __u32 kNoProtocol = 255;

constexpr __u32 size_of_record(__u32 captured_bytes) { return sizeof(Record) + ((captured_bytes + 7) & ~7U); }
constexpr __u64 pool_slot(__u64 nth, __u32 block) { return (nth + 1) << 16U | block; }

}  // namespace tallycast::detector::kernel
