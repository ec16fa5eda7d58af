#include "protocol/tick/add_words.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "protocol/state/invariant.hpp"
#include "protocol/state/prefetch.hpp"
#include "protocol/wire/bytes.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// Up to this many are sorted by comparing.
constexpr std::size_t kFewAdds = 32;
constexpr unsigned kLeastDigitBits = 6;
constexpr unsigned kMostDigitBits = 11;
/// The memory for up to this many adds is asked for at once. The processor sees the rest coming.
constexpr std::size_t kMostFetched = 2048;

template <typename T>
T* with_room(std::vector<T>& items, std::size_t size) {
  items.resize(std::max(items.size(), size));
  return items.data();
}

/// A radix sort by the bits from `shift` up to `end`, since comparing random keys would mispredict half of its
/// branches. A digit has far fewer values than there are words, so that its counts cost less than the pass.
TALLYCAST_CLONES void sort_words(std::uint8_t* words, std::uint8_t* spare, std::size_t size, unsigned shift,
                                 unsigned end) {
  const unsigned most_bits = std::clamp<unsigned>(std::bit_width(size / 4), kLeastDigitBits, kMostDigitBits);
  const unsigned passes = (end - shift + most_bits - 1) / most_bits;
  const unsigned bits = (end - shift + passes - 1) / passes;
  const std::size_t values = std::size_t{1} << bits;
  std::array<std::uint32_t, 2U << kMostDigitBits> room;
  // Only the end of the room is used by a small sort, and that is where the stack is warm.
  std::uint32_t* const starts = room.data() + room.size() - values;
  std::uint32_t* const counts = starts - values;
  // The last pass must end in `words`.
  std::uint8_t* from = passes % 2 == 0 ? words : spare;
  std::uint8_t* to = passes % 2 == 0 ? spare : words;
  std::fill_n(counts, values, 0);
  for (std::size_t at = 0; at < size; ++at) {
    const std::uint64_t word = load<8>(words + (8 * at));
    store<8>(from + (8 * at), word);
    ++counts[(word >> shift) & (values - 1)];
  }
  for (unsigned pass = 1; pass <= passes; ++pass, shift += bits) {
    std::exclusive_scan(counts, counts + values, starts, 0U);
    std::fill_n(counts, values, 0);
    const bool is_last = pass == passes;
    for (std::size_t at = 0; at < size; ++at) {
      const std::uint64_t word = load<8>(from + (8 * at));
      store<8>(to + (std::size_t{8} * starts[(word >> shift) & (values - 1)]++), word);
      if (!is_last) {
        ++counts[(word >> (shift + bits)) & (values - 1)];
      }
    }
    std::swap(from, to);
  }
}

}  // namespace

void AddWords::make_room(std::size_t adds) {
  with_room(words_, adds);
  with_room(sums_, adds);
  with_room(lone_tags_, adds);
}

void AddWords::add(std::span<const Entry> entries, std::uint32_t tag) {
  Word* to = with_room(words_, size_ + entries.size()) + size_;
  prefetch_all(std::span(to, std::min(entries.size(), kMostFetched)));
  const Word wide_tag = tag < kWide ? 0 : 1;
  Word any = any_;
  for (const auto& [key, counts] : entries) {
    Word word = (Word{tag} << kTagAt) | (counts.bytes << kBytesAt) | counts.packets;
    if (((counts.bytes >> (kTagAt - kBytesAt)) | (counts.packets >> kBytesAt) | wide_tag) != 0) [[unlikely]] {
      word = put_aside({counts, tag});
    }
    any |= * to++ = word | (Word{raw(key)} << kKeyAt);
  }
  any_ = any;
  size_ += entries.size();
}

AddWords::Word AddWords::put_aside(Add add) {
  TALLYCAST_ASSERT(wide_.size() >> kTagAt == 0);
  wide_.push_back(add);
  return (Word{kWide} << kTagAt) | (wide_.size() - 1);
}

void AddWords::sort() {
  if (size_ <= kFewAdds) {
    std::sort(words_.data(), words_.data() + size_);
  } else {
    sort_words(reinterpret_cast<std::uint8_t*>(words_.data()), reinterpret_cast<std::uint8_t*>(sums_.data()), size_,
               kKeyAt, std::bit_width(any_ | (Word{1} << kKeyAt)));
  }
}

std::span<const Entry> AddWords::sum() {
  Entry* const sums = with_room(sums_, size_);
  Tag* const lone_tags = with_room(lone_tags_, size_);
  prefetch_all(std::span(sums, std::min(size_, kMostFetched)));
  sort();
  std::size_t count = 0;
  Counts so_far;
  Key last_key{UINT32_MAX};
  // With no branches: the present sum is written again at each of its adds.
  for (const Word word : all()) {
    const Counts counts = open(word).counts;
    const std::uint64_t is_new = std::exchange(last_key, key_of(word)) != key_of(word) ? 1 : 0;
    count += is_new;
    so_far = {(so_far.bytes & (is_new - 1)) + counts.bytes, (so_far.packets & (is_new - 1)) + counts.packets};
    sums[count - 1] = {last_key, so_far};
    lone_tags[count - 1] = static_cast<Tag>(tag_of(word) | (is_new - 1));
  }
  sum_count_ = count;
  return {sums, count};
}

std::span<const AddWords::Word> AddWords::of_sum(std::size_t nth) const {
  const Key key = sums_[nth].key;
  // Its first word lies behind the nth by no more than the number of repeated keys. The search has no branch to guess.
  const Word* first = &words_[nth];
  for (std::size_t places = size_ - sum_count_ + 1; places > 1; places -= places / 2) {
    first += key_of(first[(places / 2) - 1]) < key ? places / 2 : 0;
  }
  const Word* end = first + 1;
  while (end != words_.data() + size_ && key_of(*end) == key) {
    ++end;
  }
  return {first, end};
}

}  // namespace tallycast
