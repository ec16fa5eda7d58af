// The file holds the offset of each tick and of the end, then the attacks, then the ticks' words.
#include "bench/node/tape.hpp"

#include <algorithm>
#include <bit>
#include <tuple>

namespace tallycast::bench {
namespace {

/// Small ticks are read together, to save system calls.
constexpr std::size_t kLeastWordsRead = 512;

static_assert(std::bit_width(kMaxKeys - 1) + kTapeByteBits + kTapePacketBits <= 64);

/// As much of an attack as one of its ingresses needs.
struct TapedAttack {
  Duration begin{};
  Duration end{};
  double bytes_per_s = 0;
  Key key{};
};

/// Counts too large for one word take several.
void pack(Entry entry, std::vector<std::uint64_t>& words) {
  while (entry.counts != Counts{}) {
    const Counts part{std::min(entry.counts.bytes, kTapeMostBytes), std::min(entry.counts.packets, kTapeMostPackets)};
    words.push_back((((std::uint64_t{raw(entry.key)} << kTapeByteBits) | part.bytes) << kTapePacketBits) |
                    part.packets);
    entry.counts.bytes -= part.bytes;
    entry.counts.packets -= part.packets;
  }
}

}  // namespace

void record_tape(MemoryFile& file, Traffic& traffic, std::span<const Attack> attacks, std::uint16_t replica,
                 std::uint32_t ticks) {
  std::vector<TapedAttack> own;
  for (const Attack& attack : attacks) {
    if (attack.enters_by(replica)) {
      own.push_back({attack.begin, attack.end, attack.bytes_per_s, attack.key});
    }
  }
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
  std::vector<TapedAttack> attacks((offsets_.front() - index_bytes) / sizeof(TapedAttack));
  file_.read(index_bytes, std::span(attacks));
  const auto course = [](const auto& it) { return std::tie(it.begin, it.end, it.bytes_per_s); };
  for (const TapedAttack& attack : attacks) {
    if (waves_.empty() || course(waves_.back().attack) != course(attack)) {
      waves_.push_back({{.begin = attack.begin, .end = attack.end, .bytes_per_s = attack.bytes_per_s}});
    }
    waves_.back().keys.push_back(attack.key);
  }
  for (std::uint32_t tick = 0; tick < ticks; ++tick) {
    largest_tick_ = std::max(largest_tick_, (offsets_[tick + 1] - offsets_[tick]) / kTapeEntryBytes);
  }
  words_.resize(std::max(largest_tick_, kLeastWordsRead));
}

std::size_t Tape::adder_queue() const {
  constexpr std::size_t kRoomForMarks = 256;
  std::size_t most_floods = 0;
  for (std::size_t first = 0; first < waves_.size(); ++first) {
    // Of the waves that share a tick, one began first.
    std::size_t adds = 0;
    for (std::size_t i = first; i < waves_.size() && waves_[i].attack.begin < waves_[first].attack.end + kTick; ++i) {
      adds += waves_[i].keys.size() * (1 + (kTick / waves_[i].step()));
    }
    most_floods = std::max(most_floods, adds);
  }
  return std::bit_ceil((2 * (largest_tick_ + most_floods)) + kRoomForMarks);
}

std::span<const std::uint64_t> Tape::read_words(std::uint32_t tick) {
  const std::uint64_t from = offsets_[tick];
  const std::uint64_t to = offsets_[tick + 1];
  if (from < buffered_from_ || to > buffered_to_) {
    buffered_from_ = from;
    buffered_to_ = std::clamp(from + (kLeastWordsRead * kTapeEntryBytes), to, offsets_.back());
    file_.read(from, std::span(words_).first((buffered_to_ - from) / kTapeEntryBytes));
  }
  return std::span(words_).subspan((from - buffered_from_) / kTapeEntryBytes, (to - from) / kTapeEntryBytes);
}

}  // namespace tallycast::bench
