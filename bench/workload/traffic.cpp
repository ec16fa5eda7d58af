#include "bench/workload/traffic.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "bench/workload/floods.hpp"

namespace tallycast::bench {
namespace {

constexpr std::uint32_t kSmallestPacket = 200;
constexpr std::uint32_t kLargestPacket = 1400;
/// Under a steep law the last distinct prefixes would take millions of draws each. Past this many draws for each
/// prefix wanted, the rest are the best ranks not yet drawn.
constexpr std::uint64_t kMostDrawsEach = 32;

}  // namespace

Traffic::Traffic(const Scenario& scenario)
    : seed_(scenario.seed), keys_(scenario.cluster.prefixes), shape_(scenario.traffic) {
  for (std::uint32_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
    shares_.push_back(std::pow(replica + 1, -shape_.ingress_skew));
  }
  const double sum = std::accumulate(shares_.begin(), shares_.end(), 0.0);
  std::ranges::for_each(shares_, [sum](double& share) { share /= sum; });

  Random random(seed_, Purpose::kRanking);
  rankings_.resize(shares_.size() + 1);
  std::ranges::generate(rankings_, random);

  std::vector<double> weights;
  for (std::uint32_t first = 0; first < keys_;) {
    const std::uint32_t width = std::clamp(first / 100, 1U, keys_ - first);
    band_starts_.push_back(first);
    weights.push_back(width * std::pow(first + ((width + 1) / 2.0), -shape_.zipf));
    first += width;
  }
  band_starts_.push_back(keys_);
  zipf_sum_ = std::accumulate(weights.begin(), weights.end(), 0.0);
  bands_ = absl::discrete_distribution<std::uint32_t>(weights.begin(), weights.end());

  Random salts(seed_, Purpose::kSprays);
  for (const SpraySpec& spec : scenario.sprays) {
    const Pool pool = pool_of(scenario, spec.regions);
    for (const Duration begin : repeats(spec.at, spec.every, spec.length, scenario.length)) {
      sprays_.push_back({spec, static_cast<std::uint32_t>(begin / kTick),
                         static_cast<std::uint32_t>((begin + spec.length) / kTick), salts(), pool});
    }
  }
}

bool Traffic::enters_by(const Spray& spray, std::uint16_t replica) const {
  return is_drawn(replica, spray.spec.ingresses, spray.pool, static_cast<std::uint16_t>(shares_.size()), spray.salt);
}

std::uint64_t Traffic::sprayed_entries(std::uint16_t replica) const {
  std::uint64_t entries = 0;
  for (const Spray& spray : sprays_) {
    entries +=
        enters_by(spray, replica) ? std::uint64_t{spray.end_tick - spray.first_tick} * spray.spec.prefixes_per_tick : 0;
  }
  return entries;
}

double Traffic::mean_prefixes(std::uint16_t replica) const {
  return std::min<double>(keys_, shape_.prefixes_per_tick * shares_[replica] * static_cast<double>(shares_.size()));
}

// Each rank is redrawn at a steady period, from a random phase, so the stated share changes in any second.
Key Traffic::key_at(std::uint64_t ranking, std::uint32_t rank, std::uint32_t tick) const {
  const double phase = Random(ranking + rank).share();
  const auto redraws = static_cast<std::uint32_t>((tick * to_seconds(kTick) * shape_.churn_per_s) + phase);
  return Key{shuffled(rank, keys_, Random::hash(ranking, redraws))};
}

Key Traffic::shared_key(std::uint32_t rank, std::uint32_t tick) const { return key_at(rankings_.back(), rank, tick); }

Key Traffic::own_key(std::uint16_t replica, std::uint32_t rank, std::uint32_t tick) const {
  return key_at(rankings_[replica], rank, tick);
}

std::vector<bool> Traffic::popular(double gbps, std::uint32_t ticks) const {
  std::vector<bool> marked(keys_);
  const double ticks_between_redraws = 1 / std::max(shape_.churn_per_s * to_seconds(kTick), 1.0 / ticks);
  const std::uint32_t step = std::max(1U, static_cast<std::uint32_t>(ticks_between_redraws));
  for (std::size_t i = 0; i < rankings_.size(); ++i) {
    const double part = i < shares_.size() ? shares_[i] * (1 - shape_.shared_popularity) : shape_.shared_popularity;
    const double top_gbps = shape_.total_gbps * part / zipf_sum_;
    // With more ranks than this the rankings would mark every key, and leave no colder ones to choose.
    const double ranks = std::min<double>(keys_, 1 + (part * keys_ * step / (ticks + step)));
    for (std::uint32_t rank = 0; rank < ranks && top_gbps * std::pow(rank + 1, -shape_.zipf) > gbps; ++rank) {
      for (std::uint32_t tick = 0; tick < ticks + step; tick += step) {
        marked[raw(key_at(rankings_[i], rank, tick))] = true;
      }
    }
  }
  return marked;
}

std::uint32_t Traffic::draw_rank(Random& random) {
  const std::uint32_t band = bands_(random);
  return band_starts_[band] + random.below(band_starts_[band + 1] - band_starts_[band]);
}

// Until the bytes are divided, an entry's `packets` holds its number of draws.
void Traffic::count(Key key) {
  const std::size_t mask = slots_.size() - 1;
  std::size_t slot = raw(key) & mask;
  while (slots_[slot] != 0 && entries_[slots_[slot] - 1].key != key) {
    slot = (slot + 1) & mask;
  }
  if (slots_[slot] == 0) {
    entries_.push_back({key, {}});
    slots_[slot] = static_cast<std::uint32_t>(entries_.size());
  }
  ++entries_[slots_[slot] - 1].counts.packets;
}

std::uint64_t Traffic::draw_keys(std::uint16_t replica, std::uint32_t tick, std::size_t wanted, Random& random) {
  entries_.clear();
  slots_.assign(std::bit_ceil(4 * wanted), 0);
  std::uint64_t draws = 0;
  for (; entries_.size() < wanted && draws < kMostDrawsEach * wanted; ++draws) {
    const std::size_t ranking = random.share() < shape_.shared_popularity ? shares_.size() : replica;
    count(key_at(rankings_[ranking], draw_rank(random), tick));
  }
  // At tick 0 a ranking holds every key once, so this ends.
  const std::uint64_t ranking = shape_.shared_popularity > 0 ? rankings_.back() : rankings_[replica];
  for (std::uint32_t rank = 0; entries_.size() < wanted; ++rank, ++draws) {
    count(key_at(ranking, rank, 0));
  }
  return draws;
}

std::span<const Entry> Traffic::draw(std::uint16_t replica, std::uint32_t tick) {
  draw_ordinary(replica, tick);
  for (const Spray& spray : sprays_) {
    if (spray.first_tick <= tick && tick < spray.end_tick && enters_by(spray, replica)) {
      const std::uint64_t salt = Random::hash(spray.salt, (std::uint64_t{replica} << 32U) | tick);
      for (std::uint32_t i = 0; i < spray.spec.prefixes_per_tick; ++i) {
        entries_.push_back({Key{shuffled(i, keys_, salt)}, {spray.spec.packet_bytes, 1}});
      }
    }
  }
  return entries_;
}

void Traffic::draw_ordinary(std::uint16_t replica, std::uint32_t tick) {
  Random random(seed_, Purpose::kTraffic, (std::uint64_t{replica} << 32U) | tick);
  const double mean = mean_prefixes(replica);
  const std::size_t wanted = std::min<std::size_t>(keys_, static_cast<std::size_t>(mean + random.share()));
  const std::uint64_t draws = draw_keys(replica, tick, wanted, random);
  if (draws == 0) {
    return;
  }
  // A replica with less than one prefix a tick skips some ticks, and the others carry its whole share.
  const double bytes =
      gbps_to_bytes_per_s(shape_.total_gbps) * to_seconds(kTick) * share(replica) / std::min(mean, 1.0);
  const double bytes_a_draw = bytes / static_cast<double>(draws);
  for (Entry& entry : entries_) {
    const double own = bytes_a_draw * static_cast<double>(entry.counts.packets) * (0.5 + random.share());
    const double packet = kSmallestPacket + random.below(kLargestPacket - kSmallestPacket + 1);
    entry.counts = {static_cast<std::uint64_t>(std::max(1.0, own)),
                    static_cast<std::uint64_t>(std::max(1.0, own / packet))};
  }
}

}  // namespace tallycast::bench
