#include "detector/alerts/alert_book.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/base/prefetch.hpp"
#include "protocol/fast/rates/amount.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::detect {
namespace {

/// When the book is full, one alert in this many gives way, so that the search for the smallest is rare.
constexpr std::size_t kEndedPart = 8;
/// Two lists are placed on this node's clock separately, so one may seem to begin this long after the other ended.
constexpr Duration kJoint = std::chrono::milliseconds(5);

/// A meter looks at what passes a quarter of the limit, so it loses no flood while the cuts hide less than this.
constexpr double kMostHidden = 0.6;

/// Longer than the time between two lists, or between two looks of an actor.
constexpr Duration kSumsLast = std::chrono::milliseconds(1500);
/// Two sources list the same traffic within this time of each other.
constexpr Duration kListsApart = std::chrono::milliseconds(300);

/// A flood that took longer than this to prove is not expected to be proved again.
constexpr Duration kSlowestProof = std::chrono::seconds(10);

/// Of this many alerts, so many of the first bytes are fetched together.
constexpr std::size_t kMostFetched = 64;
constexpr std::size_t kBytesFetched = 3 * kCacheLine;

constexpr std::size_t kSparse = 64;

/// Whether a rate that passes neither figure of `level` cannot pass `limit`.
bool is_within(const Rate& level, const Rate& limit) { return !lacks_figure(level, limit) && !exceeds(level, limit); }

double size_of(const Alert& alert) { return share_of(alert.peak, alert.limit); }

std::shared_ptr<const Alert::OfTarget> describe_target(const RatePeak& peak, const TargetRule* rule) {
  return rule == nullptr ? nullptr
                         : std::make_shared<const Alert::OfTarget>(
                               Alert::OfTarget{peak.target, peak.subject, rule->proof_id != 0, rule->match});
}

}  // namespace

AlertBook::Calm& AlertBook::Active::calm_of(std::uint16_t source) {
  auto* const found = std::ranges::find(calm, source, &Calm::source);
  return found != calm.end() ? *found : calm.emplace_back(Calm{source});
}

void AlertBook::anticipate(const RateCoverage& coverage) const {
  auto active = active_.lower_bound(coverage.first);
  for (std::size_t nth = 0; nth < kMostFetched && active != active_.end() && active->first <= coverage.last;
       ++nth, ++active) {
    prefetch_all(std::as_bytes(std::span(active->second.get(), 1)).first(kBytesFetched));
  }
}

Judgment AlertBook::judge(const RateReport& report, const RuleTable& rules, Time now) {
  if (report.coverage) {
    anticipate(*report.coverage);
  }
  Judgment judgment;
  const bool takes_proofs = on_proof_ && takes_proofs_;
  for (const RatePeak& peak : report.peaks) {
    const TargetRule* const of_target = peak.target ? rules.target_rule(peak.target.limit) : nullptr;
    if (of_target == nullptr || of_target->proof_id != peak.target.limit) {
      take_peak(peak, report, rules, now, judgment);
    } else if (takes_proofs) {
      take_proof(peak, *of_target, rules);
    }
  }
  if (!report.coverage) {
    return judgment;
  }
  const RateCoverage& coverage = *report.coverage;
  auto listed = report.peaks.begin();
  for (auto active = active_.lower_bound(coverage.first); active != active_.end() && active->first <= coverage.last;) {
    listed =
        std::find_if(listed, report.peaks.end(), [&](const RatePeak& peak) { return peak.subject >= active->first; });
    const bool is_listed = listed != report.peaks.end() && listed->subject == active->first;
    const bool is_calm =
        prove_calm(active->first, *active->second, is_listed ? &*listed : nullptr, report, coverage, rules);
    active = is_calm ? end(active, coverage.current_to.value_or(now), now) : std::next(active);
  }
  if (coverage.last == kLastSubject) {
    absl::erase_if(just_ended_, [now](const auto& ended) { return now - ended.second > kOldPeak; });
    // A carpet leaves a large table behind, which each list would go through.
    if (just_ended_.capacity() > kSparse * (just_ended_.size() + 1)) {
      just_ended_.rehash(0);
    }
  }
  bar_ = active_.size() <= max_alerts_ / 2 ? 1 : bar_;
  return judgment;
}

// An aggregator that was paused reports floods that the others have reported, and that may have ended since.
bool AlertBook::is_news(const RatePeak& peak, Time now) const {
  const auto ended = just_ended_.find(peak.subject);
  return (clock_ ? clock_() : now) - peak.at <= kOldPeak && (ended == just_ended_.end() || peak.at > ended->second);
}

bool AlertBook::take_sum(Active& active, const RatePeak& peak, const RateReport& report) {
  Counter& counter = active.counter;
  const DatedSum& sum = peak.passed;
  const auto take_over = [&] {
    counter = {report.source, counter.made, counter.counted_to, counter.counted_to, peak.last_over.value_or(Time{})};
  };
  // A source that hears only some ingresses goes on listing sums, but they lack the flood.
  if (report.source == counter.source && peak.last_over > counter.last_over) {
    counter.last_over = *peak.last_over;
    counter.doubted.reset();
  } else if (report.source != counter.source && peak.last_over > counter.last_over + kListsApart) {
    counter.doubted = counter.doubted.value_or(*peak.last_over);
    if (peak.last_over > *counter.doubted + kListsApart) {
      take_over();
    }
  }
  // The network may repeat a list.
  if (sum.empty() || !report.coverage || report.coverage->made <= counter.made + kJoint) {
    return false;
  }
  if (report.source != counter.source && report.coverage->made > counter.made + kSumsLast &&
      sum.from >= counter.counted_to) {
    take_over();
  }
  if (report.source != counter.source || sum.from < counter.took_over) {
    return false;
  }
  counter.made = report.coverage->made;
  counter.counted_to = std::max(counter.counted_to, sum.to);
  auto& [recent, count, last_over, interval] = active.alert.metered;
  recent.erase(recent.begin(),
               std::ranges::find_if(recent, [&](const DatedSum& it) { return it.to > sum.to - kSumsLast; }));
  recent.push_back(sum);
  ++count;
  // A lull between two floods is no part of either.
  const bool is_of_flood = active.last_over + active.interval >= sum.from;
  active.unshared_s += is_of_flood ? share_of({sum.bits, sum.packets}, active.alert.limit) : 0;
  return true;
}

bool AlertBook::take_shares(Active& active, const RatePeak& peak) {
  if (peak.ingresses.empty() || active.unshared_s == 0) {
    return false;
  }
  active.carried.add(peak.ingresses, std::exchange(active.unshared_s, 0));
  active.alert.ingresses = active.carried.shares();
  return true;
}

void AlertBook::take_proof(const RatePeak& peak, const TargetRule& rule, const RuleTable& rules) {
  const RateLimit needed{rule.rule.limit, std::max(rules.window(rule.rule), rules.rules().confirm)};
  if (peak.limit.window < needed.window || !exceeds(peak.proven, needed.rate)) {
    return;
  }
  RateTarget host = peak.target;
  host.limit = rule.id;
  const auto found = active_.find(subject_of(host));
  if (found == active_.end()) {
    return;
  }
  Active& active = *found->second;
  // A long window stays over the limit after the flood has ended.
  HostProof proof{.passed = needed, .proved = peak.proven, .last_over = std::min(peak.at, active.last_over)};
  // The meter's evidence may reach back further than a window, but not past its last proof.
  Time began = active.began;
  if (const std::optional<HostProof> earlier = active.alert.proof(); earlier && earlier->passed == needed) {
    if (proof.last_over <= earlier->last_over + kJoint) {
      return;
    }
    proof.proved = highest(proof.proved, earlier->proved);
    proof.renewed_by = earlier->renewed_by;
    proof.is_first = false;
    began = earlier->last_over;
  }
  const Duration interval = std::max(peak.interval, active.interval);
  proof.interval = interval;
  // The whole window counts, and may hold traffic from before the alert, such as that of an exemption.
  proof.from = std::min(peak.at - peak.limit.window, began - interval);
  proof.renewed_by = std::max(
      proof.renewed_by, peak.at + kSumsLast + (2 * (std::min(proof.last_over - began, kSlowestProof) + interval)));
  Alert::OfTarget proved = *active.alert.of_target;
  proved.proof = proof;
  active.alert.of_target = std::make_shared<const Alert::OfTarget>(std::move(proved));
  on_proof_(active.alert);
}

void AlertBook::update(Active& active, const RatePeak& peak, const RateReport& report, const Rule& rule, bool is_over) {
  active.metered = peak.limit.rate;
  active.interval = std::max(active.interval, peak.interval);
  if (peak.last_over && peak.limit.rate == rule.limit) {
    active.last_over = std::max(active.last_over, *peak.last_over);
    active.calm_from = std::max(active.calm_from, peak.calm_from.value_or(active.last_over));
  } else if (is_over) {
    active.calm_from = std::max(active.calm_from, peak.at);
  }
  active.last_over = std::max(active.last_over, is_over ? peak.at : Time::min());
  active.alert.metered.last_over = active.last_over;
  active.alert.metered.interval = active.interval;
  const bool has_sum = take_sum(active, peak, report);
  const bool has_shares = take_shares(active, peak);
  if (const Rate top = highest(active.alert.peak, is_over ? peak.rate : Rate{});
      has_sum || has_shares || top != active.alert.peak) {
    active.alert.peak = top;
    changes_.push_back(active.alert);
  }
}

void AlertBook::take_peak(const RatePeak& peak, const RateReport& report, const RuleTable& rules, Time now,
                          Judgment& judgment) {
  if (rules.name_of(peak.subject) != peak.name) {
    return;
  }
  const Rule& rule = rules.rule(peak.subject, peak.target);
  // A rate over a shorter window may be a burst that this rule's window would average away.
  const bool is_over = exceeds(peak.proven, rule.limit) && peak.limit.window >= rules.window(rule) &&
                       peak.samples >= rules.min_samples();
  if (const auto found = active_.find(peak.subject); found != active_.end()) {
    update(*found->second, peak, report, rule, is_over);
  } else if (is_over && holds_back_ && holds_back_(peak, now)) {
    return;
  } else if (is_over && is_news(peak, now) && (bar_ == 1 || share_of(peak.rate, rule.limit) > bar_)) {
    if (active_.size() >= max_alerts_) {
      end_smallest(now);
    }
    Active& active = *active_.emplace(peak.subject, std::make_unique<Active>()).first->second;
    active.last_over = active.calm_from = peak.at;
    active.metered = peak.limit.rate;
    active.interval = peak.interval;
    active.began = peak.at - peak.limit.window - peak.interval;
    const MeteredSums metered{.last_over = peak.at, .interval = peak.interval};
    const Alert& alert = active.alert = {.id = ++started_,
                                         .key = key_of(peak.subject),
                                         .rule = rule.name,
                                         .limit = rule.limit,
                                         .rate = peak.rate,
                                         .peak = peak.rate,
                                         .started = now,
                                         .fresh = report.fresh,
                                         .age = report.age,
                                         .ingresses = peak.ingresses,
                                         .name = peak.name,
                                         .metered = metered,
                                         .of_target = describe_target(peak, rules.target_rule(peak.target.limit))};
    take_sum(active, peak, report);
    if (on_alert_) {
      on_alert_(alert);
    }
    changes_.push_back(alert);
    judgment.started_alert = true;
  } else if (bar_ == 1 && !just_ended_.contains(peak.subject)) {
    judgment.too_old = judgment.too_old || is_over;
    judgment.unflagged = std::max(judgment.unflagged, peak.last_over);
  }
}

bool AlertBook::prove_calm(Subject subject, Active& active, const RatePeak* listed, const RateReport& report,
                           const RateCoverage& coverage, const RuleTable& rules) {
  const Rule& rule = rules.rule(subject, subject >= kFirstTarget ? active.alert.target() : RateTarget{});
  const RuleTable& compared = subject >= kFirstTarget ? *rules.of_targets() : rules;
  const Rate& metered =
      listed == nullptr && compared.is_metered_by(report.limit, report.digest) ? rule.limit : active.metered;
  Calm& calm = active.calm_of(report.source);
  // A list says nothing of rates under its floor, unless they may be over the meter's own limit. No alert can start
  // there either, so one that a lower rule has raised ends there too.
  // So does a flood that has fallen from well above the floor of a full list to under it.
  const bool lists_all = coverage.floor < std::max(1.01 * kRateFloor, share_of(active.alert.peak, metered) / 2) &&
                         coverage.shortfall < kMostHidden;
  if (coverage.made <= calm.to ||
      !(lists_all || is_within(metered * (coverage.floor + coverage.shortfall), rule.limit))) {
    return false;
  }
  const auto joined = [&calm](Time begin) { return begin - kJoint <= calm.to ? std::min(calm.from, begin) : begin; };
  Time from = coverage.made;
  if (listed == nullptr || is_within(metered, rule.limit)) {
    from = std::max(joined(coverage.since),
                    listed != nullptr ? rates::calm_from(*listed).value_or(Time::min()) : Time::min());
  }
  // A rule may differ from the meter's, and then only the peak tells.
  if (listed != nullptr && metered != rule.limit &&
      share_of(listed->rate, rule.limit) + share_of(metered * coverage.shortfall, rule.limit) <= 1) {
    from = std::min(from, joined(coverage.peaks_since));
  }
  calm = {report.source, from, coverage.made};
  // Windows that overlap the last one over the limit may be over it too, and are not looked at unless traffic comes.
  // Nor does a list speak for a window that began before it.
  const Time needed = std::max(calm.from, active.calm_from) + rules.window(rule) + rule.hold + active.interval;
  return coverage.current_to >= needed;
}

AlertBook::Book::iterator AlertBook::end(Book::iterator active, Time calm_to, Time now) {
  active->second->alert.last_over = active->second->last_over;
  changes_.emplace_back(std::move(active->second->alert)).ended = now;
  just_ended_[active->first] = calm_to;
  const auto next = active_.erase(active);
  if (on_alert_) {
    on_alert_(changes_.back());
  }
  return next;
}

void AlertBook::end_smallest(Time now) {
  std::vector<std::pair<double, Subject>> smallest;
  smallest.reserve(active_.size());
  for (const auto& [subject, active] : active_) {
    smallest.emplace_back(size_of(active->alert), subject);
  }
  std::ranges::sort(smallest);
  smallest.resize((smallest.size() + kEndedPart - 1) / kEndedPart);
  for (const auto& [size, subject] : smallest) {
    bar_ = std::max(bar_, size);
    end(active_.find(subject), now, now);
  }
}

void AlertBook::follow(const RuleTable& rules, Time now) {
  for (auto active = active_.begin(); active != active_.end();) {
    const Alert& alert = active->second->alert;
    const bool is_gone = alert.of_target ? rules.target_rule(alert.target().limit) == nullptr
                                         : rules.name_of(active->first) != alert.name;
    active = is_gone ? end(active, now, now) : std::next(active);
  }
  for (const auto& [subject, owned] : active_) {
    Active& active = *owned;
    const Rule& rule = rules.rule(subject, active.alert.target());
    if (rule.limit != Rate{} && (rule.limit != active.alert.limit || rule.name != active.alert.rule)) {
      active.alert.rule = rule.name;
      active.alert.limit = rule.limit;
      changes_.push_back(active.alert);
    }
  }
}

}  // namespace tallycast::detect
