// The file holds the offset of each tick and of the end, then the attacks, then the ticks' words.
#include "bench/node/tape.hpp"

#include <algorithm>
#include <bit>

namespace tallycast::bench {
namespace {

constexpr unsigned kByteBits = 24;
constexpr unsigned kPacketBits = 14;
constexpr std::uint64_t kMostBytes = (1U << kByteBits) - 1;
constexpr std::uint64_t kMostPackets = (1U << kPacketBits) - 1;
static_assert(std::bit_width(kMaxKeys - 1) + kByteBits + kPacketBits <= 64);

/// Counts too large for one word take several.
void pack(Entry entry, std::vector<std::uint64_t>& words) {
  while (entry.counts != Counts{}) {
    const Counts part{std::min(entry.counts.bytes, kMostBytes), std::min(entry.counts.packets, kMostPackets)};
    words.push_back((((std::uint64_t{raw(entry.key)} << kByteBits) | part.bytes) << kPacketBits) | part.packets);
    entry.counts.bytes -= part.bytes;
    entry.counts.packets -= part.packets;
  }
}

Entry unpack(std::uint64_t word) {
  return {Key{static_cast<std::uint32_t>(word >> (kByteBits + kPacketBits))},
          {(word >> kPacketBits) & kMostBytes, word & kMostPackets}};
}

}  // namespace

void record_tape(MemoryFile& file, Traffic& traffic, std::span<const Attack> attacks, std::uint16_t replica,
                 std::uint32_t ticks) {
  std::vector<Attack> own;
  std::ranges::copy_if(attacks, std::back_inserter(own), [&](const Attack& it) { return it.enters_by(replica); });
  const std::uint64_t index_bytes = (ticks + 1) * sizeof(std::uint64_t);
  file.write(index_bytes, std::span(own));
  std::vector<std::uint64_t> offsets{index_bytes + std::span(own).size_bytes()};
  std::vector<std::uint64_t> words;
  for (std::uint32_t tick = 0; tick < ticks; ++tick) {
    words.clear();
    for (const Entry& entry : traffic.draw(replica, tick)) {
      pack(entry, words);
    }
    file.write(offsets.back(), std::span(words));
    offsets.push_back(offsets.back() + (words.size() * kTapeEntryBytes));
  }
  file.write(0, std::span(offsets));
}

Tape::Tape(const std::string& path, std::uint32_t ticks) : file_(path, MemoryFile::Access::kRead), offsets_(ticks + 1) {
  file_.read(0, std::span(offsets_));
  const std::uint64_t index_bytes = std::span(offsets_).size_bytes();
  attacks_.resize((offsets_.front() - index_bytes) / sizeof(Attack));
  file_.read(index_bytes, std::span(attacks_));
}

std::size_t Tape::adder_queue() const {
  constexpr std::size_t kRoomForFloods = 64;
  constexpr std::size_t kAmple = 100'000;
  std::uint64_t largest = 0;
  for (std::size_t tick = 0; tick + 1 < offsets_.size(); ++tick) {
    largest = std::max(largest, offsets_[tick + 1] - offsets_[tick]);
  }
  const std::size_t entries = largest / kTapeEntryBytes;
  return std::bit_ceil(std::max(2 * entries, std::min(16 * entries, kAmple)) + kRoomForFloods);
}

void Tape::read_tick(std::uint32_t tick, std::vector<Entry>& entries) {
  words_.resize((offsets_[tick + 1] - offsets_[tick]) / kTapeEntryBytes);
  file_.read(offsets_[tick], std::span(words_));
  std::ranges::transform(words_, std::back_inserter(entries), unpack);
}

void Tape::read_floods(Duration from, Duration to, std::vector<Entry>& entries) {
  while (first_running_ < attacks_.size() && attacks_[first_running_].end <= from) {
    ++first_running_;
  }
  for (std::size_t i = first_running_; i < attacks_.size() && attacks_[i].begin < to; ++i) {
    if (const Counts counts = attacks_[i].between(from, to); counts != Counts{}) {
      entries.push_back({attacks_[i].key, counts});
    }
  }
}

}  // namespace tallycast::bench
