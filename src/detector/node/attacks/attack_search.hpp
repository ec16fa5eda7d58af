// Which past attacks a caller asks for.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>

#include "detector/config/json.hpp"
#include "detector/http/http.hpp"
#include "detector/policy/groups.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::service {

inline constexpr unsigned kDefaultAttackCount = 100;
inline constexpr std::size_t kAttacksKept = 10'000;

/// What a search looks at in the record of an attack.
struct AttackPlace {
  /// Its victim, or else its prefix.
  std::optional<ingest::Prefix> addresses;
  /// The name of the group, for an attack on its sum.
  std::optional<std::string> sum;
  /// Times in UTC, which sort as text. It has no end while it goes on.
  std::string started;
  std::optional<std::string> ended;

  static AttackPlace of(const Json& attack);
};

class AttackSearch {
 public:
  explicit AttackSearch(std::size_t count) : count_(count) {}
  /// From the parameters of /v1/attacks. Throws HttpError.
  AttackSearch(const Request& request, const act::Groups& groups);

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] bool finds(const AttackPlace& attack) const;

 private:
  std::size_t count_ = 0;
  std::optional<std::string> since_;
  std::optional<std::string> until_;
  std::optional<ingest::Prefix> prefix_;
  /// The groups that overlap that prefix.
  std::set<std::string> sums_;
  std::optional<std::string> group_;
  std::set<ingest::Prefix> members_;
};

/// Throws HttpError with the cause.
ingest::Prefix parse_prefix(std::string_view text);

}  // namespace tallycast::service
