#include "detector/alerts/flags.hpp"

#include <algorithm>
#include <ctime>
#include <memory>
#include <utility>

namespace tallycast::detector {
namespace {

/// Only the book knows which alerts are the smallest. While it is behind, so many more than it keeps may start.
constexpr std::size_t kMostAheadOfBook = 32'768;
/// A long list may give a flood's peak this long after its alert has ended.
constexpr Duration kEndKept = std::chrono::seconds(4);
constexpr std::size_t kSparse = 64;

}  // namespace

Time roughly_now() {
  thread_local timespec read_at{};
  thread_local Time read;
  timespec coarse{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &coarse);
  if (coarse.tv_nsec != read_at.tv_nsec || coarse.tv_sec != read_at.tv_sec) {
    read_at = coarse;
    read = Clock::now();
  }
  return read;
}

// A rate over a shorter window may be a burst that this rule's window would average away.
bool is_over(const RatePeak& peak, const Rule& rule, const RuleTable& rules) {
  return exceeds(peak.proven, rule.limit) && peak.limit.window >= rules.window(rule) &&
         peak.samples >= rules.min_samples();
}

void describe(Alert& alert, std::uint64_t id, const RatePeak& peak, const RateReport& report, const RuleTable& rules,
              Time now) {
  const Rule& rule = rules.rule(peak.subject, peak.target);
  alert.id = id;
  alert.key = key_of(peak.subject);
  alert.rule = rule.name;
  alert.limit = rule.limit;
  alert.rate = alert.peak = peak.rate;
  alert.started = now;
  alert.fresh = report.fresh;
  alert.age = report.age;
  alert.ingresses = peak.ingresses;
  alert.regions = peak.regions;
  alert.name = peak.name;
  alert.metered.last_over = peak.at;
  alert.metered.interval = peak.interval;
  const TargetRule* const own = peak.target ? rules.target_rule(peak.target.limit) : nullptr;
  alert.of_target = own == nullptr ? nullptr
                                   : std::make_shared<const Alert::OfTarget>(
                                         Alert::OfTarget{peak.target, peak.subject, own->proof_id != 0, own->match});
}

Flags::Flags(Options options) : options_(std::move(options)) {
  // A carpet must not wait for the pages of the table.
  for (std::size_t index = 0; index < options_.reserved_tracks; ++index) {
    flags_.try_emplace(Subject{index});
  }
  absl::erase_if(flags_, [](const auto&) { return true; });
}

const Judgment& Flags::judge(const RateReport& report, const RuleTable& rules, double bar, Time now) {
  for (const RatePeak& peak : report.peaks) {
    flags_.prefetch(WholeSubject::of(peak));
    just_ended_.prefetch(WholeSubject::of(peak));
  }
  too_old_ = report.coverage ? timers::too_old_after(report.coverage->reach) : too_old_;
  judgment_ = {.ids = std::move(judgment_.ids)};
  judgment_.ids.clear();
  judgment_.ids.reserve(report.peaks.size());
  for (const RatePeak& peak : report.peaks) {
    judgment_.ids.push_back(take(peak, report, rules, bar, now));
  }
  if (report.coverage && now > swept_ + kEndKept) {
    swept_ = now;
    absl::erase_if(just_ended_, [now](const auto& ended) { return now - ended.second > kEndKept; });
    // A carpet leaves a large table behind.
    if (just_ended_.capacity() > kSparse * (just_ended_.size() + 1)) {
      just_ended_.rehash(0);
    }
  }
  return judgment_;
}

// An aggregator that was paused reports floods that the others have reported, and that may have ended since.
bool Flags::is_news(const RatePeak& peak, Time now) const {
  const auto ended = just_ended_.find(WholeSubject::of(peak));
  return (options_.clock ? options_.clock() : now) - peak.at <= too_old_ &&
         (ended == just_ended_.end() || peak.at > ended->second);
}

std::uint64_t Flags::take(const RatePeak& peak, const RateReport& report, const RuleTable& rules, double bar,
                          Time now) {
  const auto found = flags_.find(WholeSubject::of(peak));
  if (found != flags_.end() && !report.coverage && peak.at <= found->second.last_over + kJoint) {
    return Judgment::kCopy;
  }
  if (rules.name_of(peak.subject) != peak.name || rules.proved_rule(peak.target) != nullptr) {
    return 0;
  }
  const Rule& rule = rules.rule(peak.subject, peak.target);
  const bool is_flood = is_over(peak, rule, rules);
  if (found != flags_.end()) {
    Time& last_over = found->second.last_over;
    last_over = std::max(last_over, is_flood ? peak.at : last_over);
    return 0;
  }
  if (is_flood && options_.holds_back && options_.holds_back(peak, now)) {
    return 0;
  }
  if (is_flood && is_news(peak, now) && (bar == 1 || share_of(peak.rate, rule.limit) > bar) &&
      flags_.size() < options_.max_alerts + kMostAheadOfBook) {
    flags_.emplace(WholeSubject::of(peak), Flag{++started_, peak.at});
    if (options_.on_alert) {
      describe(alert_, started_, peak, report, rules, now);
      options_.on_alert(alert_);
    }
    judgment_.started_alert = true;
    return started_;
  }
  if (const auto ended = just_ended_.find(WholeSubject::of(peak));
      bar == 1 && (ended == just_ended_.end() || (peak.at > ended->second && now - ended->second > too_old_))) {
    judgment_.missed = judgment_.missed || is_flood;
    judgment_.unflagged = std::max(judgment_.unflagged, peak.last_over);
  }
  return 0;
}

std::optional<EndVerdict> Flags::tell(News& news, Time now) {
  Alert& alert = news.alert;
  const auto found = flags_.find(alert.subject());
  if (found == flags_.end() || found->second.id != alert.id) {
    return std::nullopt;
  }
  if (news.kind == News::Kind::kProof) {
    options_.on_proof(alert);
    return std::nullopt;
  }
  if (news.kind != News::Kind::kGivenUp && found->second.last_over > alert.metered.last_over) {
    return EndVerdict{alert.id, found->second.last_over};
  }
  just_ended_[found->first] = news.calm_to;
  flags_.erase(found);
  alert.last_over = alert.metered.last_over;
  alert.ended = now;
  alert.lost_sight = news.kind != News::Kind::kCalm;
  if (options_.on_alert) {
    options_.on_alert(alert);
  }
  return EndVerdict{alert.id, now, true, alert.lost_sight};
}

}  // namespace tallycast::detector
