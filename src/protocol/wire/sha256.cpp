#include "protocol/wire/sha256.hpp"

#include <openssl/evp.h>

#include <memory>

#include "tallycast/types.hpp"

namespace tallycast {

Digest sha256(std::initializer_list<std::span<const std::byte>> parts) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), &EVP_MD_CTX_free);
  bool worked = context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1;
  for (const auto part : parts) {
    worked = worked && EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1;
  }
  Digest digest{};
  if (!worked || EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) != 1) {
    throw Error("OpenSSL could not compute a SHA-256 digest");
  }
  return digest;
}

}  // namespace tallycast
