#include "bench/judge/judge.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace tallycast::bench {

Judge::Judge(const Brief& brief, const RunEvidence& evidence)
    : brief_(brief),
      evidence_(evidence),
      timeline_(brief, evidence),
      coverages_(brief.scenario, evidence, timeline_),
      truth_(find_truth(brief, evidence, coverages_)) {}

Report Judge::report(std::span<const Comparison> comparisons) const {
  Report report;
  report.problems = evidence_.problems;
  report.problems.insert(report.problems.end(), coverages_.problems().begin(), coverages_.problems().end());
  report.problems.insert(report.problems.end(), truth_.problems.begin(), truth_.problems.end());
  judge_totals(comparisons, report);
  judge_reads(report);
  judge_floods(report);
  time_arrivals(report);
  time_publishers(report);
  count_work(report);
  time_recovery(report);
  time_drains(report);
  add_costs(report);
  report.count("faults_injected", brief_.faults.size());
  report.set("clock_error_ms", to_ms(brief_.clock_error));
  for (const char* name : {"wrong_totals", "false_fresh", "missed_floods", "false_flags", "unreported_misses"}) {
    report.hold_to({{name, true, 0}});
  }
  report.hold_to(brief_.scenario.expect);
  return report;
}

Counts Judge::checksum_under_vector(std::uint16_t replica) const {
  const auto lives = std::views::reverse(evidence_.lives);
  const auto life = std::ranges::find(lives, NodeId{Role::kReplica, replica}, &LifeEvidence::node);
  Counts sum;
  for (const UpdateId& position : life->positions) {
    if (const auto [from, nth] = coverages_.find(position); from != nullptr) {
      sum += from->stream->updates[nth].checksum_so_far;
    }
  }
  return sum;
}

void Judge::judge_totals(std::span<const Comparison> comparisons, Report& report) const {
  std::uint64_t wrong = 0;
  std::uint64_t pending = 0;
  std::uint64_t checked = 0;
  std::vector<std::string> lines;
  const bool has_crash = std::ranges::any_of(std::views::join(coverages_.all()), &Coverage::is_upper_bound);
  const bool is_exact = brief_.came_to_rest && !has_crash;
  for (const Comparison& it : comparisons) {
    checked += it.checked;
    // Totals that are only behind still match their vector.
    if (it.answered && it.is_of_vector && it.checksum != checksum_under_vector(it.replica)) {
      wrong += std::max<std::uint64_t>(it.wrong, 1);
      lines.push_back(
          fmt::format("replica {} has totals that are not the sum of the updates in its vector", it.replica));
      continue;
    }
    wrong += is_exact ? it.wrong : it.excessive;
    pending += is_exact ? 0 : it.wrong - it.excessive;
    if (it.wrong > 0) {
      lines.push_back(fmt::format("replica {} differs in {} keys; key {} has {} bytes and {} packets, not {} and {}",
                                  it.replica, it.wrong, raw(it.found.key), it.found.counts.bytes,
                                  it.found.counts.packets, it.expected.bytes, it.expected.packets));
    }
    // In an outage that never ends, a restarted replica is right to refuse.
    if (!it.answered && !timeline_.ends_in_any_outage()) {
      (brief_.came_to_rest ? wrong : pending) += brief_.scenario.cluster.prefixes;
      lines.push_back(fmt::format("replica {} gave no totals", it.replica));
    }
  }
  report.count("wrong_totals", wrong);
  report.count("totals_checked", checked);
  report.count("totals_pending", pending);
  report.explain("totals", lines);
  if (has_crash) {
    report.problems.emplace_back("a replica crashed while it held counts back, so only totals that are too high show");
  }
  if (!brief_.came_to_rest) {
    report.problems.push_back(
        fmt::format("the cluster had not come to rest when the run was stopped: {} totals were still short", pending));
  }
}

// The final totals are checked to be identical, so they were from the last time that any of them changed.
void Judge::time_recovery(Report& report) const {
  Duration last_publish{};
  Duration last_change{};
  for (const LifeEvidence& life : evidence_.lives) {
    if (!timeline_.faulted_for_good(life.node)) {
      last_publish = std::max(last_publish, life.last_publish);
      last_change = std::max(last_change, life.last_change);
    }
  }
  if (report.get("wrong_totals") == 0 && brief_.came_to_rest) {
    report.set("converge_ms", to_ms(std::max(last_change - last_publish, Duration{})));
  }

  std::vector<CatchUp> catch_ups = timeline_.catch_ups();
  std::ranges::sort(catch_ups, std::greater{}, &CatchUp::took);
  Duration longest{};
  std::vector<std::string> lines;
  for (const auto& [node, healed, took] : catch_ups) {
    const std::string who = fmt::format("{}, back at {:.2f} s,", name_of(node), to_seconds(healed));
    if (took != kNever) {
      longest = std::max(longest, took);
      lines.push_back(fmt::format("{} served after {:.0f} ms", who, to_ms(took)));
    } else if (!timeline_.ends_in_any_outage()) {
      report.problems.push_back(fmt::format("{} never served again", who));
    }
  }
  report.set("catch_up_ms", to_ms(longest));
  report.explain("catch-up", lines);
}

void Judge::time_drains(Report& report) const {
  struct Hold : Interval {
    /// The oldest traffic that it may hold. A publisher that was stalled is given its backlog late.
    Duration since{};
  };
  std::vector<Hold> holds;
  for (const Coverage& coverage : std::views::join(coverages_.all())) {
    const LifeEvidence& life = *coverage.life;
    for (const Interval& hold : coverage.stream->holds) {
      const auto feed = std::ranges::lower_bound(life.feeds, hold.begin, {}, &Feed::now);
      const Duration fed_before = feed != life.feeds.begin() ? feed[-1].now : hold.begin;
      if (!timeline_.faulted_for_good(life.node) || hold.end != kNever) {
        holds.push_back({{hold.begin, std::min(hold.end, life.died)}, std::min(fed_before, hold.begin - kTick)});
      }
    }
  }
  std::ranges::sort(holds, {}, &Interval::begin);
  std::vector<Duration> ends = timeline_.reliefs();
  ends.push_back(brief_.scenario.length);
  const Traffic traffic(brief_.scenario);
  std::ranges::transform(traffic.sprays(), std::back_inserter(ends),
                         [](const Spray& it) { return it.end_tick * kTick; });
  Duration longest{};
  for (const Duration end : ends) {
    Duration drained = end;
    for (const Hold& hold : holds) {
      drained = hold.since <= end || hold.begin <= drained ? std::max(drained, hold.end) : drained;
    }
    if (drained == kNever) {
      return;
    }
    longest = std::max(longest, drained - end);
  }
  report.set("drain_ms", to_ms(longest));
}

}  // namespace tallycast::bench
