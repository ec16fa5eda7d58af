#include "protocol/witness/rest.hpp"

#include <algorithm>

namespace tallycast {
namespace {

/// A node that needs repairs or a detour asks again well within this time. On a busy host, most requests stand alone.
constexpr Duration kCalmAfterRequest = timers::kUnanswered;

}  // namespace

/// A repeated heartbeat cannot be repaired, so a node that loses frames or is deaf to a switch needs numbered ones.
void Rest::on_frame(const Frame& frame, Time now) {
  const Kind kind = frame.kind();
  if (kind == Kind::kRangeRequest || kind == Kind::kRepairRequest || kind == Kind::kDetour) {
    calm_from_ = std::max(calm_from_, now + kCalmAfterRequest);
  } else if (kind == Kind::kRegister) {
    calm_from_ = now + timers::kCalmAfter;
  }
}

void Rest::on_applied(const Update& update, Time now) {
  if (!update.block.empty() || update.header.holding()) {
    calm_from_ = now + timers::kCalmAfter;
  }
}

void Rest::poll(bool is_sound, Time now) {
  if (!is_sound || link_->unheard(now) != 0) {
    calm_from_ = now + timers::kCalmAfter;
  }
  if (now < calm_from_) {
    state_ = State::kBusy;
    return;
  }
  calm_at_.at(index_of(context_->self)) = now;
  state_ = now - std::ranges::min(calm_at_) < timers::kCalmStands ? State::kResting : State::kCalm;
}

Time Rest::next_pulse(Time last, Duration usual, std::size_t third) const {
  if (!rests()) {
    return last + usual;
  }
  const Stamp seen = link_->latest(node_id(Role::kSwitch, 0));
  const Time origin = link_->earliest(seen.epoch, seen.time_us).value_or(Time{}) -
                      std::chrono::microseconds(seen.time_us) + (static_cast<int>(third) * usual);
  const Duration step = static_cast<int>(kWitnesses) * usual;
  const Time soonest = last + usual;
  // The grid may move, but no gap is longer than a step.
  return std::min(soonest + ((((origin - soonest) % step) + step) % step), last + step);
}

}  // namespace tallycast
