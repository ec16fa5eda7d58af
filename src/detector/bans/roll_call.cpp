#include "detector/bans/roll_call.hpp"

#include <algorithm>
#include <iterator>

namespace tallycast::detector {

std::vector<std::uint16_t> RollCall::lacking(bool is_saved) {
  const bool has_restarted =
      std::ranges::any_of(lives_, [this](const auto& it) { return crew_->life_of(it.first) != it.second; });
  if (has_restarted) {
    lives_.clear();
  }
  if (is_saved && lives_.empty() && unheard().empty()) {
    for (const std::uint16_t actor : crew_->actors()) {
      lives_[actor] = crew_->life_of(actor);
    }
    // Only a message from after this moment can name the new serial.
    board_->touch();
    serial_ = board_->serial();
  }
  return unheard();
}

std::vector<std::uint16_t> RollCall::unheard() const {
  std::vector<std::uint16_t> actors;
  std::ranges::remove_copy_if(crew_->actors(), std::back_inserter(actors),
                              [this](std::uint16_t it) { return crew_->has(it, serial_); });
  return actors;
}

}  // namespace tallycast::detector
