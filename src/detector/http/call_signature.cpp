#include "detector/http/call_signature.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

std::string digest_of(std::string_view body) { return sha256_hex({std::as_bytes(std::span(body))}); }

std::string mac_of(const ClusterKey& key, std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> mac{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(text.data()),
           text.size(), mac.data(), nullptr) == nullptr) {
    throw Error("cannot sign a call");
  }
  return fmt::format("{:02x}", fmt::join(mac, ""));
}

std::optional<CallNonce> nonce_in(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('.', 2));
  CallNonce nonce;
  const bool is_sound = parts.size() == 3 && absl::SimpleAtoi(parts[0], &nonce.receiver_run) &&
                        absl::SimpleAtoi(parts[1], &nonce.caller_run) && absl::SimpleAtoi(parts[2], &nonce.number);
  return is_sound ? std::optional(nonce) : std::nullopt;
}

}  // namespace

CallSignature::CallSignature(const ClusterKey& key, const CallHead& head, const CallNonce& nonce,
                             std::string_view digest)
    : key_(key), nonce_(nonce), digest_(digest) {
  const std::string numbers = fmt::format("{}.{}.{}", nonce.receiver_run, nonce.caller_run, nonce.number);
  std::string signed_text = fmt::format("call {} {} {} {} {}:{}", numbers, digest, head.to.to_string(), head.method,
                                        head.path.size(), head.path);
  HttpQuery query = head.query;
  std::ranges::stable_sort(query, {}, &HttpQuery::value_type::first);
  for (const auto& [name, value] : query) {
    signed_text += fmt::format(" {}:{} {}:{}", name.size(), name, value.size(), value);
  }
  text_ = fmt::format("Tallycast {} {} {}", numbers, digest, mac_of(key, signed_text));
}

CallSignature CallSignature::make(const ClusterKey& key, const CallHead& head, const CallNonce& nonce,
                                  std::string_view body) {
  return {key, head, nonce, digest_of(body)};
}

std::optional<CallSignature> CallSignature::verify(const Cluster& cluster, const CallHead& head,
                                                   std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), absl::MaxSplits(' ', 3));
  const std::optional<CallNonce> nonce = words.size() == 4 ? nonce_in(words[1]) : std::nullopt;
  for (const std::optional<ClusterKey>& key : {std::optional(cluster.key), cluster.other_key}) {
    if (key && nonce) {
      if (CallSignature expected(*key, head, *nonce, words[2]); same_secret(expected.text_, text)) {
        return expected;
      }
    }
  }
  return std::nullopt;
}

bool CallSignature::covers(std::string_view body) const { return digest_ == digest_of(body); }

std::string CallSignature::of_answer(unsigned status, std::string_view body) const {
  return mac_of(key_, fmt::format("answer {} {} {}", text_, status, digest_of(body)));
}

bool same_secret(std::string_view one, std::string_view other) {
  return one.size() == other.size() && CRYPTO_memcmp(one.data(), other.data(), one.size()) == 0;
}

}  // namespace tallycast::detector
