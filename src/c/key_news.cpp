#include "c/key_news.hpp"

namespace tallycast::c {

void KeyNews::note_flag(Key key, bool is_raised) {
  if (raw(key) < keys_) {
    is_raised ? over_.add(raw(key)) : over_.remove(raw(key));
    (is_raised ? risen_ : fallen_).add(raw(key));
    bell_->ring();
  }
}

void KeyNews::note_change(Key key) {
  changed_.add(raw(key));
  bell_->ring();
}

void KeyNews::take(tallycast_variable* variable, std::span<tallycast_event>& room) {
  const auto tell = [&](tallycast_event_kind kind, std::uint32_t key) {
    if (room.empty()) {
      return false;
    }
    room.front() = {.kind = kind, .key = key, .variable = variable};
    room = room.subspan(1);
    return true;
  };
  risen_.take([&](std::uint32_t key) {
    // Its fall may have been told first, and must be the last word.
    if (!over_.has(key)) {
      fallen_.add(key);
    }
    return tell(TALLYCAST_OVER, key);
  });
  fallen_.take([&](std::uint32_t key) { return over_.has(key) || tell(TALLYCAST_UNDER, key); });
  changed_.take([&](std::uint32_t key) { return tell(TALLYCAST_CHANGED, key); });
}

}  // namespace tallycast::c
