#include "detector/ingest/text.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <memory>
#include <system_error>

#include "tallycast/types.hpp"

namespace tallycast::ingest {

std::string quote(std::string_view text) {
  constexpr std::size_t kShown = 60;
  return fmt::format("\"{}{}\"", absl::CHexEscape(std::string(text.substr(0, kShown))),
                     text.size() > kShown ? "..." : "");
}

std::optional<unsigned> parse_number(std::string_view text) {
  unsigned number = 0;
  const char* end = std::to_address(text.end());
  const auto result = std::from_chars(std::to_address(text.begin()), end, number);
  return result.ec == std::errc{} && result.ptr == end ? std::optional(number) : std::nullopt;
}

std::string sha256_hex(std::initializer_list<std::span<const std::byte>> parts) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), &EVP_MD_CTX_free);
  bool worked = context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1;
  for (const auto part : parts) {
    worked = worked && EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1;
  }
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (!worked || EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) != 1) {
    throw Error("OpenSSL could not compute a SHA-256 digest");
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string last_system_error() { return std::generic_category().message(errno); }

}  // namespace tallycast::ingest
