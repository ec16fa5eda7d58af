// Encrypting and signing frames: AES-256-GCM under a key derived from the cluster key and the layout.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/wire/frame.hpp"
#include "protocol/wire/gcm.hpp"
#include "protocol/wire/sha256.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// All nodes share one key, and two frames with one nonce would give away their bodies and allow forgery. So each
/// cipher counts up from its own 96 random bits.
struct Nonce {
  std::uint64_t low = 0;
  std::uint32_t high = 0;
};

/// For one thread at a time. It cannot be copied, and takes a nonce from nowhere but its own count.
class FrameCipher {
 public:
  /// Encrypts under the cluster's key, and decrypts under its other key too.
  FrameCipher(const Cluster& cluster, const Digest& layout, Nonce first);

  /// Writes a plain frame to `out`, encrypted and signed under the next nonce. `out` may be the frame's own place.
  Frame encrypt(const Frame& plain, std::uint8_t* out);
  /// Writes an encrypted frame to `out`, plain, if its signature is right. Otherwise it leaves noise there, so `out`
  /// must lie apart from the frame.
  [[nodiscard]] std::optional<Frame> decrypt(const Frame& encrypted, std::uint8_t* out);

 private:
  Gcm gcm_;
  std::optional<Gcm> other_gcm_;
  Nonce next_;
};

}  // namespace tallycast
