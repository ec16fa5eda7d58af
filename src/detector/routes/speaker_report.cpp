// What a Speaker tells the actors, and the bridge that follows it.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "detector/routes/speaker.hpp"

namespace tallycast::act {

std::string Speaker::announcements() const {
  std::string text;
  for (const auto& [id, lease] : leases_) {
    for (const std::string& earlier : lease.replaced) {
      text += earlier + "\n";
    }
    text += lease.given.empty() ? "" : lease.command + "\n";
  }
  return text;
}

std::string Speaker::note(Time now) const {
  std::vector<std::string> notes;
  std::set<std::string> wanted;
  for (const auto& [id, lease] : leases_) {
    if (!lease.withdrawn && lease.taken && notes.empty()) {
      notes.push_back(fmt::format("ExaBGP has a route of yours for {}, which no ban replaces", lease.listing.key));
    } else if (!lease.withdrawn) {
      wanted.insert(family_of(lease.command));
    }
  }
  const auto all = std::views::values(leases_);
  const auto is_late = [&](const Lease& it) {
    return it.ended && now - *it.ended > kAnswerLimit && !it.given.empty() && (!it.seems_gone || !it.misses.empty());
  };
  if (const auto late = std::ranges::find_if(all, is_late); late != all.end()) {
    notes.push_back(fmt::format("ExaBGP has yet to withdraw the route for {}", (*late).listing.key));
  }
  add_router_notes(wanted, notes);
  return absl::StrJoin(notes, "; ");
}

void Speaker::add_router_notes(const std::set<std::string>& wanted, std::vector<std::string>& notes) const {
  // The routers of a range share one queue of changes, and whichever looks first empties it. One that has missed a
  // change still lacks it when the others have gone.
  for (const auto& [range, routers] : ranges_) {
    if (routers.size() > 1) {
      notes.push_back(
          fmt::format("ExaBGP sends each change to only one of the routers in {}. Give each a neighbor of its own in "
                      "its file, and restart it",
                      range));
    }
  }
  const auto all = std::views::values(leases_);
  for (const auto& [neighbour, families] : sessions_) {
    if (std::ranges::any_of(all, [&, &name = neighbour](const Lease& it) { return is_held_back(it, name); })) {
      notes.push_back(fmt::format(
          "ExaBGP holds routes back from the router {}, as it does after a route refresh or a failed reload. "
          "Take any route-refresh out of its file, and restart it",
          neighbour));
    } else if (unsettled_.contains(neighbour) && refreshers_.contains(neighbour) && has_session(neighbour)) {
      notes.push_back(
          fmt::format("the router {} may hold a ban's old route in place of the one that ExaBGP lists. "
                      "Take route-refresh out of ExaBGP's file, and restart it",
                      neighbour));
    }
    const auto lacking =
        std::ranges::find_if(wanted, [&, &has = families](const auto& it) { return !has.contains(it); });
    if (may_take_routes(neighbour) && (families.empty() || lacking != wanted.end())) {
      notes.push_back(fmt::format("the router {} gets no {}routes from this actor, as it has no BGP session{}",
                                  neighbour, families.empty() ? "" : *lacking + " ",
                                  families.empty() ? "" : " for them"));
      if (families.empty() && graceful_.contains(neighbour)) {
        notes.back() += ", and with graceful restart it may still hold those of bans that have ended";
      }
    }
  }
}

std::map<std::uint64_t, Receipt> Speaker::receipts() const {
  std::set<std::string> families;
  for (const auto& [neighbour, common] : sessions_) {
    if (may_take_routes(neighbour)) {
      families.insert(common.begin(), common.end());
    }
  }
  std::map<std::uint64_t, Receipt> receipts{{kSpeakerId, families.empty() ? Receipt::kNoSession : Receipt::kAccepted}};
  for (const auto& [id, lease] : leases_) {
    if (lease.answer == Receipt::kNone) {
      continue;
    }
    if (!lease.withdrawn) {
      const bool reaches_none =
          !lease.misses.empty() && std::ranges::all_of(sessions_, [&, &it = lease](const auto& to) {
            return is_held_back(it, to.first) || !to.second.contains(family_of(it.command)) ||
                   !may_take_routes(to.first);
          });
      const Receipt answer = reaches_none ? Receipt::kRefused : lease.answer;
      receipts[id] = families.contains(family_of(lease.command)) ? answer : Receipt::kNoSession;
    } else if (!families.empty()) {
      receipts[kSpeakerId] = Receipt::kRefused;
    }
  }
  return receipts;
}

}  // namespace tallycast::act
