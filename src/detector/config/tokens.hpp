// Who may make which HTTP call.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tallycast {
class Section;
}

namespace tallycast::service {

/// Each may do all that those before it may.
enum class TokenRole : std::uint8_t { kRead, kPublish, kOperate };
inline constexpr std::array<std::string_view, 3> kTokenRoleNames{"read", "publish", "operate"};
inline constexpr std::size_t kLongestTokenName = 32;

struct Caller {
  std::string name;
  TokenRole role = TokenRole::kRead;
  friend bool operator==(const Caller&, const Caller&) = default;
};

/// Whoever signs a call. No token can have this name.
inline constexpr std::string_view kKeyHolder = "the cluster key";

struct TokenSpec {
  Caller caller;
  /// SHA-256 of the token, in hexadecimal. A token is random, so it needs no salt.
  std::string sha256;

  static TokenSpec of(Caller caller, std::string_view token);
  /// As a [[token]] of the cluster file.
  [[nodiscard]] std::string text() const;
  friend bool operator==(const TokenSpec&, const TokenSpec&) = default;
};

/// Every [[token]] of a cluster file.
std::vector<TokenSpec> read_tokens(Section& top);

/// The tokens that a running node accepts. Usable from any thread.
class Tokens {
 public:
  explicit Tokens(std::vector<TokenSpec> specs) : specs_(std::move(specs)) {}

  void set(std::vector<TokenSpec> specs);
  [[nodiscard]] std::optional<Caller> find(std::string_view token) const;

 private:
  mutable std::mutex mutex_;
  std::vector<TokenSpec> specs_;
};

}  // namespace tallycast::service
