#include "detect/timeline.hpp"

#include <cmath>

namespace tallycast::detect {
namespace {

constexpr Duration kShortestSlot = std::chrono::milliseconds(1);
constexpr std::int64_t kMostSlotsInWindow = 20;
/// One update from the far future must not push the present out of a ring.
constexpr double kMostSlotsAhead = 32;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

float inverse(double amount) { return amount > 0 ? static_cast<float>(1 / amount) : 0; }

}  // namespace

Rate rate_of(Amount amount, Duration span) {
  return {8.0 * amount.bytes / seconds(span), amount.packets / seconds(span)};
}

Scale::Scale(const Rate& limit, Duration window)
    : per_byte_(inverse(limit.bits_per_s / 8 * seconds(window))),
      per_packet_(inverse(limit.packets_per_s * seconds(window))) {}

Grid::Grid(Duration window)
    : window_(window),
      slots_in_window_(static_cast<int>(std::clamp<std::int64_t>(window / kShortestSlot, 1, kMostSlotsInWindow))),
      slots_per_ns_(slots_in_window_ / static_cast<double>(window.count())) {}

Spread Grid::spread(const AppliedUpdate& update, Time now) const {
  // Positions count from the slot that holds `now`, so that short spans keep their precision on an old clock.
  const double now_in_slots = static_cast<double>(now.time_since_epoch().count()) * slots_per_ns_;
  const double base = std::floor(now_in_slots);
  const auto position = [&](Time time) {
    return now_in_slots - base + static_cast<double>((time - now).count()) * slots_per_ns_;
  };
  const double from = position(std::max(update.begin, update.unseen_from));
  const double to = std::min(position(update.end), kMostSlotsAhead);
  if (from >= to) {
    return {};
  }
  const double whole = 1 / (static_cast<double>((update.end - update.begin).count()) * slots_per_ns_);
  const double first = std::floor(from);
  const double last = std::ceil(to) - 1;
  return {.first = static_cast<std::int64_t>(base + first),
          .last = static_cast<std::int64_t>(base + last),
          .whole = static_cast<float>(whole),
          .in_first = static_cast<float>((std::min(to, first + 1) - from) * whole),
          .in_last = last > first ? static_cast<float>((to - last) * whole) : 0};
}

void Timeline::advance(std::int64_t head) {
  if (head_ != -kNever) {
    for (std::int64_t slot = std::max(head_, head - kSlots) + 1; slot <= head; ++slot) {
      at(slot) = {};
    }
  }
  head_ = head;
}

Peak Timeline::take_peak(int slots_in_window, Scale scale) {
  const std::int64_t from = std::max(touched_first_ - slots_in_window + 1, head_ - kSlots + 1);
  const std::int64_t to = std::min(touched_last_ + slots_in_window - 1, head_);
  Peak peak;
  double bytes = 0;
  double packets = 0;
  for (std::int64_t slot = from; slot <= to; ++slot) {
    const Amount leaving = slot - slots_in_window >= from ? at(slot - slots_in_window) : Amount{};
    bytes += static_cast<double>(at(slot).bytes) - leaving.bytes;
    packets += static_cast<double>(at(slot).packets) - leaving.packets;
    const Amount amount{static_cast<float>(bytes), static_cast<float>(packets)};
    const float share = scale.share(amount);
    if (slot >= touched_first_ && share > peak.share) {
      peak = {share, amount};
    }
  }
  touched_first_ = kNever;
  touched_last_ = -kNever;
  return peak;
}

}  // namespace tallycast::detect
