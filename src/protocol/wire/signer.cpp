#include "protocol/wire/signer.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "protocol/wire/frame.hpp"

namespace tallycast {
namespace {

static_assert(kSignatureBytes == Gmac::kNonceBytes + Gmac::kTagBytes);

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

}  // namespace

Signer::Signer(const ClusterKey& key, const Digest& layout, Nonce first)
    : gmac_(derive_key(key, layout)), next_(first) {}

Gmac::Tag Signer::tag_of(Bytes frame) {
  Gmac::Tag tag{};
  gmac_.compute(frame.last(kSignatureBytes).data(),
                frame.subspan(kSignedFrom, frame.size() - kSignedFrom - kSignatureBytes), tag);
  return tag;
}

void Signer::sign(std::span<std::uint8_t> frame) {
  std::uint8_t* nonce = frame.last(kSignatureBytes).data();
  store<8>(nonce, next_.low++);
  store<4>(nonce + 8, next_.high);
  std::ranges::copy(tag_of(frame), frame.last(Gmac::kTagBytes).begin());
}

bool Signer::verify(Bytes frame) {
  const Gmac::Tag tag = tag_of(frame);
  const Bytes stated = frame.last(tag.size());
  // One test of all the bits, so that the time tells a forger nothing.
  return ((load<8>(tag.data()) ^ load<8>(stated.data())) | (load<4>(&tag[8]) ^ load<4>(&stated[8]))) == 0;
}

}  // namespace tallycast
