// Judges the scheduled reads.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "bench/judge/judge.hpp"

namespace tallycast::bench {
namespace {

/// A publisher must be named once it has been dead, or has held counts back, for this long.
constexpr Duration kNoticedWithin = std::chrono::seconds(1);

/// For each false answer of one life, by its position, why it is false.
using FalseAnswers = std::map<std::size_t, std::string>;

/// Sorted, with those that touch or overlap made one.
std::vector<Interval> merged(std::vector<Interval> intervals) {
  std::ranges::sort(intervals, {}, &Interval::begin);
  std::vector<Interval> out;
  for (const Interval& it : intervals) {
    if (!out.empty() && it.begin <= out.back().end) {
      out.back().end = std::max(out.back().end, it.end);
    } else if (it.begin < it.end) {
      out.push_back(it);
    }
  }
  return out;
}

/// Whether one of some merged intervals holds the whole of a read.
bool during(const std::vector<Interval>& intervals, const Read& read) {
  const auto after = std::ranges::upper_bound(intervals, read.asked, {}, &Interval::begin);
  return after != intervals.begin() && read.answered < after[-1].end;
}

/// The times at which a subscriber must have noticed that a publisher's counts do not arrive.
struct Absences {
  /// By publisher.
  std::vector<std::vector<Interval>> silent;
  /// By shard and publisher: silent, or holding counts back.
  std::vector<std::vector<std::vector<Interval>>> absent;
  /// By shard: over half of the publishers were absent.
  std::vector<std::vector<Interval>> most;

  Absences(const Brief& brief, const Coverages& coverages)
      : silent(brief.scenario.cluster.replicas), absent(brief.scenario.cluster.shards) {
    for (const Fault& fault : brief.faults) {
      const bool silences = fault.harm == Harm::kPause || fault.harm == Harm::kMute || fault.harm == Harm::kIsolate;
      for (const NodeId node : fault.nodes) {
        if (silences && node.role == Role::kReplica) {
          silent[node.id].push_back({fault.begin + kNoticedWithin, fault.end.value_or(kNever)});
        }
      }
    }
    for (std::size_t publisher = 0; publisher < silent.size(); ++publisher) {
      add_deaths(coverages.all()[publisher], silent[publisher]);
    }
    std::ranges::fill(absent, silent);
    for (const Coverage& it : std::views::join(coverages.all())) {
      for (const Interval& hold : it.stream->holds) {
        absent[it.shard][it.life->node.id].push_back({hold.begin + kNoticedWithin, std::min(hold.end, it.life->died)});
      }
    }
    for (std::vector<std::vector<Interval>>& shard : absent) {
      std::vector<Interval> all;
      for (std::vector<Interval>& own : shard) {
        own = merged(own);
        all.insert(all.end(), own.begin(), own.end());
      }
      most.push_back(merged(together(all, (shard.size() / 2) + 1)));
    }
  }

  static void add_deaths(const std::vector<Coverage>& lives, std::vector<Interval>& to) {
    Duration died{};
    for (const Coverage& it : lives) {
      if (it.shard == 0 && died != kNever) {
        to.push_back({died + kNoticedWithin, it.life->born});
        died = it.life->died;
      }
    }
    if (died != kNever) {
      to.push_back({died + kNoticedWithin, kNever});
    }
    to = merged(to);
  }
};

/// Holds answers to the promise of freshness, and to the order of one replica's answers.
class Examiner {
 public:
  Examiner(const Brief& brief, const RunEvidence& evidence, const Timeline& timeline, const Coverages& coverages,
           const Truth& truth)
      : brief_(brief),
        timeline_(timeline),
        coverages_(coverages),
        bounds_(truth.reads),
        absences_(brief, coverages),
        shard_keys_(brief.scenario.cluster) {
    const Impairment& network = brief.scenario.network;
    const auto overflowed = [](const LifeEvidence& life) {
      return std::ranges::any_of(
          std::array{"dropped_receive", "dropped_send", "dropped_egress"},
          [&](const char* name) { return life.metrics.contains(name) && life.metrics.at(name) > 0; });
    };
    // Between machines, nobody knows what the network lost.
    lossless_ = network.loss + network.reorder == 0 && network.jitter == Duration{} &&
                std::ranges::all_of(brief.scenario.paths, [](const LongPath& path) { return path.loss == 0; }) &&
                brief.clock_error == Duration{} && std::ranges::none_of(evidence.lives, overflowed);
  }

  /// `reads` are one life's, of one kind.
  [[nodiscard]] FalseAnswers examine(const std::vector<Read>& reads, std::uint16_t reader) const {
    FalseAnswers found;
    absl::flat_hash_map<Key, std::uint64_t> highest;
    for (std::size_t i = 0; i < reads.size(); ++i) {
      const Read& read = reads[i];
      if (read.answer != Answer::kFresh && read.answer != Answer::kStale) {
        continue;
      }
      std::string cause = read.answer == Answer::kFresh ? check_claims(read, reader) : "";
      if (cause.empty() && read.key) {
        cause = check_total(read, highest[*read.key]);
        highest[*read.key] = std::max(highest[*read.key], read.bytes);
      }
      if (!cause.empty()) {
        found.emplace(i, cause);
      }
    }
    return found;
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
  [[nodiscard]] std::string check_claims(const Read& read, std::uint16_t reader) const {
    if (read.age > kFreshnessBound) {
      return "its proven age was missing or above the bound";
    }
    // An answer without a key draws on all shards, each of which may lack other publishers.
    const bool one_shard = read.key || brief_.scenario.cluster.shards == 1;
    if ((one_shard && 2 * read.named > brief_.scenario.cluster.replicas) ||
        during(absences_.most[shard_of(read)], read)) {
      return "over half of the publishers were silent or held counts back";
    }
    // A replica hears itself, whoever else does.
    const bool silent = during(absences_.silent[read.publisher], read);
    const bool absent = during(absences_.absent[shard_of(read)][read.publisher], read);
    if (read.publisher != reader && !read.named_silent && (silent || (absent && !read.named_holding))) {
      return fmt::format("it did not say that replica {} {}", read.publisher,
                         silent ? "was silent" : "held counts back");
    }
    return "";
  }

  const Brief& brief_;
  const Timeline& timeline_;
  const Coverages& coverages_;
  const ReadBounds& bounds_;
  Absences absences_;
  ShardKeys shard_keys_;
  bool lossless_ = false;
};

/// A read that was refused, or proved no age, counts as older than any.
std::optional<double> own_age_p99_ms(const RunEvidence& evidence, const Timeline& timeline) {
  std::vector<double> ages;
  for (const LifeEvidence& life : evidence.lives) {
    for (const Read& read : life.local_reads) {
      if (!timeline.down(life.node, read.due, read.answered)) {
        ages.push_back(read.age == kNever ? HUGE_VAL : to_ms(read.age));
      }
    }
  }
  return percentile(ages, 0.99);
}

struct ReadTally {
  double fresh = 0;
  double all = 0;
};

}  // namespace

void Judge::judge_reads(Report& report) const {
  const Examiner examiner(brief_, evidence_, timeline_, coverages_, truth_);
  std::vector<std::string> false_answers;
  std::map<NodeId, ReadTally> tallies;
  std::vector<double> waits_ms;
  std::map<Answer, std::vector<Duration>> not_fresh;
  for (const LifeEvidence& life : evidence_.lives) {
    const auto list = [&](const std::vector<Read>& reads, const FalseAnswers& found, std::string_view how) {
      for (const auto& [position, cause] : found) {
        false_answers.push_back(
            fmt::format("{}{} at {:.4f} s: {}", name_of(life.node), how, to_seconds(reads[position].asked), cause));
      }
    };
    FalseAnswers found = examiner.examine(life.reads, life.node.id);
    examiner.find_missing_updates(life, found);
    list(life.reads, found, "");
    list(life.local_reads, examiner.examine(life.local_reads, life.node.id), ", from its own memory,");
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
  ReadTally total;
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
  report.set("own_age_p99_ms", own_age_p99_ms(evidence_, timeline_));
  report.explain("false answer", false_answers);
  constexpr std::array<std::string_view, 4> kAnswers{"fresh", "stale", "refused", "skipped"};
  for (const auto& [answer, times] : not_fresh) {
    report.details.push_back(fmt::format("{} reads: {}", kAnswers.at(raw(answer)), when(times)));
  }
}

}  // namespace tallycast::bench
