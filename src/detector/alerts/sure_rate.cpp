#include "detector/alerts/sure_rate.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "protocol/fast/meter/cells.hpp"
#include "protocol/fast/meter/evidence.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

/// The shortest flood that is promised a flag is this much longer than its window.
constexpr Duration kBeyondWindow = 10ms;
/// From the traffic that proves a flood to its flag, when nothing is delayed.
constexpr Duration kUsualLag = 20ms;
/// A meter lengthens a span by up to an eighth, and overlooks up to a sixteenth of the limit.
constexpr double kSpanMargin = 1.2;
/// Exact counts prove twice the limit within this many of their intervals.
constexpr int kIntervalsWithin = 5;
/// A flood that is sure to be flagged may have this many standard deviations too few samples.
constexpr double kBadLuck = 3.5;
/// A multiple of the limit that samples need is found in such steps.
constexpr double kSearchStep = 1.03;
constexpr double kLargestFlood = 1e12;

/// A stretch of a flood by which a meter can prove it.
struct ProvingStretch {
  Duration length{};
  /// The flood's true rate is up to this many times the mean that the meter finds.
  double dilution = INFINITY;
  /// The first samples are no evidence, up to what the limit allows in this time.
  Duration overlooked{};
};

/// The longest flood that can be flagged in the time that the rules allow, or else the shortest that is promised a
/// flag.
class SteadyFlood {
 public:
  SteadyFlood(const RuleTable& rules, const Rule& rule, const Coarseness& counts)
      : counts_(counts),
        limit_{rule.limit.bits_per_s / std::max(counts.largest_sample / double{rates::kFullPacket}, 1.0),
               rule.limit.packets_per_s},
        window_(rates::in_whole_bins(rules.window(rule))),
        within_(rules.rules().within),
        length_(std::max(rules.window(rule) + kBeyondWindow, within_ - kUsualLag - counts.interval - counts.delay)) {}

  [[nodiscard]] double sure_multiple() const {
    const Duration missed = std::max((rates::Cells::stride_of(window_) - (length_ - window_)) / 2, Duration{});
    return std::min(with_noise(in_window(missed)), with_noise(in_span()));
  }

  /// Samples cannot prove the weakest flood quickly, and whoever allows more time does not ask for that.
  [[nodiscard]] bool has_long_intervals() const {
    return counts_.interval > Duration{} &&
           std::min(in_window({}).dilution / DatedCounts::kMostRounding, in_span().dilution) >
               (counts_.sampling > 1 || within_ > kDefaultWithin ? 2 : kWeakestFlood);
  }

  [[nodiscard]] bool has_sparse_samples() const {
    // A span is longer than its samples' traffic by their interval. One that is too long by itself has its own report.
    const double stretch = kIntervalsWithin * counts_.interval <= within_ ? 1 + (1.0 * counts_.interval / within_) : 1;
    return counts_.sampling > 1 &&
           time_to_prove({limit_ * stretch, window_}, 2 / stretch, counts_.sampling).value_or(Duration::max()) >
               within_;
  }

  /// Through one ingress. Its entries count once a quarter of a window is full, and samples make them uneven.
  [[nodiscard]] unsigned entries() const {
    const Duration apart = std::max(kRateBin, counts_.interval) * (counts_.sampling > 1 ? 2 : 1);
    return static_cast<unsigned>(std::max<std::int64_t>((length_ - window_ / 4) / apart, 1));
  }

 private:
  /// The nearest window lacks `missed` of the flood, and loses up to an interval at each end.
  [[nodiscard]] ProvingStretch in_window(Duration missed) const {
    const Duration left = window_ - (2 * counts_.interval) - missed;
    return left > Duration{} ? ProvingStretch{left, counts_.thinning * DatedCounts::kMostRounding * window_ / left}
                             : ProvingStretch{};
  }

  /// A span must hold an interval on each side of the flood, and runs on to the newest counts of any ingress.
  [[nodiscard]] ProvingStretch in_span() const {
    const Duration kept = std::min(
        length_,
        std::max(window_ * rates::Evidence::kWindowsKept, counts_.interval * rates::Evidence::kIntervalsKept) / 2);
    const Duration span = kept + (2 * counts_.interval) + counts_.delay + kDefaultWithin + window_;
    return {kept, counts_.thinning * kSpanMargin * span / kept, window_ / 4};
  }

  [[nodiscard]] double with_noise(const ProvingStretch& stretch) const {
    double multiple = stretch.dilution;
    while (counts_.sampling > 1 && multiple < kLargestFlood && !samples_prove(multiple, stretch)) {
      multiple *= kSearchStep;
    }
    return multiple;
  }

  [[nodiscard]] bool samples_prove(double multiple, const ProvingStretch& stretch) const {
    const auto at_limit = [this](Duration length) {
      return rates::packets_at(limit_) * std::chrono::duration<double>(length).count() / counts_.sampling;
    };
    const double root = std::max(std::sqrt(multiple * at_limit(stretch.length)) - (kBadLuck / 2), 0.0);
    const double samples = ((root * root) / counts_.thinning) - at_limit(stretch.overlooked);
    return samples * rates::proven_share(samples, rates::kStrongProof) >
           at_limit(stretch.length) * stretch.dilution / counts_.thinning;
  }

  Coarseness counts_;
  /// As if its samples had the usual size.
  Rate limit_;
  Duration window_;
  Duration within_;
  Duration length_;
};

}  // namespace

Coarseness Coarseness::with(const Coarseness& other) const {
  return {std::max(sampling, other.sampling), std::max(largest_sample, other.largest_sample),
          std::max(interval, other.interval), std::max(delay, other.delay), std::max(thinning, other.thinning)};
}

Counts per_second(const Rate& rate) {
  const auto whole = [](double value) { return static_cast<std::uint64_t>(std::ceil(std::clamp(value, 0.0, 1e18))); };
  return {whole(rate.bits_per_s / 8), whole(rate.packets_per_s)};
}

Counts excess(const RuleTable& rules, double times) { return per_second(rules.general().rate * (times - 1)); }

void add_coarseness(NodeStatus& status, const RuleTable& rules, const Coarseness& counts, std::string_view whose) {
  const auto flood = [&](const Rule& rule) { return SteadyFlood(rules, rule, counts); };
  double multiple = 1;
  for (const Rule& rule : rules.stated()) {
    multiple = rule.limit != Rate{} ? std::max(multiple, flood(rule).sure_multiple()) : multiple;
  }
  if (std::ranges::any_of(rules.strictest(), &SteadyFlood::has_long_intervals, flood)) {
    status.weaken(
        "long_intervals",
        fmt::format("The counts of {} have no exact times, but intervals of up to {} ms. So floods there are flagged "
                    "late, and short ones only if they are large. Check each [[exporter]]'s timeout_ms, the "
                    "times of publishes and the host's load, or set detect_within_ms to five times that interval.",
                    whose, std::chrono::ceil<std::chrono::milliseconds>(counts.interval).count()),
        excess(rules, multiple));
  } else {
    status.sure_multiple = std::max(status.sure_multiple, multiple);
  }

  const auto find = [&](const RuleTable& table, const auto& holds) {
    const auto found = std::ranges::find_if(table.strictest(), holds, flood);
    return found != table.strictest().end() ? &*found : nullptr;
  };
  const Rule* sparse = find(rules, &SteadyFlood::has_sparse_samples);
  if (sparse == nullptr && rules.of_targets() != nullptr) {
    sparse = find(*rules.of_targets(), &SteadyFlood::has_sparse_samples);
  }
  if (sparse != nullptr) {
    status.weaken(
        "sparse_samples",
        fmt::format(
            "Samples of 1 in {} are too rare to prove a flood of twice the limit of the rule '{}' within {} ms, so "
            "smaller floods are flagged later, and short ones not at all. To flag them sooner, sample more often.",
            counts.sampling, sparse->name, rules.rules().within / 1ms),
        Counts{});
  }

  if (const Rule* const rule =
          find(rules, [&](const SteadyFlood& one) { return one.entries() < rules.min_samples(); })) {
    status.weaken("min_samples",
                  fmt::format("An alert needs {} entries, but a flood through one ingress may give only {} in the time "
                              "that is allowed, at any rate. Lower min_samples, or raise detect_within_ms.",
                              rules.min_samples(), flood(*rule).entries()));
  }
}

// Each cause thins what the others have left, so they multiply.
std::optional<Rate> sure_rate(const NodeStatus& status, const Rate& limit) {
  // An input and the meters may both report one cause.
  std::map<std::string_view, Rate> worst;
  for (const auto& [cause, unseen] : status.weaknesses) {
    if (!unseen) {
      return std::nullopt;
    }
    worst[cause] =
        highest(worst[cause], {8 * static_cast<double>(unseen->bytes), static_cast<double>(unseen->packets)});
  }
  const auto sure = [&](double Rate::* figure) {
    double added = 0;
    for (const auto& [cause, unseen] : worst) {
      added += limit.*figure > 0 ? unseen.*figure * (1 + (added / limit.*figure)) : 0;
    }
    return (status.sure_multiple * limit.*figure) + (added * (1 + (status.sure_multiple - kWeakestFlood)));
  };
  return Rate{sure(&Rate::bits_per_s), sure(&Rate::packets_per_s)};
}

}  // namespace tallycast::detector
