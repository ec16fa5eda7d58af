// The cipher for processors with VAES, against the library's.
#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>

#include "protocol/wire/gcm_avx2.hpp"

#ifdef TALLYCAST_VAES

namespace tallycast {
namespace {

using AesKey = std::array<std::uint8_t, 32>;

std::pair<Buffer, Gcm::Tag> standard(const AesKey& key, const Buffer& nonce, const Buffer& clear, Buffer text) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> gcm(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  Gcm::Tag tag{};
  EVP_EncryptInit_ex(gcm.get(), EVP_aes_256_gcm(), nullptr, key.data(), nonce.data());
  EVP_EncryptUpdate(gcm.get(), nullptr, &size, clear.data(), static_cast<int>(clear.size()));
  EVP_EncryptUpdate(gcm.get(), text.data(), &size, text.data(), static_cast<int>(text.size()));
  EVP_EncryptFinal_ex(gcm.get(), tag.data(), &size);
  EVP_CIPHER_CTX_ctrl(gcm.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data());
  return {text, tag};
}

TEST(GcmAvx2, IsStandardGcmAtEveryLengthInPlaceOrApart) {
  if (!GcmAvx2::is_supported()) {
    GTEST_SKIP() << "this processor has no VAES";
  }
  std::mt19937 random(1);
  const auto filled = [&](auto bytes) {
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  };
  for (std::size_t round = 0; round < 20'000; ++round) {
    const AesKey key = filled(AesKey{});
    const Buffer nonce = filled(Buffer(Gcm::kNonceBytes));
    const Buffer clear = filled(Buffer(round % 301));
    // The longest take the counter past one byte.
    const Buffer plain = filled(Buffer(round < 9000 ? round : round % 300));
    const auto [ciphertext, tag] = standard(key, nonce, clear, plain);
    const GcmAvx2 gcm(key);
    const bool is_in_place = random() % 2 == 0;
    Buffer text = is_in_place ? plain : Buffer(plain.size());
    ASSERT_EQ(gcm.encrypt(nonce.data(), clear, is_in_place ? text : plain, text.data()), tag) << round;
    ASSERT_EQ(text, ciphertext) << round;
    ASSERT_EQ(gcm.decrypt(nonce.data(), clear, is_in_place ? text : ciphertext, text.data()), tag) << round;
    ASSERT_EQ(text, plain) << round;
  }
}

}  // namespace
}  // namespace tallycast

#endif
