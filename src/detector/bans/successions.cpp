#include "detector/bans/successions.hpp"

#include <chrono>
#include <ranges>

namespace tallycast::detector {
namespace {

/// A move takes seconds once the heir has the router's datagrams. Until then the giver renews it during each flood.
constexpr Duration kLongestSuccession = std::chrono::minutes(10);

}  // namespace

void Successions::configure(const RouterPlaces& places) {
  for (const auto& [sender, place] : places) {
    const auto before = places_.find(sender);
    if (before != places_.end() && before->second.owner != place.owner) {
      renew({before->second.owner, place.owner});
    }
  }
  places_ = places;
}

std::vector<std::pair<Succession, Time>> Successions::under_way(const Heard& heard) {
  for (const RouterPlace& place : std::views::values(places_)) {
    if (place.standby && heard.unheard.contains(place.owner)) {
      due_.try_emplace({*place.standby, place.owner});
    }
  }
  std::vector<std::pair<Succession, Time>> found;
  for (auto& [succession, heir] : due_) {
    if (heard.unheard.contains(succession.heir)) {
      heir.since.reset();
    } else {
      heir = {heir.since.value_or(heard.until), heard.until};
    }
    if (heir.last) {
      found.emplace_back(succession, *heir.last);
    }
  }
  std::erase_if(due_, [&heard](const auto& one) {
    return heard.until - one.second.since.value_or(heard.until) > kLongestSuccession;
  });
  return found;
}

}  // namespace tallycast::detector
