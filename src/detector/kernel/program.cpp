// The program that the kernel runs for each frame that arrives. It records the frame's first bytes for the replica,
// and then drops it if a rule says so. It looks up no prefix, since that would miss the cache for each packet.
#include <linux/pkt_cls.h>

#include "detector/kernel/headers.hpp"
#include "detector/kernel/helpers.hpp"
#include "detector/kernel/layout.hpp"

namespace tallycast::detector::kernel {

extern "C" {

/// libbpf reads a map's type from the length of an array.
struct MapType {
  int length[BPF_MAP_TYPE_ARRAY];
};
/// The replica makes the maps, and puts them in the place of these.
struct Map {
  decltype(MapType::length)* type;
};
[[gnu::section(".maps")]] Map control;
[[gnu::section(".maps")]] Map lanes;
[[gnu::section(".maps")]] Map blocks;
[[gnu::section(".maps")]] Map tables;
[[gnu::section(".maps")]] Map bell;

// The verifier checks each of these functions once, and not for each path that leads to it.

[[gnu::noinline]] int lists_port(__u32 edition, __u32 first, __u32 size, __u32 port) {
  const Table* const table = element<Table>(&tables, edition % 2);
  if (table == nullptr || size == 0) {
    return 1;
  }
  for (__u32 span = 1; span < kMostPortsInList && size > 1; span *= 2) {
    const __u32 half = size / 2;
    first += table->ports[opaque(first + half) % kMostPorts] <= port ? half : 0;
    size -= half;
  }
  return table->ports[opaque(first) % kMostPorts] == port ? 1 : 0;
}

/// The place in `listed` of the range's first rule, above the number of its rules.
[[gnu::noinline]] __u64 find_range(__u32 edition, const Headers* headers) {
  const Table* const table = element<Table>(&tables, edition % 2);
  if (table == nullptr || headers == nullptr) {
    return 0;
  }
  __u64 at = opaque(headers->is_ipv6) * table->ranges_of[0];
  __u64 size = table->ranges_of[opaque(headers->is_ipv6) % 2];
  for (__u32 span = 1; span < kMostRanges && size > 1; span *= 2) {
    const __u64 half = size / 2;
    const Range& range = table->ranges[opaque(at + half) % kMostRanges];
    if (range.high < headers->high || (range.high == headers->high && range.low <= headers->low)) {
      at += half;
    }
    size -= half;
  }
  const Range& range = table->ranges[opaque(at) % kMostRanges];
  return __u64{range.first_listed} << 32U | range.rules;
}

/// Counts the packet, and gives 1 if both the rule's window and its savings are spent. A window never has more than the
/// replica counts, but for a packet from each CPU that meets its start.
[[gnu::noinline]] int spend(__u32 edition, __u32 number, const Headers* headers) {
  const Table* const table = element<Table>(&tables, edition % 2);
  auto* const shared = element<Control>(&control, 0);
  if (table == nullptr || shared == nullptr || headers == nullptr) {
    return 0;
  }
  const Rule& rule = table->rules[opaque(number) % kMostRules];
  Spent& spent = shared->spent[opaque(rule.id) % kMostRules];
  const bool is_stated = headers->stated_bytes != 0 && headers->stated_bytes < headers->framed_bytes;
  const __u64 bytes = is_stated ? headers->stated_bytes : headers->framed_bytes;
  const __u64 packets = headers->segments != 0 ? headers->segments : 1;
  // The clock is read last, so that another CPU's start of a window is never ahead of it.
  const __u64 since = read_once(spent.since);
  const __u64 now = monotonic_now();
  const __u64 paid_at = read_once(spent.paid_at);
  if (paid_at + rule.savings < now) {
    spent.paid_at = now - rule.savings;
  }
  if (paid_at <= now + (kDebtOverSavings * rule.savings)) {
    const __u64 by_bytes = bytes * rule.window / rule.most_bytes;
    const __u64 by_packets = packets * rule.window / rule.most_packets;
    __atomic_fetch_add(&spent.paid_at, by_bytes > by_packets ? by_bytes : by_packets, __ATOMIC_SEQ_CST);
  }
  if (now - since >= rule.window || read_once(spent.owner) != rule.owner) {
    __atomic_exchange_n(&spent.bytes, 0, __ATOMIC_SEQ_CST);
    __atomic_exchange_n(&spent.packets, 0, __ATOMIC_SEQ_CST);
    spent.owner = rule.owner;
    spent.since = now;
  } else if (read_once(spent.bytes) > rule.most_bytes || read_once(spent.packets) > rule.most_packets) {
    return paid_at > now ? 1 : 0;
  }
  __atomic_fetch_add(&spent.bytes, bytes, __ATOMIC_SEQ_CST);
  __atomic_fetch_add(&spent.packets, packets, __ATOMIC_SEQ_CST);
  return 0;
}

/// Gives 1 to drop the packet, 0 to pass it, and -1 if the rule at this place does not police it.
[[gnu::noinline]] int apply_rule(__u32 edition, __u32 place, __u32 draw, const Headers* headers, __u32* id) {
  const Table* const table = element<Table>(&tables, edition % 2);
  if (table == nullptr || headers == nullptr || id == nullptr) {
    return -1;
  }
  const __u32 number = table->listed[opaque(place) % kMostListed];
  const Rule& rule = table->rules[opaque(number) % kMostRules];
  const bool is_drawn = draw >= rule.threshold;
  if ((!is_drawn && rule.window == 0) || (headers->traits & rule.traits_mask) != rule.traits ||
      lists_port(edition, rule.source_ports.first, rule.source_ports.size, headers->source_port) == 0 ||
      lists_port(edition, rule.destination_ports.first, rule.destination_ports.size, headers->destination_port) == 0 ||
      (!is_drawn && spend(edition, number, headers) == 0)) {
    return -1;
  }
  *id = rule.id;
  return rule.is_dry != 0 ? 0 : 1;
}

/// The same for the first rule of the table that polices it.
[[gnu::noinline]] int apply_table(const Headers* headers, __u32* id) {
  const Control* const shared = element<Control>(&control, 0);
  if (shared == nullptr) {
    return -1;
  }
  const __u32 edition = read_once(shared->edition);
  const __u64 range = find_range(edition, headers);
  const __u32 draw = random_word();
  for (__u32 nth = 0; nth < kMostRulesInRange && nth < static_cast<__u32>(range); ++nth) {
    if (const int verdict = apply_rule(edition, (range >> 32U) + nth, draw, headers, id); verdict >= 0) {
      // After one more edition the replica may have begun to write over this table.
      return read_once(shared->edition) == edition ? verdict : -1;
    }
  }
  return -1;
}

/// Gives a free block's number, or -1.
[[gnu::noinline]] int take_block() {
  constexpr int kTries = 16;
  auto* const shared = element<Control>(&control, 0);
  for (int tries = 0; shared != nullptr && tries < kTries; ++tries) {
    __u64 nth = read_once(shared->taken);
    const __u64 slot = read_once(shared->pool[opaque(nth) % kMostBlocks]);
    if (slot < pool_slot(nth, 0)) {
      break;
    }
    if (__atomic_compare_exchange_n(&shared->taken, &nth, nth + 1, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {
      return static_cast<__u16>(slot);
    }
  }
  return -1;
}

}  // extern "C"

namespace {

[[gnu::always_inline]] inline __u32 is_pool_low(const Control& shared) {
  const __u64 nth = read_once(shared.taken) + kScarceBlocks;
  return read_once(shared.pool[opaque(nth) % kMostBlocks]) < pool_slot(nth, 0) ? 1 : 0;
}

/// Options and extensions could push the ports out of a record. A fragment's header alone does not.
template <typename Frame>
[[gnu::always_inline]] inline bool has_long_headers(Frame frame, const Control& shared) {
  for (__u32 nth = 0; nth < kMostWatched && nth < shared.watched_size; ++nth) {
    const Watched watched = shared.watched[nth];
    IpHeader ip{};
    if (!frame.load(watched.offset, &ip, 8) || ip.bytes[0] >> 4U != watched.version) {
      continue;
    }
    if (ip.bytes[6] == IPPROTO_FRAGMENT) {
      frame.load(watched.offset + sizeof ip, &ip.bytes[6], 1);
    }
    if (watched.version == 4 ? ip.bytes[0] > 0x45 : is_extension(ip.bytes[6])) {
      return true;
    }
  }
  return false;
}

/// It keeps `bytes` of the frame, which are at most `kMost`. False if there is no room.
template <__u32 kMost, typename Frame>
[[gnu::always_inline]] inline bool append(Frame frame, Record record, __u32 bytes, Lane& lane, const Control& shared) {
  constexpr __u32 kLastStart = sizeof(Block::records) - size_of_record(kMost);
  auto* block = element<Block>(&blocks, lane.block);
  if (block != nullptr && block->used > kLastStart) {
    const int next = take_block();
    if (next < 0) {
      return false;
    }
    publish(block->next, next + 1);
    lane.block = next;
    lane.is_thinning = is_pool_low(shared);
    block = element<Block>(&blocks, next);
  }
  if (block == nullptr) {
    return false;
  }
  const __u64 used = opaque(block->used);
  const __u64 last = opaque(bytes - __u64{1});
  if (used > kLastStart || last >= kMost || !frame.load(0, &block->records[used + sizeof record], opaque(last) + 1)) {
    return false;
  }
  record.captured_bytes = bytes;
  *reinterpret_cast<Record*>(&block->records[used]) = record;
  publish(block->used, used + size_of_record(bytes));
  return true;
}

template <typename Frame>
[[gnu::always_inline]] inline bool record_frame(Frame frame, Record record, Lane& lane, Control& shared) {
  if (lane.is_thinning != 0) {
    if (random_word() % kThinning != 0) {
      return false;
    }
    record.flags |= kIsThinned;
    lane.is_thinning = is_pool_low(shared);
  }
  record.stamp = frame.stamp();
  record.flags |= record.stamp != 0 ? kOfWallClock : 0;
  record.stamp = record.stamp != 0 ? record.stamp : monotonic_now();
  record.wire_bytes = frame.size();
  record.segment_bytes = frame.segment_bytes();
  record.segments = frame.segments();
  const __u32 size = record.wire_bytes;
  const __u32 snap = shared.snap_bytes;
  return size > snap && has_long_headers(frame, shared)
             ? append<kWholeBytes>(frame, record, size < kWholeBytes ? size : kWholeBytes, lane, shared)
             : append<kMostSnapBytes>(frame, record, size < snap ? size : snap, lane, shared);
}

/// As apply_table().
template <typename Frame>
[[gnu::always_inline]] inline int police(Frame frame, __u32* id) {
  Headers headers{};
  return HeaderReader(frame, headers).read() ? apply_table(&headers, id) : -1;
}

/// True to drop it.
template <typename Frame, auto kPolice>
[[gnu::always_inline]] inline bool receive(Frame frame) {
  auto* const shared = element<Control>(&control, 0);
  auto* const lane = element<Lane>(&lanes, call<BPF_FUNC_get_smp_processor_id, __u32>());
  if (shared == nullptr || lane == nullptr) {
    return false;
  }
  __u32 id = 0;
  const __u64 until = read_once(shared->drops_until);
  const int verdict = until != 0 && monotonic_now() < until ? kPolice(frame.context, &id) : -1;
  if (!record_frame(frame, {.rule = id, .flags = verdict >= 0 ? kIsPoliced : __u16{0}}, *lane, *shared)) {
    ++lane->lost;
  }
  if (read_once(shared->is_asleep) != 0) {
    shared->is_asleep = 0;
    call<BPF_FUNC_ringbuf_output, long>(&bell, &id, sizeof id, __u64{BPF_RB_FORCE_WAKEUP});
  }
  return verdict > 0;
}

}  // namespace

extern "C" {

__u64 carried_xdp(xdp_md* context, __u32 at, __u32 type);
__u64 carried_tc(__sk_buff* context, __u32 at, __u32 type);
int judged_xdp(xdp_md* context, __u32 at, __u32 type);
int judged_tc(__sk_buff* context, __u32 at, __u32 type);
using XdpLinks = LinkFrame<XdpFrame, carried_xdp, judged_xdp>;
using TcLinks = LinkFrame<TcFrame, carried_tc, judged_tc>;

[[gnu::noinline]] __u64 carried_xdp(xdp_md* context, __u32 at, __u32 type) {
  return __builtin_bit_cast(__u64, carried(XdpLinks{{context}}, {at, type}));
}
[[gnu::noinline]] __u64 carried_tc(__sk_buff* context, __u32 at, __u32 type) {
  return __builtin_bit_cast(__u64, carried(TcLinks{{context}}, {at, type}));
}
[[gnu::noinline]] int judged_xdp(xdp_md* context, __u32 at, __u32 type) {
  return static_cast<int>(judged(XdpLinks{{context}}, {at, type}));
}
[[gnu::noinline]] int judged_tc(__sk_buff* context, __u32 at, __u32 type) {
  return static_cast<int>(judged(TcLinks{{context}}, {at, type}));
}

[[gnu::noinline]] int police_xdp(xdp_md* context, __u32* id) { return police(XdpLinks{{context}}, id); }
[[gnu::noinline]] int police_tc(__sk_buff* context, __u32* id) { return police(TcLinks{{context}}, id); }

[[gnu::section("xdp")]] int tallycast_xdp(xdp_md* context) {
  return receive<XdpFrame, police_xdp>({context}) ? XDP_DROP : XDP_PASS;
}

[[gnu::section("tc")]] int tallycast_tc(__sk_buff* context) {
  return receive<TcFrame, police_tc>({context}) ? TC_ACT_SHOT : TC_ACT_UNSPEC;
}

}  // extern "C"

}  // namespace tallycast::detector::kernel
