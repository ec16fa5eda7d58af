#include "detector/act/findings.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <map>
#include <span>

namespace tallycast::act {
namespace {

using ingest::Address;
using ingest::Prefix;
using ingest::Sample;
using Seconds = std::chrono::duration<double>;

/// Samples are dated by tick, so a stretch of them covers about this much more than its ends show.
constexpr double kTickSeconds = 0.01;
/// The flood is the stretch of time that most exceeds this share of the limit.
constexpr double kFloodLevel = 0.8;
constexpr std::size_t kSamplesForVictim = 4;
constexpr std::size_t kSamplesForSpread = 64;
constexpr std::size_t kSamplesForField = 3;
constexpr double kLeastVictimShare = 1.0 / 32;
constexpr double kLeastShownVictimShare = 0.1;
constexpr double kLeastKindShare = 0.02;
constexpr double kNearlyAll = 0.9;
constexpr std::size_t kMostShown = 16;
constexpr std::size_t kMostMeasures = 64;

struct Seen {
  Address destination;
  TrafficKind kind;
  /// How many seconds' worth of the limit it is.
  double load = 0;
};

struct Part {
  double load = 0;
  std::size_t samples = 0;
};

/// The loads in the unit that is further over its limit.
std::vector<Seen> weigh(std::span<const Sample> samples, const detect::Rate& limit) {
  const auto over = [](double amount, double allowed) { return allowed > 0 ? amount / allowed : 0; };
  const auto in_packets = [&](const Sample& s) { return over(static_cast<double>(s.packets), limit.packets_per_s); };
  const auto in_bits = [&](const Sample& s) {
    return over(8 * static_cast<double>(s.packets) * s.ip_bytes, limit.bits_per_s);
  };
  double excess_of_bits = 0;
  for (const Sample& sample : samples) {
    excess_of_bits += in_bits(sample) - in_packets(sample);
  }
  std::vector<Seen> seen;
  for (const Sample& sample : samples) {
    seen.push_back({sample.destination(), TrafficKind::of(sample.captured()),
                    excess_of_bits > 0 ? in_bits(sample) : in_packets(sample)});
  }
  return seen;
}

/// Kadane's search for the best run.
void cut_to_flood(std::vector<Sample>& samples, const detect::Rate& limit) {
  const std::vector<Seen> seen = weigh(samples, limit);
  std::pair<std::size_t, std::size_t> best;
  double most = 0;
  double excess = 0;
  for (std::size_t first = 0, i = 0; i < samples.size(); ++i) {
    excess -= i == 0 ? 0 : kFloodLevel * Seconds(samples[i].time - samples[i - 1].time).count();
    first = excess < 0 ? i : first;
    excess = std::max(excess, 0.0) + seen[i].load;
    if (excess > most) {
      most = excess;
      best = {first, i + 1};
    }
  }
  samples.resize(best.second);
  samples.erase(samples.begin(), samples.begin() + static_cast<std::ptrdiff_t>(best.first));
}

/// Largest first.
template <typename Field>
std::vector<std::pair<Field, Part>> parts_by(std::span<const Seen> seen, Field Seen::* field) {
  std::map<Field, Part> sums;
  for (const Seen& one : seen) {
    sums[one.*field].load += one.load;
    ++sums[one.*field].samples;
  }
  std::vector<std::pair<Field, Part>> parts(sums.begin(), sums.end());
  std::ranges::stable_sort(parts, std::greater(), [](const auto& part) { return part.second.load; });
  return parts;
}

double load_of(std::span<const Seen> seen) {
  double load = 0;
  for (const Seen& one : seen) {
    load += one.load;
  }
  return load;
}

/// Empties a field wherever its value is rare among the packets of that protocol.
template <typename Field>
void blur(std::vector<Seen>& seen, Field TrafficKind::* field) {
  const double least = kLeastKindShare * load_of(seen);
  std::map<std::pair<std::optional<std::uint8_t>, Field>, Part> parts;
  for (const Seen& one : seen) {
    parts[{one.kind.protocol, one.kind.*field}].load += one.load;
    ++parts[{one.kind.protocol, one.kind.*field}].samples;
  }
  for (Seen& one : seen) {
    const Part& part = parts[{one.kind.protocol, one.kind.*field}];
    if (part.load < least || part.samples < kSamplesForField) {
      (one.kind.*field).reset();
    }
  }
}

std::vector<KindShare> kinds_of(std::vector<Seen> seen) {
  blur(seen, &TrafficKind::source_port);
  blur(seen, &TrafficKind::tcp_flags);
  const double total = load_of(seen);
  std::vector<KindShare> kinds;
  for (const auto& [kind, part] : parts_by(seen, &Seen::kind)) {
    if (kinds.empty() || (part.load >= total * kLeastKindShare / 2 && kinds.size() < kMostShown)) {
      kinds.push_back({kind, part.load / total});
    }
  }
  return kinds;
}

std::vector<Seen> within(std::vector<Seen> seen, const Prefix& prefix) {
  std::erase_if(seen, [&](const Seen& one) { return !prefix.contains(one.destination); });
  return seen;
}

/// The narrowest prefix that takes nearly all of the traffic. It must hold the address in the middle of it.
Prefix narrowest(std::vector<Seen> seen) {
  const double total = load_of(seen);
  std::ranges::sort(seen, {}, &Seen::destination);
  auto middle = seen.begin();
  double load = middle->load;
  while (load < total / 2) {
    load += (++middle)->load;
  }
  Prefix prefix(middle->destination, middle->destination.width());
  while (prefix.length() > 0 && load_of(within(seen, prefix)) < kNearlyAll * total) {
    prefix = Prefix(middle->destination, prefix.length() - 1);
  }
  return prefix;
}

/// The fewest addresses without which the rest is under the limit, or a prefix if the flood is spread over many.
/// `allowance` is the load of traffic at the limit.
std::vector<Prefix> choose(const std::vector<Seen>& seen, double allowance, const Findings& before) {
  const double total = load_of(seen);
  auto hosts = parts_by(seen, &Seen::destination);
  // A first look is too short to judge the rest by, so it takes only the addresses that are about as hard hit.
  const double least = std::max(total * kLeastVictimShare, before.measures.empty() ? hosts[0].second.load / 3 : 0);
  std::erase_if(hosts,
                [&](const auto& host) { return host.second.load < least || host.second.samples < kSamplesForVictim; });
  std::ranges::stable_partition(hosts, [&](const auto& host) {
    return std::ranges::any_of(before.measures,
                               [&](const Measure& taken) { return taken.prefix.contains(host.first); });
  });
  std::vector<Prefix> chosen;
  double rest = total;
  for (const auto& [address, part] : hosts) {
    if (chosen.empty() || rest > allowance) {
      chosen.emplace_back(address, address.width());
      rest -= part.load;
    }
  }
  if (!chosen.empty() && rest <= std::max(allowance, total / 2)) {
    return chosen;
  }
  return seen.size() >= kSamplesForSpread ? std::vector{narrowest(seen)} : std::vector<Prefix>();
}

void add_measure(std::vector<Measure>& measures, const Prefix& prefix, const std::vector<Seen>& seen) {
  const KindShare largest = kinds_of(within(seen, prefix)).front();
  const bool dominates = largest.share >= kNearlyAll && largest.kind.protocol;
  const Measure measure{prefix, dominates ? std::optional(largest.kind) : std::nullopt};
  const auto covers = [&](const Measure& taken) {
    return taken.prefix.contains(prefix) && (!taken.kind || taken.kind == measure.kind);
  };
  if (measures.size() < kMostMeasures && std::ranges::none_of(measures, covers)) {
    measures.push_back(measure);
  }
}

/// Long enough that ticks do not matter, and four standard deviations of the sampling over the limit.
bool beyond_doubt(double load, double allowance, std::size_t samples) {
  return allowance >= 10 * kTickSeconds && (1 - allowance / load) * std::sqrt(static_cast<double>(samples)) >= 4;
}

}  // namespace

std::optional<Findings> examine(std::vector<Sample>& samples, const detect::Rate& limit, Duration window,
                                const Findings& before) {
  std::ranges::sort(samples, {}, &Sample::time);
  cut_to_flood(samples, limit);
  const std::vector<Seen> seen = weigh(samples, limit);
  const double total = load_of(seen);
  // Less than this explains no alert.
  if (total < kFloodLevel * std::min(kTickSeconds, Seconds(window).count())) {
    return std::nullopt;
  }
  const double allowance = Seconds(samples.back().time - samples.front().time).count() + kTickSeconds;
  if (!before.measures.empty() && !beyond_doubt(total, allowance, samples.size())) {
    return std::nullopt;
  }
  Findings findings{.kinds = kinds_of(seen), .measures = before.measures};
  const std::vector<Prefix> chosen = choose(seen, allowance, before);
  for (const Prefix& prefix : chosen) {
    add_measure(findings.measures, prefix, seen);
  }
  for (const auto& [address, part] : parts_by(seen, &Seen::destination)) {
    const auto holds_it = [host = address](const Prefix& prefix) { return prefix.contains(host); };
    if (findings.victims.size() < kMostShown &&
        (findings.victims.empty() || part.load >= total * kLeastShownVictimShare ||
         std::ranges::any_of(chosen, holds_it))) {
      findings.victims.push_back({address, part.load / total});
    }
  }
  return findings;
}

}  // namespace tallycast::act
