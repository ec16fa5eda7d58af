#include <algorithm>
#include <array>

#include "protocol/wire/block_layout.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {
namespace {

using block::Group;
using block::Shape;
using block::width;

constexpr std::size_t kWidths = 65;
/// Each group also costs its reader some time, so it must save at least this much.
constexpr std::size_t kGroupPenaltyBytes = 16;

struct Plan {
  block::Header header;
  /// Lightest first. An entry belongs to the first group that is wide enough for its bytes.
  std::array<Group, kWidths> groups{};
  std::size_t group_count = 0;
  std::size_t bytes = 0;
};

/// Finds the cheapest way to cut the entries, sorted by the width of their bytes, into groups.
Plan make_plan(std::span<const Entry> entries) {
  Plan plan{.header = {raw(entries.front().key), raw(entries.back().key) - raw(entries.front().key)}};
  std::array<std::uint16_t, kWidths> counts{};
  std::array<std::uint64_t, kWidths> packets{};
  for (const Entry& entry : entries) {
    ++counts[width(entry.counts.bytes)];
    packets[width(entry.counts.bytes)] |= entry.counts.packets;
  }
  /// The best plan for this class and all heavier ones.
  struct Class {
    Group own;
    Group first_group;
    std::size_t next = 0;
    std::size_t cost = 0;
  };
  std::array<Class, kWidths + 1> classes{};
  std::size_t used = 0;
  for (std::size_t bits = 0; bits < kWidths; ++bits) {
    if (counts[bits] > 0) {
      classes[used++].own = {counts[bits], static_cast<std::uint8_t>(bits),
                             static_cast<std::uint8_t>(width(packets[bits]))};
    }
  }
  for (std::size_t first = used; first-- > 0;) {
    Group group;
    classes[first].cost = SIZE_MAX;
    for (std::size_t last = first; last < used; ++last) {
      const Group& own = classes[last].own;
      group = {static_cast<std::uint16_t>(group.count + own.count), own.bytes_bits,
               std::max(group.packets_bits, own.packets_bits)};
      const std::size_t cost = Shape(group, plan.header.span).bytes() + kGroupPenaltyBytes + classes[last + 1].cost;
      if (cost < classes[first].cost) {
        classes[first] = {classes[first].own, group, last + 1, cost};
      }
    }
  }
  for (std::size_t at = 0; at < used; at = classes[at].next) {
    plan.groups[plan.group_count++] = classes[at].first_group;
  }
  plan.bytes = block::Header::kBytes + classes[0].cost - (plan.group_count * kGroupPenaltyBytes);
  return plan;
}

/// ORs values into zeroed bytes that have at least 8 to spare after them.
class BitWriter {
 public:
  explicit BitWriter(std::uint8_t* to = nullptr) : to_(to) {}

  void put(std::uint64_t value, unsigned bits) {
    pending_ |= __uint128_t{value} << (filled_ % 64);
    filled_ += bits;
    if (filled_ >= 64) {
      flush();
      to_ += 8;
      pending_ >>= 64U;
      filled_ -= 64;
    }
  }
  void flush() { store<8>(to_, load<8>(to_) | static_cast<std::uint64_t>(pending_)); }

 private:
  std::uint8_t* to_;
  __uint128_t pending_ = 0;
  unsigned filled_ = 0;
};

/// Writes the entries whose bytes are wider than `lighter` and fit the group.
void write_group(std::span<const Entry> entries, const block::Header& header, const Group& group, int lighter,
                 Buffer& out) {
  std::array<std::uint16_t, kMaxBlockEntries + 1> members;
  std::size_t count = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const auto bits = static_cast<int>(width(entries[index].counts.bytes));
    members[count] = static_cast<std::uint16_t>(index);
    count += static_cast<std::size_t>(bits > lighter) & static_cast<std::size_t>(bits <= group.bytes_bits);
  }
  const Shape shape(group, header.span);
  Writer{out}(group);
  const std::size_t start = out.size();
  out.resize(start + shape.bytes() + 16);
  BitWriter records(&out[start]);
  std::uint8_t* const bitmap = &out[start + shape.record_bytes];
  for (std::size_t nth = 0; nth < count; ++nth) {
    const Entry& entry = entries[members[nth]];
    const std::uint32_t offset = raw(entry.key) - header.first_key;
    records.put(offset & block::mask(shape.low_bits), shape.low_bits);
    records.put(entry.counts.bytes, group.bytes_bits);
    records.put(entry.counts.packets, group.packets_bits);
    const std::size_t bit = (offset >> shape.low_bits) + nth;
    bitmap[bit / 8] |= 1U << (bit % 8);
  }
  records.flush();
  out.resize(start + shape.record_bytes + shape.bitmap_bytes);
}

}  // namespace

std::size_t encode_block(std::span<const Entry> entries, std::size_t room, Buffer& out) {
  if (entries.empty()) {
    return 0;
  }
  entries = entries.first(std::min({entries.size(), kMaxBlockEntries, room / 2}));
  Plan plan = make_plan(entries);
  while (plan.bytes > room) {
    entries = entries.first(std::max<std::size_t>(1, entries.size() * room / plan.bytes));
    plan = make_plan(entries);
  }
  out.reserve(std::bit_ceil(out.size() + plan.bytes + 32));
  Writer{out}(plan.header);
  int lighter = -1;
  for (const Group& group : std::span(plan.groups).first(plan.group_count)) {
    write_group(entries, plan.header, group, lighter, out);
    lighter = group.bytes_bits;
  }
  return entries.size();
}

}  // namespace tallycast
