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

namespace tallycast::detector {
namespace {

constexpr std::size_t kDigestDigits = 64;
constexpr std::string_view kRemovalStart = "# tallycast: revoked ";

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

std::vector<std::string> grants_by_role(const TokenSpec& spec) {
  std::vector<std::string> grants{spec.sha256};
  for (std::size_t role = 1; role <= raw(spec.caller.role); ++role) {
    grants.push_back(fmt::format("{}/{}", spec.sha256, kTokenRoleNames.at(role)));
  }
  return grants;
}

}  // namespace

TokenSpec TokenSpec::of(Caller caller, std::string_view token) {
  return {std::move(caller), sha256_hex({std::as_bytes(std::span(token))})};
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

Grants grants_of(const std::vector<TokenSpec>& specs) {
  Grants grants;
  for (const TokenSpec& spec : specs) {
    std::ranges::move(grants_by_role(spec), std::inserter(grants, grants.end()));
  }
  return grants;
}

Grants grants_beyond(Grants known, const std::vector<TokenSpec>& specs) {
  std::erase_if(known, [listed = grants_of(specs)](const std::string& grant) { return listed.contains(grant); });
  return known;
}

std::string removal_note(const TokenSpec& removed) { return fmt::format("{}{}", kRemovalStart, removed.sha256); }

Grants noted_removals(std::string_view cluster_text) {
  Grants removed;
  std::istringstream lines{std::string(cluster_text)};
  for (std::string line; std::getline(lines, line);) {
    const std::string sha256 = line.starts_with(kRemovalStart) ? line.substr(kRemovalStart.size(), kDigestDigits) : "";
    if (std::ranges::count_if(sha256, absl::ascii_isxdigit) == kDigestDigits) {
      removed.insert(sha256);
    }
  }
  return removed;
}

Tokens::Tokens(const std::vector<TokenSpec>& listed, bool is_open) : is_open_(is_open) { list(listed); }

void Tokens::list(const std::vector<TokenSpec>& listed) {
  const std::scoped_lock lock(mutex_);
  listed_.clear();
  std::ranges::for_each(listed, [this](const TokenSpec& spec) { listed_.emplace(spec.sha256, spec.caller); });
}

void Tokens::revoke(const Grants& revoked) {
  const std::scoped_lock lock(mutex_);
  revoked_.insert(revoked.begin(), revoked.end());
}

void Tokens::set_open(bool is_open) {
  const std::scoped_lock lock(mutex_);
  is_open_ = is_open;
}

bool Tokens::is_open() const {
  const std::scoped_lock lock(mutex_);
  return is_open_;
}

std::optional<Caller> Tokens::granted(const TokenSpec& spec) const {
  std::optional<Caller> caller;
  for (std::uint8_t role = 0; const std::string& grant : grants_by_role(spec)) {
    if (revoked_.contains(grant)) {
      break;
    }
    caller = {spec.caller.name, static_cast<TokenRole>(role++)};
  }
  return caller;
}

// The time that it takes to compare hashes tells nothing about a token.
std::optional<Caller> Tokens::find(std::string_view token) const {
  const std::string sha256 = TokenSpec::of({}, token).sha256;
  const std::scoped_lock lock(mutex_);
  const auto found = listed_.find(sha256);
  return !is_open_ || found == listed_.end() ? std::nullopt : granted({found->second, sha256});
}

std::vector<TokenSpec> Tokens::accepted() const {
  const std::scoped_lock lock(mutex_);
  std::vector<TokenSpec> specs;
  for (const auto& [sha256, listed] : listed_) {
    if (const std::optional<Caller> caller = granted({listed, sha256})) {
      specs.push_back({*caller, sha256});
    }
  }
  return specs;
}

std::vector<std::string> Tokens::refused() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [sha256, caller] : listed_) {
    if (granted({caller, sha256}) != caller) {
      names.push_back(caller.name);
    }
  }
  return names;
}

}  // namespace tallycast::detector
