#include "detector/alerts/alert_book.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/base/invariant.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/fast/rates/amount.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::detector {
namespace {

/// When the book is full, one alert in this many gives way, so that the search for the smallest is rare.
constexpr std::size_t kEndedPart = 8;

/// The weakest flood that is promised a flag is still over its limit without this share.
constexpr double kMinorCarriers = 0.05;

/// Longer than the time between two lists, or between two looks of an actor.
constexpr Duration kSumsLast = std::chrono::milliseconds(1500);
/// Two sources list the same traffic within this time of each other.
constexpr Duration kListsApart = std::chrono::milliseconds(300);

/// A flood that took longer than this to prove is not expected to be proved again.
constexpr Duration kSlowestProof = std::chrono::seconds(10);

/// So many of an alert's first bytes are fetched while those before it are looked at.
constexpr int kFetchedAhead = 16;
constexpr std::size_t kBytesFetched = 3 * kCacheLine;

/// Whether a rate that passes neither figure of `level` cannot pass `limit`.
bool is_within(const Rate& level, const Rate& limit) { return !lacks_figure(level, limit) && !exceeds(level, limit); }

}  // namespace

AlertBook::Calm& AlertBook::Active::calm_of(std::uint16_t source) {
  auto* const found = std::ranges::find(calm, source, &Calm::source);
  return found != calm.end() ? *found : calm.emplace_back(Calm{source});
}

void AlertBook::Active::fill_in(Alert& whole) const {
  whole.metered.last_over = last_over;
  whole.metered.interval = interval;
  if (!carried.empty()) {
    whole.ingresses = carried.shares();
  }
}

Alert AlertBook::Active::copy() const {
  Alert whole = alert;
  fill_in(whole);
  return whole;
}

// An ingress that was doubted before the flood began, and is not named, has had no part in its alert.
bool AlertBook::Active::enters_by_doubted(const SignalHealth& health) const {
  if (health.doubted.count == 0) {
    return false;
  }
  IngressLoads first;
  first.add(carried.empty() ? std::span(alert.ingresses) : std::span<const IngressShare>{}, 1);
  const IngressLoads& loads = carried.empty() ? first : carried;
  return loads.share_of(health.doubted.named) + (health.doubted_from >= began ? loads.unnamed() : 0) > kMinorCarriers;
}

Alert AlertBook::copy(std::uint64_t id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() ? found->second->copy() : Alert{};
}

void AlertBook::show(const Alert& alert) const {
  if (on_shown_) {
    on_shown_(alert);
  }
}

bool AlertBook::enter(const RateReport& report, std::span<const std::uint64_t> ids, const RuleTable& rules, Time now) {
  found_.assign(report.peaks.size(), nullptr);
  for (std::size_t nth = 0; nth < report.peaks.size(); ++nth) {
    const RatePeak& peak = report.peaks[nth];
    if (const std::uint64_t id = ids[nth]; id != 0 && id != Judgment::kCopy) {
      start(id, peak, report, rules, now);
    } else if (const auto found = id == 0 ? active_.find(WholeSubject::of(peak)) : active_.end();
               found != active_.end()) {
      prefetch_all(std::span(found_[nth] = found->second.get(), 1));
    }
  }
  for (std::size_t nth = 0; nth < report.peaks.size(); ++nth) {
    const RatePeak& peak = report.peaks[nth];
    if (found_[nth] != nullptr && rules.name_of(peak.subject) == peak.name) {
      update(*found_[nth], peak, report, rules);
    } else if (const TargetRule* const rule = rules.proved_rule(peak.target); rule != nullptr && takes_proofs()) {
      take_proof(peak, *rule, rules);
    }
  }
  const bool has_all = !report.coverage || take_list(report, *report.coverage, rules, now) || bar_ > 1;
  if (active_.size() - ending_ > max_alerts_) {
    end_smallest(now);
  } else if (bar_ > 1 && active_.size() - ending_ <= max_alerts_ / 2) {
    bar_ = 1;
  }
  return has_all;
}

void AlertBook::start(std::uint64_t id, const RatePeak& peak, const RateReport& report, const RuleTable& rules,
                      Time now) {
  const auto [place, is_new] = active_.emplace(WholeSubject::of(peak), std::make_unique<Active>());
  TALLYCAST_ASSERT(is_new && id == started_ + 1);
  Active& active = *place->second;
  by_id_.emplace_hint(by_id_.end(), started_ = id, &active);
  active.last_over = active.calm_from = peak.at;
  active.metered = peak.limit.rate;
  active.interval = peak.interval;
  active.began = peak.at - peak.limit.window - peak.interval;
  describe(active.alert, id, peak, report, rules, now);
  take_sum(active, peak, report);
  show(active.alert);
}

bool AlertBook::take_list(const RateReport& report, const RateCoverage& coverage, const RuleTable& rules, Time now) {
  const bool of_targets = coverage.first >= kFirstTarget && rules.of_targets() != nullptr;
  const bool has_own_rules = (of_targets ? *rules.of_targets() : rules).is_metered_by(report.limit, report.digest);
  auto peak = report.peaks.begin();
  auto brief = report.brief.begin();
  auto unflagged = std::ranges::count_if(report.brief, &BriefPeak::is_flood);
  const auto is_covered = [&](const auto& one) { return one != active_.end() && one->first.digest <= coverage.last; };
  int fetched = 0;
  for (auto next = active_.lower_bound({coverage.first, {}}), ahead = next; is_covered(next); ++next, --fetched) {
    for (; fetched < kFetchedAhead && is_covered(ahead); ++ahead, ++fetched) {
      prefetch_all(std::as_bytes(std::span(ahead->second.get(), 1)).first(kBytesFetched));
    }
    const WholeSubject& whole = next->first;
    const Subject subject = whole.digest;
    Active& active = *next->second;
    const Rule& rule = rules.rule(subject, whole.target);
    peak = std::find_if(peak, report.peaks.end(), [&](const RatePeak& one) { return WholeSubject::of(one) >= whole; });
    brief = std::find_if(brief, report.brief.end(), [&](auto& one) { return subject_of(one.key) >= subject; });
    std::optional<Word> listed;
    if (peak != report.peaks.end() && WholeSubject::of(*peak) == whole) {
      listed = {rates::calm_from(*peak).value_or(Time::min()), &peak->rate};
    } else if (brief != report.brief.end() && subject_of(brief->key) == subject) {
      listed = {brief->calm_from};
      unflagged -= brief->is_flood ? 1 : 0;
      update(active, *brief, report.source, rule);
    } else if (subject == coverage.first && !begins_list(coverage)) {
      // The part before may end with some of the targets that have this digest.
      continue;
    }
    const Rate& metered = !listed && has_own_rules ? rule.limit : active.metered;
    if (const auto why = judge_end(active, rule, metered, listed, report.source, coverage, rules.window(rule))) {
      end(active, *why, coverage.current_to.value_or(now));
    }
  }
  return unflagged == 0 || !has_own_rules;
}

// A source that hears only some ingresses goes on listing sums, but they lack the flood.
void AlertBook::choose_counter(Counter& counter, std::uint16_t source, Time last_over) {
  if (source == counter.source && last_over > counter.last_over) {
    counter.last_over = last_over;
    counter.doubted.reset();
  } else if (source != counter.source && last_over > counter.last_over + kListsApart) {
    counter.doubted = counter.doubted.value_or(last_over);
    if (last_over > *counter.doubted + kListsApart) {
      counter = {source, last_over, {}, counter.made, counter.counted_to, counter.counted_to};
    }
  }
}

void AlertBook::take_sum(Active& active, const RatePeak& peak, const RateReport& report) {
  Counter& counter = active.counter;
  const DatedSum& sum = peak.passed;
  choose_counter(counter, report.source, peak.last_over.value_or(Time::min()));
  // The network may repeat a list.
  if (sum.empty() || !report.coverage || report.coverage->made <= counter.made + kJoint) {
    return;
  }
  if (report.source != counter.source && report.coverage->made > counter.made + kSumsLast &&
      sum.from >= counter.counted_to) {
    counter = {report.source, peak.last_over.value_or(Time{}), {}, {}, counter.counted_to, counter.counted_to};
  }
  if (report.source != counter.source || sum.from < counter.took_over) {
    return;
  }
  counter.made = report.coverage->made;
  counter.counted_to = std::max(counter.counted_to, sum.to);
  std::vector<DatedSum>& recent = active.alert.metered.recent;
  recent.erase(recent.begin(),
               std::ranges::find_if(recent, [&](const DatedSum& it) { return it.to > sum.to - kSumsLast; }));
  recent.push_back(sum);
  ++active.alert.metered.count;
  // A lull between two floods is no part of either.
  const bool is_of_flood = active.last_over + active.interval >= sum.from;
  active.unshared_s += is_of_flood ? share_of({sum.bits, sum.packets}, active.alert.limit) : 0;
}

void AlertBook::take_shares(Active& active, const RatePeak& peak) {
  active.alert.regions |= peak.regions;
  if (!peak.ingresses.empty() && active.unshared_s != 0) {
    active.carried.add(peak.ingresses, std::exchange(active.unshared_s, 0));
    active.alert.metered.latest_ingresses = peak.ingresses;
  }
}

void AlertBook::take_proof(const RatePeak& peak, const TargetRule& rule, const RuleTable& rules) {
  const RateLimit needed{rule.rule.limit, std::max(rules.window(rule.rule), rules.rules().confirm)};
  if (peak.limit.window < needed.window || !exceeds(peak.proven, needed.rate)) {
    return;
  }
  RateTarget host = peak.target;
  host.limit = rule.id;
  const auto found = active_.find(WholeSubject(host));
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
  news_.push_back({News::Kind::kProof, active.copy()});
}

void AlertBook::update(Active& active, const RatePeak& peak, const RateReport& report, const RuleTable& rules) {
  const Rule& rule = rules.rule(peak.subject, peak.target);
  const bool is_flood = is_over(peak, rule, rules);
  active.metered = peak.limit.rate;
  active.interval = std::max(active.interval, peak.interval);
  if (peak.last_over && peak.limit.rate == rule.limit) {
    active.last_over = std::max(active.last_over, *peak.last_over);
    active.calm_from = std::max(active.calm_from, peak.calm_from.value_or(active.last_over));
  } else if (is_flood) {
    active.calm_from = std::max(active.calm_from, peak.at);
  }
  active.last_over = std::max(active.last_over, is_flood ? peak.at : Time::min());
  take_sum(active, peak, report);
  take_shares(active, peak);
  if (const Rate top = highest(active.alert.peak, is_flood ? peak.rate : Rate{}); top != active.alert.peak) {
    active.alert.peak = top;
    show(active.alert);
  }
}

void AlertBook::update(Active& active, const BriefPeak& brief, std::uint16_t source, const Rule& rule) {
  choose_counter(active.counter, source, brief.last_over);
  if (active.metered == rule.limit) {
    active.last_over = std::max(active.last_over, brief.last_over);
    active.calm_from = std::max(active.calm_from, brief.calm_from);
  }
}

std::optional<News::Kind> AlertBook::judge_end(Active& active, const Rule& rule, const Rate& metered,
                                               const std::optional<Word>& listed, std::uint16_t source,
                                               const RateCoverage& coverage, Duration window) {
  Calm& calm = active.calm_of(source);
  if (coverage.made <= calm.to) {
    return std::nullopt;
  }
  const auto joined = [&calm](Time begin) { return begin - kJoint <= calm.to ? std::min(calm.from, begin) : begin; };
  Time from = coverage.made;
  if (!listed || is_within(metered, rule.limit)) {
    from = std::max(joined(coverage.since), listed ? listed->calm_from : Time::min());
  }
  // A rule may differ from the meter's, and then only the peak tells.
  if (listed && listed->rate != nullptr && metered != rule.limit &&
      share_of(*listed->rate, rule.limit) + share_of(metered * coverage.shortfall, rule.limit) <= 1) {
    from = std::min(from, joined(coverage.peaks_since));
  }
  calm.from = from;
  calm.to = coverage.made;
  const Time quiet_from = std::max(calm.from, active.calm_from);
  // A list says nothing of rates under its floor. No alert can start there either, so one that a lower rule than the
  // meter's has raised ends there too.
  const bool is_whole = (coverage.floor < 1.01 * kRateFloor && coverage.shortfall < rates::kMostHidden) ||
                        is_within(metered * (coverage.floor + coverage.shortfall), rule.limit);
  if (!is_whole || active.enters_by_doubted(coverage.health)) {
    const Time doubted_to = is_whole ? coverage.health.doubted_to : coverage.made;
    calm.doubted_from = calm.doubted_to < quiet_from ? std::min(doubted_to, coverage.peaks_since) : calm.doubted_from;
    calm.doubted_to = std::max(calm.doubted_to, doubted_to);
  }
  // Windows that overlap the last one over the limit may be over it too, and are not looked at unless traffic comes.
  // Nor does a list speak for a window that began before it, or that holds a doubt.
  const Duration wait = window + rule.hold + active.interval;
  const Time heard_to = coverage.current_to.value_or(Time::min());
  if (heard_to >= std::max(quiet_from, calm.doubted_to) + wait) {
    return News::Kind::kCalm;
  }
  const bool doubt_lasts = std::min(heard_to, calm.doubted_to) >= std::max(quiet_from, calm.doubted_from) + wait;
  return doubt_lasts ? std::optional(News::Kind::kLostSight) : std::nullopt;
}

void AlertBook::end(Active& active, News::Kind why, Time calm_to) {
  const bool was_ending = std::exchange(active.is_ending, true);
  ending_ += was_ending ? 0 : 1;
  // Other news may be refused.
  if (!was_ending || why == News::Kind::kGivenUp) {
    news_.push_back({why, active.copy(), calm_to});
  }
}

void AlertBook::enter(const EndVerdict& ending) {
  Active& active = *by_id_.at(ending.id);
  ending_ -= std::exchange(active.is_ending, false) ? 1 : 0;
  if (!ending.has_ended) {
    // The report that said so may have been dropped.
    active.calm_from = ending.at > active.last_over ? ending.at : active.calm_from;
    active.last_over = std::max(active.last_over, ending.at);
    return;
  }
  if (ended_.size() == kEndedAlertsKept) {
    ended_.pop_front();
  }
  Alert& alert = ended_.emplace_back(std::move(active.alert));
  active.fill_in(alert);
  alert.last_over = active.last_over;
  alert.ended = ending.at;
  alert.lost_sight = ending.lost_sight;
  by_id_.erase(ending.id);
  active_.erase(alert.subject());
  show(alert);
}

void AlertBook::end_smallest(Time now) {
  std::vector<std::pair<double, std::uint64_t>> smallest;
  smallest.reserve(active_.size());
  for (const auto& [id, active] : by_id_) {
    if (!active->is_ending) {
      smallest.emplace_back(share_of(active->alert.peak, active->alert.limit), id);
    }
  }
  std::ranges::sort(smallest);
  smallest.resize(smallest.size() - max_alerts_ + (max_alerts_ / kEndedPart));
  bar_ = std::max(bar_.load(), smallest.back().first);
  for (const auto& [size, id] : smallest) {
    end(*by_id_.at(id), News::Kind::kGivenUp, now);
  }
}

void AlertBook::follow(const RuleTable& rules, Time now) {
  for (const auto& [subject, active] : active_) {
    Alert& alert = active->alert;
    const Rule& rule = rules.rule(subject.digest, subject.target);
    if (alert.of_target ? rules.target_rule(alert.target().limit) == nullptr
                        : rules.name_of(subject.digest) != alert.name) {
      end(*active, News::Kind::kGivenUp, now);
    } else if (rule.limit != Rate{} && (rule.limit != alert.limit || rule.name != alert.rule)) {
      alert.rule = rule.name;
      alert.limit = rule.limit;
      show(alert);
    }
  }
}

}  // namespace tallycast::detector
