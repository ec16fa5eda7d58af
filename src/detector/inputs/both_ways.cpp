#include "detector/inputs/both_ways.hpp"

#include <absl/hash/hash.h>

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "detector/prefixes/matcher.hpp"

namespace tallycast::ingest {
namespace {

/// A side may be behind by this many samples. Equal streams then count under 2% too much.
constexpr std::int64_t kChance = 40;
/// It may also be behind by a whole batch, which sFlow holds for up to a second.
constexpr Duration kRound = std::chrono::milliseconds(1250);
constexpr std::size_t kMostRecords = 800'000;

/// Beside these, each source whose direction is not shown is a side.
constexpr std::uint64_t kArrivals = UINT64_MAX;
constexpr std::uint64_t kDepartures = UINT64_MAX - 1;
constexpr std::uint64_t kMembers = UINT64_MAX - 2;

std::uint64_t side_of(const FlowSample& sample) {
  if (sample.source != 0 && sample.source == sample.input) {
    return kArrivals;
  }
  return sample.source != 0 && sample.source == sample.output ? kDepartures : sample.source;
}

template <typename Map>
Map& with_room(Map& map) {
  if (map.size() >= kMostRecords) {
    map.clear();
  }
  return map;
}

}  // namespace

// A stream that is forgotten may count a batch twice, so the short ones of a spray go first.
void Balance::make_room(Time now) {
  absl::erase_if(streams_,
                 [now](const auto& it) { return it.second.floor == 0 || it.second.round_ends + kRound < now; });
  absl::erase_if(seen_by_side_, [this](const auto& it) { return !streams_.contains(it.first.first); });
  if (seen_by_side_.size() > kMostRecords / 2) {
    seen_by_side_.clear();
    streams_.clear();
  }
}

bool Balance::add(std::uint64_t way, std::uint64_t side, std::uint32_t rate, Time now) {
  if (seen_by_side_.size() >= kMostRecords) {
    make_room(now);
  }
  Stream& stream = streams_[way];
  if (now >= stream.round_ends) {
    const std::int64_t before = std::exchange(stream.counted_before_round, stream.counted);
    const std::int64_t settled = now < stream.round_ends + kRound ? before : stream.counted;
    stream.floor = std::max(stream.floor, std::min(settled, stream.counted - (kChance * rate)));
    stream.round_ends = now + kRound;
  }
  const auto [found, is_new] = seen_by_side_.try_emplace({way, side});
  stream.sides += is_new ? 1 : 0;
  found->second = std::max(found->second, stream.floor) + rate;
  stream.seen = std::max(stream.seen, 2 * stream.floor) + rate;
  const bool adds = found->second > stream.counted || stream.seen > 2 * stream.counted;
  stream.counted += adds ? rate : 0;
  return adds;
}

bool Balance::is_busy(std::uint64_t way, std::uint64_t side, std::uint32_t rate) const {
  const auto found = seen_by_side_.find({way, side});
  return found != seen_by_side_.end() && found->second - streams_.at(way).floor > kChance * rate;
}

bool Balance::has_several_sides(std::uint64_t way) const { return streams_.at(way).sides > 1; }

bool Balance::is_long(std::uint64_t way, std::uint32_t rate) const { return streams_.at(way).counted > kChance * rate; }

BothWays::Reading BothWays::weigh(std::uint64_t router, const FlowSample& sample, Key key, Time now) {
  Router& shown = with_room(routers_)[router];
  shown.note(sample, key != kNoKey, now);
  if (!shown.others.at(now)) {
    return {};
  }
  const std::uint64_t side = side_of(sample);
  const auto way_if = [&](bool by_input) { return absl::HashOf(router, key, by_input, by_input ? sample.input : 0); };
  const bool has_inputs = !shown.no_input.at(now);

  // A departure may name its port of arrival in another way than that port's own sample does.
  const std::uint64_t proof_way = way_if(has_inputs && !shown.departures.at(now));
  const bool adds_proof = proofs_.add(proof_way, side, sample.rate, now);
  // A ban is of one address, whose neighbours must neither hide its traffic nor let it count twice.
  const std::uint64_t own_way = absl::HashOf(proof_way, sample.packet.destination.hash());
  const bool adds_own_proof = key != kNoKey && own_proofs_.add(own_way, side, sample.rate, now) &&
                              (adds_proof || own_proofs_.is_long(own_way, sample.rate));
  const bool lacks_past = now < shown.lacks_past_until;
  const bool proves = lacks_past ? side == kArrivals : adds_own_proof;

  const std::uint64_t way = way_if(has_inputs);
  std::uint64_t likely_side = side;
  if (side != kArrivals && side != kDepartures) {
    likely_side = seems_to_depart(router, sample, proofs_.has_several_sides(proof_way)) ? kDepartures : kMembers;
  }
  const bool counts = counts_.add(way, likely_side, sample.rate, now);
  if (key == kNoKey) {
    return {{counts, proves}};
  }

  const auto is_busy = [&](std::uint64_t which) { return counts_.is_busy(way, which, sample.rate); };
  // Each sample that proves makes up for a little more than one that counts, so that chance does not add up.
  double& excess = with_room(excess_)[proof_way];
  excess = std::clamp(excess + (counts ? 1 : 0) - (adds_proof ? 1.125 : 0), 0.0, 2.0 * kChance);
  return {.worth = {counts, proves},
          .may_count_twice = excess > kChance,
          .may_count_half = !counts && (!has_inputs || (is_busy(kMembers) && is_busy(kDepartures)))};
}

void BothWays::Router::note(const FlowSample& sample, bool is_tracked, Time now) {
  const auto note_if = [&](bool shows, Lately& lately) {
    if (shows) {
      lacks_past_until = lately.at(now) ? lacks_past_until : std::max(lacks_past_until, tracked + kRound);
      lately.note(now);
    }
  };
  note_if(side_of(sample) != kArrivals, others);
  note_if(is_tracked && side_of(sample) == kDepartures, departures);
  note_if(is_tracked && sample.input == 0, no_input);
  tracked = is_tracked ? now : tracked;
}

// The samples of a bundle's member name the bundle in place of their source, so it is likely the one port that all of
// them name. Traffic that no other source sees is no sign of sampling both ways.
bool BothWays::seems_to_depart(std::uint64_t router, const FlowSample& sample, bool is_seen_twice) {
  if (!is_seen_twice) {
    return false;
  }
  const std::array ports{sample.input, sample.output};
  std::array<std::uint64_t, 2>& bundles = with_room(bundles_).try_emplace({router, sample.source}, ports).first->second;
  for (std::uint64_t& bundle : bundles) {
    bundle = bundle == sample.input || bundle == sample.output ? bundle : 0;
  }
  return sample.output != 0 && std::ranges::count(bundles, sample.output) != 0 &&
         std::ranges::count(bundles, sample.input) == 0;
}

}  // namespace tallycast::ingest
