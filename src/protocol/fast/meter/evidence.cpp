#include "protocol/fast/meter/evidence.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "protocol/base/fast_timers.hpp"

namespace tallycast::rates {
namespace {

/// However much may go unseen, traffic this far under its limit keeps no alert alive.
constexpr float kMostUnseen = 0.5F;
/// An alert waits for the next counts of any source that has this part of its flood.
constexpr float kAwaitedPart = 16;

/// The span that proves the most of one counter.
struct Best {
  float strength = 0;
  double mean = 0;
  double proven = 0;
  float interval_bins = 0;
  std::uint8_t entries = kMaxMinSamples;

  void weigh(double rate, const Evidence::Sum& span, float Amount::* counter) {
    if (rate > proven) {
      const double sum = span.amount.*counter;
      const double variance = span.variance.*counter;
      if (const double least = variance > 0 ? rate * proven_share(sum * sum / variance, strength) : rate;
          least > proven) {
        mean = static_cast<float>(rate);
        proven = static_cast<float>(least);
        entries = comparable_entries(span.amount.*counter, span.squares.*counter);
        interval_bins = std::min(span.longest, kAwaitedPart * span.intervals.*counter / span.amount.*counter);
      }
    }
  }
};

Rate lowest(const Rate& one, const Rate& other) {
  return {std::min(one.bits_per_s, other.bits_per_s), std::min(one.packets_per_s, other.packets_per_s)};
}

}  // namespace

// By Chernoff's bound for a Poisson count it is the root of ln(u) + 1 - u + strength / n.
// Newton's method from the left never passes that root.
double proven_share(double samples, double strength) {
  // A span starts with a sample, which therefore says nothing about the rate.
  const double counted = samples - 1;
  if (counted < 0.5) {
    return 0;
  }
  const double margin = strength / counted;
  double share = std::max(std::exp(-1 - margin), 1 - std::sqrt(2 * margin));
  for (int step = 0; step < 2 && share < 0.99; ++step) {
    share -= (std::log(share) + 1 - share + margin) / ((1 / share) - 1);
  }
  return share * counted / samples;
}

// Kish's effective sample size. Half a sample is allowed for the fading between entries.
std::uint8_t comparable_entries(float sum, float squares) {
  const float size = squares > 0 ? (sum * sum / squares) + 0.5F : 1;
  return static_cast<std::uint8_t>(size < kMaxMinSamples ? std::max(size, 1.0F) : kMaxMinSamples);
}

double packets_at(const Rate& limit) {
  const double by_bits = limit.bits_per_s / 8 / kFullPacket;
  return by_bits > 0 && limit.packets_per_s > 0 ? std::min(by_bits, limit.packets_per_s)
                                                : by_bits + limit.packets_per_s;
}

void Evidence::Sum::add(const Sum& other) {
  amount.add(other.amount, 1);
  variance.add(other.variance, 1);
  squares.add(other.squares, 1);
  intervals.add(other.intervals, 1);
  longest = std::max(longest, other.longest);
  end_bin = std::max(end_bin, other.end_bin);
}

void Evidence::add(const Sum& sum) {
  end_bin_ = std::max(end_bin_, sum.end_bin);
  kept_bins_ = std::max(kept_bins_, kIntervalsKept * (sum.end_bin - sum.first_bin));
  const auto place = std::ranges::lower_bound(sums_, sum.first_bin, {}, &Sum::first_bin);
  if (place != sums_.end() && place->first_bin == sum.first_bin) {
    place->add(sum);
    return;
  }
  sums_.insert(place, sum);
  if (++made_ % kMergedEvery == 0) {
    merge();
  }
}

/// A sum joins the one before it, which only makes its interval longer. They merge on a fixed grid, so that no traffic
/// creeps further back with each merge.
void Evidence::merge() {
  std::size_t size = 0;
  for (const Sum& sum : sums_) {
    const std::int64_t age = end_bin_ - sum.first_bin;
    const auto shift = std::bit_width((static_cast<std::uint64_t>(age) / kMergedPart) | 1U) - 1;
    if (size > 0 && sums_[size - 1].first_bin >> shift == sum.first_bin >> shift) {
      sums_[size - 1].add(sum);
    } else if (age <= kept_bins_) {
      sums_[size++] = sum;
    }
  }
  sums_.resize(size);
}

Estimate Evidence::estimate(float strength, std::int64_t first_bin) const {
  Best bits{.strength = strength};
  Best packets = bits;
  const auto weigh_spans_to = [&](std::int64_t end_bin) {
    Sum span;
    for (const Sum& sum : sums_ | std::views::reverse) {
      if (sum.end_bin > end_bin) {
        continue;
      }
      span.add(sum);
      const std::int64_t bins = std::max<std::int64_t>(end_bin - std::max(sum.first_bin, first_bin), 1);
      const Rate mean = rate_of(span.amount, kBin * ((bins + window_bins_ - 1) / window_bins_ * window_bins_));
      bits.weigh(mean.bits_per_s, span, &Amount::bytes);
      packets.weigh(mean.packets_per_s, span, &Amount::packets);
    }
  };
  weigh_spans_to(end_bin_);
  if (far_end_ < end_bin_) {
    weigh_spans_to(far_end_);
  }
  return {{bits.mean, packets.mean},
          {bits.proven, packets.proven},
          kBin * std::lround(std::max(bits.interval_bins, packets.interval_bins)),
          std::min(bits.entries, packets.entries)};
}

void LargestSample::note(std::uint32_t sampling, float bytes, Time now) {
  if (now - began_ > kept_) {
    earlier_ = std::exchange(present_, {});
    began_ = now;
  }
  const auto packets = static_cast<float>(sampling);
  present_ = {std::max(present_.bytes, packets * std::max(bytes, kFullPacket)), std::max(present_.packets, packets)};
}

Rate LargestSample::proven(Amount amount, Duration window) const {
  const auto least = [&](float Amount::* counter) {
    const float samples = amount.*counter / std::max(present_.*counter, earlier_.*counter);
    return amount.*counter * static_cast<float>(proven_share(samples, kStrongProof));
  };
  return rate_of({least(&Amount::bytes), least(&Amount::packets)}, in_whole_bins(window));
}

void InexactProof::add(DatedCounts record, const Slice& slice, std::uint32_t sampling, std::uint32_t largest_sample,
                       std::uint16_t ingress, bool is_far) {
  const Amount amount = Amount::of(record);
  Amount variance;
  if (sampling > 1) {
    const auto packets = static_cast<float>(sampling);
    const float packet = std::max({kFullPacket, amount.bytes / std::max(amount.packets, 1.0F),
                                   std::min(static_cast<float>(largest_sample), amount.bytes / packets)});
    variance = {amount.bytes * packets * packet, amount.packets * packets};
  }
  if (slice.interval_bins >= slowest_.bins || all_.end_bin() > slowest_.until_bin) {
    slowest_ = {ingress, slice.interval_bins,
                static_cast<std::int64_t>(slice.last_bin()) + (std::int64_t{2} * slice.interval_bins)};
  }
  const auto add_share = [&](float share, std::uint64_t last_bin) {
    const auto end_bin = static_cast<std::int64_t>(last_bin + 1);
    Evidence::Sum sum{.first_bin = end_bin - std::max<std::int64_t>(slice.interval_bins, 1), .end_bin = end_bin};
    sum.amount.add(amount, share);
    sum.variance.add(variance, share);
    sum.squares = {sum.amount.bytes * sum.amount.bytes, sum.amount.packets * sum.amount.packets};
    sum.longest = slice.interval_bins > 0 && ingress == slowest_.ingress ? slowest_.bins : slice.interval_bins;
    sum.intervals.add(amount, sum.longest);
    all_.add(sum);
    fresh_.add(sum);
    if (is_far) {
      all_.set_far_end(end_bin);
    }
  };
  if (slice.interval_bins > 0) {
    add_share(1, slice.last_bin());
    return;
  }
  for (std::uint64_t bin = slice.first_bin; const float share : record.shares()) {
    if (share > 0) {
      add_share(share, bin);
    }
    ++bin;
  }
}

void InexactProof::weigh(RatePeak& peak, float unseen, Time now, const Rate& by_window) {
  if (now > flood_ends_) {
    all_ = fresh_;
    flood_ends_ = kNever;
  }
  const bool was_proved = flood_ends_ != kNever;
  const Rate& limit = peak.limit.rate;
  const Estimate all = all_.estimate(kStrongProof);
  peak.proven = lowest(peak.rate, highest(all.proven, by_window));
  peak.rate = lowest(peak.rate, highest(all.mean, by_window));
  peak.samples = exceeds(all.proven, limit) ? all.entries : 0;
  // Fresh counts may all have passed since the last ones. That proves nothing, but no flood is over while it holds.
  const Estimate fresh = peak.last_over ? fresh_.estimate(kWeakProof, fresh_from_) : Estimate{};
  if (was_proved && !exceeds(fresh.proven, limit)) {
    peak.proven = lowest(peak.proven, fresh.proven);
    peak.rate = lowest(peak.rate, fresh.mean);
  }
  const bool is_proved = exceeds(peak.proven, limit);
  if (!is_proved && !exceeds(fresh.proven, limit * (was_proved ? 1 - std::min(unseen, kMostUnseen) : 1))) {
    peak.last_over.reset();
    return;
  }
  peak.last_over = now;
  fresh_.clear();
  fresh_from_ = all_.end_bin();
  if (is_proved || was_proved) {
    peak.interval = all.interval;
    flood_ends_ = now + all.interval + peak.limit.window + timers::kRound;
  }
}

}  // namespace tallycast::rates

namespace tallycast {

std::optional<Duration> time_to_prove(const RateLimit& limit, double times, std::uint32_t sampling) {
  const double packets_per_s = rates::packets_at(limit.rate);
  double samples = 2;
  while (times * rates::proven_share(samples, rates::kStrongProof) <= 1 && times > 1) {
    samples *= 1.02;
  }
  const std::chrono::duration<double> needed(samples * sampling / (times * packets_per_s));
  if (times <= 1 || packets_per_s <= 0 || needed > limit.window * rates::Evidence::kWindowsKept) {
    return std::nullopt;
  }
  return std::chrono::duration_cast<Duration>(needed);
}

}  // namespace tallycast
