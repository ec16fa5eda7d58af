// What a Speaker tells the actors, and the bridge that follows it.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "detector/routes/speaker.hpp"

namespace tallycast::detector {

std::string Speaker::announcements() const {
  std::string text;
  for (const auto& [id, route] : routes_) {
    for (const std::string& earlier : route.given) {
      text += earlier == route.command ? "" : earlier + "\n";
    }
    text += route.given.contains(route.command) ? route.command + "\n" : "";
  }
  return text;
}

std::string Speaker::note(Time now) const {
  if (!refusal_.value_or("").empty()) {
    return fmt::format(
        "its ExaBGP is refused: {}. Bans need one of their own, so write a file with `tallycast exabgp-config`, and "
        "restart tallycast-exabgp.service on it",
        *refusal_);
  }
  std::vector<std::string> notes;
  const auto all = std::views::values(routes_);
  const auto is_late = [&](const Held& it) {
    return it.ended && now - *it.ended > kAnswerLimit && !it.given.empty() &&
           (!it.withdrawn || it.answer != Receipt::kAccepted || it.misses != 0);
  };
  if (const auto late = std::ranges::find_if(all, is_late); late != all.end()) {
    notes.push_back(fmt::format("ExaBGP has yet to withdraw the route for {}", (*late).listing.key));
  }
  if (std::ranges::any_of(all, &Held::is_held_back)) {
    notes.emplace_back("ExaBGP acknowledges commands and ignores them, as it does after a failed reload. Restart it");
  }
  for (const auto& [neighbour, families] : sessions_) {
    const auto lacking = std::ranges::find_if(
        all, [&, &has = families](const Held& it) { return !it.withdrawn && !has.contains(family_of(it.command)); });
    if (families.empty() || lacking != all.end()) {
      notes.push_back(fmt::format("the router {} gets no {}routes from this actor, as it has no BGP session{}",
                                  neighbour, families.empty() ? "" : family_of((*lacking).command) + " ",
                                  families.empty() ? "" : " for them"));
    }
  }
  return absl::StrJoin(notes, "; ");
}

std::map<std::uint64_t, Receipt> Speaker::receipts() const {
  std::set<std::string> families;
  for (const auto& [neighbour, common] : sessions_) {
    families.insert(common.begin(), common.end());
  }
  if (families.empty() || refusal_ != "") {
    return {{kSpeakerId, Receipt::kNoSession}};
  }
  std::map<std::uint64_t, Receipt> receipts{{kSpeakerId, Receipt::kAccepted}};
  for (const auto& [id, route] : routes_) {
    if (route.withdrawn && route.answer == Receipt::kRefused) {
      receipts[kSpeakerId] = Receipt::kRefused;
    } else if (!route.withdrawn && route.answer != Receipt::kNone) {
      const Receipt answer = route.is_held_back() ? Receipt::kRefused : route.answer;
      receipts[id] = families.contains(family_of(route.command)) ? answer : Receipt::kNoSession;
    }
  }
  return receipts;
}

}  // namespace tallycast::detector
