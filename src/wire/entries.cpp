#include "wire/entries.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace tallycast {
namespace {

/// A record is the gap from the previous key, then bytes, then packets.
struct Group {
  static constexpr std::size_t kHeaderBytes = 9;

  std::uint16_t count = 0;
  std::uint8_t gap_bits = 0;
  std::uint8_t bytes_bits = 0;
  std::uint8_t packets_bits = 0;
  std::uint32_t first_key = 0;

  [[nodiscard]] std::size_t record_bits() const { return std::size_t{gap_bits} + bytes_bits + packets_bits; }
  [[nodiscard]] std::size_t payload_bytes() const { return ((count * record_bits()) + 7) / 8; }
  [[nodiscard]] std::size_t size() const { return count == 0 ? 0 : kHeaderBytes + payload_bytes(); }

  static void fields(auto& io, auto& m) { io(m.count, m.gap_bits, m.bytes_bits, m.packets_bits, m.first_key); }
};

std::uint8_t width(std::uint64_t value) { return static_cast<std::uint8_t>(std::bit_width(value)); }
std::uint64_t mask(unsigned bits) { return bits >= 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << bits) - 1; }

/// Traffic is skewed, so a few heavy entries would widen every record. They go in a group of their own.
struct Plan {
  std::uint64_t most_light_bytes = 0;
  std::array<Group, 2> groups;

  [[nodiscard]] std::size_t group_of(const Entry& entry) const { return entry.counts.bytes > most_light_bytes ? 1 : 0; }
  [[nodiscard]] std::size_t size() const { return groups[0].size() + groups[1].size(); }
};

/// The width of bytes that divides light from heavy at the least estimated cost.
unsigned best_cut(std::span<const Entry> entries) {
  std::array<std::uint32_t, 65> of_width{};
  unsigned widest = 0;
  for (const Entry& entry : entries) {
    ++of_width[width(entry.counts.bytes)];
    widest = std::max<unsigned>(widest, width(entry.counts.bytes));
  }
  unsigned best = widest;
  std::int64_t best_gain = Group::kHeaderBytes * 8;
  std::int64_t heavy = 0;
  const auto all = static_cast<std::int64_t>(entries.size());
  for (unsigned cut = widest; cut-- > 0;) {
    heavy += of_width[cut + 1];
    // Light records shrink in both counters. Heavy keys lie further apart, so their gaps grow.
    const std::int64_t gain =
        ((all - heavy) * 2 * (widest - cut)) - (heavy * width(static_cast<std::uint64_t>(all / heavy)));
    if (gain > best_gain) {
      best_gain = gain;
      best = cut;
    }
  }
  return best;
}

Plan make_plan(std::span<const Entry> entries) {
  struct Seen {
    std::uint32_t last_key = 0;
    std::uint32_t gaps = 0;
    Counts bits;
  };
  Plan plan{.most_light_bytes = mask(best_cut(entries))};
  std::array<Seen, 2> seen{};
  for (const Entry& entry : entries) {
    const std::size_t which = plan.group_of(entry);
    if (plan.groups[which].count++ == 0) {
      plan.groups[which].first_key = seen[which].last_key = raw(entry.key);
    }
    seen[which].gaps |= raw(entry.key) - seen[which].last_key;
    seen[which].last_key = raw(entry.key);
    seen[which].bits.bytes |= entry.counts.bytes;
    seen[which].bits.packets |= entry.counts.packets;
  }
  for (std::size_t which = 0; which < seen.size(); ++which) {
    plan.groups[which].gap_bits = width(seen[which].gaps);
    plan.groups[which].bytes_bits = width(seen[which].bits.bytes);
    plan.groups[which].packets_bits = width(seen[which].bits.packets);
  }
  return plan;
}

void write_group(std::span<const Entry> entries, const Plan& plan, std::size_t which, Buffer& out) {
  const Group& group = plan.groups[which];
  Writer{out}(group);
  const std::size_t start = out.size();
  out.resize(start + group.payload_bytes() + 8);
  std::uint8_t* to = &out[start];
  __uint128_t pending = 0;
  unsigned filled = 0;
  const auto put = [&](std::uint64_t value, unsigned bits) {
    pending |= __uint128_t{value} << filled;
    filled += bits;
    if (filled >= 64) {
      store<8>(to, static_cast<std::uint64_t>(pending));
      to += 8;
      pending >>= 64U;
      filled -= 64;
    }
  };
  std::uint32_t last_key = group.first_key;
  for (const Entry& entry : entries) {
    if (plan.group_of(entry) == which) {
      put(raw(entry.key) - last_key, group.gap_bits);
      put(entry.counts.bytes, group.bytes_bits);
      put(entry.counts.packets, group.packets_bits);
      last_key = raw(entry.key);
    }
  }
  store<8>(to, static_cast<std::uint64_t>(pending));
  out.resize(start + group.payload_bytes());
}

std::uint64_t read_bits(Bytes from, std::size_t at, unsigned bits) {
  __uint128_t window = 0;
  std::memcpy(&window, from.data() + (at / 8), std::min<std::size_t>(9, from.size() - (at / 8)));
  return static_cast<std::uint64_t>(window >> (at % 8)) & mask(bits);
}

/// `from` runs to the end of the block. Returns the last key.
std::uint64_t read_group(const Group& group, Bytes from, Entry* out) {
  const std::size_t step = group.record_bits();
  const std::uint64_t gap_mask = mask(group.gap_bits);
  const std::uint64_t bytes_mask = mask(group.bytes_bits);
  const std::uint64_t packets_mask = mask(group.packets_bits);
  const unsigned bytes_at = group.gap_bits;
  const unsigned packets_at = bytes_at + group.bytes_bits;
  std::uint64_t key = group.first_key;
  std::size_t done = 0;
  // One unaligned load fetches a whole narrow record, unless it would run past the block.
  if (step > 0 && step <= 56 && from.size() >= 8) {
    const std::size_t quick = std::min<std::size_t>(group.count, (((from.size() - 8) * 8) / step) + 1);
    for (std::size_t at = 0; done < quick; ++done, at += step) {
      const std::uint64_t record = load<8>(from.data() + (at / 8)) >> (at % 8);
      key += record & gap_mask;
      out[done] = {static_cast<Key>(key), {(record >> bytes_at) & bytes_mask, (record >> packets_at) & packets_mask}};
    }
  }
  for (; done < group.count; ++done) {
    const std::size_t at = done * step;
    key += read_bits(from, at, group.gap_bits);
    out[done] = {
        static_cast<Key>(key),
        {read_bits(from, at + bytes_at, group.bytes_bits), read_bits(from, at + packets_at, group.packets_bits)}};
  }
  return key;
}

}  // namespace

std::size_t encode_block(std::span<const Entry> entries, std::size_t room, Buffer& out) {
  entries = entries.first(std::min({entries.size(), kMaxBlockEntries, room / 2}));
  Plan plan = make_plan(entries);
  while (plan.size() > room) {
    entries = entries.first(std::max<std::size_t>(1, entries.size() * room / plan.size()));
    plan = make_plan(entries);
  }
  for (std::size_t which = 0; which < plan.groups.size(); ++which) {
    if (plan.groups[which].count > 0) {
      write_group(entries, plan, which, out);
    }
  }
  return entries.size();
}

std::optional<std::span<Entry>> decode_block(Bytes block, KeyRange keys, std::span<Entry, kMaxBlockEntries> out) {
  Reader reader(block);
  std::size_t count = 0;
  while (!reader.rest().empty()) {
    Group group;
    reader(group);
    const Bytes records = reader.rest();
    reader.take(group.payload_bytes());
    if (!reader.ok() || group.count > out.size() - count || group.gap_bits > 32 || group.bytes_bits > 64 ||
        group.packets_bits > 64 || group.first_key < keys.begin ||
        read_group(group, records, out.data() + count) >= keys.end) {
      return std::nullopt;
    }
    count += group.count;
  }
  return out.first(count);
}

}  // namespace tallycast
