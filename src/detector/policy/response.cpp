#include "detector/policy/response.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "detector/policy/prefix_search.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

/// Keeps a command within what a pipe writes atomically.
constexpr std::size_t kMostCommunities = 32;

bool is_community(std::string_view text) {
  const std::vector<std::string> halves = absl::StrSplit(std::string(text), ':');
  return halves.size() == 2 && std::ranges::all_of(halves, [](const std::string& half) {
           std::uint16_t value = 0;
           const auto [end, error] = std::from_chars(half.data(), half.data() + half.size(), value);
           return error == std::errc() && half == std::to_string(value);
         });
}

bool is_address(const std::string& text, Family family) {
  std::string cause;
  const std::optional<Prefix> parsed = Prefix::try_parse(text, cause);
  return parsed && parsed->family() == family &&
         text.find_first_not_of("0123456789abcdefABCDEF.:") == std::string::npos;
}

}  // namespace

std::vector<Prefix> Response::announced_for(const Prefix& prefix, std::size_t most) const {
  const unsigned length = lengths.at(raw(prefix.family())).value_or(prefix.length());
  std::vector pieces{Prefix(prefix.address(), std::min(length, prefix.length()))};
  while (pieces.front().length() < length) {
    if (2 * pieces.size() > most) {
      return {};
    }
    for (const Prefix& piece : std::exchange(pieces, {})) {
      std::ranges::copy(halves_of(piece), std::back_inserter(pieces));
    }
  }
  return pieces;
}

void Response::validate() const {
  for (const auto& [family, version] : {std::pair(Family::kIpv4, 4), {Family::kIpv6, 6}}) {
    if (const std::string& hop = next_hops.at(raw(family)); !is_address(hop, family) && !(diverts && hop.empty())) {
      throw Error(fmt::format("next_hop_v{0} '{1}' is not an IPv{0} address", version, hop));
    }
    const unsigned least = kShortestRoutes.at(raw(family));
    const unsigned most = Address{family}.width();
    if (const unsigned length = lengths.at(raw(family)).value_or(most); length < least || length > most) {
      throw Error(fmt::format("announce_length_v{} is {}: it must be from {} to {}", version, length, least, most));
    }
  }
  if (communities.size() > kMostCommunities) {
    throw Error(fmt::format("there are over {} communities", kMostCommunities));
  }
  if (const auto bad = std::ranges::find_if_not(communities, is_community); bad != communities.end()) {
    throw Error(fmt::format("community '{}' is not two 16-bit numbers, as in 65535:666", *bad));
  }
}

}  // namespace tallycast::detector
