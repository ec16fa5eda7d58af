// A replica that is a global still signs and digests after OpenSSL has cleaned up at exit.
#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>

#include "protocol/wire/sha256.hpp"

namespace tallycast {
namespace {

TEST(Sha256DeathTest, WorksAfterOpenSslHasCleanedUp) {
  const auto digest_at_exit = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    const Digest before = sha256({});
    OPENSSL_cleanup();
    std::_Exit(sha256({}) == before && before[0] == 0xE3 ? 0 : 1);
  };
  EXPECT_EXIT(digest_at_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tallycast
