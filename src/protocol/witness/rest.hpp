// Whether a shard has nothing to save or mend, so that its nodes may do less.
#pragma once

#include <array>

#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// A witness is calm once it has seen neither counts nor trouble for a while, and rests while all three are. Any fault
/// ends the rest, so none is handled at its pace. No promise but the idle cost depends on who rests.
class Rest {
 public:
  /// Both must outlive it.
  Rest(const Context& context, const SwitchLink& link, Time now)
      : context_(&context), link_(&link), calm_from_(now + timers::kCalmAfter) {}

  /// Shows it every admitted frame.
  void on_frame(const Frame& frame, Time now);
  void on_applied(const Update& update, Time now);
  void on_word(std::size_t witness, bool is_calm, Time now) { calm_at_.at(witness) = is_calm ? now : kLongAgo; }
  /// A witness is sound if its word counts and its disk keeps up.
  void poll(bool is_sound, Time now);

  [[nodiscard]] bool is_calm() const { return state_ != State::kBusy; }
  [[nodiscard]] bool rests() const { return state_ == State::kResting; }
  /// When a vector that was last sent at `last` is due again. At rest, that is on a grid that all witnesses share,
  /// `third` thirds of a step late.
  [[nodiscard]] Time next_pulse(Time last, Duration usual, std::size_t third) const;

 private:
  enum class State : std::uint8_t { kBusy, kCalm, kResting };

  const Context* context_;
  const SwitchLink* link_;
  State state_ = State::kBusy;
  Time calm_from_;
  /// When each witness last called itself calm.
  std::array<Time, kWitnesses> calm_at_{kLongAgo, kLongAgo, kLongAgo};
};

}  // namespace tallycast
