#include "c/key_news.hpp"

namespace tallycast::c {

void KeyNews::note_flag(Key key, bool is_raised) {
  if (const auto [part, place] = parts_.find(raw(key)); part != nullptr) {
    is_raised ? part->over.add(place) : part->over.remove(place);
    (is_raised ? part->risen : part->fallen).add(place);
    bell_->ring();
  }
}

void KeyNews::note_change(Key key) {
  if (const auto [part, place] = parts_.find(raw(key)); part != nullptr) {
    part->changed.add(place);
    bell_->ring();
  }
}

void KeyNews::take(tallycast_variable* variable, std::span<tallycast_event>& room) {
  parts_.for_each([&](Part& part, std::uint32_t first) {
    const auto tell = [&](tallycast_event_kind kind, std::uint32_t place) {
      if (room.empty()) {
        return false;
      }
      room.front() = {.kind = kind, .key = first + place, .variable = variable};
      room = room.subspan(1);
      return true;
    };
    part.risen.take([&](std::uint32_t place) {
      // Its fall may have been told first, and must be the last word.
      if (!part.over.has(place)) {
        part.fallen.add(place);
      }
      return tell(TALLYCAST_OVER, place);
    });
    part.fallen.take([&](std::uint32_t place) { return part.over.has(place) || tell(TALLYCAST_UNDER, place); });
    part.changed.take([&](std::uint32_t place) { return tell(TALLYCAST_CHANGED, place); });
  });
}

}  // namespace tallycast::c
