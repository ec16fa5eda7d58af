#include "protocol/exact/replica/held_counts.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "protocol/wire/small_counts.hpp"

namespace tallycast {
namespace {

/// Overload is the worst time for page faults, so up to this many keys have their memory from the start.
constexpr std::uint32_t kMostKeysTouched = 1U << 22U;
/// A spray's keys come in no order, and 24 made each add take twice as long.
constexpr std::size_t kLookAhead = 128;
/// A table that empties at every tick would otherwise allocate at each.
constexpr std::size_t kMostWideKept = 4096;
/// So many lines are on their way from memory together.
constexpr std::size_t kLinesAtOnce = 64;

#ifdef __x86_64__
TALLYCAST_AVX512 std::size_t compress_filled(const std::uint32_t* cells, std::uint32_t first, std::uint32_t from,
                                             std::uint32_t* keys) {
  const __m512i line = _mm512_loadu_si512(cells + first);
  const auto filled = static_cast<std::uint16_t>(_mm512_test_epi32_mask(line, line) & (UINT16_MAX << from));
  const Sixteen all = Sixteen{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} + first;
  _mm512_storeu_si512(keys, _mm512_maskz_compress_epi32(filled, (__m512i)all));
  return std::popcount(filled);
}
#endif

}  // namespace

std::size_t HeldCounts::list_filled(const std::uint32_t* cells, std::uint32_t first, std::uint32_t from,
                                    std::uint32_t* keys) const {
#ifdef __x86_64__
  if (instructions_ == Instructions::kAvx512) {
    return compress_filled(cells, first, from, keys);
  }
#endif
  std::size_t count = 0;
  for (std::uint32_t key = first + from; key < first + kKeysPerLine; ++key) {
    keys[count] = key;
    count += cells[key] != 0 ? 1 : 0;
  }
  return count;
}

HeldCounts::HeldCounts(std::uint32_t keys, Instructions instructions)
    : instructions_(instructions), cells_(kKeysPerLine, Touch::kNow) {
  grow(keys);
}

void HeldCounts::grow(std::uint32_t keys) {
  cells_.grow(((std::size_t{keys} + kKeysPerLine - 1) / kKeysPerLine) * kKeysPerLine,
              keys <= kMostKeysTouched ? Touch::kNow : Touch::kLater);
  lines_.resize((cells_.size() / kKeysPerLine / 64) + 1);
}

void HeldCounts::add(std::span<const Entry> entries) {
  // The compiler would read the members again after each store.
  std::uint32_t* const cells = cells_.all().data();
  std::uint64_t* const lines = lines_.data();
  std::size_t size = size_;
  const auto fetch = [cells](const Entry& entry) { __builtin_prefetch(cells + raw(entry.key), 1); };
  const auto add_one = [&](const Entry& entry) {
    const std::uint32_t line = raw(entry.key) / kKeysPerLine;
    std::uint32_t& cell = cells[raw(entry.key)];
    const std::uint32_t packed = small::pack(entry.counts.bytes, entry.counts.packets);
    size += static_cast<std::size_t>(cell == 0) & static_cast<std::size_t>(packed != 0);
    if (((cell | packed | (cell + packed)) & small::kCarries) != 0) [[unlikely]] {
      add_wide(cell, entry.counts);
    } else {
      cell += packed;
    }
    lines[line / 64] |= std::uint64_t{1} << (line % 64);
  };
  const std::size_t ahead = std::min(kLookAhead, entries.size());
  std::ranges::for_each(entries.first(ahead), fetch);
  for (std::size_t index = ahead; index < entries.size(); ++index) {
    fetch(entries[index]);
    add_one(entries[index - ahead]);
  }
  std::ranges::for_each(entries.last(ahead), add_one);
  size_ = size;
}

void HeldCounts::add_wide(std::uint32_t& cell, Counts counts) {
  if (cell < small::kTooLarge) {
    if (first_free_ == 0) {
      wide_.emplace_back();
      first_free_ = static_cast<std::uint32_t>(wide_.size());
    }
    const std::uint32_t place = first_free_ - 1;
    first_free_ = static_cast<std::uint32_t>(std::exchange(wide_[place], small::unpack(cell)).bytes);
    cell = small::kTooLarge + place;
  }
  wide_[cell - small::kTooLarge] += counts;
}

std::size_t HeldCounts::find_lines(std::span<std::uint32_t> found) const {
  std::size_t count = 0;
  const std::uint32_t first = cursor_ / kKeysPerLine;
  std::uint64_t wanted = UINT64_MAX << (first % 64);
  for (std::uint32_t word = first / 64; word < lines_.size() && count < found.size(); ++word, wanted = UINT64_MAX) {
    for (std::uint64_t bits = lines_[word] & wanted; bits != 0 && count < found.size(); bits &= bits - 1) {
      found[count] = (word * 64) + std::countr_zero(bits);
      __builtin_prefetch(&cells_[std::size_t{found[count++]} * kKeysPerLine], 1);
    }
  }
  return count;
}

/// How many keys of a line have counts is anyone's guess, so no branch depends on that.
bool HeldCounts::take_some(std::size_t most, std::vector<Entry>& out) {
  std::array<std::uint32_t, kLinesAtOnce> lines;
  std::array<std::uint32_t, kLinesAtOnce * kKeysPerLine> keys;
  const std::size_t found = find_lines(std::span(lines).first(std::min(most, kLinesAtOnce)));
  std::uint32_t* const cells = cells_.all().data();
  std::size_t count = 0;
  std::size_t seen = 0;
  for (; seen < found && count < most; ++seen) {
    const std::uint32_t first = lines[seen] * kKeysPerLine;
    count += list_filled(cells, first, std::max(first, cursor_) - first, &keys[count]);
  }
  const std::span taken = std::span(keys).first(std::min(count, most));
  out.resize(out.size() + taken.size());
  for (Entry* entry = out.data() + out.size() - taken.size(); const std::uint32_t key : taken) {
    const std::uint32_t cell = std::exchange(cells[key], 0);
    entry->key = Key{key};
    entry->counts = cell < small::kTooLarge ? small::unpack(cell) : take_wide(cell);
    ++entry;
  }
  for (std::size_t nth = 0; nth < seen; ++nth) {
    // The first and the last may keep some.
    const std::span line(cells + (std::size_t{lines[nth]} * kKeysPerLine), kKeysPerLine);
    if ((nth > 0 && nth + 1 < seen) || std::ranges::count(line, 0) == kKeysPerLine) {
      lines_[lines[nth] / 64] &= ~(std::uint64_t{1} << (lines[nth] % 64));
    }
  }
  if (seen > 0) {
    cursor_ = count > most ? keys[most] : (lines[seen - 1] + 1) * kKeysPerLine;
  }
  return seen > 0;
}

Counts HeldCounts::take_wide(std::uint32_t cell) {
  const std::uint32_t place = cell - small::kTooLarge;
  return std::exchange(wide_[place], {.bytes = std::exchange(first_free_, place + 1)});
}

void HeldCounts::take(std::size_t most, bool may_wrap, std::vector<Entry>& out) {
  const std::size_t before = out.size();
  const std::size_t end = before + std::min(most, size_);
  while (out.size() < end) {
    if (!take_some(end - out.size(), out)) {
      if (!may_wrap || out.size() > before) {
        cursor_ = static_cast<std::uint32_t>(cells_.size());
        break;
      }
      cursor_ = 0;
    }
  }
  size_ -= out.size() - before;
  cursor_ = size_ == 0 ? 0 : cursor_;
  if (size_ == 0 && wide_.size() > kMostWideKept) {
    wide_ = std::deque<Counts>();
    first_free_ = 0;
  }
}

void HeldCounts::put_back(std::span<const Entry> entries) {
  add(entries);
  cursor_ = entries.empty() ? cursor_ : raw(entries.front().key);
}

}  // namespace tallycast
