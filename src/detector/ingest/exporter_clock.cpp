#include "detector/ingest/exporter_clock.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::ingest {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// An uptime that moves in larger steps only bounds the time, and the arrival places a datagram within the step.
constexpr Duration kFineGrain = milliseconds(100);
/// How long a queue may hold datagrams unnoticed while the uptime has never moved.
constexpr Duration kUnseenQueue = seconds(2);
constexpr Duration kJitter = milliseconds(50);
constexpr Duration kLate = milliseconds(250);
/// A delay that lasts this long is the path's new length.
constexpr Duration kLongestDelay = seconds(5);
/// The exporter's clock may be slow by one part in this many. Taking that back must not count as squeezing.
constexpr int kDrift = 128;
constexpr double kWholeShare = 0.97;
/// The datagrams of a batch follow each other more closely.
constexpr Duration kRush = std::chrono::microseconds(500);
constexpr Duration kLongestBurst = milliseconds(250);

}  // namespace

ExporterClock::Verdict ExporterClock::date(std::optional<std::uint32_t> uptime_ms, Time arrival, std::size_t samples) {
  const Duration silence = arrival - std::exchange(arrived_, arrival);
  const bool is_paced = silence >= kRush;
  // Where the arrival has to do, it is taken in steps like those of the finest uptime.
  const Time heard = std::chrono::floor<milliseconds>(arrival);
  const auto with_no_clock = [&](Duration blur) {
    Verdict verdict = place(heard, heard - blur, blur, samples, is_paced);
    verdict.arrears = arrears_.add(arrival, samples);
    return verdict;
  };
  if (!uptime_ms) {
    return with_no_clock({});
  }
  const Duration step = milliseconds(static_cast<std::int32_t>(*uptime_ms - uptime_ms_.value_or(*uptime_ms)));
  const bool has_restarted = step < -kFineGrain && arrival - advanced_ > kLate;
  if (!uptime_ms_ || has_restarted) {
    uptime_ms_ = uptime_ms;
    uptime_at_ = advanced_ = last_on_time_ = arrival;
    grain_.reset();
    share_ = 1;
  } else if (step > Duration::zero()) {
    uptime_ms_ = uptime_ms;
    advance(step, arrival, silence);
  } else if (step < Duration::zero()) {
    // Either it was overtaken, or the clock was set back and this span has been counted once already.
    const Time sent = uptime_at_ + step;
    const Time from = sent - grain_.value_or(kUnseenQueue);
    return {{from, sent, from}, step < -kFineGrain ? 0 : share_, arrival - sent > kLate + (sent - from)};
  } else if (grain_ && arrival - advanced_ > *grain_ + kLongestDelay) {
    grain_.reset();
  }
  if (!grain_) {
    return with_no_clock(kUnseenQueue);
  }
  const bool is_fine = *grain_ <= kFineGrain;
  const bool late = arrival - uptime_at_ > *grain_ + (is_fine ? kLate : kJitter);
  last_on_time_ = late ? last_on_time_ : arrival;
  // A queue that is draining delivers the present step's datagrams in a heap too, and those look punctual.
  in_doubt_until_ = late && !is_fine ? arrival + std::min<Duration>(*grain_, seconds(1)) : in_doubt_until_;
  const Verdict placed = is_fine ? place(uptime_at_, uptime_at_, {}, samples, is_paced)
                                 : place(heard, uptime_at_, *grain_ + kFineGrain, samples, is_paced);
  return {placed.dating, !is_fine && arrival < in_doubt_until_ ? 0 : share_ * placed.share, late};
}

void ExporterClock::advance(Duration step, Time arrival, Duration silence) {
  const Time expected = uptime_at_ + step + (arrival - std::exchange(advanced_, arrival)) / kDrift;
  const bool has_moved = arrival - last_on_time_ > kLongestDelay;
  const Time before = std::exchange(uptime_at_, has_moved ? arrival : std::min(expected, arrival));
  const bool is_first = !grain_;
  grain_ = std::min(step, grain_.value_or(step));
  // A datagram that is quicker than all before it shows that those were a backlog, and were dated too late. The first
  // of a coarse clock's steps says nothing, since the first datagram may have come at any time within it.
  const bool is_fine = *grain_ <= kFineGrain;
  const double share = (uptime_at_ - (is_fine ? sent_ : before - unheard_)) / std::chrono::duration<double>(step);
  unheard_ = !has_moved && arrival - uptime_at_ < *grain_ ? std::min(silence, *grain_) : Duration{};
  // A batch is spread over its pause, so only the step across that can squeeze it.
  if (!batches_.is_batch() || step > kShortestPause) {
    share_ = share >= kWholeShare || (is_first && !is_fine) ? 1 : std::max(share, 0.0);
  }
}

// `blur` is the longest hold on the way that the uptime would not show.
ExporterClock::Verdict ExporterClock::place(Time sent, Time earliest, Duration blur, std::size_t samples,
                                            bool is_paced) {
  const Time previous = std::exchange(earliest_, earliest);
  const Duration gap = std::clamp(sent - sent_, Duration::zero(), kLongestPause);
  const Duration burst = std::clamp(gap / kPausePerBurst, kShortestPause, kLongestBurst);
  if (sent > sent_) {
    since_ = sent <= burst_ends_ ? since_ : std::min(std::max(previous, sent - kLongestPause), sent - gap);
    burst_ends_ = gap > kShortestPause ? std::max(burst_ends_, sent + burst) : burst_ends_;
    sent_ = sent;
  }
  const Duration grain = blur == Duration::zero() ? grain_.value_or(blur) : Duration::zero();
  const Reach::Place reached =
      reach_.place(sent, samples, {grain, gap <= blur ? burst : kShortestBurst, is_paced && blur == Duration::zero()});
  const std::optional<Time> held_since = batches_.add(sent, samples, is_paced);
  // Each step of a coarser uptime looks like a batch.
  const bool is_batch = held_since && blur == Duration::zero() && grain <= kShortestPause;
  const auto [from, to, share] = is_batch ? Reach::Place{*held_since, sent} : reached;
  return {{std::min(from, sent), std::min(to, sent), std::min({since_, from, earliest})}, share};
}

}  // namespace tallycast::ingest
