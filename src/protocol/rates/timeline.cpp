#include "protocol/rates/timeline.hpp"

namespace tallycast::rates {
namespace {

constexpr Duration kShortestSlot = std::chrono::milliseconds(1);
constexpr std::int64_t kMostSlotsInWindow = 20;
/// One tick from the far future must not push the present out of a ring.
constexpr int kMostSlotsAhead = 32;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

float inverse(double amount) { return amount > 0 ? static_cast<float>(1 / amount) : 0; }

}  // namespace

Rate rate_of(Amount amount, Duration span) {
  return {static_cast<float>(8.0 * amount.bytes / seconds(span)), static_cast<float>(amount.packets / seconds(span))};
}

Scale::Scale(const RateLimit& limit)
    : per_byte_(inverse(limit.rate.bits_per_s / 8 * seconds(limit.window))),
      per_packet_(inverse(limit.rate.packets_per_s * seconds(limit.window))) {}

Grid::Grid(Duration window)
    : window_(window),
      slots_in_window_(static_cast<int>(std::clamp<std::int64_t>(window / kShortestSlot, 1, kMostSlotsInWindow))),
      slots_per_ns_(slots_in_window_ / static_cast<double>(window.count())),
      most_ahead_(slot() * kMostSlotsAhead) {}

void Grid::spread(const Piece& piece, Time now, Spread& out) const {
  // Positions count slots from a pair some way before the span's end, so that they are positive and precise.
  const Time end = believed_end(piece, now);
  const double end_in_slots = static_cast<double>(end.time_since_epoch().count()) * slots_per_ns_;
  const std::int64_t origin = static_cast<std::int64_t>(end_in_slots / 2) - kPairsInRing + 2;
  const double to = end_in_slots - 2 * static_cast<double>(origin);
  const Duration seen = end - piece.begin;
  if (seen <= Duration::zero()) {
    out.last = out.first - 1;
    return;
  }
  const double from = std::max(to - static_cast<double>(seen.count()) * slots_per_ns_, 0.0);
  const auto first = static_cast<std::int64_t>(from / 2);
  const auto last = static_cast<std::int64_t>(to / 2);
  const auto start = static_cast<float>(from - (2 * static_cast<double>(first)));
  const auto span = static_cast<double>(piece.span.count()) * slots_per_ns_;
  const auto per_slot = static_cast<float>(1 / span);
  const auto most = static_cast<float>(std::min(static_cast<double>(seen.count()) * slots_per_ns_, to) / span);
  // Weights are steps in the share that has passed, so they add up to the whole however short the span is.
  const auto passed_by = [&](SlotPair slots) {
    const SlotPair share = (slots - start) * per_slot;
    const SlotPair capped = share < most ? share : most;
    return capped > 0 ? capped : 0;
  };
  const auto weigh = [&](std::int64_t pair) {
    const SlotPair slots = SlotPair{0, 0, 1, 1} + static_cast<float>(2 * pair);
    out.weights[pair] = passed_by(slots + 1) - passed_by(slots);
  };
  for (std::int64_t pair = 0; pair < kPairsInTick; ++pair) {
    weigh(pair);
  }
  for (std::int64_t pair = kPairsInTick; pair <= last - first; ++pair) {
    weigh(pair);
  }
  out.first = origin + first;
  out.last = origin + last;
}

Amount Timeline::in_slot(std::int64_t slot) {
  const SlotPair& pair = at(slot >> 1);
  return {pair[2 * (slot & 1)], pair[2 * (slot & 1) + 1]};
}

void Timeline::advance(std::int64_t head) {
  if (head_ != -kNever) {
    for (std::int64_t pair = std::max(head_, head - kPairsInRing) + 1; pair <= head; ++pair) {
      at(pair) = SlotPair{};
    }
  }
  head_ = head;
}

Peak Timeline::take_peak(int slots_in_window, Scale scale) {
  Peak peak;
  if (touched_first_ == kNever) {
    return peak;
  }
  const std::int64_t from = std::max((2 * touched_first_) - slots_in_window + 1, (2 * head_) + 2 - kSlots);
  const std::int64_t to = std::min((2 * touched_last_) + slots_in_window, (2 * head_) + 1);
  // Each window is the difference of two running sums, which are in double precision so that it stays exact.
  using Sums = double __attribute__((vector_size(16)));
  std::array<Sums, kSlots + kMostSlotsInWindow> sums;  // NOLINT(*-member-init): only what is written is read.
  std::fill_n(sums.begin(), kMostSlotsInWindow, Sums{});
  Sums* sum = &sums[kMostSlotsInWindow - 1];
  for (std::int64_t slot = from; slot <= to; ++slot, ++sum) {
    const Amount entering = in_slot(slot);
    sum[1] = sum[0] + Sums{entering.bytes, entering.packets};
    if (slot >= 2 * touched_first_) {
      const Sums window = sum[1] - sum[1 - slots_in_window];
      const Amount amount{static_cast<float>(window[0]), static_cast<float>(window[1])};
      peak.amount = {std::max(peak.amount.bytes, amount.bytes), std::max(peak.amount.packets, amount.packets)};
      if (const float share = scale.share(amount); share >= peak.share) {
        peak.share = share;
        peak.slot = slot;
      }
    }
  }
  touched_first_ = kNever;
  touched_last_ = -kNever;
  return peak;
}

}  // namespace tallycast::rates
