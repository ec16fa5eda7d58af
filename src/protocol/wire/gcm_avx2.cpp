// GHASH is worked out as POLYVAL of the reversed blocks, by appendix A of RFC 8452.
#include "protocol/wire/gcm_avx2.hpp"

#ifdef TALLYCAST_VAES

#include <cpuid.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace tallycast {
namespace {

using Two = long long __attribute__((vector_size(32)));

constexpr std::size_t kBlockBytes = 16;
constexpr __m128i kReversed{0x0809'0A0B'0C0D'0E0F, 0x0001'0203'0405'0607};
constexpr __m128i kPolynomial{1, static_cast<long long>(0xC200'0000'0000'0000)};

TALLYCAST_VAES Two twice(__m128i block) { return _mm256_broadcastsi128_si256(block); }
TALLYCAST_VAES Two reversed(Two blocks) { return _mm256_shuffle_epi8(blocks, twice(kReversed)); }
TALLYCAST_VAES __m128i reversed(__m128i block) { return _mm_shuffle_epi8(block, kReversed); }
TALLYCAST_VAES Two two_at(const void* bytes) { return _mm256_loadu_si256(static_cast<const __m256i*>(bytes)); }
TALLYCAST_VAES __m128i one_at(const void* bytes) { return _mm_loadu_si128(static_cast<const __m128i*>(bytes)); }

/// The sixteen bytes from `start` on of two blocks.
TALLYCAST_VAES __m128i across(__m128i first, __m128i second, std::size_t start) {
  using Places = std::int8_t __attribute__((vector_size(16)));
  const Places places = Places{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} + static_cast<std::int8_t>(start);
  return _mm_shuffle_epi8(first, __m128i(places | (places > 15))) | _mm_shuffle_epi8(second, __m128i(places - 16));
}

/// What is left after the whole pairs of blocks, and then zeros.
[[gnu::always_inline]] TALLYCAST_VAES inline Two tail_of(Bytes bytes) {
  if (bytes.size() < kBlockBytes) [[unlikely]] {
    std::array<std::uint8_t, sizeof(Two)> padded{};
    std::ranges::copy(bytes, padded.begin());
    return two_at(padded.data());
  }
  const std::size_t size = bytes.size() % sizeof(Two);
  const __m128i part = across(one_at(bytes.last(kBlockBytes).data()), __m128i{}, kBlockBytes - (size % kBlockBytes));
  return size < kBlockBytes ? _mm256_zextsi128_si256(part) : _mm256_set_m128i(part, one_at(bytes.last(size).data()));
}

/// Writes that part, once the rest has been written.
[[gnu::always_inline]] TALLYCAST_VAES inline void put_tail(Two tail, std::span<std::uint8_t> bytes) {
  if (bytes.size() < kBlockBytes) [[unlikely]] {
    std::array<std::uint8_t, sizeof(Two)> padded{};
    std::memcpy(padded.data(), &tail, sizeof tail);
    std::copy_n(padded.begin(), bytes.size(), bytes.begin());
    return;
  }
  const std::size_t size = bytes.size() % sizeof(Two);
  __m128i part = _mm256_castsi256_si128(tail);
  if (size >= kBlockBytes) {
    std::memcpy(bytes.last(size).data(), &part, kBlockBytes);
    part = _mm256_extracti128_si256(tail, 1);
  }
  const __m128i last = across(one_at(bytes.last(kBlockBytes + (size % kBlockBytes)).data()), part, size % kBlockBytes);
  std::memcpy(bytes.last(kBlockBytes).data(), &last, kBlockBytes);
}

TALLYCAST_VAES __m128i first_block(const std::uint8_t* nonce) {
  return __m128i{static_cast<long long>(load<8>(nonce)), static_cast<long long>(load<4>(nonce + 8) | (1ULL << 56U))};
}

/// A sum of products, which is reduced only once.
class Products {
 public:
  TALLYCAST_VAES void add(Two one, Two other) {
    low_ ^= _mm256_clmulepi64_epi128(one, other, 0x00);
    high_ ^= _mm256_clmulepi64_epi128(one, other, 0x11);
    // Karatsuba's middle term.
    const Two halves = _mm256_unpacklo_epi64(one, other) ^ _mm256_unpackhi_epi64(one, other);
    middle_ ^= _mm256_clmulepi64_epi128(halves, halves, 0x10);
  }

  [[nodiscard]] TALLYCAST_VAES __m128i reduced() const {
    const Two sums = high_ ^ folded(middle_ ^ low_ ^ high_ ^ folded(low_));
    return _mm256_castsi256_si128(sums) ^ _mm256_extracti128_si256(sums, 1);
  }

 private:
  TALLYCAST_VAES static Two folded(Two part) {
    return _mm256_shuffle_epi32(part, 0x4E) ^ _mm256_clmulepi64_epi128(part, twice(kPolynomial), 0x10);
  }

  Two low_{};
  Two middle_{};
  Two high_{};
};

}  // namespace

bool GcmAvx2::is_supported() {
  std::array<unsigned, 4> leaf{};
  __cpuid_count(7, 0, leaf[0], leaf[1], leaf[2], leaf[3]);
  return best_instructions() != Instructions::kPlain && (leaf[2] & bit_VAES) != 0 && (leaf[2] & bit_VPCLMULQDQ) != 0;
}

TALLYCAST_VAES GcmAvx2::GcmAvx2(const std::array<std::uint8_t, 32>& key) {
  std::memcpy(round_keys_.data(), key.data(), key.size());
  for (std::size_t round = 2; round <= kRounds; ++round) {
    // With the last word in every column, a last round only substitutes. Even rounds rotate it and add a constant.
    const bool is_even = round % 2 == 0;
    const __m128i word = _mm_shuffle_epi8(round_keys_[round - 1], _mm_set1_epi32(is_even ? 0x0C0F'0E0D : 0x0F0E'0D0C));
    __m128i sums = round_keys_[round - 2];
    sums ^= _mm_slli_si128(sums, 4);
    sums ^= _mm_slli_si128(sums, 8);
    round_keys_[round] = sums ^ _mm_aesenclast_si128(word, _mm_set1_epi32(is_even ? 1 << ((round / 2) - 1) : 0));
  }
  const __m128i hash_key = reversed(encipher(Block{}));
  const __m128i overflows = _mm_srai_epi32(_mm_shuffle_epi32(hash_key, 0xFF), 31);
  Block& first = powers_[kStride - 1];
  first = _mm_slli_epi64(hash_key, 1) ^ _mm_slli_si128(_mm_srli_epi64(hash_key, 63), 8) ^ (overflows & kPolynomial);
  for (std::size_t at = kStride - 1; at > 0; --at) {
    Products product;
    product.add(_mm256_zextsi128_si256(powers_[at]), twice(first));
    powers_[at - 1] = product.reduced();
  }
}

TALLYCAST_VAES GcmAvx2::Block GcmAvx2::encipher(Block block) const {
  block ^= round_keys_.front();
  for (std::size_t round = 1; round < kRounds; ++round) {
    block = _mm_aesenc_si128(block, round_keys_[round]);
  }
  return _mm_aesenclast_si128(block, round_keys_.back());
}

TALLYCAST_VAES void GcmAvx2::mask(Block first, Bytes in, std::uint8_t* out) const {
  Two counters = reversed(twice(first)) + Two{1, 0, 2, 0};
  Two tail = tail_of(in);
  for (std::size_t at = 0; at <= in.size();) {
    std::array<Two, kStride / 2> stream;
    for (Two& blocks : stream) {
      blocks = reversed(counters) ^ twice(round_keys_.front());
      counters += Two{2, 0, 2, 0};
    }
    for (std::size_t round = 1; round < kRounds; ++round) {
      for (Two& blocks : stream) {
        blocks = _mm256_aesenc_epi128(blocks, twice(round_keys_[round]));
      }
    }
    for (Two& blocks : stream) {
      blocks = _mm256_aesenclast_epi128(blocks, twice(round_keys_.back()));
      // The compiler would otherwise put off the rounds of each pair until its turn below.
      asm volatile("" : "+x"(blocks));
    }
#pragma GCC unroll 8
    for (const Two blocks : stream) {
      const std::size_t from = std::exchange(at, at + sizeof blocks);
      if (at > in.size()) [[unlikely]] {
        tail ^= blocks;
        break;
      }
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + from), blocks ^ two_at(&in[from]));
    }
  }
  put_tail(tail, {out, in.size()});
}

TALLYCAST_VAES GcmAvx2::Block GcmAvx2::hash(Block sum, Bytes bytes) const {
  const Two tail = reversed(tail_of(bytes));
  while (!bytes.empty()) {
    const Bytes stride = bytes.first(std::min(bytes.size(), kStride * kBlockBytes));
    bytes = bytes.subspan(stride.size());
    const Block* const powers = &powers_[kStride - ((stride.size() + kBlockBytes - 1) / kBlockBytes)];
    const std::size_t pairs = stride.size() / sizeof(Two);
    Products products;
    if (pairs > 0 && stride.size() % sizeof(Two) != 0) {
      products.add(tail, two_at(powers + (2 * pairs)));
    }
    for (std::size_t pair = 1; pair < pairs; ++pair) {
      products.add(reversed(two_at(&stride[pair * sizeof(Two)])), two_at(powers + (2 * pair)));
    }
    // The first pair comes last, so that the others need not wait for the stride before.
    products.add((pairs > 0 ? reversed(two_at(stride.data())) : tail) ^ _mm256_zextsi128_si256(sum), two_at(powers));
    sum = products.reduced();
  }
  return sum;
}

TALLYCAST_VAES Gcm::Tag GcmAvx2::tag(Block first, Bytes clear, Bytes ciphertext) const {
  const Block bits{8 * std::ssize(ciphertext), 8 * std::ssize(clear)};
  Products product;
  product.add(_mm256_zextsi128_si256(hash(hash(Block{}, clear), ciphertext) ^ bits), twice(powers_[kStride - 1]));
  const Block whole = reversed(product.reduced()) ^ encipher(first);
  Gcm::Tag cut;
  std::memcpy(cut.data(), &whole, cut.size());
  return cut;
}

TALLYCAST_VAES Gcm::Tag GcmAvx2::encrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) const {
  mask(first_block(nonce), in, out);
  return tag(first_block(nonce), clear, {out, in.size()});
}

TALLYCAST_VAES Gcm::Tag GcmAvx2::decrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) const {
  const Gcm::Tag of_ciphertext = tag(first_block(nonce), clear, in);
  mask(first_block(nonce), in, out);
  return of_ciphertext;
}

}  // namespace tallycast

#endif
