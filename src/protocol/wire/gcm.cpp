#include "protocol/wire/gcm.hpp"

#ifdef TALLYCAST_IPSEC_MB
#include <intel-ipsec-mb.h>

#include <optional>

#include "protocol/wire/gcm_avx2.hpp"
#else
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/modes.h>

#include <algorithm>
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

struct Gcm::Cipher {
  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  aes_gcm_enc_dec_t encrypt = dispatch().gcm256_enc;
  aes_gcm_enc_dec_t decrypt = dispatch().gcm256_dec;
  std::optional<GcmAvx2> own;

  Tag run(aes_gcm_enc_dec_t way, const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) {
    if (own) {
      return way == encrypt ? own->encrypt(nonce, clear, in, out) : own->decrypt(nonce, clear, in, out);
    }
    Tag tag{};
    way(&key, &context, out, in.data(), in.size(), nonce, clear.data(), clear.size(), tag.data(), tag.size());
    return tag;
  }
};

Gcm::Gcm(const std::array<std::uint8_t, 32>& key) : cipher_(std::make_unique<Cipher>()) {
  IMB_AES256_GCM_PRE(&dispatch(), key.data(), &cipher_->key);
  static const bool kIsOwnFaster = best_instructions() == Instructions::kAvx2 && GcmAvx2::is_supported();
  if (kIsOwnFaster) {
    cipher_->own.emplace(key);
  }
}

Gcm::~Gcm() = default;

#else

namespace {

/// OpenSSL would otherwise free its ciphers at exit, while a replica that is a global is still saving.
[[maybe_unused]] const int kKeptAtExit = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

constexpr std::size_t kBlockBytes = 16;

void encrypt_blocks(const unsigned char* in, unsigned char* out, std::size_t blocks, const void* aes) {
  // A failure here would leave a body or a tag unmasked.
  if (int written = 0; EVP_EncryptUpdate(*static_cast<EVP_CIPHER_CTX* const*>(aes), out, &written, in,
                                         static_cast<int>(blocks * kBlockBytes)) != 1) {
    std::abort();
  }
}

void encrypt_block(const unsigned char* in, unsigned char* out, const void* aes) { encrypt_blocks(in, out, 1, aes); }

/// Counter mode. The counter is the last four bytes of `first`, big-endian.
void mask_blocks(const unsigned char* in, unsigned char* out, std::size_t blocks, const void* aes,
                 const unsigned char* first) {
  constexpr std::size_t kAtOnce = 32;
  constexpr std::size_t kCounterAt = 12;
  std::array<std::uint8_t, kAtOnce * kBlockBytes> mask{};
  std::uint32_t counter = __builtin_bswap32(static_cast<std::uint32_t>(load<4>(first + kCounterAt)));
  for (std::size_t done = 0; done < blocks; done += kAtOnce) {
    const std::size_t count = std::min(kAtOnce, blocks - done);
    for (std::size_t block = 0; block < count; ++block) {
      std::copy_n(first, kCounterAt, &mask[block * kBlockBytes]);
      store<4>(&mask[(block * kBlockBytes) + kCounterAt], __builtin_bswap32(counter++));
    }
    encrypt_blocks(mask.data(), mask.data(), count, aes);
    for (std::size_t at = 0; at < count * kBlockBytes; at += 8, in += 8, out += 8) {
      store<8>(out, load<8>(in) ^ load<8>(&mask[at]));
    }
  }
}

}  // namespace

// OpenSSL's GCM is driven directly, because its EVP wrapper looks up parameters by name for every message.
struct Gcm::Cipher {
  EVP_CIPHER_CTX* aes = EVP_CIPHER_CTX_new();
  GCM128_CONTEXT* gcm = nullptr;
  using Way = decltype(&CRYPTO_gcm128_encrypt_ctr32);
  Way encrypt = CRYPTO_gcm128_encrypt_ctr32;
  Way decrypt = CRYPTO_gcm128_decrypt_ctr32;

  Tag run(Way way, const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) const {
    Tag tag{};
    CRYPTO_gcm128_setiv(gcm, nonce, kNonceBytes);
    if (CRYPTO_gcm128_aad(gcm, clear.data(), clear.size()) != 0 ||
        way(gcm, in.data(), out, in.size(), mask_blocks) != 0) {
      std::abort();
    }
    CRYPTO_gcm128_tag(gcm, tag.data(), tag.size());
    return tag;
  }
};

Gcm::Gcm(const std::array<std::uint8_t, 32>& key) : cipher_(std::make_unique<Cipher>()) {
  if (EVP_EncryptInit_ex(cipher_->aes, EVP_aes_256_ecb(), nullptr, key.data(), nullptr) == 1) {
    cipher_->gcm = CRYPTO_gcm128_new(static_cast<void*>(&cipher_->aes), encrypt_block);
  }
  if (cipher_->gcm == nullptr) {
    EVP_CIPHER_CTX_free(cipher_->aes);
    throw Error("OpenSSL does not offer AES-256");
  }
}

Gcm::~Gcm() {
  CRYPTO_gcm128_release(cipher_->gcm);
  EVP_CIPHER_CTX_free(cipher_->aes);
}

#endif

Gcm::Tag Gcm::encrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) {
  return cipher_->run(cipher_->encrypt, nonce, clear, in, out);
}

Gcm::Tag Gcm::decrypt(const std::uint8_t* nonce, Bytes clear, Bytes in, std::uint8_t* out) {
  return cipher_->run(cipher_->decrypt, nonce, clear, in, out);
}

}  // namespace tallycast
