#include "protocol/exact/sums/rollup_code.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// Class 0 has no counts, and the last spells out its widths. Those between have the widths of their page's shape.
constexpr unsigned kSpelledOut = 15;
constexpr unsigned kWidthBits = 7;
/// What one unaligned load is sure to bring.
constexpr unsigned kMostBitsAtOnce = 56;
constexpr unsigned kMostGapBits = 16;
constexpr std::size_t kPageHeader = 7;
/// A total takes about as long to fetch as this many records take to read.
constexpr std::size_t kMostWaiting = 256;
constexpr std::size_t kLongestRecordBits = 4 + kMostGapBits + (2 * (kWidthBits + 64));

constexpr std::uint64_t mask_of(unsigned bits) { return bits >= 64 ? UINT64_MAX : (std::uint64_t{1} << bits) - 1; }
unsigned width_of(std::uint64_t value) { return static_cast<unsigned>(std::bit_width(value)); }

struct Shape {
  std::uint8_t gap_bits = 0;
  /// The bits of packets in class 1. Each further class has one more.
  std::uint8_t packet_bits = 0;
  /// How many more bits the bytes have than the packets.
  std::uint8_t shift = 0;
};

struct Widths {
  std::uint64_t bytes_mask = 0;
  std::uint64_t packets_mask = 0;
  unsigned bytes_bits = 0;
  /// Of the whole record. Above kMostBitsAtOnce, the class is not used.
  unsigned bits = 0;
};

using Classes = std::array<Widths, kSpelledOut + 1>;

Classes classes_of(Shape shape) {
  Classes classes;
  classes.front().bits = shape.gap_bits;
  for (unsigned nth = 1; nth < kSpelledOut; ++nth) {
    const unsigned packets = shape.packet_bits + nth - 1;
    const unsigned bytes = packets + shape.shift;
    classes[nth] = {mask_of(bytes), mask_of(packets), bytes, shape.gap_bits + bytes + packets};
  }
  classes.back().bits = kMostBitsAtOnce + 1;
  return classes;
}

/// Fits the classes to the mean widths, and the gaps to the share of keys that have grown. Empty if none has.
TALLYCAST_CLONES std::optional<Shape> shape_for(std::span<const Counts> growth) {
  std::size_t grown = 0;
  std::size_t bytes_bits = 0;
  std::size_t packet_bits = 0;
  for (const Counts& counts : growth) {
    grown += (counts.bytes | counts.packets) != 0 ? 1 : 0;
    bytes_bits += width_of(counts.bytes);
    packet_bits += width_of(counts.packets);
  }
  if (grown == 0) {
    return std::nullopt;
  }
  const std::size_t excess = bytes_bits - std::min(bytes_bits, packet_bits);
  return Shape{static_cast<std::uint8_t>(5 * grown > 3 * growth.size() ? 0 : width_of(growth.size() / grown)),
               static_cast<std::uint8_t>(std::max<std::size_t>(packet_bits / grown, 6) - 5),
               static_cast<std::uint8_t>((excess + (grown * 3 / 4)) / grown)};
}

class BitWriter {
 public:
  explicit BitWriter(std::uint8_t* out) : out_(out) {}

  /// At most kMostBitsAtOnce, and `value` has no others.
  void put(std::uint64_t value, unsigned bits) {
    last_ |= value << (size_ % 8);
    store<8>(out_ + (size_ / 8), last_);
    last_ >>= ((size_ % 8) + bits) & ~7U;
    size_ += bits;
  }
  void put_wide(std::uint64_t value, unsigned length) {
    put(length, kWidthBits);
    put(value & mask_of(std::min(length, 32U)), std::min(length, 32U));
    put((value & mask_of(length)) >> 32U, length - std::min(length, 32U));
  }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  std::uint8_t* out_;
  std::uint64_t last_ = 0;
  std::size_t size_ = 0;
};

std::uint64_t bits_at(const std::uint8_t* bits, std::size_t at) { return load<8>(bits + (at / 8)) >> (at % 8); }

/// Raises `total` to the next number with the low bits at `at`, and returns where those end. Reads none past `end`.
std::size_t take_wide(const std::uint8_t* bits, std::size_t at, std::size_t end, std::uint64_t& total) {
  if (at + kWidthBits > end) {
    return end + 1;
  }
  const auto width = static_cast<unsigned>(bits_at(bits, at) & mask_of(kWidthBits));
  at += kWidthBits;
  if (at + width <= end) {
    const std::uint64_t high = width > 32 ? bits_at(bits, at + 32) << 32U : 0;
    total += ((high | (bits_at(bits, at) & UINT32_MAX)) - total) & mask_of(width);
  }
  return at + width;
}

/// Codes keys from `key` on until the page is full, and returns the first that is left.
TALLYCAST_CLONES std::size_t encode_page(std::span<const Counts> totals, std::span<const Counts> growth, Shape shape,
                                         std::size_t key, std::size_t room, Buffer& page) {
  const Classes classes = classes_of(shape);
  const std::size_t first = key;
  const std::size_t longest_gap = mask_of(shape.gap_bits);
  const std::size_t most_bits = ((room - kPageHeader - 2) * 8) - kLongestRecordBits;
  Buffer kinds(room + 1);
  Buffer records(room + 8);
  BitWriter writer(records.data());
  std::size_t count = 0;
  for (; key < totals.size() && writer.size() + (4 * count) <= most_bits; ++key, ++count) {
    std::size_t gap = 0;
    for (; gap < longest_gap && key + 1 < totals.size() && growth[key] == Counts{}; ++gap) {
      ++key;
    }
    const int bytes_bits = static_cast<int>(width_of(growth[key].bytes));
    const int packet_bits = static_cast<int>(width_of(growth[key].packets));
    const int needed = std::max(bytes_bits - shape.shift, packet_bits) - shape.packet_bits + 1;
    auto kind = static_cast<unsigned>(std::clamp<int>(needed, 1, kSpelledOut) * int{bytes_bits + packet_bits > 0});
    const Widths& widths = classes[kind];
    if (widths.bits <= kMostBitsAtOnce) [[likely]] {
      const std::uint64_t counts =
          (totals[key].bytes & widths.bytes_mask) | ((totals[key].packets & widths.packets_mask) << widths.bytes_bits);
      writer.put(gap | (counts << shape.gap_bits), widths.bits);
    } else {
      kind = kSpelledOut;
      writer.put(gap, shape.gap_bits);
      writer.put_wide(totals[key].bytes, static_cast<unsigned>(bytes_bits));
      writer.put_wide(totals[key].packets, static_cast<unsigned>(packet_bits));
    }
    kinds[count / 2] |= static_cast<std::uint8_t>(kind << (4 * (count % 2)));
  }
  page.reserve(room);
  Writer out(page);
  out(static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(count), shape.gap_bits, shape.packet_bits,
      shape.shift);
  out.append(Bytes(kinds).first((count + 1) / 2));
  out.append(Bytes(records).first((writer.size() + 7) / 8));
  return key;
}

/// A page that is being applied.
struct Cursor {
  Shape shape;
  Classes classes;
  const std::uint8_t* kinds = nullptr;
  const std::uint8_t* bits = nullptr;
  /// In bits.
  std::size_t end = 0;
  std::size_t at = 0;
  std::size_t key = 0;
};

[[gnu::always_inline]] inline void raise_total(Counts& total, std::uint64_t counts, const Widths& widths) {
  total.bytes += (counts - total.bytes) & widths.bytes_mask;
  total.packets += ((counts >> widths.bytes_bits) - total.packets) & widths.packets_mask;
}

/// Applies the records from `first` up to `last`. Those that are not spelled out go to `apply`, as to raise_total().
[[gnu::always_inline]] inline bool apply_records(Cursor& page, std::size_t first, std::size_t last,
                                                 std::span<Counts> totals, const auto& apply) {
  const unsigned gap_bits = page.shape.gap_bits;
  const std::uint64_t gap_mask = mask_of(gap_bits);
  const std::uint8_t* const kinds = page.kinds;
  const std::uint8_t* const bits = page.bits;
  const std::size_t end = page.end;
  std::size_t key = page.key;
  std::size_t at = page.at;
  for (std::size_t index = first; index < last; ++index, ++key) {
    const Widths& widths = page.classes[(kinds[index / 2] >> (4 * (index % 2))) & 15U];
    const std::uint64_t word = bits_at(bits, at);
    key += word & gap_mask;
    if (key >= totals.size()) [[unlikely]] {
      return false;
    }
    Counts& total = totals[key];
    if (widths.bits <= kMostBitsAtOnce) [[likely]] {
      apply(total, word >> gap_bits, widths);
      at += widths.bits;
    } else {
      at = take_wide(bits, take_wide(bits, at + gap_bits, end, total.bytes), end, total.packets);
    }
    if (at > end) [[unlikely]] {
      return false;
    }
  }
  page.key = key;
  page.at = at;
  return true;
}

[[gnu::always_inline]] inline bool apply_records(Cursor& page, std::size_t first, std::size_t last,
                                                 std::span<Counts> totals) {
  return apply_records(page, first, last, totals, [](auto&&... record) { raise_total(record...); });
}

TALLYCAST_CLONES bool apply_plain(Cursor& page, std::size_t count, std::span<Counts> totals) {
  if (page.shape.gap_bits == 0) {
    return apply_records(page, 0, count, totals);
  }
  // Keys with gaps between them each miss the cache. So a record waits while its total is fetched.
  struct Waiting {
    Counts* total;
    std::uint64_t counts;
    const Widths* widths;
  };
  std::array<Waiting, kMostWaiting> waiting;
  std::size_t read = 0;
  const bool is_whole =
      apply_records(page, 0, count, totals, [&](Counts& total, std::uint64_t counts, const Widths& widths) {
        __builtin_prefetch(&total, 1, 2);
        Waiting& oldest = waiting[read % kMostWaiting];
        if (read++ >= kMostWaiting) {
          raise_total(*oldest.total, oldest.counts, *oldest.widths);
        }
        oldest = {&total, counts, &widths};
      });
  for (std::size_t nth = read - std::min(read, kMostWaiting); nth < read; ++nth) {
    const Waiting& oldest = waiting[nth % kMostWaiting];
    raise_total(*oldest.total, oldest.counts, *oldest.widths);
  }
  return is_whole;
}

#ifdef TALLYCAST_AVX512
TALLYCAST_AVX512 __m512i widen(std::uint64_t eight_bytes) {
  return _mm512_maskz_cvtepu8_epi64(0xFF, _mm_cvtsi64_si128(static_cast<std::int64_t>(eight_bytes)));
}

/// For a page without gaps, eight keys at a time. Each of the sixteen bytes of a vector of widths stands for one count.
TALLYCAST_AVX512 bool apply_avx512(Cursor& page, std::size_t count, std::span<Counts> totals) {
  constexpr std::uint64_t kEachByte = 0x0101'0101'0101'0101;
  constexpr std::uint8_t kNotPlain = 0x80;
  alignas(16) std::array<std::uint8_t, kSpelledOut + 1> bytes_bits{};
  alignas(16) std::array<std::uint8_t, kSpelledOut + 1> packet_bits{};
  for (std::size_t kind = 0; kind <= kSpelledOut; ++kind) {
    const Widths& widths = page.classes[kind];
    bytes_bits[kind] = widths.bits <= kMostBitsAtOnce ? widths.bytes_bits : kNotPlain;
    packet_bits[kind] = widths.bits - widths.bytes_bits;
  }
  const __m128i bytes_table = _mm_load_si128(reinterpret_cast<const __m128i*>(bytes_bits.data()));
  const __m128i packets_table = _mm_load_si128(reinterpret_cast<const __m128i*>(packet_bits.data()));
  const __m512i first_byte = _mm512_set4_epi64(8 * kEachByte, 0, 8 * kEachByte, 0);
  std::size_t index = 0;
  for (; index + 8 <= count && page.key + 8 <= totals.size(); index += 8) {
    const __m128i kinds =
        _mm_cvtsi64_si128(static_cast<std::int64_t>(_pdep_u64(load<4>(page.kinds + (index / 2)), 15 * kEachByte)));
    const __m128i of_bytes = _mm_shuffle_epi8(bytes_table, kinds);
    const __m128i widths = _mm_unpacklo_epi8(of_bytes, _mm_shuffle_epi8(packets_table, kinds));
    const std::array halves{static_cast<std::uint64_t>(_mm_cvtsi128_si64(widths)),
                            static_cast<std::uint64_t>(_mm_extract_epi64(widths, 1))};
    // Each byte of a product is the sum of the widths up to its own. Four records have fewer than 256 bits.
    const std::size_t bits = ((halves[0] * kEachByte) >> 56U) + ((halves[1] * kEachByte) >> 56U);
    if ((_mm_movemask_epi8(of_bytes) & 0xFF) != 0 || page.at + bits > page.end) [[unlikely]] {
      if (!apply_records(page, index, index + 8, totals)) {
        return false;
      }
      continue;
    }
    for (const std::uint64_t half : halves) {
      const std::uint64_t ends = half * kEachByte;
      const __m512i starts = widen((ends << 8U) + ((page.at % 8) * kEachByte));
      const __m512i window =
          _mm512_maskz_loadu_epi8(_bzhi_u64(~0ULL, ((page.at % 8) + (ends >> 56U) + 7) / 8), page.bits + (page.at / 8));
      const __m512i places = _mm512_shuffle_epi8(starts >> 3, first_byte) + 0x0706'0504'0302'0100;
      const __m512i low =
          _mm512_maskz_srlv_epi64(0xFF, _mm512_maskz_permutexvar_epi8(~0ULL, places, window), starts & 7);
      const __m512i mask = _mm512_maskz_sllv_epi64(0xFF, _mm512_set1_epi64(1), widen(half)) - 1;
      Counts* const four = &totals[page.key];
      __builtin_prefetch(four + 128, 1);
      const __m512i own = _mm512_loadu_si512(four);
      _mm512_storeu_si512(four, _mm512_add_epi64(own, _mm512_sub_epi64(low, own) & mask));
      page.at += ends >> 56U;
      page.key += 4;
    }
  }
  return apply_records(page, index, count, totals);
}
#endif

}  // namespace

std::vector<Buffer> encode_segment(std::span<const Counts> totals, std::span<const Counts> growth, std::size_t room) {
  std::vector<Buffer> pages;
  const std::optional<Shape> shape = shape_for(growth);
  for (std::size_t key = 0; shape && key < totals.size();) {
    key = encode_page(totals, growth, *shape, key, room, pages.emplace_back());
    // Datagrams of one size leave the sender and the switch as one train.
    if (key < totals.size()) {
      pages.back().resize(room);
    }
  }
  return pages;
}

bool apply_page(Bytes page, std::span<Counts> totals, [[maybe_unused]] Instructions instructions) {
  std::uint16_t first = 0;
  std::uint16_t count = 0;
  Shape shape;
  Reader reader(page);
  reader(first, count, shape.gap_bits, shape.packet_bits, shape.shift);
  const std::uint8_t* const kinds = reader.take((count + 1U) / 2).data();
  if (!reader.ok() || shape.gap_bits > kMostGapBits) {
    return false;
  }
  Cursor cursor{shape, classes_of(shape), kinds, reader.rest().data(), reader.rest().size() * 8, 0, first};
#ifdef TALLYCAST_AVX512
  if (instructions == Instructions::kAvx512 && shape.gap_bits == 0) {
    return apply_avx512(cursor, count, totals);
  }
#endif
  return apply_plain(cursor, count, totals);
}

}  // namespace tallycast
