#include "detector/alerts/outlook.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "detector/alerts/region_names.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRarestList = 850ms;
/// It is longer than that, and a reload reaches the nodes one by one.
constexpr Duration kPatience = 1500ms;
/// From the beginning of a fault that a meter can overlook at its start, to the last list that reports it.
constexpr Duration kFaultShown = 2s;
constexpr Duration kPromisedFlag = kDefaultWithin;
/// A flag takes 20 ms of its 50 when nothing is delayed.
constexpr Duration kLate = 30ms;
/// The shortest flood that is promised a flag.
constexpr Duration kShortestFlood = 30ms;
constexpr Duration kPromisedWindow = 20ms;
/// These two share the margin between that flood and the limit.
constexpr double kHarmlessShortfall = 0.1;
constexpr double kHarmlessLoss = 0.03;
/// The cuts may take this much of what loss leaves of its part.
constexpr double kHarmlessFurtherCuts = 0.02;
/// One window may lose this many times the mean.
constexpr double kLossOfWorstWindow = 2;
constexpr double kBlindingLoss = 0.5;

constexpr std::string_view kCheckWay =
    "Check the links from the ingresses to the meters, and the load of the switches.";

/// How far a meter's general limit is above this node's, if the meter measures all that this node's rules need.
std::optional<Counts> gap(const RateLimit& metered, std::uint64_t digest, const RuleTable& rules) {
  const RateLimit own = rules.general();
  const auto above = [](double theirs, double ours) { return ours > 0 ? theirs - ours : 0; };
  if (digest != rules.plan().digest() || metered.window != own.window || lacks_figure(metered.rate, own.rate)) {
    return std::nullopt;
  }
  return per_second(
      {above(metered.rate.bits_per_s, own.rate.bits_per_s), above(metered.rate.packets_per_s, own.rate.packets_per_s)});
}

std::string describe(const SomeReplicas& some, const Outlook::Namer& name) {
  if (some.named.empty()) {
    return fmt::format("{} of the ingresses", some.count);
  }
  std::vector<std::uint16_t> first = some.named;
  first.resize(std::min(first.size(), SomeReplicas::kMostNamed));
  const std::string named = name.replicas ? name.replicas(first) : fmt::format("replica {}", fmt::join(first, ", "));
  return some.count > first.size() ? fmt::format("{} ingresses, among them {}", some.count, named) : named;
}

std::string describe(std::uint64_t regions, const Outlook::Namer& name) {
  return fmt::format("{}", fmt::join(names_of_regions(regions, name.regions), ", "));
}

double harmless_shortfall(const RateCoverage& coverage) {
  return kHarmlessShortfall + std::clamp(kHarmlessLoss - coverage.health.loss, 0.0, kHarmlessFurtherCuts);
}

/// Where the meter has seen signals wait for a core, or else what else may be the cause.
std::string_view cause_or(const SignalHealth& health, std::string_view otherwise) {
  if (health.tick_delay > Duration{} && health.backlog > Duration{}) {
    return "Ticks are late at ingresses, and signals wait at the meters, so the hosts of both are short of processor "
           "time.";
  }
  if (health.tick_delay > Duration{}) {
    return "Ticks are late at ingresses, so their hosts are short of processor time.";
  }
  return health.backlog > Duration{} ? "Signals wait at the meters, so their hosts are short of processor time."
                                     : otherwise;
}

/// Of losses and cuts it has only the harmless part, since the rest is reported.
Coarseness coarseness_of(const RateCoverage& coverage) {
  const SignalHealth& health = coverage.health;
  return {coverage.sampling, coverage.largest_sample,
          health.coarse.count > 0 ? health.interval + (2 * health.clock_error) : Duration{}, health.delay,
          (1 + std::min(coverage.shortfall, harmless_shortfall(coverage))) /
              (1 - (kLossOfWorstWindow * std::min(health.loss, kHarmlessLoss)))};
}

void add_health(NodeStatus& status, const RateCoverage& coverage, const RuleTable& rules, const Outlook::Namer& name) {
  const SignalHealth& health = coverage.health;
  const double sure = std::max(kWeakestFlood, 1 + coverage.shortfall);
  if (health.silent.count > 0) {
    status.weaken(
        "silent_ingress",
        fmt::format("Some or all counts are not heard in time from {}, or were not within the last window, so floods "
                    "that enter there may be missed. If it runs, its own status says why.{}",
                    describe(health.silent, name),
                    health.lacked != 0 ? " Nothing at all is heard from " + describe(health.lacked, name) + "." : ""),
        Counts{});
  }
  if (health.differing != 0) {
    status.weaken("other_rules",
                  fmt::format("The meters that hear {} have other limits, windows or groups than this region's, so "
                              "floods that enter there may be missed. Give all nodes the same rules file, and reload.",
                              describe(health.differing, name)));
  }
  if (health.untimed.count > 0 && !rules.strictest().empty()) {
    status.weaken(
        "untimed_counts",
        fmt::format("Counts are published with no usable times at {}, so they enter the totals but no rate. Have the "
                    "client say when they passed, by a clock that is synchronised with that replica's.",
                    describe(health.untimed, name)),
        Counts{});
  }
  if (health.misnamed.count > 0) {
    status.weaken(
        "prefix_changes",
        fmt::format("The meter and {} do not yet agree on the keys of some added prefixes, so that traffic is in no "
                    "rate. This ends once both have read the witnesses' list; restart any that the witnesses refuse.",
                    describe(health.misnamed, name)));
  }
  if (health.longest_gap > Duration{}) {
    status.weaken("late_signals",
                  fmt::format("The signals of {} have gaps, in which a short flood of any size may be missed. {}",
                              describe(health.late, name), cause_or(health, kCheckWay)));
  } else if (health.late.count > 0 && health.delay + health.interval + kPromisedFlag > rules.rules().within) {
    status.weaken("late_signals",
                  fmt::format("The signals of {} come late, so floods that enter there are flagged late. {}",
                              describe(health.late, name), cause_or(health, kCheckWay)),
                  Counts{});
  }
  if (health.unsure.count > 0) {
    // The flood is thinned, and smeared over this many windows, and one of them has its share.
    const double windows = std::ceil(1.0 * (kShortestFlood + kRateBin + (2 * health.clock_error)) / kPromisedWindow);
    status.weaken("clock_error",
                  fmt::format("The clocks of {} may be wrong by over 1 ms, so floods that enter there in small parts "
                              "may be missed. Check their links and their load, and synchronise them with a time "
                              "server near their switches.",
                              describe(health.unsure, name)),
                  excess(rules, sure * windows * kPromisedWindow / kShortestFlood * health.clock_error / 1ms));
  }
  if (health.loss > kHarmlessLoss) {
    status.weaken("lost_signals",
                  fmt::format("Signals are being lost{}, so floods near the limit may not be flagged. {}",
                              health.lossy.count > 0 ? ", above all those of " + describe(health.lossy, name) : "",
                              cause_or({.backlog = health.backlog}, kCheckWay)),
                  health.loss < kBlindingLoss
                      ? std::optional(excess(rules, 1 + (sure * kLossOfWorstWindow * health.loss / (1 - health.loss))))
                      : std::nullopt);
  }
  if (coverage.shortfall > harmless_shortfall(coverage)) {
    status.weaken("cuts",
                  fmt::format("Signals leave out entries which matter, so floods near the limit may not be flagged. "
                              "Larger floods still are. {}",
                              cause_or({.tick_delay = health.tick_delay}, "The limits are too low for this traffic.")),
                  excess(rules, 1 + coverage.shortfall));
  }
}

}  // namespace

void Outlook::note(const RateReport& report, const Judgment& judgment, const RuleTable& rules, Time now) {
  hole_ = judgment.missed ? now : hole_;
  if (!report.coverage) {
    return;
  }
  const RateCoverage& coverage = *report.coverage;
  sources_.resize(std::max<std::size_t>(sources_.size(), report.source + 1));
  std::optional<Source>& source = sources_[report.source];
  reach_ = coverage.reach;
  const Source before = source.value_or(Source{});
  // A list whose two beginnings coincide is of a meter that has started anew, and says nothing of the one before.
  const bool follows_gap =
      source && coverage.peaks_since > coverage.since && coverage.peaks_since - before.coverage.made > kLate;
  // The later parts of a long list are paced, so only the first shows how long the way is.
  const bool is_late = begins_list(coverage) && (now - coverage.made > kLate || follows_gap);
  std::optional<Time> gap_from = follows_gap ? std::optional(before.coverage.made) : std::nullopt;
  gap_from = begins_list(coverage) ? gap_from : std::max(gap_from, before.gap_from);
  // The rate that would prove a flood is only on the list of its own time.
  hole_ = gap_from && judgment.unflagged > gap_from ? now : hole_;
  source = {now,
            !source || coverage.since - before.coverage.made > kLate ? coverage.since : before.began,
            rules.is_metered_by(report.limit, report.digest) ? now : before.agreed,
            is_late ? now : before.late,
            gap_from,
            coverage,
            report.limit,
            report.digest};
  extend_cover(coverage, now);
  if (const Time since = metered_since(now);
      coverage.current_to && since > now - kMaxWindow && (beginnings_.empty() || since > beginnings_.back() + kLate)) {
    std::erase_if(beginnings_, [since](Time earlier) { return earlier < since - kMaxWindow; });
    beginnings_.push_back(since);
  }
}

// A flood stays on several lists, so it can pass without a trace only if all of those are lost, or no meter ran.
void Outlook::extend_cover(const RateCoverage& coverage, Time now) {
  const auto joins = [this](const RateCoverage& list) {
    return list.current_to && (!covered_to_ || list.since - *covered_to_ <= kLate);
  };
  if (!joins(coverage)) {
    const auto may_yet_cover = [&](const std::optional<Source>& other) {
      return other && joins(other->coverage) && now - other->heard <= kRarestList;
    };
    if (!coverage.current_to || std::ranges::any_of(sources_, may_yet_cover)) {
      return;
    }
    hole_ = now;
  }
  covered_to_ = std::max(covered_to_.value_or(coverage.made), coverage.made);
}

void Outlook::note_new_alert(const RateReport& report, Time now) {
  if (report.coverage ||
      std::ranges::all_of(report.peaks, [&](const RatePeak& peak) { return now - peak.at > kLate + reach_; })) {
    rise_missed_ = now;
  }
}

const Outlook::Source* Outlook::best(const RuleTable& rules, Time now) const {
  Time latest = Time::min();
  for (const std::optional<Source>& source : sources_) {
    latest = source ? std::max(latest, source->heard) : latest;
  }
  // A meter that has fallen silent, or has only just begun, knows nothing of a fault that the others report.
  const auto rank = [&](const Source& source) {
    const RateCoverage& coverage = source.coverage;
    const Duration two_lists = std::min((2 * (coverage.made - coverage.peaks_since)) + kLate, kRarestList);
    return std::tuple(!coverage.current_to, !rules.is_metered_by(source.limit, source.digest),
                      latest - source.heard > two_lists, std::max(source.began, now - kFaultShown),
                      coverage.health.silent.count, coverage.health.longest_gap > Duration{},
                      coverage.health.late.count > 0 || source.late >= now - kPatience,
                      coverage.floor + coverage.shortfall + coverage.health.loss);
  };
  const Source* best = nullptr;
  for (const std::optional<Source>& source : sources_) {
    if (source && now - source->coverage.made <= kPatience && (best == nullptr || rank(*source) < rank(*best))) {
      best = &*source;
    }
  }
  return best;
}

Time Outlook::metered_since(Time now) const {
  Time since = now;
  for (const std::optional<Source>& source : sources_) {
    since = source && source->coverage.current_to && now - source->heard <= kPatience
                ? std::min(since, source->coverage.running_since)
                : since;
  }
  return since;
}

// A flood that began before the meter did is divided between it and earlier ones, and each may have an equal part.
void Outlook::add_if_young(NodeStatus& status, const RuleTable& rules, Time now) const {
  const Duration window = rules.strictest().empty() ? Duration{} : rules.window(rules.strictest().back());
  const Time since = metered_since(now);
  // A node that is starting promises nothing yet.
  if (window > now - since + kLate && since + window > started_ + kFaultShown) {
    const auto cuts = std::ranges::count_if(beginnings_, [&](Time one) { return one > since - window; });
    status.weaken("new_meter", "No meter has run for a whole window, so a flood that began before then may be missed.",
                  excess(rules, 1 + (kWeakestFlood * static_cast<double>(cuts))));
  }
}

void Outlook::add_weaknesses(NodeStatus& status, const RuleTable& rules, const Namer& name, Time now,
                             const Coarseness& expected) const {
  const Source* const source = best(rules, now);
  if (source == nullptr || !source->coverage.current_to) {
    // A node that is not ready says so itself, and one that still awaits its first list is not.
    if (!status.ready || (!covered_to_ && now - started_ <= kPatience)) {
      status.ready = false;
      return;
    }
    if (source != nullptr) {
      status.weaken("no_signals", "No ingress is heard, so no flood is flagged. Check the switches and the leaves.");
    } else {
      status.weaken("no_rates",
                    "No rates arrive here, so no flood is flagged. Check that a switch runs, and an aggregator if the "
                    "cluster has them, and that their hosts and this one have processor time to spare.");
    }
    return;
  }
  if (!rules.is_metered_by(source->limit, source->digest) && source->agreed < now - kPatience) {
    status.weaken("other_rules",
                  "The meters measure by other limits, windows or groups than this replica's, so floods may be "
                  "flagged late or not at all. Give all nodes the same rules file, and reload.",
                  gap(source->limit, source->digest, rules));
  }
  const SignalHealth& health = source->coverage.health;
  if (hole_ >= now - kPatience) {
    status.weaken("late_rates",
                  fmt::format("Rates have been lost, so a flood of any size may be missed here. {}",
                              cause_or(health,
                                       "Check this replica's link and its host's load, that the aggregators "
                                       "keep running, and the load of the switches.")));
  } else if (std::max(source->late, rise_missed_) >= now - kPatience) {
    status.weaken("late_rates",
                  fmt::format("Rates come late, so floods are flagged late here. {}",
                              cause_or(health, "Check this replica's link and its host's load.")),
                  Counts{});
  }
  add_health(status, source->coverage, rules, name);
  add_if_young(status, rules, now);
  const Coarseness seen = coarseness_of(source->coverage);
  add_coarseness(status, rules, seen.with(expected),
                 seen.interval >= expected.interval ? describe(source->coverage.health.coarse, name) : "an exporter");
  if (const double pressure = source->coverage.floor / kRateFloor; pressure > 1.01) {
    status.weaken("too_many_floods",
                  "More prefixes are near or over their limits than can be followed at once, so the smaller floods "
                  "may be flagged late. Raise the limits if this is ordinary traffic.",
                  source->coverage.floor < kNoFloor ? std::optional(excess(rules, pressure)) : std::nullopt);
  }
}

Time Outlook::proved_to(const RuleTable& rules, Time now) const {
  const Source* const source = best(rules, now);
  return source != nullptr ? source->coverage.made : Time::max();
}

std::optional<Heard> Outlook::heard(const RuleTable& rules, Time now) const {
  const Source* const source = best(rules, now);
  if (source == nullptr || !source->coverage.current_to) {
    return std::nullopt;
  }
  const auto& [count, named] = source->coverage.health.blind;
  return count > named.size()
             ? std::nullopt
             : std::optional(Heard{source->began, *source->coverage.current_to, {named.begin(), named.end()}});
}

bool Outlook::hears_signals(std::uint16_t source) const {
  return source < sources_.size() && sources_[source].value_or(Source{}).coverage.current_to.has_value();
}

Coarseness Outlook::coarseness(Time now) const {
  Coarseness worst;
  for (const std::optional<Source>& source : sources_) {
    if (source && now - source->heard <= kPatience) {
      const RateCoverage& coverage = source->coverage;
      worst = worst.with({coverage.sampling, coverage.largest_sample, coverage.health.interval});
    }
  }
  return worst;
}

}  // namespace tallycast::detector
