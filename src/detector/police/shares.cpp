#include "detector/police/shares.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

/// Readings that are closer than this are of the same bins.
constexpr Duration kSameBins = kRateBin / 2;
/// A reading is a lower bound, so the highest meter counts, unless it has missed its turn.
constexpr Duration kMeterOverdue = 22ms;
/// Two subjects' readings may be of different moments, or of pulses that one has yet to show. So the narrower one's
/// excess is taken at its highest in the last one or two of these times, and with a margin for what is no news to a
/// meter.
constexpr Duration kExcessKept = 250ms;
/// The same excess counts for this long after its readings have stopped, as they do while nodes take up new rules.
constexpr Duration kExcessOutlasts = 2s;
constexpr double kExcessMargin = 1.25;
constexpr double kLooselyHeld = 2;
/// While less than this share of the traffic is excess, only a part of that is dropped, and up to 1.1 times the limit
/// passes. Otherwise all TCP senders would lose packets at once, and back off together.
constexpr double kSoftUpTo = 1.0 / 3;

Rate sum_of(const Rate& one, const Rate& other) {
  return {one.bits_per_s + other.bits_per_s, one.packets_per_s + other.packets_per_s};
}

Rate lowest(const Rate& one, const Rate& other) {
  return {std::min(one.bits_per_s, other.bits_per_s), std::min(one.packets_per_s, other.packets_per_s)};
}

double pass_of(const Rate& rate, const Rate& limit) {
  const double excess = 1 - (1 / std::max(share_of(rate, limit), 1.0));
  return 1 - (excess * std::min(excess / kSoftUpTo, 1.0));
}

}  // namespace

void Shares::note_lag(Time at, Duration lag) {
  std::erase_if(unread_since_, [at](const auto& one) { return one.second < at - kMeterOverdue; });
  if (lag > Duration{}) {
    unread_since_[at - lag] = at;
  }
}

void Shares::renew(Reading& reading, Time at, const Rate& rate) const {
  const Rate least = lowest(reading.least, rate);
  if (at >= reading.at + kReadingLasts) {
    reading = {reading.meter, at, rate};
  } else if (unread_since_.empty() || unread_since_.begin()->first > reading.since - kSameBins) {
    reading = {reading.meter, at, rate, least};
  } else {
    reading = {reading.meter, at, rate, lowest(reading.confirmed, rate), least, reading.since};
  }
}

const Shares::Share* Shares::take(std::uint16_t meter, Time at, const PresentRate& present, FindTerms terms_of) {
  const auto subject = WholeSubject::of(present);
  auto found = entries_.find(subject);
  if (found == entries_.end() || found->second.is_retired) {
    std::optional<Terms> terms = terms_of(present);
    if (!terms) {
      return nullptr;
    }
    if (found != entries_.end()) {
      link(subject, found->second.terms, false);
    }
    link(subject, *terms, true);
    found = entries_.insert_or_assign(subject, Entry{.share = {present}, .terms = *std::move(terms)}).first;
  }
  Entry& entry = found->second;
  if (present.name != entry.share.offered.name) {
    return nullptr;
  }
  const auto last = std::ranges::find(entry.readings, meter, &Reading::meter);
  if (last == entry.readings.end()) {
    entry.readings.push_back({meter, at, present.rate});
  } else if (at > last->at + kSameBins) {
    renew(*last, at, present.rate);
  }
  judge(entry);
  return &entry.share;
}

void Shares::judge(Entry& entry) {
  const Time at = std::ranges::max(entry.readings, {}, &Reading::at).at;
  Rate offered;
  Rate confirmed;
  for (const Reading& reading : entry.readings) {
    if (reading.at >= at - kMeterOverdue) {
      offered = highest(offered, reading.rate);
      confirmed = highest(confirmed, reading.confirmed);
    }
  }
  Share& share = entry.share;
  const Rate left = remainder(entry, offered, kExcessMargin, at);
  const double pass = pass_of(left, entry.terms.limit);
  entry.passed = pass < 1 ? left * pass : Rate{};
  if (at >= entry.excess_since + kExcessKept) {
    entry.excess = {Rate{}, entry.excess[0]};
    entry.excess_since = at;
  }
  entry.excess[0] = highest(entry.excess[0], left * (1 - pass));
  entry.last_excess = pass < 1 ? at : entry.last_excess;
  entry.excess_until = entry.last_excess + (pass < 1 ? kExcessOutlasts : kExcessKept);
  share.offered.rate = offered;
  share.limit = entry.terms.limit;
  // The narrower ones' readings of the same bins may be on their way, or yet to be made. So a rise must be confirmed.
  share.pass = entry.terms.may_be_wider ? pass_of(remainder(entry, confirmed, kExcessMargin, at), share.limit) : pass;
  share.is_loose = share_of(remainder(entry, confirmed, 1, at), share.limit) * share.pass > kLooselyHeld;
  share.until = at + kReadingLasts;
}

Rate Shares::remainder(const Entry& outer, const Rate& offered, double margin, Time at) const {
  const auto subject = WholeSubject::of(outer.share.offered);
  const auto narrower = narrower_.find(subject);
  if (narrower == narrower_.end()) {
    return offered;
  }
  Rate excess;
  Rate passed;
  for (const WholeSubject& inside : narrower->second) {
    const Entry& entry = entries_.at(inside);
    if (entry.excess_until <= at || (entry.terms.is_dry && !outer.terms.is_dry)) {
      continue;
    }
    excess = sum_of(excess, highest(entry.excess[0], entry.excess[1]));
    const auto next = std::ranges::find_if(entry.terms.wider, [&](const WholeSubject& wider) {
      const auto found = entries_.find(wider);
      return wider == subject || (found != entries_.end() && found->second.passed != Rate{});
    });
    // What it lets through is sure to be left, unless another limit lies between.
    passed = entry.share.until > at && *next == subject ? sum_of(passed, entry.passed) : passed;
  }
  return highest(sum_of(offered, excess * -margin), lowest(passed, offered));
}

void Shares::link(const WholeSubject& subject, const Terms& terms, bool is_linked) {
  for (const WholeSubject& wider : terms.wider) {
    auto& inside = narrower_[wider];
    if (is_linked) {
      inside.insert(subject);
    } else if (inside.erase(subject); inside.empty()) {
      narrower_.erase(wider);
    }
  }
}

void Shares::restate(FindTerms terms_of) {
  narrower_.clear();
  for (auto& [subject, entry] : entries_) {
    const std::optional<Terms> terms = terms_of(entry.share.offered);
    entry.is_retired = !terms;
    if (entry.is_retired) {
      entry.share.pass = 1;
      entry.passed = {};
    }
    link(subject, entry.terms = terms.value_or(entry.terms), true);
  }
}

void Shares::expire(Time now) {
  absl::erase_if(entries_, [&](const auto& one) {
    const Entry& entry = one.second;
    if (now < std::max(entry.share.until, entry.excess_until)) {
      return false;
    }
    link(one.first, entry.terms, false);
    return true;
  });
}

void Shares::each(Time now, absl::FunctionRef<void(const Share&, double pass)> visit) const {
  for (const auto& [subject, entry] : entries_) {
    if (entry.share.pass == 1 || entry.share.until <= now) {
      continue;
    }
    double pass = entry.share.pass;
    for (const WholeSubject& wider : entry.terms.wider) {
      const auto found = entries_.find(wider);
      if (found != entries_.end() && found->second.share.until > now &&
          (entry.terms.is_dry || !found->second.terms.is_dry)) {
        pass *= found->second.share.pass;
      }
    }
    visit(entry.share, pass);
  }
}

}  // namespace tallycast::detector
