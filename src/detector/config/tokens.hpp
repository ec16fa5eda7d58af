// Who may make which HTTP call.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/config/revision.hpp"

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

/// The same for all lists of these tokens, in any order.
std::string digest_of(const std::vector<TokenSpec>& specs);

/// The tokens that a running node accepts. One that has left the list stays revoked, whatever file lists it again,
/// until a revision of a later epoch does. Usable from any thread.
class Tokens {
 public:
  /// `are_known` may take a moment. It says whether the node would know of revocations.
  explicit Tokens(const std::vector<TokenSpec>& specs, std::function<bool()> are_known = {});

  /// `stamp` is that of the text which lists them.
  void set(const std::vector<TokenSpec>& specs, FileStamp stamp = {});
  [[nodiscard]] std::optional<Caller> find(std::string_view token) const;
  /// Until then no token may be served.
  [[nodiscard]] bool are_known() const { return !are_known_ || are_known_(); }
  [[nodiscard]] std::vector<TokenSpec> accepted() const;

  struct Revoked {
    std::vector<std::string> names;
    /// The first that brings them all back.
    std::uint64_t epoch = 0;
  };
  [[nodiscard]] Revoked revoked_among(const std::vector<TokenSpec>& specs) const;
  /// The names of those that are listed, and stay revoked.
  [[nodiscard]] std::vector<std::string> refused() const;

  /// A line for each token that was ever listed: its hash, 1 if it is revoked, and the revision and epoch that last
  /// said so.
  [[nodiscard]] std::string memory() const;
  /// Takes that of an earlier run, before the first set().
  void recall(std::string_view memory);
  /// Takes the revocations from that of another node.
  void learn(std::string_view memory);

 private:
  struct Fate {
    bool is_revoked = false;
    FileStamp stamp;
  };
  using Fates = std::map<std::string, Fate>;

  static Fates fates_in(std::string_view memory);

  std::function<bool()> are_known_;
  mutable std::mutex mutex_;
  /// Both by hash. Each listed token has a fate.
  std::map<std::string, Caller> listed_;
  Fates fates_;
};

}  // namespace tallycast::service
