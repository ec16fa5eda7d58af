// The routes that a customer's bans get in place of the usual blackhole.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// The two responses that need no [[response]].
inline constexpr std::string_view kBlackhole = "blackhole";
inline constexpr std::string_view kFlowspec = "flowspec";
inline constexpr std::size_t kLongestResponseName = 32;
/// By family. No route is wider.
inline constexpr std::array<unsigned, 2> kShortestRoutes{8, 16};

struct Response {
  /// By family. With no next hop, it has no routes in that family.
  std::array<std::string, 2> next_hops;
  std::vector<std::string> communities;
  /// Its routes lead traffic another way, and drop none. Only then may they cover addresses with no proved flood.
  bool diverts = false;
  std::array<std::optional<unsigned>, 2> lengths;

  /// The prefixes to announce for this one: the one around it, or those that fill it. Empty if they are over `most`.
  [[nodiscard]] std::vector<Prefix> announced_for(const Prefix& prefix, std::size_t most) const;
  /// Throws Error, naming the setting and the cause.
  void validate() const;
};

/// What a ban asks for. It says whether that diverts, so that no change of the rules turns a diversion into a drop.
struct Handling {
  /// Empty: whatever drops the prefix's traffic under the rules.
  std::string response;
  bool diverts = false;
  friend auto operator<=>(const Handling&, const Handling&) = default;
};

}  // namespace tallycast::detector
