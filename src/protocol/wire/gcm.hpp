// AES-256-GCM, from the fastest library that the build has.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "protocol/wire/bytes.hpp"

namespace tallycast {

class Gcm {
 public:
  static constexpr std::size_t kNonceBytes = 12;
  static constexpr std::size_t kTagBytes = 12;
  using Tag = std::array<std::uint8_t, kTagBytes>;

  /// Throws Error if the cipher cannot be had.
  explicit Gcm(const std::array<std::uint8_t, 32>& key);
  Gcm(const Gcm&) = delete;
  Gcm& operator=(const Gcm&) = delete;
  Gcm(Gcm&&) = delete;
  Gcm& operator=(Gcm&&) = delete;
  ~Gcm();

  /// Both write as many bytes to `out` as `in` has, in the same place or apart from it. Both return the tag of `clear`
  /// and the ciphertext, which the caller of decrypt() must compare.
  Tag encrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out);
  [[nodiscard]] Tag decrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out);

 private:
  struct Cipher;
  std::unique_ptr<Cipher> cipher_;
};

}  // namespace tallycast
