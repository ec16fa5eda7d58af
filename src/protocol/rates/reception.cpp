#include "protocol/rates/reception.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/fast/timers.hpp"

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

/// An offset follows the anchors at one part in this many of the time that passes. In one step it would open a gap in
/// the traffic. It ignores a difference as small as their noise, and takes a large one at once: two ingresses that are
/// placed 10 ms apart no longer share a window of the shortest flood.
constexpr int kSlewDivisor = 50;
constexpr Duration kIgnoredDifference = 500us;
constexpr Duration kMostSlewed = 5ms;
/// At each review, so that the loss is that of about the last second.
constexpr double kLossKept = 0.95;
/// A tick that is longer than this can spread the shortest flood that is promised a flag under its limit. Any host has
/// one now and then, so they are reported once they fill this much of the last second.
constexpr Duration kThinningTick = 17ms;
constexpr Duration kOftenThinned = 200ms;

Time end_of(const TickLabel& label, Duration offset) { return Time(microseconds(label.end_us) + offset); }

std::uint64_t bit_of(const TickLabel& label) { return std::uint64_t{1} << (label.frame % kMostSignalFrames); }

bool is_usable(Duration span, Time end, Time now) { return span <= timers::kTooLong && now - end <= timers::kTooOld; }

/// A meter that is short of time first drops the frames with the smaller entries, and then what has waited longest.
bool gives_way(const Signal& signal, const SignalArrival& arrival) {
  const Duration patience = signal.rank == 0 ? 2 * timers::kLateSignal : timers::kLateSignal / 3;
  return arrival.backlogged && arrival.anchored && arrival.now - *arrival.anchored > patience;
}

}  // namespace

void Reception::Cut::note(std::uint8_t rank, float share) {
  of_first = rank == 0 || ranks == 0 ? share : of_first;
  of_last = rank >= std::bit_width(ranks) ? share : of_last;
  ranks |= std::uint64_t{1} << rank;
}

std::span<const Reception::Block> Reception::receive(const Signal& signal, const SignalArrival& arrival,
                                                     const Rate& limit) {
  blocks_.clear();
  ingresses_.resize(std::max<std::size_t>(ingresses_.size(), arrival.publisher + 1));
  Ingress& ingress = ingresses_[arrival.publisher];
  // Only its anchors tell a new run from a recording of an old one.
  const bool is_known = signal.run == ingress.run || arrival.anchored >= arrival.now - timers::kTooOld;
  if (!is_known || signal.rank >= kMostSignalFrames || gives_way(signal, arrival)) {
    return {};
  }
  const bool is_newest = signal.run != ingress.run || signal.tick.number > ingress.newest;
  const std::uint64_t skipped = is_newest ? advance(ingress, signal, arrival) : 0;
  // The heads are placed first, because the tick that comes later is the one that is clipped.
  for (const TickHead& head : signal.variable == variable_ ? std::span(signal.heads) : std::span<const TickHead>{}) {
    Tick* const known = is_newest && head.tick.number == ingress.newest ? nullptr : find(ingress, head.tick);
    take(known != nullptr ? *known : place(ingress, head.tick), &Tick::heads, head.tick, head.block, arrival);
  }
  Tick* const known = is_newest && signal.heads.empty() ? nullptr : find(ingress, signal.tick);
  Tick& tick = known != nullptr ? *known : place(ingress, signal.tick);
  lost_ -= !is_newest && tick.blocks == 0 && tick.begin < tick.end ? 1 : 0;
  if (signal.variable != variable_) {
    tick.blocks |= bit_of(signal.tick);
    return {};
  }
  take(tick, &Tick::blocks, signal.tick, signal.block, arrival);
  if (signal.tick.number == ingress.newest) {
    const double share = share_of({signal.cut_bits.value(), signal.cut_packets.value()}, limit);
    ingress.cut.note(signal.rank, std::max(signal.cut_share.value(), static_cast<float>(share)));
    if ((signal.totals != Counts{} || skipped > kTicksRepeated) && (is_newest || !blocks_.empty())) {
      note_delay(ingress, signal.tick, skipped, arrival.now);
    }
  }
  return blocks_;
}

std::uint64_t Reception::advance(Ingress& ingress, const Signal& signal, const SignalArrival& arrival) {
  const Time placed = end_of(signal.tick, ingress.offset);
  const Duration difference = arrival.anchored.value_or(std::min(placed, arrival.now)) - placed;
  if (signal.run != ingress.run || std::chrono::abs(difference) > kMostSlewed) {
    ingress.offset += difference;
  } else if (std::chrono::abs(difference) > kIgnoredDifference) {
    const Duration step = std::max(placed - ingress.latest_end, Duration{}) / kSlewDivisor;
    ingress.offset += std::clamp(difference, -step, step);
  }
  // The bound keeps the length of the gap from overflowing.
  constexpr std::uint64_t kMostSkipped = 100'000;
  const std::uint64_t skipped =
      signal.run == ingress.run ? std::min(signal.tick.number - ingress.newest - 1, kMostSkipped) : 0;
  // A silence is a gap, and says nothing of how lossy the links are.
  const auto lost = static_cast<double>(arrival.now - ingress.heard <= timers::kFastSilence ? skipped : 0);
  expected_ += lost + 1;
  lost_ += lost;
  ingress.run = signal.run;
  ingress.newest = signal.tick.number;
  ingress.heard = arrival.now;
  ingress.worst_cut = std::max(ingress.worst_cut, std::exchange(ingress.cut, {}).share());
  return skipped;
}

Reception::Tick* Reception::find(Ingress& ingress, const TickLabel& label) {
  for (std::size_t back = 1; back <= std::min(ingress.count, kTicksKept); ++back) {
    Tick& tick = ingress.ticks[(ingress.count - back) % kTicksKept];
    if (tick.run == ingress.run && tick.number == static_cast<std::uint32_t>(label.number)) {
      return &tick;
    }
  }
  return nullptr;
}

/// No two ticks of one replica overlap, whatever their order or run. An overlap of 2.3 ms would flag 0.9 of the limit.
Reception::Tick& Reception::place(Ingress& ingress, const TickLabel& label) {
  Tick& slot = ingress.ticks[ingress.count++ % kTicksKept];
  ingress.forgotten_end = ingress.count > kTicksKept ? std::max(ingress.forgotten_end, slot.end) : kLongAgo;
  Time end = end_of(label, ingress.offset);
  Time begin = std::max(end - microseconds(label.span_us), ingress.forgotten_end);
  if (end > ingress.latest_end) {
    begin = std::max(begin, std::exchange(ingress.latest_end, end));
  } else {
    for (const Tick& other : ingress.ticks) {
      if (other.begin < other.end && other.begin <= begin) {
        begin = std::max(begin, other.end);
      } else if (other.begin < other.end) {
        end = std::min(end, other.begin);
      }
    }
  }
  return slot = {ingress.run, static_cast<std::uint32_t>(label.number), begin, end};
}

void Reception::take(Tick& tick, std::uint64_t Tick::* seen, const TickLabel& label, Bytes block,
                     const SignalArrival& arrival) {
  const bool is_new = (std::exchange(tick.*seen, tick.*seen | bit_of(label)) & bit_of(label)) == 0;
  const Duration span = microseconds(label.span_us);
  if (is_new && is_usable(span, tick.end, arrival.now) && tick.begin < tick.end) {
    const bool stalled = span - cluster_->tuning.tick > timers::kLateSignal;
    if (stalled) {
      ingresses_[arrival.publisher].stalled_at = arrival.now;
    }
    const bool alone = stalled && most_run_on(arrival.now);
    blocks_.push_back({{tick.begin, tick.end, span, label.sampling, arrival.publisher, alone}, block});
  }
}

bool Reception::most_run_on(Time now) const {
  std::size_t stalled = 0;
  std::size_t running = 0;
  for (const Ingress& ingress : ingresses_) {
    if (now - ingress.stalled_at <= timers::kLatenessShown) {
      ++stalled;
    } else if (now - ingress.heard <= timers::kLateSignal) {
      ++running;
    }
  }
  return running >= stalled;
}

void Reception::note_delay(Ingress& ingress, const TickLabel& label, std::uint64_t skipped, Time now) {
  const Duration usual = cluster_->tuning.tick;
  const Duration span = microseconds(label.span_us);
  // The heads that are repeated bridge a short gap.
  const Duration gap = skipped > kTicksRepeated ? usual * static_cast<std::int64_t>(skipped) : Duration{};
  const Time end = end_of(label, ingress.offset);
  if (!is_usable(span, end, now)) {
    ingress.unseen.note(span, now);
    return;
  }
  if (const Duration delay = now - end + span - usual + gap; delay > timers::kLateSignal) {
    ingress.late.note(delay, now);
  }
  if (span > kThinningTick) {
    ingress.thinned += span;
    if (span - usual > timers::kLateSignal || ingress.thinned > kOftenThinned) {
      ingress.stretched.note(span, now);
    }
  }
}

Reception::Review Reception::review(Time now) {
  began_ = began_.value_or(now);
  ingresses_.resize(std::max(ingresses_.size(), cluster_->replicas.size()));
  Review review;
  SignalHealth& health = review.health;
  Time current_to = kNever;
  const auto replicas = static_cast<std::uint16_t>(cluster_->replicas.size());
  for (std::uint16_t index = 0; index < replicas; ++index) {
    Ingress& ingress = ingresses_[index];
    ingress.thinned = std::chrono::duration_cast<Duration>(ingress.thinned * kLossKept);
    const float cut = std::max(std::exchange(ingress.worst_cut, 0), ingress.cut.share());
    if (now - ingress.heard <= timers::kFastSilence) {
      review.shortfall += cut;
      // While its tick is overdue, nothing says that a flood through it has ended.
      current_to = std::min({current_to, std::max(ingress.latest_end, now - timers::kTooOld), now});
      const Duration delay = ingress.late.worst(now);
      const Duration tick = ingress.stretched.worst(now);
      health.delay = std::max(health.delay, delay);
      health.longest_tick = std::max(health.longest_tick, tick);
      if (ingress.unseen.worst(now) > Duration{}) {
        health.silent.add(index);
      } else if (delay + tick > Duration{}) {
        health.late.add(index);
      }
    } else if (!cluster_->replicas[index].retired && now - *began_ > timers::kFastSilence) {
      health.silent.add(index);
    }
  }
  review.current_to = current_to == kNever ? std::nullopt : std::optional(current_to);
  health.loss = expected_ >= 1 ? std::clamp(lost_ / expected_, 0.0, 1.0) : 0;
  expected_ *= kLossKept;
  lost_ = std::max(lost_ * kLossKept, 0.0);
  return review;
}

}  // namespace tallycast::rates
