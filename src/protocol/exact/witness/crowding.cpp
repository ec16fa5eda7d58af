#include "protocol/exact/witness/crowding.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/timers.hpp"

namespace tallycast {

void Crowding::on_frame(NodeId from, const Frame& frame, Time now) {
  if (role_of(from) != Role::kSwitch || frame.kind() != Kind::kUpdate) {
    return;
  }
  const Stamp stamp = frame.stamp();
  Way& way = ways_.at(index_of(from));
  if (stamp.epoch != way.epoch) {
    way = {.epoch = stamp.epoch};
  }
  if (std::exchange(gaps_, context_->metrics.sequence_gaps) != context_->metrics.sequence_gaps) {
    way.brink.on_loss(now);
  }
  // Welcomes wait in the same queue, so the link's reading of the switch's clock would hide it.
  way.brink.on_passed(now.time_since_epoch() - std::chrono::microseconds(stamp.time_us), now);
}

/// It lasts until every block has had a digest.
bool Crowding::is_here(Time now) const {
  return std::ranges::any_of(ways_, [now](const Way& way) { return now - way.brink.neared_at() < Tuning{}.tick; });
}

bool Crowding::hinders_saving(Time now) const {
  std::size_t heard = 1;
  std::size_t crowded = is_here(now) ? 1 : 0;
  for (const Report& report : reports_) {
    if (now - report.at < timers::kUnanswered) {
      ++heard;
      crowded += report.is_crowded ? 1 : 0;
    }
  }
  return crowded > 0 && heard - crowded < 2;
}

}  // namespace tallycast
