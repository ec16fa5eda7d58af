#include "detector/ingest/exporter_pace.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace tallycast::ingest {
namespace {

using Seconds = std::chrono::duration<double>;

/// A reach may grow by this much from one stamp to the next, and older paces fade by as much.
constexpr double kSlack = 1.125;
/// A batch may be interrupted once.
constexpr int kStepsOfStream = 2;
/// A pace is taken a little too fast, so that chance does not pile up samples that seem to be late.
constexpr double kHaste = 1.03;
/// A second with this many times the samples of another is more than chance.
constexpr double kSteady = 1.25;
/// What is left of a faster pace after each second.
constexpr double kFading = 0.99;
/// So many samples are neither missing from a stream by chance, nor added to it.
constexpr double kTelling = 50;
/// Most exporters hold samples for this long, and none should for longer.
constexpr Duration kUsualHold = std::chrono::seconds(1);
constexpr Duration kTimerJitter = std::chrono::milliseconds(25);
/// It takes this long to learn a sender's pace, and what it fell behind meanwhile is allowed for until the second age.
constexpr Duration kStarting = std::chrono::seconds(5);
constexpr Duration kStartMatters = std::chrono::seconds(30);
/// Its present speed is that of about this long.
constexpr Seconds kLately{0.1};

bool is_near(Duration one, Duration other) { return std::chrono::abs(one - other) < kTimerJitter; }

}  // namespace

Reach::Place Reach::place(Time sent, std::size_t samples, const Bounds& bounds) {
  const auto count = static_cast<double>(samples);
  if (sent > sent_) {
    step(sent, count, bounds);
  }
  since_pause_ += count;
  const Time from = sent_ - span_;
  if (span_ <= kShortestPause && sent_ <= burst_ends_) {
    const double dated = std::min(count, allowed_);
    allowed_ -= dated;
    lump_ += paced_steps_ < kStepsOfStream ? dated : count;
    overflowed_ = overflowed_ || dated < count;
    return {from, sent_, dated / count};
  }
  lump_ += count;
  was_held_ = from > previous_ && span_ <= kShortestPause && lump_ > std::max(count, usual_ * kSlack);
  return was_held_ ? Place{previous_, from} : Place{from, sent_};
}

bool Reach::may_be_catching_up() const {
  const Duration since = sent_ - resumed_;
  return sent_ > burst_ends_ && span_ <= kShortestPause && since < pause_ &&
         per_s_ * Seconds(pause_).count() >= kTelling &&
         since_pause_ > kSteady * per_s_ * Seconds(since).count() + kTelling;
}

void Reach::step(Time sent, double samples, const Bounds& bounds) {
  span_ = std::exchange(was_held_, false) ? sent_ - previous_ : span_;
  const Duration gap = std::min(sent - sent_, kLongestPause);
  if (bounds.grain > Duration::zero()) {
    // A quiet exporter's uptime seems coarse until it sends often, and its last pause was then given a longer burst.
    burst_ends_ = std::min(burst_ends_, resumed_ + bounds.burst);
  }
  const bool in_burst = sent <= burst_ends_;
  const bool was_rush = sent_ <= burst_ends_ && paced_steps_ == 0 && overflowed_;
  // After a much shorter pause comes the rest of that rush, and not the next batch.
  const bool was_batch = was_rush && !in_burst && gap > pause_ / 2;
  const bool streams = sent_ > burst_ends_ || paced_steps_ >= kStepsOfStream;
  previous_ = std::exchange(sent_, sent);
  burst_ends_ = gap > kShortestPause ? std::max(burst_ends_, sent + bounds.burst) : burst_ends_;
  paced_steps_ += in_burst && bounds.is_paced ? 1 : 0;
  if (in_burst && span_ > kShortestPause && paced_steps_ < kStepsOfStream) {
    span_ += gap;
    return;
  }
  if (streams && span_ <= kShortestPause) {
    streamed_ = streamed_ / kSlack + lump_;
    streamed_s_ = streamed_s_ / kSlack + Seconds(span_).count();
  }
  usual_ = std::max(std::exchange(lump_, 0), 1.0);
  const Seconds reach = std::max<Seconds>(span_ * kSlack * std::max(1.0, samples / usual_), bounds.grain);
  const bool holds = was_rush ? was_batch : reach > kShortestPause;
  span_ = holds ? gap : std::min({gap, kShortestPause, std::chrono::duration_cast<Duration>(reach)});
  allowed_ = std::min(allowed_, usual_) + per_s_ * Seconds(span_).count();
  if (gap > kShortestPause && !in_burst) {
    pause_ = gap;
    resumed_ = sent;
    since_pause_ = 0;
    paced_steps_ = 0;
    overflowed_ = false;
    per_s_ = streamed_s_ == 0 ? 0 : kHaste * streamed_ / streamed_s_;
    allowed_ = holds ? 0 : std::max(samples, usual_);
  }
}

std::optional<Time> Batches::add(Time sent, std::size_t samples, bool is_paced) {
  const bool has_paused = sent - sent_ > kShortestPause;
  const Duration period = std::min(period_, kUsualHold);
  const bool may_go_on = batches_ && sent < spell_.began + period / 2;
  if (has_paused && may_go_on) {
    // The batch was interrupted.
    spell_.must_end = sent + period / kPausePerBurst;
  } else if (has_paused && sent > spell_.must_end) {
    begin_spell(sent);
  } else if (sent > spell_.must_end && !may_go_on) {
    batches_ = has_rushed_ = false;
    short_spells_ = telling_spells_ = 0;
  } else {
    ++(is_paced ? spell_.paced : spell_.rushed);
  }
  spell_.samples += samples;
  sent_ = std::max(sent_, sent);
  return is_batch() ? std::optional(spell_.held_since) : std::nullopt;
}

// A rush shows a batch, and so does a timer of the usual length. Traffic that visits the router has its own pace.
void Batches::begin_spell(Time sent) {
  off_beat_until_ = is_off_beat(sent - spell_.began) ? sent + kLongestPause : off_beat_until_;
  const Duration earlier_period = std::exchange(period_, sent - spell_.began);
  const bool is_regular = is_near(period_, earlier_period);
  const std::size_t datagrams = 1 + spell_.paced + spell_.rushed;
  const bool is_telling = static_cast<double>(spell_.samples) >= kTelling;
  // An exporter that holds samples packs them. A few lone ones come together by chance.
  const bool may_be_held = datagrams > 1 && (is_telling || spell_.samples >= 2 * datagrams);
  const bool was_short = batches_ ? datagrams > 1 || is_regular : may_be_held && sent_ <= spell_.must_end;
  short_spells_ = was_short ? short_spells_ + 1 : 0;
  telling_spells_ = was_short && is_telling ? telling_spells_ + 1 : 0;
  has_rushed_ = short_spells_ >= 2 && (has_rushed_ || spell_.rushed > spell_.paced);
  const bool has_timer = sent >= off_beat_until_ && (batches_ || (is_regular && is_near(period_, kUsualHold)));
  batches_ = has_rushed_ || (short_spells_ >= 2 && has_timer);
  const Duration longest = std::max(std::min(period_, kUsualHold) / kPausePerBurst, kShortestBurst);
  spell_ = {.held_since = std::max(sent_, sent - kLongestPause), .began = sent, .must_end = sent + longest};
}

// A timer may be late, or have nothing to send. It is not early, and sends no lone datagram between two beats.
bool Batches::is_off_beat(Duration period) const {
  constexpr Duration kLeeway = kUsualHold / kPausePerBurst;
  const bool is_early = is_near(period_, kUsualHold) && period < kUsualHold - kLeeway;
  const bool was_lone = spell_.samples != 0 && spell_.paced + spell_.rushed == 0;
  return is_early || (was_lone && (period + kLeeway) % kUsualHold > 2 * kLeeway);
}

bool Batches::is_in_doubt() const { return telling_spells_ >= 3; }

Duration Batches::hold(Time now) const {
  return batches_ ? std::min(std::max(period_, now - sent_), kLongestPause) : Duration{};
}

Arrears::Wait Arrears::add(Time arrival, std::size_t samples) {
  follow_pace(arrival, static_cast<double>(samples));
  const Duration by_pace = arrival - reached_;
  began_ = began_.value_or(arrival);
  const Duration age = arrival - *began_;
  if (age > kStartMatters) {
    return {by_pace};
  }
  // A sender that speeds up may have had that much traffic all along.
  total_ += static_cast<double>(samples);
  const Duration gap = std::max(arrival - std::exchange(arrived_, arrival), Duration{});
  lately_ = (lately_ * std::exp(-gap / kLately)) + static_cast<double>(samples);
  const Duration behind = age - std::chrono::duration_cast<Duration>(kLately * total_ / std::max(lately_, 1.0));
  return {by_pace, std::clamp(behind, Duration{}, by_pace + kStarting), age < kStarting};
}

void Arrears::follow_pace(Time arrival, double samples) {
  if (arrival >= second_ends_) {
    if (is_even_ && seconds_[3] == 0) {
      // Until three whole seconds are known, two that agree have to do.
      const auto [least, most] = std::minmax(seconds_[0], seconds_[1]);
      if (most <= kSlack * least) {
        least_per_s_ = least;
        most_per_s_ = most;
      }
    } else if (is_even_) {
      // Neither a short flood nor a second with a stall in it may set the pace.
      std::array past{seconds_[1], seconds_[2], seconds_[3]};
      std::ranges::sort(past);
      const auto [least, middle, most] = past;
      // Traffic that falls may be a queue that grows. So a faster pace is given up slowly, and not after arrears.
      const bool is_kept = least_per_s_ != 0 && last_even_ - last_behind_ < std::chrono::seconds(seconds_.size());
      least_per_s_ = std::max({least, middle / kSteady, is_kept ? least_per_s_ : 0});
      most_per_s_ =
          std::max(std::min(std::max(most, kFading * most_per_s_), kSteady * middle), is_kept ? most_per_s_ : 0);
    }
    seconds_ = {0, seconds_[0], seconds_[1], seconds_[2]};
    second_ends_ = arrival + std::chrono::seconds(1);
  }
  seconds_.front() += samples;
  if (least_per_s_ == 0 || arrival - last_even_ > kLongestPause) {
    least_per_s_ = 0;
    reached_ = arrival;
  } else {
    const Seconds worth(samples / (is_even_ ? least_per_s_ / kHaste : most_per_s_));
    reached_ = std::min(arrival, reached_ + std::chrono::duration_cast<Duration>(worth));
  }
  is_even_ = arrival - reached_ <= kEven;
  (is_even_ ? last_even_ : last_behind_) = arrival;
}

}  // namespace tallycast::ingest
