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
/// No reading is of a longer time.
constexpr Duration kLongestSpan = 650ms;
/// An excess stands for this long if no whole reading follows, as while nodes take up new rules.
constexpr Duration kExcessOutlasts = 2s;
/// Readings are rounded, and a small change is no news to a meter.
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

void Shares::renew(Reading& reading, Time at, const PresentRate& present) const {
  const Rate& rate = present.rate;
  const Rate least = lowest(reading.least, rate);
  const Duration span_before = reading.span;
  if (at >= reading.at + kReadingLasts) {
    reading = {reading.meter, at, rate, present.span};
  } else if (unread_since_.empty() || unread_since_.begin()->first > reading.since - kSameBins) {
    reading = {reading.meter, at, rate, present.span, least};
  } else {
    reading = {reading.meter, at, rate, present.span, lowest(reading.confirmed, rate), least, reading.since};
  }
  reading.span_before = span_before;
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
    entry.readings.push_back({meter, at, present.rate, present.span});
  } else if (at > last->at + kSameBins) {
    renew(*last, at, present);
  }
  judge(entry, present.is_partial);
  return &entry.share;
}

void Shares::judge(Entry& entry, bool is_partial) {
  const Reading& latest = *std::ranges::max_element(entry.readings, {}, &Reading::at);
  const Time at = latest.at;
  Time from = unread_since_.empty() ? at : unread_since_.begin()->first;
  Rate offered;
  Rate confirmed;
  entry.least = latest.confirmed;
  for (const Reading& reading : entry.readings) {
    if (reading.at >= at - kMeterOverdue) {
      offered = highest(offered, reading.rate);
      confirmed = highest(confirmed, reading.confirmed);
      entry.least = lowest(entry.least, reading.confirmed);
      from = std::min(from, reading.at - std::max(reading.span, reading.span_before));
    }
  }
  const Inside within = inside(entry, from, at);
  const auto left_of = [&](const Rate& rate, double margin) {
    return highest(sum_of(rate, within.excess * -margin), lowest(within.passed, rate));
  };
  entry.left = left_of(offered, kExcessMargin);
  entry.pass = pass_of(entry.left, entry.terms.limit);

  const Excess excess{entry.left * (1 - entry.pass), offered, at + kExcessOutlasts};
  for (Excess& earlier : entry.excesses) {
    earlier.until = is_partial ? earlier.until : std::min(earlier.until, at);
  }
  std::erase_if(entry.excesses, [&](const Excess& earlier) {
    return earlier.until < at - kLongestSpan || highest(earlier.rate, excess.rate) == excess.rate;
  });
  if (entry.pass < 1) {
    entry.excesses.push_back(excess);
  }

  Share& share = entry.share;
  share.offered.rate = offered;
  share.limit = entry.terms.limit;
  // The narrower ones' readings of the same bins may be on their way, or yet to be made. So a rise must be confirmed.
  share.pass = entry.terms.may_be_wider ? pass_of(left_of(confirmed, kExcessMargin), share.limit) : entry.pass;
  share.is_loose = share_of(left_of(confirmed, 1), share.limit) * share.pass > kLooselyHeld;
  share.until = at + kReadingLasts;
}

Shares::Inside Shares::inside(const Entry& outer, Time from, Time at) const {
  const auto subject = WholeSubject::of(outer.share.offered);
  const auto narrower = narrower_.find(subject);
  if (narrower == narrower_.end()) {
    return {};
  }
  Rate excess;
  std::vector<const Entry*> dropping;
  // By home, the floods that should be counted there, and that home's limit.
  absl::flat_hash_map<WholeSubject, std::pair<Excess, Rate>> apart;
  for (const WholeSubject& one : narrower->second) {
    const Entry& entry = entries_.at(one);
    if (entry.terms.is_dry && !outer.terms.is_dry) {
      continue;
    }
    Excess most;
    for (const Excess& past : entry.excesses) {
      // The reading that ended it was of two bins or more. The later of those counts only as a spare.
      if (past.until > from + kRateBin + kSameBins) {
        most = {highest(most.rate, past.rate), highest(most.offered, past.offered)};
      }
    }
    if (std::ranges::count(entry.terms.wider, subject) == 0) {
      auto& [floods, limit] = apart[entry.terms.home];
      floods.rate = sum_of(floods.rate, most.rate);
      // A target's limits may count the same packets.
      floods.offered = highest(floods.offered, most.offered);
      limit = entry.terms.home_limit;
      continue;
    }
    excess = sum_of(excess, most.rate);
    if (entry.pass < 1 && entry.share.until > at) {
      dropping.push_back(&entry);
    }
  }
  // A flood that is larger than all of its home's traffic is being counted around that home.
  for (const auto& [home, of_home] : apart) {
    const auto& [floods, limit] = of_home;
    const auto found = entries_.find(home);
    const double has = found != entries_.end() ? share_of(found->second.least, limit) : 0;
    excess =
        share_of(floods.offered, limit) > kExcessMargin * std::max(has, 1.0) ? sum_of(excess, floods.rate) : excess;
  }
  return {excess, surely_passed(subject, dropping)};
}

// Only the subjects of one family can be added up, and any other's drops may fall on their packets too.
Rate Shares::surely_passed(const WholeSubject& outer, std::span<const Entry* const> dropping) const {
  struct Family {
    /// Those with no limit that drops between them and the outer one.
    std::vector<const Entry*> members;
    /// The lowest share of them and of those inside them.
    double least = 1;
  };
  std::map<std::uint64_t, Family> families;
  for (const Entry* const entry : dropping) {
    const Entry* widest = entry;
    double pass = entry->pass;
    for (auto wider = entry->terms.wider.begin(); *wider != outer; ++wider) {
      if (const auto found = entries_.find(*wider); found != entries_.end() && found->second.pass < 1) {
        widest = &found->second;
        pass *= widest->pass;
      }
    }
    Family& family = families[widest->terms.family];
    family.least = std::min(family.least, pass);
    if (widest == entry) {
      family.members.push_back(entry);
    }
  }
  Rate most;
  for (const auto& [number, family] : families) {
    double of_others = 1;
    for (const auto& [other, its] : families) {
      of_others = other != number ? std::min(of_others, its.least) : of_others;
    }
    Rate passed;
    for (const Entry* const member : family.members) {
      passed = sum_of(passed, member->left * std::min(member->pass, of_others));
    }
    most = highest(most, passed);
  }
  return most;
}

void Shares::link(const WholeSubject& subject, const Terms& terms, bool is_linked) {
  for (const auto* const outers : {&terms.wider, &terms.around}) {
    for (const WholeSubject& outer : *outers) {
      auto& inner = narrower_[outer];
      if (is_linked) {
        inner.insert(subject);
      } else if (inner.erase(subject); inner.empty()) {
        narrower_.erase(outer);
      }
    }
  }
}

void Shares::restate(FindTerms terms_of, absl::FunctionRef<bool(const PresentRate&)> has_heir) {
  narrower_.clear();
  for (auto& [subject, entry] : entries_) {
    const std::optional<Terms> terms = terms_of(entry.share.offered);
    if (!std::exchange(entry.is_retired, !terms) && !terms) {
      entry.share.pass = entry.pass = 1;
      entry.excesses.resize(has_heir(entry.share.offered) ? entry.excesses.size() : 0);
    }
    link(subject, entry.terms = terms.value_or(entry.terms), true);
  }
}

void Shares::expire(Time now) {
  absl::erase_if(entries_, [&](const auto& one) {
    const Entry& entry = one.second;
    if (now < entry.share.until || (!entry.excesses.empty() && now < entry.excesses.back().until + kLongestSpan)) {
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
