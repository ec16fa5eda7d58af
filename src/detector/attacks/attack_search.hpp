// Which past attacks a caller asks for.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/http/http.hpp"
#include "detector/policy/groups.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

inline constexpr unsigned kDefaultAttackCount = 100;
inline constexpr std::size_t kAttacksKept = 10'000;

/// How long a busy actor may take to give so many attacks.
constexpr Duration time_to_list(std::size_t count) {
  return std::chrono::seconds(2) + std::chrono::milliseconds(2 * count);
}

/// What a search looks at in the record of an attack.
struct AttackPlace {
  /// Its victim, or else its prefix.
  std::optional<Prefix> addresses;
  /// The name of the group, for an attack on its sum.
  std::optional<std::string> sum;
  /// Times in UTC, which sort as text. It has no end while it goes on.
  std::string started;
  std::optional<std::string> ended;
  /// The addresses that it names, and the prefixes that the group of its sum had.
  std::vector<Prefix> victims;
  std::vector<Prefix> members;
  std::string subject;
  bool is_rest = false;

  static AttackPlace of(const Json& attack);
};

class AttackSearch {
 public:
  explicit AttackSearch(std::size_t count) : count_(count) {}
  /// From the parameters of /v1/attacks. Nodes may also ask for one `subject`, for the entry that has a `sample`, or
  /// for all the traffic `of` exactly one prefix or victim. Throws HttpError.
  AttackSearch(const Request& request, const Groups& groups);

  [[nodiscard]] std::size_t count() const { return count_; }
  /// Whether explained alerts count too.
  [[nodiscard]] bool counts_all() const { return of_.has_value(); }
  [[nodiscard]] const std::optional<std::string>& sample() const { return sample_; }
  [[nodiscard]] bool finds(const AttackPlace& attack) const;

 private:
  /// False unless the parameter narrows the search.
  bool take(const std::string& name, const std::string& value);

  std::size_t count_ = 0;
  std::optional<std::string> since_;
  std::optional<std::string> until_;
  std::optional<Prefix> prefix_;
  /// The groups that overlap that prefix.
  std::set<std::string> sums_;
  std::optional<std::string> group_;
  std::set<Prefix> members_;
  std::optional<std::string> subject_;
  std::optional<std::string> sample_;
  std::optional<Prefix> of_;
};

/// Throws HttpError with the cause.
Prefix parse_prefix(std::string_view text);

}  // namespace tallycast::detector
