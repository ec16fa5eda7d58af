// AES-256-GMAC, from the fastest library that the build has.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "protocol/wire/bytes.hpp"

namespace tallycast {

class Gmac {
 public:
  static constexpr std::size_t kNonceBytes = 12;
  static constexpr std::size_t kTagBytes = 12;
  using Tag = std::array<std::uint8_t, kTagBytes>;

  /// Throws Error if the cipher cannot be had.
  explicit Gmac(const std::array<std::uint8_t, 32>& key);
  Gmac(const Gmac&) = delete;
  Gmac& operator=(const Gmac&) = delete;
  Gmac(Gmac&&) = delete;
  Gmac& operator=(Gmac&&) = delete;
  ~Gmac();

  void compute(const std::uint8_t* nonce, Bytes data, Tag& tag);

 private:
  struct Cipher;
  std::unique_ptr<Cipher> cipher_;
};

}  // namespace tallycast
