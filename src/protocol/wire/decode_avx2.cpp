// Decoding a block with AVX2.
#include "protocol/wire/decoders.hpp"

#ifdef TALLYCAST_AVX2

namespace tallycast::block {
namespace {

/// For each byte, the number of clear bits below each of its set bits, a byte each.
constexpr std::array<std::uint64_t, 256> kZerosBelow = [] {
  std::array<std::uint64_t, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    for (unsigned rest = byte, nth = 0; rest != 0; rest &= rest - 1, ++nth) {
      table.at(byte) |= std::uint64_t{static_cast<unsigned>(std::countr_zero(rest)) - nth} << (8 * nth);
    }
  }
  return table;
}();

TALLYCAST_AVX2 void store(std::uint32_t* to, Eight words) { std::memcpy(to, &words, sizeof words); }

/// Writes the high bits of each offset. False unless there are exactly `count`.
TALLYCAST_AVX2 bool list_highs(Bytes bitmap, unsigned count, std::uint32_t* highs) {
  unsigned ones = 0;
  unsigned zeros = 0;
  for (const std::uint8_t byte : bitmap) {
    store(highs + ones,
          Eight(_mm256_cvtepu8_epi32(_mm_cvtsi64_si128(static_cast<long long>(kZerosBelow[byte])))) + zeros);
    const auto set = static_cast<unsigned>(std::popcount(byte));
    ones += set;
    zeros += 8 - set;
    if (ones > count) {
      return false;
    }
  }
  return ones == count;
}

/// Fetches four of eight records, each to the low end of 64 bits. Eight records take a whole number of bytes, and any
/// two lie within sixteen.
class FourRecords {
 public:
  /// Takes records `first` and the next, and the two that are four further on.
  TALLYCAST_AVX2 FourRecords(unsigned step, unsigned first)
      : low_at_(first * step / 8), high_at_((first + 4) * step / 8) {
    const long long low = first * step % 8;
    const long long high = (first + 4) * step % 8;
    const __m256i starts{low, low + step, high, high + step};
    constexpr long long kSecond = 0x0808080808080808;
    spread_ = _mm256_shuffle_epi8(_mm256_srli_epi64(starts, 3), __m256i{0, kSecond, 0, kSecond}) + 0x0706050403020100;
    shifts_ = starts & 7;
  }

  TALLYCAST_AVX2 __m256i operator()(const std::uint8_t* eight) const {
    const __m256i both = _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(eight + high_at_),
                                             reinterpret_cast<const __m128i*>(eight + low_at_));
    return _mm256_srlv_epi64(_mm256_shuffle_epi8(both, spread_), shifts_);
  }

 private:
  unsigned low_at_;
  unsigned high_at_;
  __m256i spread_{};
  __m256i shifts_{};
};

/// The 32 bits from `bit` on of each of the eight records, in order.
TALLYCAST_AVX2 Eight words_at(__m256i first, __m256i second, unsigned bit) {
  const auto shifted = static_cast<int>(bit);
  return Eight(
      _mm256_shuffle_ps(__m256(_mm256_srli_epi64(first, shifted)), __m256(_mm256_srli_epi64(second, shifted)), 0x88));
}

/// Reads small groups eight entries at a time. The sums stay in vectors until the block ends.
class Avx2Reader {
 public:
  TALLYCAST_AVX2 bool operator()(const Source& source, Columns& out) {
    if (!is_small(source.group)) [[unlikely]] {
      return read_plain(Source(source), out);
    }
    const unsigned count = source.group.count;
    std::uint32_t* const keys = out.keys + out.size;
    std::uint32_t* const counts = out.counts + out.size;
    if (!list_highs(source.bitmap, count, keys)) {
      return false;
    }
    const unsigned low_bits = source.shape.low_bits;
    const unsigned step = source.shape.record_bits;
    const FourRecords first(step, 0);
    const FourRecords second(step, 2);
    Eight beyond{};
    for (std::size_t nth = 0, at = 0; nth < count; nth += 8, at += step) {
      const std::uint8_t* const eight = window(source.records, at);
      const __m256i a = first(eight);
      const __m256i b = second(eight);
      const auto used = Eight(Eight{0, 1, 2, 3, 4, 5, 6, 7} < static_cast<unsigned>(count - nth));
      const auto high = Eight(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(keys + nth)));
      const Eight offset = (high << low_bits) | (words_at(a, b, 0) & ((1U << low_bits) - 1));
      const Eight both = words_at(a, b, low_bits) & used;
      const Eight bytes = both & ((1U << source.group.bytes_bits) - 1);
      const Eight packets = (both >> source.group.bytes_bits) & ((1U << source.group.packets_bits) - 1);
      beyond |= Eight(offset > source.header.span) & used;
      store(keys + nth, offset + source.header.first_key);
      store(counts + nth, bytes | (packets << small::kPacketsAt));
      bytes_ += bytes;
      packets_ += packets;
    }
    return _mm256_testz_si256(__m256i(beyond), __m256i(beyond)) != 0;
  }

  [[nodiscard]] TALLYCAST_AVX2 Counts sum() const { return {sum_of(bytes_), sum_of(packets_)}; }

 private:
  /// 64 bytes that may be read, from `at` on.
  const std::uint8_t* window(Bytes from, std::size_t at) {
    if (at + last_.size() <= from.size()) {
      return &from[at];
    }
    std::ranges::copy(from.subspan(at), last_.begin());
    return last_.data();
  }

  Eight bytes_{};
  Eight packets_{};
  std::array<std::uint8_t, 64> last_{};
};

[[gnu::flatten]] TALLYCAST_AVX2 bool decode(Bytes block, KeyRange keys, Columns& out) {
  Avx2Reader reader;
  const bool valid = read_groups(block, keys, out, reader);
  out.sum += reader.sum();
  return valid;
}

}  // namespace

bool decode_avx2(Bytes block, KeyRange keys, Columns& out) { return decode(block, keys, out); }

}  // namespace tallycast::block

#endif
