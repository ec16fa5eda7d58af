// AES-256-GCM for processors that have VAES and lack AVX-512, such as AMD's Zen 3. The libraries of Debian 12 take one
// block at a time there, and this takes two. journal/wide-gcm.md has the figures.
#pragma once

#include "protocol/wire/gcm.hpp"
#include "protocol/wire/instructions.hpp"

#ifdef __x86_64__
#define TALLYCAST_VAES __attribute__((target("avx2,aes,pclmul,vaes,vpclmulqdq")))

namespace tallycast {

/// No branch or address depends on the key or the data.
class GcmAvx2 {
 public:
  [[nodiscard]] static bool is_supported();

  TALLYCAST_VAES explicit GcmAvx2(const std::array<std::uint8_t, 32>& key);

  /// As in Gcm.
  TALLYCAST_VAES Gcm::Tag encrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) const;
  TALLYCAST_VAES Gcm::Tag decrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) const;

 private:
  using Block = long long __attribute__((vector_size(16)));
  static constexpr std::size_t kRounds = 14;
  /// In blocks.
  static constexpr std::size_t kStride = 16;

  [[nodiscard]] TALLYCAST_VAES Block encipher(Block block) const;
  /// Counter mode, from the block after `first`.
  TALLYCAST_VAES void mask(Block first, Bytes in, std::uint8_t* out) const;
  /// Adds the bytes to a GHASH whose own are reversed, with zeros up to a whole block.
  [[nodiscard]] TALLYCAST_VAES Block hash(Block sum, Bytes bytes) const;
  [[nodiscard]] TALLYCAST_VAES Gcm::Tag tag(Block first, Bytes clear, Bytes ciphertext) const;

  std::array<Block, kRounds + 1> round_keys_{};
  /// Of the hash key, falling to the first, and then a zero.
  std::array<Block, kStride + 1> powers_{};
};

}  // namespace tallycast

#endif
