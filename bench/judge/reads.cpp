// Judges the scheduled reads.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/judge/judge.hpp"

namespace tallycast::bench {
namespace {

/// For each false answer of one life, by its position, why it is false.
using FalseAnswers = std::map<std::size_t, std::string>;

/// Answers whose total is less than what had been saved for their key.
void find_short_totals(const LifeEvidence& life, const Truth& truth, Duration bound, FalseAnswers& found) {
  for (std::size_t i = 0; i < life.reads.size(); ++i) {
    const Read& read = life.reads[i];
    if (read.answer == Answer::kFresh && read.probe < kProbes) {
      if (const std::uint64_t saved = truth.saved_by(read.probe, read.asked - bound); read.bytes < saved) {
        found.emplace(i, fmt::format("{} bytes, where {} had long been saved", read.bytes, saved));
      }
    }
  }
}

/// Answers given while a saved update had yet to be applied. Newer counts can hide that in any one total.
void find_missing_updates(const LifeEvidence& life, const Coverages& coverages, Duration bound, FalseAnswers& found) {
  for (const auto& [update, applied] : life.latecomers) {
    const auto [from, position] = coverages.find(update);
    const Duration saved = from != nullptr ? from->life->updates[position].saved : kNever;
    if (saved == kNever) {
      continue;
    }
    for (auto read = std::ranges::upper_bound(life.reads, saved + bound, {}, &Read::asked);
         read != life.reads.end() && read->answered < applied; ++read) {
      if (read->answer == Answer::kFresh) {
        found.emplace(read - life.reads.begin(),
                      fmt::format("update {} of replica {} was saved at {:.4f} s and applied at {:.4f} s",
                                  update.number, update.publisher, to_seconds(saved), to_seconds(applied)));
      }
    }
  }
}

struct Tally {
  double fresh = 0;
  double all = 0;
};

}  // namespace

void Judge::judge_reads(Report& report) const {
  const Duration bound = kFreshnessBound + brief_.clock_error;
  std::vector<std::string> false_answers;
  std::map<NodeId, Tally> tallies;
  std::vector<double> waits_ms;
  std::map<Answer, std::vector<Duration>> not_fresh;
  for (const LifeEvidence& life : evidence_.lives) {
    FalseAnswers found;
    find_short_totals(life, truth_, bound, found);
    find_missing_updates(life, coverages_, bound, found);
    for (const auto& [position, cause] : found) {
      false_answers.push_back(
          fmt::format("{} at {:.4f} s: {}", name_of(life.node), to_seconds(life.reads[position].asked), cause));
    }
    for (const Read& read : life.reads) {
      if (timeline_.down(life.node, read.due, read.answered)) {
        continue;
      }
      ++tallies[life.node].all;
      if (read.answer != Answer::kSkipped) {
        waits_ms.push_back(to_ms(read.answered - read.asked));
      }
      if (read.answer == Answer::kFresh) {
        ++tallies[life.node].fresh;
      } else {
        not_fresh[read.answer].push_back(read.due);
      }
    }
  }
  Tally total;
  std::vector<double> shares;
  for (const auto& [node, tally] : tallies) {
    total = {total.fresh + tally.fresh, total.all + tally.all};
    shares.push_back(tally.fresh / tally.all);
  }
  report.count("false_fresh", false_answers.size());
  report.set("reads_judged", total.all);
  report.set("fresh_share", tallies.empty() ? std::nullopt : std::optional(total.fresh / total.all));
  report.set("fresh_share_worst", percentile(shares, 0));
  report.set("read_p99_ms", percentile(waits_ms, 0.99));
  report.explain("falsely fresh", false_answers);
  constexpr std::array<std::string_view, 4> kAnswers{"fresh", "stale", "refused", "skipped"};
  for (const auto& [answer, times] : not_fresh) {
    report.details.push_back(fmt::format("{} reads: {}", kAnswers.at(raw(answer)), when(times)));
  }
}

}  // namespace tallycast::bench
