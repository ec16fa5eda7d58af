#include "detector/config/tokens.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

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
  for (Section& section : top.tables("token")) {
    TokenSpec spec = read_token(section);
    if (std::ranges::any_of(specs, [&](const TokenSpec& it) {
          return it.caller.name == spec.caller.name || it.sha256 == spec.sha256;
        })) {
      section.fail("name", fmt::format("'{}' has the name or the hash of an earlier token", spec.caller.name));
    }
    specs.push_back(std::move(spec));
  }
  return specs;
}

void Tokens::set(std::vector<TokenSpec> specs) {
  const std::scoped_lock lock(mutex_);
  specs_ = std::move(specs);
}

// The time that it takes to compare hashes tells nothing about a token.
std::optional<Caller> Tokens::find(std::string_view token) const {
  const std::string sha256 = TokenSpec::of({}, token).sha256;
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(specs_, sha256, &TokenSpec::sha256);
  return found == specs_.end() ? std::nullopt : std::optional(found->caller);
}

}  // namespace tallycast::service
