#include "migrations/config/old_revisions.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "detector/config/places.hpp"
#include "detector/config/roster.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

std::string unstamped(const std::string& text) {
  std::vector<absl::string_view> lines = absl::StrSplit(text, '\n');
  std::erase_if(lines, [](absl::string_view line) { return absl::StartsWith(line, "# tallycast: revision "); });
  return absl::StrJoin(lines, "\n");
}

}  // namespace

void migrate_revision(Revision::Parts& parts, const Json& rest) {
  NodePlaces places;
  for (const Json& move : rest.value("moves", Json::array())) {
    places[{move.at(0), move.at(1)}] = {move.at(4), move.at(5)};
  }
  parts.cluster = unstamped(parts.cluster);
  parts.rules = unstamped(parts.rules);
  if (!places.empty()) {
    parts.base = Revision(parts.id, parts.cluster, parts.rules).mark();
    parts.replaced = {parts.base};
    parts.cluster = with_places(parts.cluster, places);
    parts.moved = std::move(places);
  }
  // So it still outranks its own copy from before that restore.
  parts.id.generation = std::max(parts.id.generation, rest.value("unix_s", std::uint64_t{0}));
}

// It has a digest of the rest, a heading, an empty line, and a line for each grant.
OldTokens OldTokens::read(const std::filesystem::path& folder) {
  constexpr unsigned kSeenToGo = 1;
  constexpr unsigned kSurelyRevoked = 2;
  OldTokens tokens;
  const std::filesystem::path file = folder / kOldTokensName;
  if (std::error_code absent; !exists(file, absent)) {
    return tokens;
  }
  const std::string text = read_text_file(file);
  const std::string rest = text.substr(text.find('\n') + 1);
  if (!text.starts_with(fmt::format("{}\ntokens ", short_digest(rest)))) {
    return tokens;
  }
  std::istringstream lines(rest.substr(std::min(rest.find("\n\n"), rest.size())));
  std::string grant;
  std::string unused;
  for (unsigned state = 0; lines >> grant >> state >> unused >> unused;) {
    (state == kSeenToGo || state == kSurelyRevoked ? tokens.revoked : tokens.known).insert(grant);
  }
  return tokens;
}

}  // namespace tallycast::detector
