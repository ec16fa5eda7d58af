#include "protocol/exact/replica/held_counts.hpp"

#include <algorithm>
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

}  // namespace

HeldCounts::HeldCounts(std::uint32_t keys) : cells_(kKeysPerLine, Touch::kNow) { grow(keys); }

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

void HeldCounts::take_line(std::size_t end, std::vector<Entry>& out) {
  const std::uint32_t line = cursor_ / kKeysPerLine;
  const std::span<std::uint32_t> cells = cells_.all().subspan(std::size_t{line} * kKeysPerLine, kKeysPerLine);
  std::uint32_t filled = 0;
  for (std::uint32_t nth = 0; nth < kKeysPerLine; ++nth) {
    filled |= static_cast<std::uint32_t>(cells[nth] != 0) << nth;
  }
  std::uint32_t ahead = filled & (~0U << (cursor_ % kKeysPerLine));
  for (; ahead != 0 && out.size() < end; ahead &= ahead - 1) {
    const auto nth = static_cast<std::uint32_t>(std::countr_zero(ahead));
    const std::uint32_t cell = std::exchange(cells[nth], 0);
    Counts counts = small::unpack(cell);
    if (cell >= small::kTooLarge) [[unlikely]] {
      const std::uint32_t place = cell - small::kTooLarge;
      counts = std::exchange(wide_[place], {.bytes = std::exchange(first_free_, place + 1)});
    }
    out.push_back({Key{(line * kKeysPerLine) + nth}, counts});
    filled &= ~(1U << nth);
  }
  if (filled == 0) {
    lines_[line / 64] &= ~(std::uint64_t{1} << (line % 64));
  }
  cursor_ = (line * kKeysPerLine) + std::min<std::uint32_t>(std::countr_zero(ahead), kKeysPerLine);
}

void HeldCounts::take(std::size_t most, bool may_wrap, std::vector<Entry>& out) {
  const std::size_t before = out.size();
  const std::size_t end = before + std::min(most, size_);
  while (out.size() < end) {
    const std::uint32_t line = cursor_ / kKeysPerLine;
    if (cursor_ >= cells_.size()) {
      if (!may_wrap || out.size() > before) {
        break;
      }
      cursor_ = 0;
      continue;
    }
    if (std::exchange(fetched_word_, line / 64) != line / 64 && (line / 64) + 1 < lines_.size()) {
      for (std::uint64_t next = lines_[(line / 64) + 1]; next != 0; next &= next - 1) {
        __builtin_prefetch(&cells_[((std::size_t{line / 64} + 1) * 64 + std::countr_zero(next)) * kKeysPerLine], 1);
      }
    }
    if (const std::uint64_t ahead = lines_[line / 64] >> (line % 64); (ahead & 1U) != 0) {
      take_line(end, out);
    } else {
      cursor_ = (line + std::min<std::uint32_t>(std::countr_zero(ahead), 64 - (line % 64))) * kKeysPerLine;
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
