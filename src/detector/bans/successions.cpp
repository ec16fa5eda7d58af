#include "detector/bans/successions.hpp"

#include <chrono>
#include <ranges>

namespace tallycast::detector {
namespace {

/// A move takes about 2 s, and a few more with far witnesses.
constexpr Duration kLongestSuccession = std::chrono::seconds(15);

}  // namespace

void Successions::configure(const RouterPlaces& places) {
  for (const auto& [name, place] : places) {
    const auto before = places_.find(name);
    if (before != places_.end() && before->second.owner != place.owner) {
      due_[{before->second.owner, place.owner}].reset();
    }
  }
  places_ = places;
}

std::vector<Succession> Successions::under_way(const Heard& heard) {
  for (const RouterPlace& place : std::views::values(places_)) {
    if (place.standby && heard.unheard.contains(place.owner)) {
      due_.try_emplace({*place.standby, place.owner});
    }
  }
  std::vector<Succession> found;
  for (auto& [succession, since] : due_) {
    if (heard.unheard.contains(succession.heir)) {
      since.reset();
    } else {
      since = since.value_or(heard.until);
      found.push_back(succession);
    }
  }
  std::erase_if(due_,
                [&heard](const auto& one) { return one.second && heard.until - *one.second > kLongestSuccession; });
  return found;
}

}  // namespace tallycast::detector
