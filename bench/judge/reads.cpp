// Judges the scheduled reads.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/judge/judge.hpp"

namespace tallycast::bench {
namespace {

/// A publisher must be named once it has been dead, or has held counts back, for this long.
constexpr Duration kNoticedWithin = std::chrono::seconds(1);

/// For each false answer of one life, by its position, why it is false.
using FalseAnswers = std::map<std::size_t, std::string>;

/// Holds answers to the promise of freshness, and to the order of one replica's answers.
class Examiner {
 public:
  Examiner(const Brief& brief, const Evidence& evidence, const Timeline& timeline, const Coverages& coverages,
           const Truth& truth)
      : brief_(brief),
        timeline_(timeline),
        coverages_(coverages),
        bounds_(truth.reads),
        shard_keys_(brief.scenario.cluster) {
    const Impairment& network = brief.scenario.network;
    const auto overflowed = [](const LifeEvidence& life) {
      return std::ranges::any_of(
          std::array{"dropped_receive", "dropped_send", "dropped_egress"},
          [&](const char* name) { return life.metrics.contains(name) && life.metrics.at(name) > 0; });
    };
    // Between machines, nobody knows what the network lost.
    lossless_ = network.loss + network.reorder == 0 && network.jitter == Duration{} &&
                brief.clock_error == Duration{} && std::ranges::none_of(evidence.lives, overflowed);
  }

  [[nodiscard]] FalseAnswers examine(const LifeEvidence& life) const {
    FalseAnswers found;
    absl::flat_hash_map<Key, std::uint64_t> highest;
    for (std::size_t i = 0; i < life.reads.size(); ++i) {
      const Read& read = life.reads[i];
      if (read.answer != Answer::kFresh && read.answer != Answer::kStale) {
        continue;
      }
      std::string cause = read.answer == Answer::kFresh ? check_claims(read) : "";
      if (cause.empty() && read.key) {
        cause = check_total(read, highest[*read.key]);
        highest[*read.key] = std::max(highest[*read.key], read.bytes);
      }
      if (!cause.empty()) {
        found.emplace(i, cause);
      }
    }
    find_missing_updates(life, found);
    return found;
  }

 private:
  /// An answer speaks only for the shard of its key.
  [[nodiscard]] std::uint8_t shard_of(const Read& read) const { return shard_keys_.of(read.key.value_or(Key{})); }

  /// Whether nothing was lost, reordered or down around the time of the read.
  [[nodiscard]] bool owes_stamped(const Read& read) const {
    return lossless_ && timeline_.calm(read.asked - kNoticedWithin, read.answered);
  }

  [[nodiscard]] std::string check_total(const Read& read, std::uint64_t earlier) const {
    const auto says = [&](std::uint64_t bytes, std::string_view what) {
      return fmt::format("{} bytes for key {}, where {} {}", read.bytes, raw(read.key.value_or(Key{})), bytes, what);
    };
    if (read.bytes < earlier) {
      return says(earlier, "had been answered before");
    }
    if (const std::uint64_t fed = bounds_.bytes_by(read, Step::kFed); read.bytes > fed) {
      return says(fed, "had been counted");
    }
    if (const std::uint64_t saved = bounds_.bytes_by(read, Step::kSaved); read.bytes < saved) {
      return says(saved, fmt::format("had been saved before its age of {:.1f} ms", to_ms(read.age)));
    }
    const std::uint64_t stamped = bounds_.bytes_by(read, Step::kStamped);
    return read.bytes < stamped && owes_stamped(read) ? says(stamped, "had long been stamped") : "";
  }

  /// What a fresh answer says beside its total.
  [[nodiscard]] std::string check_claims(const Read& read) const {
    if (read.age > kFreshnessBound) {
      return "its proven age was missing or above the bound";
    }
    const Duration from = read.asked - kNoticedWithin;
    bool alive = from < Duration{};
    bool holding = false;
    for (const Coverage& it : coverages_.of(read.publisher)) {
      alive |= it.life->born <= read.answered && from < it.life->died;
      holding |=
          it.shard == shard_of(read) && read.answered < it.life->died &&
          std::ranges::any_of(
              it.stream->holds, [&](const Interval& hold) { return hold.begin <= from && read.answered < hold.end; });
    }
    if (!read.named_silent && (!alive || (holding && !read.named_holding))) {
      return fmt::format("it did not say that replica {} {}", read.publisher,
                         alive ? "held counts back" : "was silent");
    }
    return "";
  }

  /// Fresh answers given while an old update had yet to be applied. Newer counts can hide that in any one total.
  void find_missing_updates(const LifeEvidence& life, FalseAnswers& found) const {
    const Duration bound = kFreshnessBound + brief_.clock_error;
    for (const auto& [update, applied] : life.latecomers) {
      const auto [from, position] = coverages_.find(update);
      if (from == nullptr || from->stamped[position] == kNever) {
        continue;
      }
      const Duration stamped = from->stamped[position];
      for (auto read = std::ranges::upper_bound(life.reads, stamped + bound, {}, &Read::asked);
           read != life.reads.end() && read->answered < applied; ++read) {
        const bool saved = from->stream->updates[position].saved < read->asked - bound;
        if (read->answer == Answer::kFresh && shard_of(*read) == update.shard && (saved || owes_stamped(*read))) {
          found.emplace(read - life.reads.begin(),
                        fmt::format("update {} of replica {} had long been {}, and was applied at {:.4f} s",
                                    update.number, update.publisher, saved ? "saved" : "stamped", to_seconds(applied)));
        }
      }
    }
  }

  const Brief& brief_;
  const Timeline& timeline_;
  const Coverages& coverages_;
  const ReadBounds& bounds_;
  ShardKeys shard_keys_;
  bool lossless_ = false;
};

struct Tally {
  double fresh = 0;
  double all = 0;
};

}  // namespace

void Judge::judge_reads(Report& report) const {
  const Examiner examiner(brief_, evidence_, timeline_, coverages_, truth_);
  std::vector<std::string> false_answers;
  std::map<NodeId, Tally> tallies;
  std::vector<double> waits_ms;
  std::map<Answer, std::vector<Duration>> not_fresh;
  for (const LifeEvidence& life : evidence_.lives) {
    for (const auto& [position, cause] : examiner.examine(life)) {
      false_answers.push_back(
          fmt::format("{} at {:.4f} s: {}", name_of(life.node), to_seconds(life.reads[position].asked), cause));
    }
    for (const Read& read : life.reads) {
      if (timeline_.down(life.node, read.due, read.answered)) {
        continue;
      }
      ++tallies[life.node].all;
      waits_ms.push_back(to_ms(read.answered - read.due));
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
  report.explain("false answer", false_answers);
  constexpr std::array<std::string_view, 4> kAnswers{"fresh", "stale", "refused", "skipped"};
  for (const auto& [answer, times] : not_fresh) {
    report.details.push_back(fmt::format("{} reads: {}", kAnswers.at(raw(answer)), when(times)));
  }
}

}  // namespace tallycast::bench
