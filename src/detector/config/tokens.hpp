// Who may make which HTTP call.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tallycast {
class Section;
}

namespace tallycast::detector {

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

/// What can be revoked. A token has a grant for each role up to its own: its hash alone for the lowest, and
/// "HASH/ROLE" for each other. So lowering a role is a revocation too.
using Grants = std::set<std::string>;
Grants grants_of(const std::vector<TokenSpec>& specs);
/// Those of `known` that the list lacks.
Grants grants_beyond(Grants known, const std::vector<TokenSpec>& specs);

/// The comment that takes the place of a removed token. A file that merely lacks one may be from before it was added.
std::string removal_note(const TokenSpec& removed);
/// What such comments in a cluster file revoke.
Grants noted_removals(std::string_view cluster_text);

/// The tokens that a node takes: those that are listed, less all that is revoked. Usable from any thread.
class Tokens {
 public:
  explicit Tokens(const std::vector<TokenSpec>& listed = {}, bool is_open = true);

  void list(const std::vector<TokenSpec>& listed);
  /// For good.
  void revoke(const Grants& revoked);
  void set_open(bool is_open);

  /// While it is not, the node may have missed a revocation, and find() finds nothing.
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] std::optional<Caller> find(std::string_view token) const;
  /// What it takes while it is open.
  [[nodiscard]] std::vector<TokenSpec> accepted() const;
  /// The names of those that are listed, and have lost some grant.
  [[nodiscard]] std::vector<std::string> refused() const;

 private:
  /// Call it under the lock. It gives the role that the token has left.
  [[nodiscard]] std::optional<Caller> granted(const TokenSpec& spec) const;

  mutable std::mutex mutex_;
  /// By hash.
  std::map<std::string, Caller> listed_;
  Grants revoked_;
  bool is_open_;
};

}  // namespace tallycast::detector
