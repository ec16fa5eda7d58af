#include "protocol/wire/gmac.hpp"

#ifdef TALLYCAST_IPSEC_MB
#include <intel-ipsec-mb.h>
#else
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/modes.h>

#include <cstdlib>
#endif

#include "tallycast/types.hpp"

namespace tallycast {

#ifdef TALLYCAST_IPSEC_MB

namespace {

/// The library's choice of code for this processor. Its direct calls keep no state here, so all threads share it.
/// It is never freed, because a node may outlive any static object.
const IMB_MGR& dispatch() {
  static const IMB_MGR* const manager = [] {
    std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> made(alloc_mb_mgr(0), free_mb_mgr);
    IMB_ARCH arch = IMB_ARCH_NONE;
    if (made) {
      init_mb_mgr_auto(made.get(), &arch);
    }
    if (arch == IMB_ARCH_NONE || imb_get_errno(made.get()) != 0) {
      throw Error("this processor lacks the AES instructions; build with -DTALLYCAST_IPSEC_MB=OFF");
    }
    return made.release();
  }();
  return *manager;
}

}  // namespace

struct Gmac::Cipher {
  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  aes_gcm_enc_dec_t encrypt = dispatch().gcm256_enc;
};

Gmac::Gmac(const std::array<std::uint8_t, 32>& key) : cipher_(std::make_unique<Cipher>()) {
  IMB_AES256_GCM_PRE(&dispatch(), key.data(), &cipher_->key);
}

Gmac::~Gmac() = default;

void Gmac::compute(const std::uint8_t* nonce, Bytes data, Tag& tag) {
  cipher_->encrypt(&cipher_->key, &cipher_->context, nullptr, nullptr, 0, nonce, data.data(), data.size(), tag.data(),
                   tag.size());
}

#else

namespace {

/// OpenSSL would otherwise free its ciphers at exit, while a replica that is a global is still saving.
[[maybe_unused]] const int kKeptAtExit = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

void encrypt_block(const unsigned char* in, unsigned char* out, const void* aes) {
  // A failure here would leave a tag unmasked, which gives the key away.
  if (int written = 0; EVP_EncryptUpdate(*static_cast<EVP_CIPHER_CTX* const*>(aes), out, &written, in, 16) != 1) {
    std::abort();
  }
}

}  // namespace

// OpenSSL's GCM is driven directly, because its EVP wrapper looks up parameters by name for every message.
struct Gmac::Cipher {
  EVP_CIPHER_CTX* aes = EVP_CIPHER_CTX_new();
  GCM128_CONTEXT* gcm = nullptr;
};

Gmac::Gmac(const std::array<std::uint8_t, 32>& key) : cipher_(std::make_unique<Cipher>()) {
  if (EVP_EncryptInit_ex(cipher_->aes, EVP_aes_256_ecb(), nullptr, key.data(), nullptr) == 1) {
    cipher_->gcm = CRYPTO_gcm128_new(static_cast<void*>(&cipher_->aes), encrypt_block);
  }
  if (cipher_->gcm == nullptr) {
    EVP_CIPHER_CTX_free(cipher_->aes);
    throw Error("OpenSSL does not offer AES-256");
  }
}

Gmac::~Gmac() {
  CRYPTO_gcm128_release(cipher_->gcm);
  EVP_CIPHER_CTX_free(cipher_->aes);
}

void Gmac::compute(const std::uint8_t* nonce, Bytes data, Tag& tag) {
  CRYPTO_gcm128_setiv(cipher_->gcm, nonce, kNonceBytes);
  CRYPTO_gcm128_aad(cipher_->gcm, data.data(), data.size());
  CRYPTO_gcm128_tag(cipher_->gcm, tag.data(), tag.size());
}

#endif

}  // namespace tallycast
