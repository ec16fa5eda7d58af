// Signatures: AES-256-GMAC under a key derived from the cluster key and the layout.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/gmac.hpp"
#include "protocol/wire/sha256.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// All nodes share one key, so no two may ever use one nonce. Each run counts up from its own 96 random bits.
struct Nonce {
  std::uint64_t low = 0;
  std::uint32_t high = 0;
};

class Signer {
 public:
  Signer(const ClusterKey& key, const Digest& layout, Nonce first);

  /// Fills in the last kSignatureBytes of a frame.
  void sign(std::span<std::uint8_t> frame);
  [[nodiscard]] bool verify(Bytes frame);

 private:
  Gmac::Tag tag_of(Bytes frame);

  Gmac gmac_;
  Nonce next_;
};

}  // namespace tallycast
