// Coding a block: one pass counts the entries' widths, one plan follows from those, and one pass writes each group.
#include <algorithm>
#include <array>
#include <utility>

#include "protocol/wire/encoders.hpp"

namespace tallycast {
namespace {

using block::Census;
using block::Group;
using block::kWidths;
using block::Members;
using block::Shape;
using block::width;

/// Each group also costs its reader some time, so it must save at least this much.
constexpr std::size_t kGroupPenaltyBytes = 16;
/// Writing goes so far past the end.
constexpr std::size_t kSpareBytes = 8;

struct Plan {
  /// Lightest first. An entry belongs to the first group that is wide enough for its bytes. A group may be empty.
  std::array<Group, kWidths> groups;
  std::size_t size = 0;
  std::array<std::uint8_t, kWidths> group_of_width;
};

TALLYCAST_CLONES void take_census(std::span<const Entry> entries, std::size_t room, Census& census) {
  std::array<std::uint64_t, kWidths> packets{};
  std::size_t size = 0;
  std::uint32_t last_key = raw(entries.front().key);
  for (std::size_t bits = 0; size < entries.size() && (bits < 8 * room || size % Census::kStride != 0); ++size) {
    const auto& [key, counts] = entries[size];
    const unsigned own = width(counts.bytes);
    census.widths[size] = static_cast<std::uint8_t>(own);
    ++census.counts[own];
    packets[own] |= counts.packets;
    bits += own + width(counts.packets) + width(raw(key) - last_key);
    last_key = raw(key);
  }
  census.size = size;
  census.narrowest = std::ranges::min(std::span(census.widths).first(size));
  census.widest = std::ranges::max(std::span(census.widths).first(size));
  for (unsigned bits = census.narrowest; bits <= census.widest; ++bits) {
    census.packets_bits[bits] = static_cast<std::uint8_t>(width(packets[bits]));
  }
}

Group joined(const Group& lighter, const Group& heavier) {
  return {static_cast<std::uint16_t>(lighter.count + heavier.count), heavier.bytes_bits,
          std::max(lighter.packets_bits, heavier.packets_bits)};
}

/// Finds the cheapest way to cut the widths into groups.
TALLYCAST_CLONES void choose_groups(const Census& census, std::uint32_t span, Plan& plan) {
  std::array<Group, kWidths + 1> classes;
  std::size_t used = 0;
  for (unsigned bits = census.narrowest; bits <= census.widest; ++bits) {
    classes[used] = census.of_width(bits);
    used += census.counts[bits] > 0 ? 1 : 0;
  }
  // For a class and all heavier ones: their least cost, above 8 bits that say where their second group begins.
  std::array<std::uint32_t, kWidths + 1> best;
  best[used] = 0;
  for (std::size_t first = used; first-- > 0;) {
    Group group;
    std::size_t least = UINT32_MAX;
    for (std::size_t end = first + 1; end <= used; ++end) {
      group = joined(group, classes[end - 1]);
      least = std::min(least, ((Shape(group, span).bytes() + kGroupPenaltyBytes + (best[end] >> 8U)) << 8U) | end);
    }
    best[first] = static_cast<std::uint32_t>(least);
  }
  for (std::size_t first = 0; first < used; ++plan.size) {
    Group& group = plan.groups[plan.size];
    for (const std::size_t end = best[first] % 256; first < end; ++first) {
      group = joined(group, classes[first]);
      plan.group_of_width[classes[first].bytes_bits] = static_cast<std::uint8_t>(plan.size);
    }
  }
}

std::size_t bytes_of(const Plan& plan, std::uint32_t span) {
  std::size_t bytes = block::Header::kBytes;
  for (const Group& group : std::span(plan.groups).first(plan.size)) {
    bytes += group.count > 0 ? Shape(group, span).bytes() : 0;
  }
  return bytes;
}

/// Leaves out the entries from `size` on, and narrows the groups to what is left.
void shorten(std::size_t size, Census& census, Plan& plan) {
  while (census.size > size) {
    --census.counts[census.widths[--census.size]];
  }
  std::fill_n(plan.groups.begin(), plan.size, Group{});
  std::size_t last = 0;
  for (unsigned bits = census.narrowest; bits <= census.widest; ++bits) {
    if (census.counts[bits] > 0) {
      last = plan.group_of_width[bits];
      plan.groups[last] = joined(plan.groups[last], census.of_width(bits));
    }
  }
  plan.size = last + 1;
}

class BitWriter {
 public:
  static constexpr unsigned kMostAtOnce = 56;

  explicit BitWriter(std::uint8_t* to) : to_(to) {}

  void put(std::uint64_t value, unsigned bits) {
    pending_ |= value << filled_;
    store<8>(to_, pending_);
    filled_ += bits;
    to_ += filled_ / 8;
    pending_ >>= filled_ & ~7U;
    filled_ %= 8;
  }
  void put_wide(std::uint64_t value, unsigned bits) {
    put(value & UINT32_MAX, std::min(bits, 32U));
    put(value >> 32U, bits - std::min(bits, 32U));
  }

 private:
  std::uint8_t* to_;
  std::uint64_t pending_ = 0;
  unsigned filled_ = 0;
};

/// Writes a group's records and bitmap.
TALLYCAST_CLONES void write_plain(const Entry* entries, const Members& of, std::uint8_t* to) {
  const auto [census, least_bits, group, shape] = of;
  const std::uint32_t first_key = raw(entries->key);
  std::array<std::uint16_t, kMaxBlockEntries> members;
  for (std::size_t index = 0, count = 0; count < group.count; ++index) {
    members[count] = static_cast<std::uint16_t>(index);
    count += census.widths[index] - least_bits <= group.bytes_bits - least_bits ? 1 : 0;
  }
  BitWriter records(to);
  const std::uint64_t low_mask = block::mask(shape.low_bits);
  const std::span<const std::uint16_t> own = std::span(members).first(group.count);
  // Each loop is small enough to keep all that it needs in registers.
  if (shape.record_bits <= BitWriter::kMostAtOnce) {
    for (const std::uint16_t index : own) {
      const auto& [key, counts] = entries[index];
      records.put(((raw(key) - first_key) & low_mask) |
                      ((counts.bytes | (counts.packets << group.bytes_bits)) << shape.low_bits),
                  shape.record_bits);
    }
  } else {
    for (const std::uint16_t index : own) {
      const auto& [key, counts] = entries[index];
      records.put((raw(key) - first_key) & low_mask, shape.low_bits);
      records.put_wide(counts.bytes, group.bytes_bits);
      records.put_wide(counts.packets, group.packets_bits);
    }
  }
  // The high parts of the keys are under twice their number.
  std::array<std::uint64_t, 3 * kMaxBlockEntries / 64> bitmap{};
  std::uint64_t word = 0;
  for (std::size_t nth = 0, word_at = 0; nth < own.size(); ++nth) {
    const std::size_t bit = (std::size_t{raw(entries[own[nth]].key) - first_key} >> shape.low_bits) + nth;
    // Reading the word back would make each entry wait for the last.
    word = (word & (0 - static_cast<std::uint64_t>(bit / 64 == word_at))) | (std::uint64_t{1} << (bit % 64));
    word_at = bit / 64;
    bitmap[word_at] = word;
  }
  std::memcpy(to + shape.record_bytes, bitmap.data(), shape.bitmap_bytes);
}

/// Appends a block with as many of the census as fit, and returns how many.
std::size_t append_block(std::span<const Entry> entries, Census& census, std::size_t room, Buffer& out,
                         const auto& write) {
  const auto span = [&] { return raw(entries[census.size - 1].key) - raw(entries.front().key); };
  Plan plan;
  choose_groups(census, span(), plan);
  std::size_t bytes = bytes_of(plan, span());
  for (; bytes > room; bytes = bytes_of(plan, span())) {
    shorten(std::max<std::size_t>(1, census.size * room / bytes), census, plan);
  }

  const std::size_t end = out.size() + bytes;
  out.reserve(std::bit_ceil(end + kSpareBytes));
  out.resize(end + kSpareBytes);
  std::uint8_t* to = &out[end - bytes];
  store<4>(to, raw(entries.front().key));
  store<4>(to + 4, span());
  to += block::Header::kBytes;
  unsigned least_bits = 0;
  for (const Group& group : std::span(plan.groups).first(plan.size)) {
    if (group.count > 0) {
      const Shape shape(group, span());
      store<2>(to, group.count);
      to[2] = group.bytes_bits;
      to[3] = group.packets_bits;
      write(Members{census, std::exchange(least_bits, group.bytes_bits + 1), group, shape}, to + Group::kBytes);
      to += shape.bytes();
    }
  }
  out.resize(end);
  return census.size;
}

}  // namespace

std::size_t encode_block(std::span<const Entry> entries, std::size_t room, Buffer& out,
                         [[maybe_unused]] Instructions instructions) {
  if (entries.empty()) {
    return 0;
  }
  entries = entries.first(std::min({entries.size(), kMaxBlockEntries, room / 2}));
  const auto plainly = [entries](const Members& members, std::uint8_t* to) {
    write_plain(entries.data(), members, to);
  };
  Census census;
#ifdef TALLYCAST_AVX512
  if (block::Avx512Writer writer; instructions == Instructions::kAvx512 && writer.take_census(entries, room, census)) {
    return append_block(entries, census, room, out, [&](const Members& members, std::uint8_t* to) {
      if (!writer.write(members, to)) {
        plainly(members, to);
      }
    });
  }
#endif
  take_census(entries, room, census);
  return append_block(entries, census, room, out, plainly);
}

}  // namespace tallycast
