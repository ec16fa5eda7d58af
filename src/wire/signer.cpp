#include "wire/signer.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/modes.h>
#include <openssl/sha.h>

#include <cstdlib>

#include "wire/frame.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = kSignatureBytes - kNonceBytes;

void encrypt_block(const unsigned char* in, unsigned char* out, const void* aes) {
  // A failure here would leave a tag unmasked, which gives the key away.
  if (int written = 0; EVP_EncryptUpdate(*static_cast<EVP_CIPHER_CTX* const*>(aes), out, &written, in, 16) != 1) {
    std::abort();
  }
}

}  // namespace

// OpenSSL's GCM is driven directly, because its EVP wrapper looks up parameters by name for every message.
struct Signer::Cipher {
  EVP_CIPHER_CTX* aes = EVP_CIPHER_CTX_new();
  GCM128_CONTEXT* gcm = nullptr;
};

Digest sha256(Bytes bytes) {
  Digest digest{};
  SHA256(bytes.data(), bytes.size(), digest.data());
  return digest;
}

Signer::Signer(const ClusterKey& key, const Digest& layout, Nonce first)
    : cipher_(std::make_unique<Cipher>()), next_(first) {
  Buffer context;
  Writer{context}(kWireVersion, layout);
  Digest derived{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), context.data(), context.size(), derived.data(),
           nullptr) != nullptr &&
      EVP_EncryptInit_ex(cipher_->aes, EVP_aes_256_ecb(), nullptr, derived.data(), nullptr) == 1) {
    cipher_->gcm = CRYPTO_gcm128_new(static_cast<void*>(&cipher_->aes), encrypt_block);
  }
  if (cipher_->gcm == nullptr) {
    EVP_CIPHER_CTX_free(cipher_->aes);
    throw Error("OpenSSL does not offer HMAC-SHA-256 and AES-256");
  }
}

Signer::~Signer() {
  CRYPTO_gcm128_release(cipher_->gcm);
  EVP_CIPHER_CTX_free(cipher_->aes);
}

void Signer::absorb(Bytes frame) {
  CRYPTO_gcm128_setiv(cipher_->gcm, frame.last(kSignatureBytes).data(), kNonceBytes);
  CRYPTO_gcm128_aad(cipher_->gcm, &frame[kSignedFrom], frame.size() - kSignedFrom - kSignatureBytes);
}

void Signer::sign(std::span<std::uint8_t> frame) {
  std::uint8_t* nonce = frame.last(kSignatureBytes).data();
  store<8>(nonce, next_.low++);
  store<4>(nonce + 8, next_.high);
  absorb(frame);
  CRYPTO_gcm128_tag(cipher_->gcm, frame.last(kTagBytes).data(), kTagBytes);
}

bool Signer::verify(Bytes frame) {
  absorb(frame);
  return CRYPTO_gcm128_finish(cipher_->gcm, frame.last(kTagBytes).data(), kTagBytes) == 0;
}

}  // namespace tallycast
