#include "protocol/wire/sha256.hpp"

// OpenSSL's newer calls use global state, which it frees at exit while a replica that is a global is still saving.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace tallycast {

Digest sha256(std::initializer_list<std::span<const std::byte>> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const auto part : parts) {
    SHA256_Update(&context, part.data(), part.size());
  }
  Digest digest{};
  SHA256_Final(digest.data(), &context);
  return digest;
}

}  // namespace tallycast
