// What clients send to name prefixes, keys and counts. Everything here throws HttpError for a bad request.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <string_view>
#include <vector>

#include "detector/http/http.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

inline constexpr std::size_t kMaxPrefixesInRead = 1000;
inline constexpr std::size_t kMaxCountsInPublish = 10'000;
inline constexpr std::size_t kMaxKeysInRead = std::size_t{1} << 20U;

struct PrefixCounts {
  Prefix prefix;
  Counts counts;
};

/// The body of /v1/publish.
std::vector<PrefixCounts> parse_publish(std::string_view body);
/// The same, where the query names a variable.
std::vector<Entry> parse_entries(std::string_view body);

/// The value of a parameter that may be given once.
std::optional<std::string_view> single_value(const Request& request, std::string_view name);

/// The query of /v1/publish, which may give the Unix times between which the counts passed. A client's clock may be a
/// little ahead, so the period may end up to a second after `now`. Later times count as none.
std::optional<Period> parse_passed(const Request& request, Time now, std::chrono::system_clock::time_point wall_now);

/// Whether /v1/publish may save the counts of each shard by themselves.
bool may_split(const Request& request);

struct TotalsRequest {
  std::vector<Prefix> prefixes;
  bool require_fresh = false;
  /// From the replica's own memory, even if it takes sums.
  bool local = false;
  /// In place of the prefixes, where it names a variable.
  std::vector<Key> keys;
  /// In place of the cluster's freshness bound.
  std::optional<Duration> max_age;
};

/// As "3,7,100-199", with up to kMaxKeysInRead. An empty list asks for the freshness alone.
std::vector<Key> parse_keys(std::optional<std::string_view> list);

/// The query of /v1/totals, or of /v1/read.
TotalsRequest parse_totals(const Request& request, bool keys_are_in_body = false);

/// The query of /v1/declare.
VariableSpec parse_declaration(const Request& request);
/// For a call that cannot be undone, whose caller may have put options there. An empty object counts as none.
void require_no_body(const Request& request);

}  // namespace tallycast::detector
