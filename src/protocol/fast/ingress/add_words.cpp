#include "protocol/fast/ingress/add_words.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "protocol/base/invariant.hpp"
#include "protocol/wire/bytes.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// Up to this many are sorted by comparing.
constexpr std::size_t kFewAdds = 32;
constexpr unsigned kLeastDigitBits = 6;
constexpr unsigned kMostDigitBits = 11;
constexpr std::size_t kFetchedAhead = 1024;
constexpr std::size_t kAtOnce = 32;

template <typename T>
T* with_room(std::vector<T>& items, std::size_t size) {
  items.resize(std::max(items.size(), size));
  return items.data();
}

using Word = AddWords::Word;

/// Converts kAtOnce at a time, for as long as there are so many and all fit. Returns how many that was.
TALLYCAST_CLONES std::size_t copy_narrow(std::span<const PackedAdds::Word> adds, std::uint32_t tag, Word* __restrict to,
                                         Word& any, Counts& total) {
  static_assert(AddWords::kBytesAt == PackedAdds::kBytesAt && AddWords::kTagAt < PackedAdds::kKeyAt);
  Word keys = 0;
  std::size_t at = 0;
  for (; at + kAtOnce <= adds.size(); at += kAtOnce) {
    Word bits = 0;
    Word bytes = 0;
    Word packets = 0;
    for (std::size_t nth = 0; nth < kAtOnce; ++nth) {
      const Word add = adds[at + nth];
      bits |= add;
      bytes += (add & UINT32_MAX) >> AddWords::kBytesAt;
      packets += add % (Word{1} << AddWords::kBytesAt);
      to[at + nth] =
          (add >> PackedAdds::kKeyAt << AddWords::kKeyAt) | (Word{tag} << AddWords::kTagAt) | (add & UINT32_MAX);
    }
    if ((bits & UINT32_MAX) >> AddWords::kTagAt != 0) {
      break;
    }
    keys |= bits;
    total += {bytes, packets};
  }
  any |= keys >> PackedAdds::kKeyAt << AddWords::kKeyAt;
  return at;
}

[[gnu::always_inline]] inline void open_at_once(const Word* words, Entry* __restrict entries) {
  for (std::size_t nth = 0; nth < kAtOnce; ++nth) {
    const auto [bytes, packets] = AddWords::narrow_counts(words[nth]);
    // The key's padding is written too, since vectors leave no gaps.
    auto* const to = reinterpret_cast<std::uint8_t*>(entries + nth);
    store<8>(to + offsetof(Entry, key), words[nth] >> AddWords::kKeyAt);
    store<8>(to + offsetof(Entry, counts.bytes), bytes);
    store<8>(to + offsetof(Entry, counts.packets), packets);
  }
}

/// Opens kAtOnce at a time, for as long as there are so many and all are narrow. Returns how many that was.
TALLYCAST_CLONES std::size_t open_narrow(std::span<const Word> words, Entry* __restrict entries) {
  std::size_t at = 0;
  for (; at + kAtOnce <= words.size(); at += kAtOnce) {
    Word unfit = 0;
    for (std::size_t nth = 0; nth < kAtOnce; ++nth) {
      unfit |= AddWords::tag_of(words[at + nth]) == AddWords::kWide ? Word{1} : 0;
    }
    if (unfit != 0) {
      break;
    }
    open_at_once(&words[at], entries + at);
  }
  return at;
}

/// Makes sums of sorted words kAtOnce at a time, for as long as each is narrow and the next has another key. Returns
/// how many that was. The `first` is the position of the first among all.
TALLYCAST_CLONES std::size_t open_lone(std::span<const Word> words, std::uint32_t first, Entry* __restrict sums,
                                       std::uint32_t* __restrict ends) {
  std::size_t at = 0;
  for (; at + kAtOnce < words.size(); at += kAtOnce) {
    const Word* const from = &words[at];
    Word unfit = 0;
    for (std::size_t nth = 0; nth < kAtOnce; ++nth) {
      unfit |= (from[nth] ^ from[nth + 1]) >> AddWords::kKeyAt == 0 ? Word{1} : 0;
      unfit |= AddWords::tag_of(from[nth]) == AddWords::kWide ? Word{1} : 0;
    }
    if (unfit != 0) {
      break;
    }
    open_at_once(from, sums + at);
    std::iota(ends + at, ends + at + kAtOnce, first + static_cast<std::uint32_t>(at) + 1);
  }
  return at;
}

/// A radix sort by the bits from `shift` up to `end`, since comparing random keys would mispredict half of its
/// branches. A digit has far fewer values than there are words, so that its counts cost less than the pass.
/// `spare` has room for as many entries, and all of it is fetched along the way, where the wait costs nothing.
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
    __builtin_prefetch(spare + (8 * at) + kFetchedAhead, 1);
    store<8>(from + (8 * at), word);
    ++counts[(word >> shift) & (values - 1)];
  }
  for (unsigned pass = 1; pass <= passes; ++pass, shift += bits) {
    std::exclusive_scan(counts, counts + values, starts, 0U);
    std::fill_n(counts, values, 0);
    const bool is_last = pass == passes;
    const std::uint8_t* const fetched = spare + (8 * size * std::min(pass, 2U));
    for (std::size_t at = 0; at < size; ++at) {
      const std::uint64_t word = load<8>(from + (8 * at));
      store<8>(to + (std::size_t{8} * starts[(word >> shift) & (values - 1)]++), word);
      __builtin_prefetch(fetched + (8 * at), 1);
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
  with_room(starts_, adds + 1);
}

AddWords::Word AddWords::word_of(const Entry& entry, std::uint32_t tag) {
  const auto [bytes, packets] = entry.counts;
  const std::uint32_t own_tag = tag - first_tag_;
  Word word = (Word{own_tag} << kTagAt) | (bytes << kBytesAt) | packets;
  if (((bytes >> (kTagAt - kBytesAt)) | (packets >> kBytesAt)) != 0 || own_tag >= kWide) [[unlikely]] {
    word = put_aside({entry.counts, tag});
  }
  return word | (Word{raw(entry.key)} << kKeyAt);
}

Counts AddWords::add(std::span<const Entry> entries, std::uint32_t tag) {
  Word* to = with_room(words_, size_ + entries.size()) + size_;
  Word any = any_;
  Counts total;
  for (const Entry& entry : entries) {
    any |= * to++ = word_of(entry, tag);
    total += entry.counts;
  }
  any_ = any;
  size_ += entries.size();
  return total;
}

Counts AddWords::add(PackedAdds adds, std::uint32_t tag) {
  Word* const to = with_room(words_, size_ + adds.size()) + size_;
  Counts total;
  for (std::size_t at = 0; at < adds.size();) {
    at += tag - first_tag_ < kWide ? copy_narrow(adds.words.subspan(at), tag - first_tag_, to + at, any_, total) : 0;
    for (const std::size_t end = std::min(at + kAtOnce, adds.size()); at < end; ++at) {
      const Entry entry = adds[at];
      any_ |= to[at] = word_of(entry, tag);
      total += entry.counts;
    }
  }
  size_ += adds.size();
  return total;
}

AddWords::Word AddWords::put_aside(Add add) {
  TALLYCAST_ASSERT(wide_.size() >> kTagAt == 0);
  wide_.push_back(add);
  return (Word{kWide} << kTagAt) | (wide_.size() - 1);
}

void AddWords::open(std::span<const Word> words, Entry* entries) const {
  for (std::size_t at = 0; at < words.size();) {
    at += open_narrow(words.subspan(at), entries + at);
    for (const std::size_t end = std::min(at + kAtOnce, words.size()); at < end; ++at) {
      entries[at] = {key_of(words[at]), open(words[at]).counts};
    }
  }
}

/// A long tick has more tags than a word has room for, and all of its later adds would be wide.
void AddWords::shorten(std::size_t size, std::uint32_t next_tag) {
  size_ = size;
  const std::uint32_t before = std::exchange(first_tag_, next_tag > kWide / 2 ? next_tag : 0);
  wide_.swap(spare_wide_);
  wide_.clear();
  for (Word& word : std::span(words_).first(size_)) {
    const auto [counts, tag] = tag_of(word) == kWide ? spare_wide_[word % (Word{1} << kTagAt)]
                                                     : Add{narrow_counts(word), before + tag_of(word)};
    word = word_of({key_of(word), counts}, tag);
  }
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
  std::uint32_t* const starts = with_room(starts_, size_ + 1);
  sort();
  std::size_t count = 0;
  Counts so_far;
  Key last_key{UINT32_MAX};
  for (std::span<const Word> rest = all(); !rest.empty();) {
    auto done = static_cast<std::uint32_t>(size_ - rest.size());
    const std::size_t lone =
        last_key != key_of(rest.front()) ? open_lone(rest, done, sums + count, starts + count + 1) : 0;
    count += lone;
    done += static_cast<std::uint32_t>(lone);
    const std::span next = rest.subspan(lone, std::min(kAtOnce, rest.size() - lone));
    rest = rest.subspan(lone + next.size());
    // With no branches: the present sum is written again at each of its adds.
    for (const Word word : next) {
      const Counts counts = open(word).counts;
      const std::uint64_t is_new = std::exchange(last_key, key_of(word)) != key_of(word) ? 1 : 0;
      count += is_new;
      so_far = {(so_far.bytes & (is_new - 1)) + counts.bytes, (so_far.packets & (is_new - 1)) + counts.packets};
      sums[count - 1] = {last_key, so_far};
      starts[count] = ++done;
    }
  }
  return {sums, count};
}

}  // namespace tallycast
