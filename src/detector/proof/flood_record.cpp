#include "detector/proof/flood_record.hpp"

#include <algorithm>

namespace tallycast::act {

using ingest::Sample;

void Trace::start_with(std::span<const Sample> packets) {
  packets_.assign(packets.begin(), packets.end());
  std::erase_if(waiting_, [&](const Sample& packet) { return packet.time <= packets.back().time; });
}

void Trace::forget_before(Time time) {
  packets_.erase(packets_.begin(), std::ranges::lower_bound(packets_, time, {}, &Sample::time));
}

void Trace::extend_to(Time time) {
  std::ranges::stable_sort(waiting_, {}, &Sample::time);
  const auto later = std::ranges::upper_bound(waiting_, time, {}, &Sample::time);
  const auto added = packets_.insert(packets_.end(), waiting_.begin(), later);
  std::ranges::inplace_merge(packets_, added, {}, &Sample::time);
  waiting_.erase(waiting_.begin(), later);
}

void Trace::make_room(std::size_t room, Time oldest, const detect::Rate& limit) {
  std::erase_if(waiting_, [oldest](const Sample& packet) { return packet.time < oldest; });
  thin(waiting_, room, limit);
  thin(packets_, room, limit);
}

detect::Alert VictimRecord::applied_to(detect::Alert alert) const {
  alert.started = began;
  alert.rate = rate;
  alert.peak = peak;
  alert.ingresses = ingresses.shares();
  return alert;
}

}  // namespace tallycast::act
