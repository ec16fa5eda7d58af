#include "detector/config/tokens.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>
#include <sstream>
#include <utility>

#include "detector/config/roster.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::service {
namespace {

constexpr std::size_t kDigestDigits = 64;

TokenSpec read_token(Section& section) {
  TokenSpec spec;
  std::string role;
  section.require("name", spec.caller.name);
  section.require("role", role);
  section.require("sha256", spec.sha256);
  section.finish();
  const std::string& name = spec.caller.name;
  if (name.empty() || name.size() > kLongestTokenName || !std::ranges::all_of(name, absl::ascii_isgraph)) {
    section.fail("name", fmt::format("must be one word of up to {} ASCII characters", kLongestTokenName));
  }
  const auto* const found = std::ranges::find(kTokenRoleNames, role);
  if (found == kTokenRoleNames.end()) {
    section.fail("role", R"(must be "read", "publish" or "operate")");
  }
  spec.caller.role = static_cast<TokenRole>(found - kTokenRoleNames.begin());
  absl::AsciiStrToLower(&spec.sha256);
  if (spec.sha256.size() != kDigestDigits || !std::ranges::all_of(spec.sha256, absl::ascii_isxdigit) ||
      spec.sha256 == TokenSpec::of({}, "").sha256) {
    section.fail("sha256", "must be the 64 hexadecimal digits of a token's hash; `tallycast tokens add` makes one");
  }
  return spec;
}

}  // namespace

TokenSpec TokenSpec::of(Caller caller, std::string_view token) {
  return {std::move(caller), ingest::sha256_hex({std::as_bytes(std::span(token))})};
}

std::string TokenSpec::text() const {
  return fmt::format("\n[[token]]\nname = {}\nrole = \"{}\"\nsha256 = \"{}\"\n", toml_string(caller.name),
                     kTokenRoleNames.at(raw(caller.role)), sha256);
}

std::vector<TokenSpec> read_tokens(Section& top) {
  std::vector<TokenSpec> specs;
  std::set<std::string> names;
  std::set<std::string> hashes;
  for (Section& section : top.tables("token")) {
    TokenSpec spec = read_token(section);
    if (!names.insert(spec.caller.name).second || !hashes.insert(spec.sha256).second) {
      section.fail("name", fmt::format("'{}' has the name or the hash of an earlier token", spec.caller.name));
    }
    specs.push_back(std::move(spec));
  }
  return specs;
}

std::string digest_of(const std::vector<TokenSpec>& specs) {
  std::set<std::string> lines;
  for (const TokenSpec& spec : specs) {
    lines.insert(fmt::format("{} {} {}\n", spec.sha256, spec.caller.name, raw(spec.caller.role)));
  }
  return short_digest(fmt::to_string(fmt::join(lines, "")));
}

Tokens::Tokens(const std::vector<TokenSpec>& specs, std::function<bool()> are_known)
    : are_known_(std::move(are_known)) {
  set(specs);
}

void Tokens::set(const std::vector<TokenSpec>& specs, FileStamp stamp) {
  const std::scoped_lock lock(mutex_);
  listed_.clear();
  for (const TokenSpec& spec : specs) {
    listed_.emplace(spec.sha256, spec.caller);
    fates_.try_emplace(spec.sha256);
  }
  for (auto& [sha256, fate] : fates_) {
    const bool is_listed = listed_.contains(sha256);
    // A text from before a token was added does not revoke it.
    if (fate.is_revoked ? !is_listed || stamp.epoch > fate.stamp.epoch : stamp.revision >= fate.stamp.revision) {
      fate = {!is_listed, {stamp.revision, std::max(stamp.epoch, fate.stamp.epoch)}};
    }
  }
}

// The time that it takes to compare hashes tells nothing about a token.
std::optional<Caller> Tokens::find(std::string_view token) const {
  const std::string sha256 = TokenSpec::of({}, token).sha256;
  const std::scoped_lock lock(mutex_);
  const auto found = listed_.find(sha256);
  return found == listed_.end() || fates_.at(sha256).is_revoked ? std::nullopt : std::optional(found->second);
}

std::vector<TokenSpec> Tokens::accepted() const {
  const std::scoped_lock lock(mutex_);
  std::vector<TokenSpec> specs;
  for (const auto& [sha256, caller] : listed_) {
    if (!fates_.at(sha256).is_revoked) {
      specs.push_back({caller, sha256});
    }
  }
  return specs;
}

Tokens::Revoked Tokens::revoked_among(const std::vector<TokenSpec>& specs) const {
  const std::scoped_lock lock(mutex_);
  Revoked revoked;
  for (const TokenSpec& spec : specs) {
    if (const auto found = fates_.find(spec.sha256); found != fates_.end() && found->second.is_revoked) {
      revoked.names.push_back(spec.caller.name);
      revoked.epoch = std::max(revoked.epoch, found->second.stamp.epoch + 1);
    }
  }
  return revoked;
}

std::vector<std::string> Tokens::refused() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [sha256, caller] : listed_) {
    if (fates_.at(sha256).is_revoked) {
      names.push_back(caller.name);
    }
  }
  return names;
}

std::string Tokens::memory() const {
  const std::scoped_lock lock(mutex_);
  std::string text;
  for (const auto& [sha256, fate] : fates_) {
    text += fmt::format("{} {:d} {} {}\n", sha256, fate.is_revoked, fate.stamp.revision.to_string(), fate.stamp.epoch);
  }
  return text;
}

Tokens::Fates Tokens::fates_in(std::string_view memory) {
  Fates fates;
  std::istringstream lines{std::string(memory)};
  std::string sha256;
  std::string revision;
  for (Fate fate; lines >> sha256 >> fate.is_revoked >> revision >> fate.stamp.epoch;) {
    fate.stamp.revision = RevisionId::parse(revision);
    fates[sha256] = fate;
  }
  return fates;
}

void Tokens::recall(std::string_view memory) {
  const std::scoped_lock lock(mutex_);
  fates_.merge(fates_in(memory));
}

// With the memories of several nodes, one after another, most of them decide. So a host that was rolled back to a file
// from before a token was added revokes it nowhere, and takes it again with the right file.
void Tokens::learn(std::string_view memory) {
  const std::scoped_lock lock(mutex_);
  struct Votes {
    int lead_of_revoked = 0;
    FileStamp stamp;
  };
  std::map<std::string, Votes> votes;
  std::istringstream lines{std::string(memory)};
  for (std::string line; std::getline(lines, line);) {
    for (const auto& [sha256, theirs] : fates_in(line)) {
      const auto own = fates_.find(sha256);
      if (own == fates_.end() || theirs.stamp.epoch >= own->second.stamp.epoch) {
        Votes& sum = votes[sha256];
        sum.lead_of_revoked += theirs.is_revoked ? 1 : -1;
        sum.stamp = {std::max(sum.stamp.revision, theirs.stamp.revision),
                     std::max(sum.stamp.epoch, theirs.stamp.epoch)};
      }
    }
  }
  for (const auto& [sha256, sum] : votes) {
    if (sum.lead_of_revoked >= 0 || listed_.contains(sha256)) {
      fates_[sha256] = {sum.lead_of_revoked >= 0, sum.stamp};
    }
  }
}

}  // namespace tallycast::service
