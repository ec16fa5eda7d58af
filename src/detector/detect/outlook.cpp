#include "detector/detect/outlook.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "detector/detect/alert_book.hpp"

namespace tallycast::detect {
namespace {

using namespace std::chrono_literals;

/// Lists come at least every 800 ms, and a reload reaches the nodes one by one.
constexpr Duration kPatience = 1500ms;
/// Totals that are never proved fresher than this hold floods back for longer than any usual distance explains.
constexpr Duration kLate = 150ms;
/// The margin between the limit and the weakest flood that is promised a flag.
constexpr double kHarmlessShortfall = 0.1;

Counts per_second(const Rate& rate) {
  const auto whole = [](double value) { return static_cast<std::uint64_t>(std::ceil(std::clamp(value, 0.0, 1e18))); };
  return {whole(rate.bits_per_s / 8), whole(rate.packets_per_s)};
}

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

}  // namespace

Counts excess(const RuleTable& rules, double times) { return per_second(rules.general().rate * (times - 1)); }

void Outlook::note(const RateReport& report, const RuleTable& rules, Time now) {
  if (!report.coverage) {
    return;
  }
  const RateCoverage& coverage = *report.coverage;
  sources_.resize(std::max<std::size_t>(sources_.size(), report.source + 1));
  std::optional<Source>& source = sources_[report.source];
  const bool is_timely = coverage.current_to >= coverage.made - kLate && now - coverage.made <= kOldPeak;
  const Source before = source.value_or(Source{});
  const std::optional<Time> agreed = rules.is_metered_by(report.limit, report.digest) ? now : before.agreed;
  source = {now, is_timely ? now : before.timely, agreed, coverage, report.limit, report.digest, report.shard};
  shards_ = report.shard.count;
}

const Outlook::Source* Outlook::deciding(const RuleTable& rules, Time now) const {
  const auto rank = [&](const Source* source) {
    return source == nullptr ? std::pair(2, 0.0)
                             : std::pair(rules.is_metered_by(source->limit, source->digest) ? 0 : 1,
                                         source->coverage.floor + source->coverage.shortfall);
  };
  std::vector<const Source*> best(shards_);
  for (const std::optional<Source>& source : sources_) {
    if (source && source->timely >= now - kPatience) {
      const Source*& of_shard = best.at(source->shard.index);
      of_shard = std::ranges::min(of_shard, &*source, {}, rank);
    }
  }
  return std::ranges::max(best, {}, rank);
}

void Outlook::add_blindness(NodeStatus& status, bool has_meter, Time now) const {
  if (has_meter) {
    // Until its totals have been current once, the node itself says that it is catching up.
    if (any_source([](const Source& own) { return own.timely.has_value(); })) {
      status.weaken("late_totals",
                    "The totals here are not proved current, so floods may be flagged late or not at all. Check the "
                    "switches, the witnesses and this node's load.");
    }
  } else if (!began_ || now - *began_ <= kPatience) {
    return;
  } else if (any_source([now](const Source& other) {
               return now - other.heard <= kPatience && other.timely < now - kPatience;
             })) {
    status.weaken("late_rates",
                  "The aggregators' totals are not proved current, so floods may be flagged late or not at all. Check "
                  "the witnesses and the aggregators' load.");
  } else {
    status.weaken("no_rates", shards_ == 1 ? "No aggregator's rates arrive here, so no flood is flagged. Check that a "
                                             "switch and an aggregator run."
                                           : "No rates arrive here from the aggregators of a shard, so floods on its "
                                             "prefixes are not flagged. Check that they and a switch run.");
  }
}

void Outlook::add_weaknesses(NodeStatus& status, const RuleTable& rules, bool has_meter, Time now) const {
  const Source* const source = deciding(rules, now);
  if (source == nullptr) {
    add_blindness(status, has_meter, now);
    return;
  }
  if (any_source([&](const Source& other) { return rules.splits_a_sum(other.shard); })) {
    status.weaken("split_sum",
                  "A group with a limit on its sum has prefixes in several shards, and is flagged only when one "
                  "shard's part passes the limit. Divide the group, or let this replica take updates.",
                  Counts{});
  }
  if (!rules.is_metered_by(source->limit, source->digest) && source->agreed < now - kPatience) {
    status.weaken("other_rules",
                  "The aggregators measure by other limits, windows or groups than this replica's, so floods may be "
                  "flagged late or not at all. Give all nodes the same rules file, and reload.",
                  gap(source->limit, source->digest, rules));
  }
  if (source->coverage.shortfall > kHarmlessShortfall) {
    status.weaken("cuts",
                  "Overloaded ingresses hold back so much that floods near the limit may not be flagged. Larger floods "
                  "still are.",
                  excess(rules, 1 + source->coverage.shortfall));
  }
  if (const double pressure = source->coverage.floor / kRateFloor; pressure > 1.01) {
    status.weaken("too_many_floods",
                  "More prefixes are near or over their limits than can be followed at once, so the smaller floods "
                  "may be flagged late. Raise the limits if this is ordinary traffic.",
                  excess(rules, pressure));
  }
}

std::uint32_t Outlook::sampling(Time now) const {
  std::uint32_t most = 1;
  for (const std::optional<Source>& source : sources_) {
    most = std::max(most, source && now - source->heard <= kPatience ? source->coverage.sampling : 1);
  }
  return most;
}

}  // namespace tallycast::detect
