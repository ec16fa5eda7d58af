#include "protocol/wire/frame_cipher.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>

namespace tallycast {
namespace {

static_assert(kSignatureBytes == Gcm::kNonceBytes + Gcm::kTagBytes);

Digest derive_key(const ClusterKey& key, const Digest& layout) {
  Buffer context;
  Writer{context}(kWireVersion, layout);
  Digest derived{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), context.data(), context.size(), derived.data(),
           nullptr) == nullptr) {
    throw Error("OpenSSL does not offer HMAC-SHA-256");
  }
  return derived;
}

/// The bytes at the start that are not encrypted: the header, and the name by which a rollup's page is known in its
/// echo.
std::size_t clear_bytes(const Frame& frame) {
  return frame.kind() == Kind::kRollup ? std::min(kFixedBytes, frame.bytes().size() - kSignatureBytes) : kHeaderBytes;
}

/// One test of all the bits, so that the time tells a forger nothing.
bool is_same(const Gcm::Tag& tag, Bytes stated) {
  return ((load<8>(tag.data()) ^ load<8>(stated.data())) | (load<4>(&tag[8]) ^ load<4>(&stated[8]))) == 0;
}

}  // namespace

FrameCipher::FrameCipher(const Cluster& cluster, const Digest& layout, Nonce first)
    : gcm_(derive_key(cluster.key, layout)), next_(first) {
  if (cluster.other_key) {
    other_gcm_.emplace(derive_key(*cluster.other_key, layout));
  }
}

Frame FrameCipher::encrypt(const Frame& plain, std::uint8_t* out) {
  TALLYCAST_ASSERT(plain.is_plain());
  const Bytes in = plain.bytes();
  const std::size_t clear = clear_bytes(plain);
  const std::size_t end = in.size() - kSignatureBytes;
  std::memmove(out, in.data(), clear);
  out[0] = kWireVersion;
  store<8>(out + end, next_.low++);
  store<4>(out + end + 8, next_.high);
  const Gcm::Tag tag =
      gcm_.encrypt(out + end, in.first(clear).subspan(kSignedFrom), in.first(end).subspan(clear), out + clear);
  std::ranges::copy(tag, out + end + Gcm::kNonceBytes);
  return Frame({out, in.size()});
}

std::optional<Frame> FrameCipher::decrypt(const Frame& encrypted, std::uint8_t* out) {
  const Bytes in = encrypted.bytes();
  // An echo has no signature, and may be too short for one.
  if (encrypted.kind() == Kind::kEcho) {
    return std::nullopt;
  }
  const std::size_t clear = clear_bytes(encrypted);
  const std::size_t end = in.size() - kSignatureBytes;
  const auto fits = [&](Gcm& gcm) {
    return is_same(
        gcm.decrypt(&in[end], in.first(clear).subspan(kSignedFrom), in.first(end).subspan(clear), out + clear),
        in.last(Gcm::kTagBytes));
  };
  if (!fits(gcm_) && !(other_gcm_ && fits(*other_gcm_))) {
    return std::nullopt;
  }
  std::memcpy(out, in.data(), clear);
  std::memcpy(out + end, &in[end], kSignatureBytes);
  out[0] = kPlainVersion;
  return Frame({out, in.size()});
}

}  // namespace tallycast
