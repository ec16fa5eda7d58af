#include "protocol/rates/evidence.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast::rates {
namespace {

/// A sample's size is not stated, so each is taken to be at least a full packet. That only understates the evidence.
constexpr float kFullPacket = 1500;

/// The share of an observed mean that this many samples prove. By Chernoff's bound for a Poisson count it is the root
/// of ln(u) + 1 - u + strength / n. Newton's method from the left never passes that root.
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

/// Takes the span if it proves more than the best so far.
void weigh(double mean, double sum, double variance, double strength, double& best_mean, double& best_proven) {
  if (mean > best_proven) {
    const double proven = variance > 0 ? mean * proven_share(sum * sum / variance, strength) : mean;
    if (proven > best_proven) {
      best_mean = static_cast<float>(mean);
      best_proven = static_cast<float>(proven);
    }
  }
}

}  // namespace

void Evidence::add(DatedCounts record, const Piece& piece) {
  const Amount amount = Amount::of(record);
  Amount variance;
  if (piece.sampling > 1) {
    const auto packets = static_cast<float>(piece.sampling);
    const float packet = std::max(kFullPacket, amount.bytes / std::max(amount.packets, 1.0F));
    // A record that is smaller than one sample may be a part of one that was spread over several slices.
    variance = {amount.bytes * packets * packet, amount.packets * packets};
  }
  if (piece.batch && piece.batched_keys->contains(record.key())) {
    add_to_bin(piece.batch->from, amount, variance, 1);
    latest_ = std::max(latest_, piece.batch->to - kBin);
    return;
  }
  for (Time begin(kBin * static_cast<std::int64_t>(piece.slice.first_bin)); const float share : record.shares()) {
    if (share > 0) {
      add_to_bin(begin, amount, variance, share);
    }
    begin += kBin;
  }
}

void Evidence::add_to_bin(Time begin, Amount amount, Amount variance, float share) {
  latest_ = std::max(latest_, begin);
  for (std::size_t scale = 0; scale < kScales; ++scale) {
    const std::int64_t number = number_of(begin, scale);
    Bucket& bucket = scales_[scale][static_cast<std::uint64_t>(number) % kBuckets];
    if (number > bucket.number) {
      bucket = {.number = number};
    }
    if (number == bucket.number) {
      bucket.begin = std::min(bucket.begin, begin);
      bucket.sum.add(amount, share);
      bucket.variance.add(variance, share);
    }
  }
}

Estimate Evidence::estimate(float strength) const {
  Estimate best;
  for (std::size_t scale = 0; scale < kScales; ++scale) {
    Bucket span;
    const std::int64_t newest = number_of(latest_, scale);
    for (std::int64_t number = newest; number > newest - std::int64_t{kBuckets}; --number) {
      const Bucket& bucket = scales_[scale][static_cast<std::uint64_t>(number) % kBuckets];
      if (bucket.number != number) {
        continue;
      }
      span.begin = std::min(span.begin, bucket.begin);
      span.sum.add(bucket.sum, 1);
      span.variance.add(bucket.variance, 1);
      const Rate mean = rate_of(span.sum, std::max(latest_ + kBin - span.begin, window_));
      weigh(mean.bits_per_s, span.sum.bytes, span.variance.bytes, strength, best.mean.bits_per_s,
            best.proven.bits_per_s);
      weigh(mean.packets_per_s, span.sum.packets, span.variance.packets, strength, best.mean.packets_per_s,
            best.proven.packets_per_s);
    }
  }
  return best;
}

void Proof::weigh(RatePeak& peak, Time now) {
  const auto lower = [](const Rate& a, const Rate& b) {
    return Rate{std::min(a.bits_per_s, b.bits_per_s), std::min(a.packets_per_s, b.packets_per_s)};
  };
  const Estimate strong = strong_.estimate(kStrongProof);
  peak.proven = lower(peak.rate, strong.proven);
  peak.rate = lower(peak.rate, strong.mean);
  const bool is_proved = exceeds(peak.proven, peak.limit.rate);
  if (is_proved) {
    strong_.clear();
  }
  if (is_proved || (peak.last_over && exceeds(weak_.estimate(kWeakProof).proven, peak.limit.rate))) {
    peak.last_over = now;
    weak_.clear();
  } else {
    peak.last_over.reset();
  }
}

}  // namespace tallycast::rates

namespace tallycast {

std::optional<Duration> time_to_prove(const RateLimit& limit, double times, std::uint32_t sampling) {
  const double by_bits = limit.rate.bits_per_s / 8 / rates::kFullPacket;
  const double by_packets = limit.rate.packets_per_s;
  const double packets_per_s = by_bits > 0 && by_packets > 0 ? std::min(by_bits, by_packets) : by_bits + by_packets;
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
