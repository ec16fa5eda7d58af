#include "detector/inputs/scale.hpp"

#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <numeric>
#include <utility>

#include "detector/packets/traffic_match.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

/// An hour at over 2 Tbit/s. More is damage, which would stay in the totals for good.
constexpr double kMostBytesInFlow = 0x1p50;
constexpr std::size_t kMostSums = 16'384;
constexpr Duration kSumsLast = std::chrono::seconds(10);
/// The square root of a count of rare events has a deviation of a half, so this is six of them.
constexpr double kRootMargin = 3;
/// Even at a rate of 2, so many multiples in a row are no chance.
constexpr std::uint64_t kTellingMultiples = 40;
/// Real flows may all have a smaller factor for a while.
constexpr std::uint64_t kLeastHiddenFactor = 16;

/// Counts so many packets like those of `flow`, as samples that each stand for at most `weight`.
void count_samples(const Packet& flow, std::uint64_t packets, std::uint32_t weight, SamplingScale::Count count) {
  if (packets >= weight) {
    count(resized(flow, packets / weight), weight, true);
  }
  if (packets % weight != 0) {
    count(resized(flow, 1), static_cast<std::uint32_t>(packets % weight), true);
  }
}

}  // namespace

Packet resized(Packet flow, std::uint64_t packets) {
  const Counts all = flow.counts(1);
  const auto bytes = static_cast<std::uint64_t>(__uint128_t{all.bytes} * packets / all.packets);
  flow.rest_of_flow = {bytes - flow.ip_bytes, packets - 1};
  return flow;
}

std::uint64_t flow_hash(const Packet& flow) {
  const MatchedFields fields = MatchedFields::of(flow);
  const std::uint64_t rest =
      std::uint64_t{fields.protocol} << 32U | std::uint64_t{fields.source_port} << 16U | fields.destination_port;
  return Address::ipv6(flow.source.hash() ^ std::rotl(flow.destination.hash(), 1), rest).hash();
}

void SamplingScale::compare(const StatedRate& stated, const Sampling& declared, Time now) {
  stated_ = differs_.at(now) ? stated_ : StatedRate{};
  stated_.include(stated);
  if (stated.least < declared.least || stated.most > declared.most) {
    differs_.note(now);
  } else if (stated.least != stated.most) {
    unsure_.note(now);
  }
}

void SamplingScale::follow_multiples(std::uint64_t packets, std::uint64_t rate, const Measuring& declared, Time now) {
  const bool is_new = std::exchange(last_count_, packets) != packets;
  const std::uint64_t common = std::gcd(factor_, packets);
  const bool goes_on = !declared.multiplied && (rate > 1 ? common % rate == 0 : common >= kLeastHiddenFactor);
  multiples_ = goes_on ? multiples_ + (is_new ? 1 : 0) : 0;
  factor_ = goes_on ? common : packets;
  if (declared.multiplied ? packets < declared.sampling.least : rate > 1 && multiples_ >= kTellingMultiples) {
    multiplies_otherwise_.note(now);
  }
}

std::uint64_t SamplingScale::hidden_factor() const { return multiples_ >= kTellingMultiples ? factor_ : 0; }

// However many packets and records a flow has, it was drawn once. One that has a share of 1 in k of its destination's
// packets is weighed as one of k draws, by the least that so many could stand for.
double SamplingScale::flows_like(const Packet& flow, double one_in, Time now) {
  if (now >= sums_end_ || sums_.size() >= kMostSums) {
    sums_.clear();
    sums_end_ = now + kSumsLast;
  }
  of_flows_.note(now);
  const auto packets = static_cast<double>(flow.counts(1).packets);
  const double own = sums_[absl::HashOf(flow.destination.high, flow.destination.low, flow_hash(flow))] += packets;
  const double all = sums_[absl::HashOf(flow.destination.high, flow.destination.low)] += packets;
  // A single packet is a sample like any other, for whose chances every proof allows.
  const double root = own == 1 ? 1 : std::max(1 - (kRootMargin * std::sqrt(own / all)), 0.0);
  return std::max(one_in * root * root, 1.0);
}

std::uint64_t SamplingScale::split(const Measurement& measured, const Measuring& declared, Time now, Count count) {
  const Packet& packet = measured.packet;
  const Sampling& sampling = declared.sampling;
  // A router that has multiplied its counts may well state that nothing is left to multiply.
  const bool is_stated =
      measured.rate.is_known() && !declared.sampling_overrules && (!declared.multiplied || measured.rate.most != 1);
  const StatedRate stated =
      is_stated ? measured.rate : StatedRate::exactly(declared.multiplied ? sampling.most : sampling.least);
  compare(stated, sampling, now);
  const double lower = std::min<double>(stated.least, sampling.most);
  const double higher = std::max<double>(stated.most, sampling.least);
  TALLYCAST_ASSERT(lower >= 1);
  TALLYCAST_ASSERT(higher <= UINT32_MAX);

  const auto [bytes, packets] = packet.counts(1);
  if (static_cast<double>(bytes) * (declared.multiplied ? 1 : lower) > kMostBytesInFlow) {
    count({.kind = Packet::Kind::kMalformed}, 1, true);
    return 0;
  }
  follow_multiples(packets, static_cast<std::uint64_t>(lower), declared, now);
  if (declared.multiplied) {
    // Here it is the higher rate that proves less, since the same count then rests on fewer samples.
    count_samples(packet, packets, static_cast<std::uint32_t>(std::ceil(higher)), count);
    return 0;
  }
  const bool is_first = measured.counted_at == 0;
  const double sure = is_first && measured.rate.of_flows && lower > 1 ? flows_like(packet, lower, now) : lower;
  const auto weight = static_cast<std::uint32_t>(std::ceil(sure));
  if (is_first && sure == lower && sure == weight) {
    count(packet, weight, true);
  } else {
    // Rounding at random is fair even to records of one packet.
    const double chance = std::uniform_real_distribution<>()(random_);
    const auto times = [&, own = static_cast<double>(packets)](double factor) {
      return static_cast<std::uint64_t>((own * factor) + chance);
    };
    count_samples(packet, is_first ? times(sure) : 0, weight, count);
    if (const std::uint64_t counted = times(is_first ? sure : measured.counted_at); times(lower) > counted) {
      count(resized(packet, times(lower) - counted), 1, false);
    }
  }
  return static_cast<std::uint64_t>(std::min(static_cast<double>(packets) * (higher - lower), kMostBytesInFlow));
}

std::optional<std::string> SamplingScale::contradiction(const Measuring& declared, Time now) const {
  if (differs_.at(now)) {
    return fmt::format(
        "states another rate than the declared {}, so {}. Write sampling = {} in its [[exporter]], or "
        "sampling_overrules = true if the router is wrong.",
        declared.sampling.to_string(),
        declared.multiplied ? "a flood must be larger to be proved" : "the lower counts, and floods may be missed",
        Sampling::around(stated_.least, stated_.most).to_string());
  }
  if (!multiplies_otherwise_.at(now)) {
    return std::nullopt;
  }
  return declared.multiplied
             ? "reports fewer packets than one sample stands for, so its counts are not multiplied by the declared "
               "rate, and may read too low. Remove multiplied from its [[exporter]], or correct sampling."
             : "reports only multiples of its rate, so it seems to multiply its counts itself, and they read far too "
               "high. Write multiplied = true in its [[exporter]].";
}

}  // namespace tallycast::detector
