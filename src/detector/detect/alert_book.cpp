#include "detector/detect/alert_book.hpp"

#include "detector/detect/detector.hpp"

namespace tallycast::detect {

const Freshness& AlertBook::freshness(Time now) {
  if (asked_at_ != now) {
    asked_at_ = now;
    answer_ = freshness_();
  }
  return answer_;
}

void AlertBook::start(Track& track, const Peak& peak, Time now) {
  const Freshness& current = freshness(now);
  const Rate rate = rate_of(peak.amount, window_);
  track.raise({.alert = {.id = ++started_,
                         .key = track.key(),
                         .rule = track.rule().name,
                         .limit = track.rule().limit,
                         .rate = rate,
                         .peak = rate,
                         .started = now,
                         .fresh = current.fresh,
                         .age = current.age,
                         .ingresses = track.top_ingresses()}});
  ++active_;
  if (on_alert_) {
    on_alert_(track.raised()->alert);
  }
}

void AlertBook::review(Track& track, const Peak& peak, Duration period, Time now) {
  Track::Raised& raised = *track.raised();
  if (peak.share > 1) {
    const Rate rate = rate_of(peak.amount, window_);
    Rate& highest = raised.alert.peak;
    highest = {std::max(highest.bits_per_s, rate.bits_per_s), std::max(highest.packets_per_s, rate.packets_per_s)};
    raised.alert.ingresses = track.top_ingresses();
    raised.quiet = {};
  } else if (freshness(now).fresh) {
    raised.quiet += period;
    if (raised.quiet >= track.rule().hold) {
      end(track, now);
    }
  }
}

void AlertBook::end(Track& track, Time now) {
  if (ended_.size() == kEndedAlertsKept) {
    ended_.pop_front();
  }
  ended_.push_back(track.clear());
  ended_.back().ended = now;
  --active_;
  if (on_alert_) {
    on_alert_(ended_.back());
  }
}

}  // namespace tallycast::detect
