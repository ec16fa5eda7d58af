// What a C program has yet to be told of one variable's keys.
#pragma once

#include <span>

#include "c/bell.hpp"
#include "c/key_bits.hpp"
#include "tallycast/tallycast.h"

namespace tallycast::c {

/// Noting takes no lock and no memory, so a program that is slow to take its events holds up no thread.
class KeyNews {
 public:
  /// The bell must outlive it.
  KeyNews(std::uint32_t keys, Bell& bell)
      : keys_(keys), over_(keys), bell_(&bell), risen_(keys), fallen_(keys), changed_(keys) {}

  [[nodiscard]] bool is_over(std::uint32_t key) const { return key < keys_ && over_.has(key); }
  void note_flag(Key key, bool is_raised);
  void note_change(Key key);
  /// Writes events of `variable` to the front of `room`, and takes those places off it. For one thread at a time.
  void take(tallycast_variable* variable, std::span<tallycast_event>& room);

 private:
  std::uint32_t keys_;
  KeyBits over_;
  Bell* bell_;
  WaitingKeys risen_;
  WaitingKeys fallen_;
  WaitingKeys changed_;
};

}  // namespace tallycast::c
