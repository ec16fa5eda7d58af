#include "detector/config/revision.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <tuple>

#include "detector/config/cell_log.hpp"
#include "detector/config/json.hpp"
#include "detector/config/roster.hpp"
#include "detector/config/settings.hpp"
#include "detector/prefixes/text.hpp"
#include "migrations/config/old_revisions.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast::detector {
namespace {

constexpr std::uint8_t kRevisionFormat = 4;
/// Each file may have 16 MiB.
constexpr std::size_t kMostTextBytes = std::size_t{32} << 20U;
/// A fork that is found only after so many further revisions goes unreported. Its revocations still hold.
constexpr std::size_t kMostReplaced = 128;
constexpr std::size_t kMarkDigits = 12;
constexpr const char* kUnreadable = "the applied files are damaged, or have a format that this release cannot read";

/// A listed token takes more than this of the packed texts, so to revoke one always fits.
struct RevokedToken {
  Digest sha256{};
  /// A bit for each TokenRole whose grant is revoked.
  std::uint8_t roles = 0;
  static void fields(auto& io, auto& m) { io(m.sha256, m.roles); }
};

struct Stored {
  std::uint8_t format = 0;
  RevisionId id;
  std::uint32_t cluster_bytes = 0;
  std::uint32_t rules_bytes = 0;
  /// Both texts, as one zlib stream.
  Bytes packed;
  /// The other parts, as JSON.
  Bytes rest;
  std::vector<RevokedToken> revoked;
  static void fields(auto& io, auto& m) {
    io(m.format, m.id.generation, m.id.number, m.cluster_bytes, m.rules_bytes, m.packed);
    if (m.format > 1) {
      io(m.rest);
    }
    if (m.format > 3) {
      io(m.revoked);
    }
  }
};

std::string grant_of(const Digest& sha256, std::size_t role) {
  const std::string hash = absl::BytesToHexString(text_of(sha256));
  return role == 0 ? hash : hash + '/' + std::string(kTokenRoleNames.at(role));
}

/// Any that has another form than grants_of() gives is added to `others`.
std::vector<RevokedToken> pack_grants(const Grants& grants, Json& others) {
  std::vector<RevokedToken> tokens;
  for (const std::string& grant : grants) {
    Digest sha256{};
    const std::string bytes = absl::HexStringToBytes(grant.substr(0, 2 * sha256.size()));
    std::ranges::copy(bytes, sha256.begin());
    std::size_t role = 0;
    while (role < kTokenRoleNames.size() && grant_of(sha256, role) != grant) {
      ++role;
    }
    if (role == kTokenRoleNames.size()) {
      others.push_back(grant);
      continue;
    }
    if (tokens.empty() || tokens.back().sha256 != sha256) {
      tokens.push_back({sha256});
    }
    tokens.back().roles |= 1U << role;
  }
  return tokens;
}

void unpack_grants(std::span<const RevokedToken> tokens, Grants& grants) {
  for (const auto& [sha256, roles] : tokens) {
    for (std::size_t role = 0; role < kTokenRoleNames.size(); ++role) {
      if (((roles >> role) & 1U) != 0) {
        grants.insert(grants.end(), grant_of(sha256, role));
      }
    }
  }
}

Json json_of(const std::set<RevisionMark>& marks) {
  Json all = Json::array();
  for (const auto& [id, digest] : marks) {
    all.push_back({id.generation, id.number, digest});
  }
  return all;
}

RevisionMark mark_in(const Json& mark) { return {{mark.at(0), mark.at(1)}, mark.at(2)}; }

std::set<RevisionMark> marks_in(const Json& all) {
  std::set<RevisionMark> marks;
  for (const Json& mark : all) {
    marks.insert(mark_in(mark));
  }
  return marks;
}

}  // namespace

std::string RevisionId::to_string() const { return fmt::format("{}.{}", generation, number); }

RevisionId RevisionId::parse(std::string_view text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('.', 1));
  RevisionId id;
  const bool is_sound = absl::SimpleAtoi(parts.first, &id.generation) && absl::SimpleAtoi(parts.second, &id.number);
  return is_sound ? id : RevisionId{};
}

std::string digest_of_texts(std::string_view cluster, std::string_view rules) {
  const std::string both = fmt::format("{} {}{}", cluster.size(), cluster, rules);
  return sha256_hex({std::as_bytes(std::span(both))});
}

Revision::Revision(Parts parts) : parts_(std::move(parts)), digest_(digest_of_texts(cluster(), rules())) {
  Json rest{{"replaced", json_of(parts_.replaced)},
            {"left", parts_.left},
            {"lost", json_of(parts_.lost)},
            {"revoked", Json::array()}};
  const std::vector<RevokedToken> tokens = pack_grants(revoked(), rest["revoked"]);
  if (const auto& [changes, unix_s, earlier] = parts_.coming; changes != 0) {
    rest["prefixes"] = {changes, unix_s, absl::Base64Escape(earlier)};
  }
  for (const auto& [node, place] : parts_.moved) {
    rest["base"] = json_of({parts_.base});
    rest["moved"].push_back({node.role, node.id, place.address, place.http});
  }
  const std::string rest_text = to_text(rest);
  const std::string both = cluster() + rules();
  Buffer packed(compressBound(both.size()));
  uLongf size = packed.size();
  if (compress(packed.data(), &size, bytes_of(both).data(), both.size()) != Z_OK) {
    throw Error("cannot compress the files");
  }
  bytes_ = text_of(serialize(Stored{.format = kRevisionFormat,
                                    .id = id(),
                                    .cluster_bytes = static_cast<std::uint32_t>(cluster().size()),
                                    .rules_bytes = static_cast<std::uint32_t>(rules().size()),
                                    .packed = Bytes(packed).first(size),
                                    .rest = bytes_of(rest_text),
                                    .revoked = tokens}));
  if (bytes_.size() > kMaxCellBytes) {
    throw Error(fmt::format(
        "the cluster file, the rules and {} revoked tokens take over {} MiB when compressed, which is the limit. Add "
        "less, or delete the comments that applied revocations have left in the cluster file",
        tokens.size(), kMaxCellBytes >> 20U));
  }
}

Revision::Revision(RevisionId id, std::string cluster, std::string rules)
    : Revision(Parts{id, std::move(cluster), std::move(rules)}) {}

Revision Revision::revoking(Grants revoked) {
  return revoked.empty() ? Revision() : Revision(Parts{.revoked = std::move(revoked)});
}

Revision Revision::decode(std::string_view bytes) try {
  if (bytes.empty()) {
    return {};
  }
  const Stored stored = tallycast::parse<Stored>(bytes_of(bytes)).value_or(Stored{});
  const std::size_t stated = std::size_t{stored.cluster_bytes} + stored.rules_bytes;
  Buffer both(std::min(stated, kMostTextBytes));
  uLongf size = both.size();
  if (stored.format == 0 || stored.format > kRevisionFormat ||
      uncompress(both.data(), &size, stored.packed.data(), stored.packed.size()) != Z_OK || size != stated) {
    throw Error(kUnreadable);
  }
  Revision revision;
  Parts& parts = revision.parts_;
  parts = {stored.id, text_of(Bytes(both).first(stored.cluster_bytes)),
           text_of(Bytes(both).subspan(stored.cluster_bytes))};
  const Json rest = stored.format == 1 ? Json::object() : Json::parse(stored.rest);
  if (const auto coming = rest.find("prefixes"); coming != rest.end()) {
    parts.coming = {coming->at(0), coming->at(1)};
    absl::Base64Unescape(coming->at(2).get<std::string>(), &parts.coming.earlier);
  }
  parts.left = rest.value("left", parts.left);
  if (stored.format >= 3) {
    parts.replaced = marks_in(rest.at("replaced"));
    parts.lost = marks_in(rest.at("lost"));
    parts.revoked = rest.at("revoked").get<Grants>();
    unpack_grants(stored.revoked, parts.revoked);
    for (const Json& move : rest.value("moved", Json::array())) {
      parts.base = mark_in(rest.at("base").at(0));
      parts.moved[{move.at(0), move.at(1)}] = {move.at(2), move.at(3)};
    }
  } else {
    migrate_revision(parts, rest);
  }
  revision.digest_ = digest_of_texts(parts.cluster, parts.rules);
  revision.bytes_ = bytes;
  revision.variant_ = variant_of(revision);
  return revision;
} catch (const Json::exception&) {
  throw Error(kUnreadable);
}

RevisionMark Revision::mark() const {
  return is_applied() ? RevisionMark{id(), digest_.substr(0, kMarkDigits)} : RevisionMark{};
}

std::string Revision::variant_of(const Revision& of) {
  const Parts& parts = of.parts_;
  return short_digest(to_text({json_of({of.mark(), of.origin()}), parts.coming.changes, json_of(parts.replaced),
                               parts.left, json_of(parts.lost)}) +
                      fmt::to_string(fmt::join(parts.revoked, " ")));
}

bool Revision::follows(const Revision& other) const {
  return !other.is_applied() || mark() == other.mark() || parts_.replaced.contains(other.mark());
}

// Two operators may apply the same texts under one id. Any order of those serves, if all nodes agree on it.
bool Revision::loses_to(const Revision& other) const {
  const auto rank = [](const Revision& one) {
    return std::tuple(one.id(), one.parts_.base, one.mark(), one.parts_.coming.changes, one.parts_.replaced,
                      one.parts_.left);
  };
  return rank(*this) < rank(other);
}

RevisionMark Revision::origin() const { return parts_.moved.empty() ? mark() : parts_.base; }

// The nodes of a resharded cluster are others, and its revision would give no addresses.
bool Revision::has_missed(const Revision& other) const {
  return !parts_.moved.empty() && origin() < other.origin() &&
         top_value(cluster(), "name") == top_value(other.cluster(), "name");
}

Revision Revision::with_texts_of(const Revision& other) const {
  Parts parts = parts_;
  parts.cluster = with_places(other.cluster(), parts.moved);
  parts.rules = other.rules();
  parts.base = other.origin();
  parts.replaced.insert(other.parts_.replaced.begin(), other.parts_.replaced.end());
  parts.replaced.insert({mark(), other.mark()});
  return Revision(std::move(parts));
}

std::set<RevisionMark> Revision::lost_with(const Revision& other) const {
  std::set<RevisionMark> lost = other.parts_.lost;
  lost.insert(parts_.lost.begin(), parts_.lost.end());
  // A restore's revision with other texts is no fork, if this knows both the restore and the texts.
  if (other.parts_.moved.empty() || !parts_.replaced.contains(other.origin()) ||
      std::ranges::count(parts_.replaced, other.id(), &RevisionMark::id) == 0) {
    lost.insert(other.mark());
  }
  std::uint64_t oldest = id().number;
  for (const RevisionMark& replaced : parts_.replaced) {
    oldest = std::min(oldest, replaced.id.number);
  }
  // Of one that is older than all which it lists, it cannot tell.
  std::erase_if(lost, [&](const RevisionMark& one) {
    return one == mark() || one.id.number < oldest || parts_.replaced.contains(one);
  });
  return lost;
}

bool Revision::covers(const Revision& other) const {
  return !loses_to(other) && !has_missed(other) && std::ranges::includes(revoked(), other.revoked()) &&
         lost_with(other) == parts_.lost;
}

Revision Revision::merged(const Revision& other) const {
  const bool is_behind = loses_to(other);
  const Revision& winner = is_behind ? other : *this;
  const Revision& loser = is_behind ? *this : other;
  if (winner.covers(loser)) {
    return winner;
  }
  const Revision texts = winner.has_missed(loser) ? winner.with_texts_of(loser) : winner;
  Parts parts = texts.parts_;
  parts.lost = texts.lost_with(loser);
  parts.revoked.insert(loser.revoked().begin(), loser.revoked().end());
  return Revision(std::move(parts));
}

Revision Revision::with_coming(ComingPrefixes coming) const {
  Parts parts = parts_;
  parts.coming = std::move(coming);
  return Revision(std::move(parts));
}

Revision::Parts Revision::successor(std::string cluster, std::string rules) const {
  Parts next{.id = {id().generation, id().number + 1},
             .cluster = std::move(cluster),
             .rules = std::move(rules),
             .replaced = parts_.replaced,
             .left = parts_.left,
             .revoked = revoked()};
  next.replaced.insert(parts_.lost.begin(), parts_.lost.end());
  if (is_applied()) {
    next.replaced.insert(mark());
  }
  while (next.replaced.size() > kMostReplaced) {
    next.replaced.erase(next.replaced.begin());
  }
  return next;
}

// Its generation is later than that of any revision from before the restore, which may have the old addresses.
Revision::Parts Revision::moving(NodePlaces places, std::uint64_t unix_s) const {
  Parts next = successor(with_places(cluster(), places), rules());
  next.id.generation = std::max(unix_s, id().generation + 1);
  next.base = origin();
  next.moved = std::move(places);
  next.moved.insert(parts_.moved.begin(), parts_.moved.end());
  return next;
}

}  // namespace tallycast::detector
