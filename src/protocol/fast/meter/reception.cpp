#include "protocol/fast/meter/reception.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/rates/amount.hpp"

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

/// At each review, so that the loss is that of about the last second.
constexpr double kLossKept = 0.95;
/// An ingress is lossy once it has lost this many standard deviations more than the others would have it lose.
constexpr double kChanceOfLoss = 5;
/// A third of what the weakest flood that is promised a flag can spare in a window.
constexpr Duration kHarmlessBurst = 1ms;
/// Two ticks of one ingress may overlap by this much. An overlap of 2.3 ms would flag 0.9 of the limit.
constexpr Duration kMostOverlap = 1500us;
/// No clock that is of any use is this far ahead, and such a slice would push the present out of the cells.
constexpr Duration kMostAhead = 300ms;
/// A window loses up to one interval at each end, and the weakest flood that is promised a flag can spare two of these.
constexpr Duration kHarmlessInterval = 1300us;
/// That flood is over its limit only after 22 ms, so a tick that is longer than this can take its flag past 50 ms.
constexpr Duration kLateTick = 25ms;
/// A tick, or a pause of the meter, that is longer than this leaves traffic unseen.
constexpr Duration kLongestSeen = timers::kTooOld - timers::kRound;
/// It keeps the length of a gap from overflowing.
constexpr std::uint64_t kMostSkipped = 100'000;
constexpr std::uint64_t kLatestUs = std::uint64_t{1} << 52U;

bool is_beyond_chance(double lost, double usual) { return lost > usual + (kChanceOfLoss * (std::sqrt(usual) + 1)); }

/// How long the limit takes to bring as much as this share of it brings in `span`. No sum of these can overflow.
Duration time_at_limit(double share, Duration span) {
  return std::chrono::duration_cast<Duration>(std::min<std::chrono::duration<double>>(span * share, 1h));
}

Time common_end(const Signal& signal) { return Time(microseconds(std::min(signal.clock.end.time_us, kLatestUs))); }

Time common_begin(const Signal& signal) { return common_end(signal) - microseconds(signal.tick.span_us); }

Time own_end(const Signal& signal, const SignalArrival& arrival) { return common_end(signal) - arrival.common.offset; }

/// How long ago the slice's last bin ended.
Duration age_of(const Slice& slice, const SignalArrival& arrival) {
  const auto end_bin = static_cast<std::int64_t>(std::min(slice.first_bin, kLatestUs / 5000) + kBinsInSlice);
  return arrival.now + arrival.common.offset - Time(kBin * end_bin);
}

/// A meter that is short of time drops what has waited longest. All frames of a signal have the same patience, since
/// most floods of a carpet are in the later ones. One from another region is old for its path, or for being sent again.
bool gives_way(const Signal& signal, const SignalArrival& arrival, bool is_far) {
  return arrival.backlogged &&
         (is_far ? arrival.waited : arrival.now - own_end(signal, arrival)) > 2 * timers::kLateSignal;
}

void allow_for_error(Piece& piece, Duration error) {
  if (Slice& slice = piece.slice; slice.interval_bins > 0) {
    const std::int64_t bins = in_whole_bins(error) / kBin;
    slice.first_bin += bins;
    slice.interval_bins =
        static_cast<std::uint16_t>(std::min<std::int64_t>(slice.interval_bins + (2 * bins), UINT16_MAX));
  } else {
    piece.misdated = error;
  }
}

}  // namespace

bool is_usable(Duration age, Duration error, Duration path) {
  return age + error <= timers::too_old_after(path) && age >= -kMostAhead;
}

void Reception::Cut::note(std::uint8_t rank, float share) {
  of_first = rank == 0 || ranks == 0 ? share : of_first;
  of_last = rank >= last ? share : of_last;
  last = std::max(last, rank);
  ++ranks;
}

std::span<const Piece> Reception::receive(const Signal& signal, const SignalArrival& arrival, const Rate& limit) {
  pieces_.clear();
  ingresses_.resize(std::max<std::size_t>(ingresses_.size(), arrival.publisher + 1));
  Ingress& ingress = ingresses_[arrival.publisher];
  // Only its date tells a new run from a recording of an old one.
  const Duration age = arrival.now - own_end(signal, arrival);
  if (!is_usable(age, {}, path_of(arrival.publisher)) || signal.clock.basis == ClockBasis::kNone ||
      signal.tick.frame >= kMostSignalFrames ||
      gives_way(signal, arrival, map_.home_of(arrival.publisher) != map_.own())) {
    return {};
  }
  const std::uint64_t number = signal.tick.number;
  if ((signal.run != ingress.run || number > ingress.newest) && !advance(ingress, signal, arrival)) {
    return {};
  }
  // A replica that turns to this meter sends its last signals all at once, and they may overtake each other.
  if (number + kTicksKept > ingress.newest && common_begin(signal) >= ingress.earlier_from) {
    ingress.first = std::min(ingress.first, number);
  }
  if (number < ingress.first) {
    return {};
  }
  const bool is_own = signal.variable == variable_;
  Tick& tick = ingress.ticks[number % kTicksKept];
  const bool is_new = !tick.frames[signal.tick.frame];
  if (is_own) {
    note_dating(ingress, signal, arrival.now);
  }
  for (const TickHead& head : is_own ? std::span(signal.heads) : std::span<const TickHead>{}) {
    const std::size_t before = pieces_.size();
    take(ingress, &Tick::heads, head.tick, head.slices, arrival);
    if (const float cut = head.cut_share.value(); cut > 0 && head.tick.number < number && pieces_.size() > before) {
      recent_.beyond_heads += time_at_limit(cut, microseconds(head.tick.span_us));
    }
  }
  const std::size_t repeated = pieces_.size();
  take(ingress, &Tick::frames, signal.tick, is_own ? std::span(signal.slices) : std::span<const Slice>{}, arrival);
  if (is_new && signal.rank == 0 && (is_own || ++tick.others >= signal.variables) &&
      !std::exchange(tick.is_heard, true)) {
    hear(ingress, number, arrival.now);
  }
  if (is_own && is_new && number == ingress.newest) {
    const double share = share_of({signal.cut_bits.value(), signal.cut_packets.value()}, limit);
    ingress.cut.note(signal.rank, std::max(signal.cut_share.value(), static_cast<float>(share)));
  }
  ingress.delay = age - arrival.waited;
  if (is_own && is_new && (signal.totals != Counts{} || !pieces_.empty())) {
    note_delay(ingress, signal, arrival, repeated);
  }
  for (Piece& piece : pieces_) {
    piece.end = arrival.now - std::max({age, age_of(piece.slice, arrival), Duration{}});
  }
  note_clock(ingress, signal, arrival);
  note_region(signal, arrival);
  return pieces_;
}

std::optional<Piece> Reception::receive(const SumsLabel& label, const SignalArrival& arrival, bool is_apart) {
  const Heading& heading = label.heading;
  Piece piece{.slice = {.first_bin = heading.first_bin, .interval_bins = heading.interval_bins},
              .sampling = heading.sampling,
              .largest_sample = heading.largest_sample,
              .is_sum = !label.is_whole,
              .heading = heading};
  const Duration age = age_of(piece.slice, arrival);
  const Duration error = std::max<Duration>(microseconds(label.error_us), is_apart ? kErrorApart : Duration{});
  if (!is_usable(age, arrival.common.error + error, map_.reach())) {
    return std::nullopt;
  }
  piece.end = arrival.now - std::max(age, Duration{});
  worst_clock_error_ = std::max(worst_clock_error_, error);
  const bool is_small = heading.clock_class == ClockClass::kUnsure && !is_apart;
  allow_for_clock(piece, is_small ? std::min(error, kGeneralClockError) : error);
  // That is for each record of a signal to prove.
  piece.misdated = label.is_whole ? Duration{} : piece.misdated;
  return piece;
}

void Reception::note_region(const Signal& signal, const SignalArrival& arrival) {
  const RegionId home = map_.home_of(arrival.publisher);
  for (Piece& piece : map_.size() > 1 ? std::span(pieces_) : std::span<Piece>{}) {
    piece.heading.region += signal.region;
    piece.region_share = map_.share_of(home);
  }
}

void Reception::note_dating(Ingress& ingress, const Signal& signal, Time now) {
  if (signal.interval() > kHarmlessInterval) {
    ingress.interval.note(signal.interval(), now);
  }
  if (signal.has_untimed()) {
    ingress.doubt(&Ingress::untimed, kBin, now);
  }
  if (signal.has_lapsed()) {
    ingress.lapsed.note(kBin, now);
  }
  if (signal.omits()) {
    ingress.doubt(&Ingress::unseen, timers::kTooOld, now);
  }
}

Duration Reception::keepers_apart(Ingress& ingress, const Signal& signal, const SignalArrival& arrival) {
  step_between_keepers_ = arrival.now < step_known_until_ ? step_between_keepers_ : Duration{};
  const auto note = [&](std::uint16_t from, std::uint16_t to, Duration step) {
    if (step > kMostClockError) {
      step_between_keepers_ = std::max(step_between_keepers_, step);
      step_known_until_ = arrival.now + timers::kFastSilence;
      level_keepers_ = {to, to};
    } else if (from == level_keepers_[0]) {
      level_keepers_[1] = to;
    }
  };
  const std::uint16_t keeper = signal.clock.keeper;
  if (const std::uint16_t last = std::exchange(ingress.keeper, keeper).value_or(keeper); last != keeper) {
    note(last, keeper, microseconds(signal.clock.error_us));
  }
  const CommonTime before = std::exchange(own_time_, arrival.common);
  if (before.basis != ClockBasis::kNone && before.era == own_time_.era && before.keeper != own_time_.keeper) {
    note(before.keeper, own_time_.keeper, std::chrono::abs(own_time_.offset - before.offset));
  }
  const bool are_level = std::ranges::is_permutation(level_keepers_, std::array{keeper, own_time_.keeper});
  return !are_level && keeper != own_time_.keeper ? step_between_keepers_ : Duration{};
}

void Reception::note_clock(Ingress& ingress, const Signal& signal, const SignalArrival& arrival) {
  ingress.agreed = signal.clock.keeper == arrival.common.keeper ? arrival.now : std::min(ingress.agreed, arrival.now);
  const auto parted = std::chrono::duration_cast<Duration>((arrival.now - ingress.agreed) * kMostDrift);
  const Duration apart = keepers_apart(ingress, signal, arrival);
  const Duration own =
      std::min(std::max<Duration>(microseconds(signal.clock.error_us), apart) + parted, timers::kTooOld);
  // The heads that it repeats were dated by the clock as it was.
  const Duration error = std::max(own, ingress.clock_error);
  ingress.clock_error = signal.tick.number == ingress.newest ? own : ingress.clock_error;
  worst_clock_error_ = std::max(worst_clock_error_, error);
  for (Piece& piece : pieces_) {
    // A head's class is its own, and its signal may have a surer clock by now.
    const Duration least = piece.heading.clock_class == ClockClass::kLost ? kGeneralClockError : kMostClockError;
    piece.error_us = static_cast<std::uint32_t>(std::max(error, least + 1us) / 1us);
    if (const Duration misdated = allow_for_clock(piece, error); misdated > Duration{}) {
      ingress.misdated.note(misdated, arrival.now);
    }
  }
}

Duration Reception::allow_for_clock(Piece& piece, Duration error) {
  const Duration worst = error > kMostClockError ? worst_clock_error_ : Duration{};
  allow_for_error(piece, worst);
  piece.is_general = piece.slice.interval_bins == 0 && general_error_.cover(piece.end, error, worst_clock_error_);
  piece.misdated = piece.is_general ? GeneralError::kError : piece.misdated;
  return std::max(worst, piece.misdated);
}

/// No time of one ingress counts twice, whether its clock steps back or two runs of it go on side by side.
bool Reception::advance(Ingress& ingress, const Signal& signal, const SignalArrival& arrival) {
  const std::uint64_t number = signal.tick.number;
  const Time begin = common_begin(signal);
  const bool overlaps = begin < (signal.run == ingress.run ? ingress.shut_to : ingress.counted_to) - kMostOverlap;
  // What passed at the beginning of a very long tick is too old to be in its signal.
  if (overlaps || microseconds(signal.tick.span_us) > kLongestSeen) {
    ingress.doubt(&Ingress::gap, std::max<Duration>(microseconds(signal.tick.span_us), kBin), arrival.now);
  }
  if (signal.run != ingress.run) {
    if (overlaps) {
      return false;
    }
    // A longer absence has been reported as a silence.
    if (const Duration away = begin - ingress.counted_to; away > kBin && away <= timers::kLatenessShown) {
      ingress.doubt(&Ingress::gap, away, arrival.now);
    }
    ingress.run = signal.run;
    // The heads that it repeats may be of another run's time, or of another era.
    ingress.first = number;
    ingress.earlier_from = ingress.counted_to;
    ingress.newest = ingress.newest_heard = number - 1;
    ingress.ticks = {};
  }
  for (std::uint64_t passed = 0; passed < std::min<std::uint64_t>(number - ingress.newest, kTicksKept); ++passed) {
    ingress.ticks[(number - passed) % kTicksKept] = {};
  }
  ingress.newest = number;
  ingress.first = std::max(ingress.first, overlaps ? number + 1 : number - std::min(number, kTicksKept - 1));
  ingress.earlier_from = overlaps ? kNever : ingress.earlier_from;
  if (!overlaps) {
    ingress.counted_to = std::max(ingress.counted_to, common_end(signal));
    ingress.shut_to = std::max(ingress.shut_to, common_end(signal) - open_part(microseconds(signal.clock.error_us)));
  }
  ingress.latest_end = own_end(signal, arrival);
  ingress.is_on_detour = signal.tick.detour != 0;
  ingress.worst_cut = std::max(ingress.worst_cut, std::exchange(ingress.cut, {}).share());
  return !overlaps;
}

/// A tick whose first frame is lost is lost, since that has its largest records.
void Reception::hear(Ingress& ingress, std::uint64_t number, Time now) {
  if (number < ingress.newest_heard) {
    ingress.lost -= 1;
    recent_.lost -= 1;
    return;
  }
  const std::uint64_t skipped = std::min(number - std::exchange(ingress.newest_heard, number) - 1, kMostSkipped);
  // The heads that are repeated bridge a short gap.
  if (skipped > kTicksRepeated) {
    ingress.doubt(&Ingress::gap, cluster_->tuning.tick * static_cast<std::int64_t>(skipped - kTicksRepeated), now);
  }
  // A silence says nothing of how lossy the links are.
  const bool was_silent = now - std::exchange(ingress.heard, now) > timers::kFastSilence;
  const auto lost = static_cast<double>(was_silent ? 0 : skipped);
  ingress.doubted_to = was_silent && now - ingress.doubted_to <= timers::kFastSilence ? now : ingress.doubted_to;
  ingress.expected += lost + 1;
  ingress.lost += lost;
  recent_.expected += lost + 1;
  recent_.lost += lost;
}

void Reception::take(Ingress& ingress, Frames Tick::* seen, const TickLabel& label, std::span<const Slice> slices,
                     const SignalArrival& arrival) {
  if (label.number < ingress.first || label.number > ingress.newest || label.frame >= kMostSignalFrames) {
    return;
  }
  Frames& frames = ingress.ticks[label.number % kTicksKept].*seen;
  const bool is_new = !frames[label.frame];
  frames[label.frame] = true;
  for (const Slice& slice : is_new ? slices : std::span<const Slice>{}) {
    const Duration age = age_of(slice, arrival);
    if (is_usable(age, arrival.common.error, path_of(arrival.publisher))) {
      const std::uint32_t sampling = slice.is_unsampled ? 1 : std::max(label.sampling, 1U);
      pieces_.push_back({.slice = slice,
                         .sampling = sampling,
                         .largest_sample = label.largest_sample,
                         .heading = {.region = label.detour,
                                     .first_bin = slice.first_bin,
                                     .interval_bins = slice.interval_bins,
                                     .sampling = sampling,
                                     .largest_sample = sampling > 1 ? label.largest_sample : std::uint16_t{0},
                                     .clock_class = std::min(label.clock_class, ClockClass::kLost)}});
    } else if (slice.size() > 0) {
      ingress.doubt(&Ingress::unseen, std::chrono::abs(age), arrival.now);
    }
  }
}

void Reception::note_delay(Ingress& ingress, const Signal& signal, const SignalArrival& arrival,
                           std::size_t repeated) const {
  const Duration span = microseconds(signal.tick.span_us);
  Duration delay = arrival.now - own_end(signal, arrival) + span - cluster_->tuning.tick;
  const auto include = [&](const Piece& piece) { delay = std::max(delay, age_of(piece.slice, arrival)); };
  std::ranges::for_each(std::span(pieces_).subspan(repeated), include);
  // The heads of lost ticks are late, but are no skew. A meter that drops frames would wake every key for them.
  ingress.delay = delay - arrival.waited;
  std::ranges::for_each(std::span(pieces_).first(repeated), include);
  delay -= map_[map_.home_of(arrival.publisher)].path;
  if (delay > timers::kLateSignal || span > kLateTick) {
    ingress.late.note(std::max(delay, kBin), arrival.now);
  }
}

void Reception::forget_times() {
  for (Ingress& ingress : ingresses_) {
    ingress.run = 0;
    ingress.counted_to = ingress.shut_to = kLongAgo;
  }
}

void Reception::add_troubles(const Ingress& ingress, std::uint16_t index, SignalHealth& health, Time now) {
  const Duration delay = ingress.late.worst(now);
  const Duration gap = ingress.gap.worst(now);
  const bool is_unseen = ingress.unseen.worst(now) > Duration{};
  if (is_unseen) {
    health.blind.add(index);
  }
  if (is_unseen || ingress.lapsed.worst(now) > Duration{}) {
    health.silent.add(index);
  }
  if (gap > Duration{} || (!is_unseen && delay > Duration{})) {
    health.late.add(index);
    health.delay = std::max(health.delay, delay);
    health.longest_gap = std::max(health.longest_gap, gap);
  }
  if (const Duration interval = ingress.interval.at(now); interval > Duration{}) {
    health.coarse.add(index);
    health.interval = std::max(health.interval, interval);
  }
  if (ingress.untimed.worst(now) > Duration{}) {
    health.untimed.add(index);
  }
  if (ingress.misnamed.worst(now) > Duration{}) {
    health.misnamed.add(index);
  }
}

std::vector<Reception::Review> Reception::review(Time now, std::span<const Duration> other_errors) {
  map_.follow();
  began_ = began_.value_or(now);
  const Duration paused = now - std::exchange(reviewed_, now).value_or(now);
  ingresses_.resize(std::max(ingresses_.size(), cluster_->replicas.size()));
  std::vector<Review> reviews(map_.size());
  clock_errors_.assign(other_errors.begin(), other_errors.end());
  std::optional<std::pair<Duration, Duration>> delays;
  const auto replicas = static_cast<std::uint16_t>(cluster_->replicas.size());
  for (std::uint16_t index = 0; index < replicas; ++index) {
    Ingress& ingress = ingresses_[index];
    Review& review = reviews[map_.home_of(index)];
    SignalHealth& health = review.health;
    if (paused > kLongestSeen) {
      ingress.doubt(&Ingress::gap, paused, now);
    }
    const float cut = std::max(std::exchange(ingress.worst_cut, 0), ingress.cut.share());
    const bool is_silent = now - ingress.heard > timers::kFastSilence;
    const bool is_lost =
        is_silent ? !cluster_->replicas[index].retired : ingress.lost > (kMostLossAllowedFor * ingress.expected) + 1;
    ingress.doubted_to = is_lost ? now : ingress.doubted_to;
    // Other meters must hear of it, though they lose a few of this one's reports.
    if (now - ingress.doubted_to <= timers::kFastSilence) {
      health.doubted.add(index);
      health.doubted_to = std::max(health.doubted_to, ingress.doubted_to);
    }
    if (is_silent) {
      if (is_lost && now - *began_ > timers::kFastSilence) {
        health.silent.add(index);
        health.blind.add(index);
      }
      continue;
    }
    review.shortfall += cut;
    review.is_detour = ingress.is_on_detour && (review.is_detour || review.heard() == 0);
    const auto [least, most] = delays.value_or(std::pair(ingress.delay, ingress.delay));
    delays = {std::min(least, ingress.delay), std::max(most, ingress.delay)};
    reviews.front().skew = delays->second - delays->first;
    // While its tick is overdue, nothing says that a flood through it has ended.
    const Time current_to = review.current_to.value_or(kNever);
    review.current_to = std::min({current_to, std::max(ingress.latest_end, now - timers::kTooOld), now});
    add_troubles(ingress, index, health, now);
    ++review.by_clock.at(raw(class_of(clock_errors_.emplace_back(ingress.clock_error))));
    if (const Duration error = std::max(ingress.clock_error, ingress.misdated.worst(now)); error > kMostClockError) {
      health.unsure.add(index);
      health.clock_error = std::max(health.clock_error, error);
    }
  }
  worst_clock_error_ = clock_errors_.empty() ? Duration{} : std::ranges::max(clock_errors_);
  general_error_.review(clock_errors_, now);
  review_loss(reviews, now);
  return reviews;
}

/// The mean of a second hides one tick that all ingresses have lost, though that takes half of a window.
double Reception::review_burst(Time now) {
  const Losses recent = std::exchange(recent_, {});
  const bool is_burst = is_beyond_chance(recent.lost, mean_loss_ * recent.expected);
  const Duration burst =
      recent.beyond_heads + time_at_limit(is_burst ? recent.lost * TickHead::kLeastShare : 0, cluster_->tuning.tick);
  // A window may lie in two reviews.
  if (const Duration both = burst + std::exchange(last_burst_, burst); burst > Duration{} && both > kHarmlessBurst) {
    burst_.note(both, now);
  }
  return 1.0 * burst_.worst(now) / (burst_.worst(now) + RateLimit{}.window);
}

void Reception::review_loss(std::span<Review> reviews, Time now) {
  double expected = 0;
  double lost = 0;
  for (const Ingress& ingress : ingresses_) {
    expected += ingress.expected;
    lost += ingress.lost;
  }
  const double burst = review_burst(now);
  const double mean = mean_loss_ = expected >= 1 ? std::clamp(lost / expected, 0.0, 1.0) : 0;
  for (Review& review : reviews) {
    review.health.loss = std::max(mean, burst);
    review.mean_loss = static_cast<float>(mean);
  }
  for (std::uint16_t index = 0; Ingress & ingress : ingresses_) {
    const double usual =
        std::max(lost - ingress.lost, 0.0) * ingress.expected / std::max(expected - ingress.expected, 1.0);
    if (is_beyond_chance(ingress.lost, usual)) {
      const double loss = ingress.lost / ingress.expected;
      Review& review = reviews[map_.home_of(index)];
      review.lossy.push_back({index, Single::of(loss)});
      review.health.lossy.add(index);
      review.health.loss = std::max(review.health.loss, loss);
    }
    ingress.expected *= kLossKept;
    ingress.lost = std::max(ingress.lost * kLossKept, 0.0);
    ++index;
  }
}

}  // namespace tallycast::rates
