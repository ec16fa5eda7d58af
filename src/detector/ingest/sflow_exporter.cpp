#include "detector/ingest/sflow_exporter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string_view>
#include <utility>

namespace tallycast::ingest {
namespace {

constexpr Duration kReorderingLasts = std::chrono::milliseconds(500);
/// A round in which a pool is compared with its samples.
constexpr Duration kShortestRound = std::chrono::milliseconds(500);
constexpr double kLeastDated = 0.5;
/// A larger step in the sequence is a restart.
constexpr std::uint32_t kLargestGap = 1U << 20U;
/// So is a step back that is larger than the first of these with no change of the uptime, or longer than the second.
constexpr std::uint32_t kLargestReordering = 256;
constexpr std::uint32_t kLongestDetourMs = 5000;
constexpr std::size_t kMostPorts = 4096;
/// The usual size of a sampled header.
constexpr std::uint32_t kUsualHeaderBytes = 128;

/// The same in every process of one release.
std::uint64_t hash_of(Bytes bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace

void SflowExporter::count(SflowDatagram& datagram, Bytes bytes, Time arrival, Time now, Unwrapper& unwrapper,
                          Tally& tally) {
  // An exporter that leaves both at zero does not number its datagrams, and may well send two alike.
  const bool is_numbered = datagram.sequence != 0 || datagram.uptime_ms != 0;
  std::uint64_t hash = is_numbered ? hash_of(bytes) : 0;
  if (is_numbered && !tally.recent_datagrams().insert(hash ^ reinterpret_cast<std::uintptr_t>(this))) {
    ++tally.counters().duplicates;
    return;
  }
  follow_sequence(datagram, now, tally);
  datagrams_.beat(now);
  samples_.begin(now);
  Legibility::Frames kinds{.malformed = datagram.lacking};
  const ExporterClock::Verdict verdict =
      datagram.samples.empty() ? ExporterClock::Verdict{}
                               : clock_.date(is_numbered ? std::optional(datagram.uptime_ms) : std::nullopt, arrival,
                                             datagram.samples.size());
  if (verdict.late) {
    late_.note(now);
  }
  if (!datagram.samples.empty() && clock_.may_be_catching_up()) {
    caught_up_.note(now);
  }
  follow_dating(clock_.share(), datagram.samples.size(), now);
  bool repeats = false;
  for (FlowSample& sample : datagram.samples) {
    // An exporter may pack its samples in another way for each collector, so their own bytes go before the datagram's.
    const bool is_unique = sample.rate != 0 && follow_sample(port_of(sample), sample, now, tally);
    Print print = 0;
    if (is_numbered) {
      print = is_unique ? hash_of(sample.bytes) ^ datagram.agent.address.hash() : ++hash;
    }
    const Sharing::Turn turn = sharing_.take(sample.source, print, arrival, now);
    sample.packet = unwrapper.unwrap(sample.packet, tally);
    kinds.add(sample.packet.kind);
    if (turn == Sharing::Turn::kOthers || (print != 0 && !tally.recent().insert(print))) {
      repeats = true;
      continue;
    }
    const Worth worth = worth_of(sample, now, tally);
    repeats = repeats || !worth.counts;
    tally.date(turn == Sharing::Turn::kOwn ? dating_of(sample, verdict, tally) : Dating{});
    tally.count(sample.packet, sample.rate, print, worth);
  }
  tally.counters().duplicates += repeats ? 1 : 0;
  legibility_.note(kinds, now);
}

Dating SflowExporter::dating_of(const FlowSample& sample, const ExporterClock::Verdict& verdict, Tally& tally) {
  Dating dating = verdict.dating;
  if (verdict.arrears) {
    // Only traffic that was there before the exporter fell behind is known to be missing.
    const std::uint64_t way = sample.packet.destination.hash() ^ reinterpret_cast<std::uintptr_t>(this);
    const auto was_there = [&](std::uint64_t mark, bool is_now) {
      const bool is_known = is_now || tally.recent().contains(mark);
      if (is_known) {
        tally.recent().insert(mark);
      }
      return is_known;
    };
    const auto [by_pace, since_start, is_starting] = *verdict.arrears;
    dating.since -= std::max(was_there(way, by_pace <= Arrears::kEven) ? by_pace : Duration{},
                             was_there(~way, is_starting) ? since_start : Duration{});
  }
  return verdict.share == 1 || std::bernoulli_distribution(verdict.share)(random_) ? dating : Dating{};
}

Worth SflowExporter::worth_of(const FlowSample& sample, Time now, Tally& tally) {
  if (sample.packet.kind != Packet::Kind::kIp) {
    return {};
  }
  const BothWays::Verdict verdict =
      tally.both_ways().weigh(router_, sample, tally.key_of(sample.packet.destination), now);
  if (verdict.may_count_twice) {
    counted_twice_.note(now);
  }
  if (verdict.may_count_half) {
    counted_half_.note(now);
  }
  return verdict.worth;
}

void SflowExporter::add_prints(Time now, Shown& shown) const {
  if (!samples_.overdue(now)) {
    sharing_.add_prints(now, shown);
  }
}

void SflowExporter::yield_to(const Standing& standing, Time asked) {
  if (!samples_.overdue(asked)) {
    sharing_.hear(standing, asked);
  }
}

void SflowExporter::sweep(Time now, Tally& tally) {
  if (awaited_ != 0 && now - awaited_since_ >= kReorderingLasts) {
    tally.counters().missed += std::exchange(awaited_, 0);
    skipped_.note(now);
  }
}

void SflowExporter::follow_sequence(const SflowDatagram& datagram, Time now, Tally& tally) {
  const std::uint32_t ahead = datagram.sequence - highest_sequence_.value_or(datagram.sequence);
  const std::uint32_t behind = -ahead;
  const std::uint32_t older_ms = uptime_ms_ - datagram.uptime_ms;
  if (behind != 0 && behind <= (older_ms == 0 ? kLargestReordering : kLargestGap) && older_ms <= kLongestDetourMs) {
    awaited_ -= std::min(awaited_, 1U);
    return;
  }
  if (ahead > kLargestGap && datagram.uptime_ms < uptime_ms_) {
    std::ranges::for_each(ports_, [](auto& port) { port.second.drops_stated = {}; });
  }
  // One datagram cannot have held seconds of a flood.
  if (ahead > 2) {
    tally.sampler().note_outage(now - datagrams_.quiet_for(now), now);
  }
  if (ahead > 1 && ahead <= kLargestGap) {
    awaited_since_ = awaited_ == 0 ? now : awaited_since_;
    awaited_ += ahead - 1;
  }
  highest_sequence_ = datagram.sequence;
  uptime_ms_ = datagram.uptime_ms;
}

SflowExporter::Port& SflowExporter::port_of(const FlowSample& sample) {
  if (ports_.size() == kMostPorts) {
    ports_.clear();
  }
  // Drops from before a port's first sample here may be months old.
  return ports_.try_emplace(sample.source, Port{.sequence = sample.sequence, .drops = sample.drops}).first->second;
}

bool SflowExporter::follow_sample(Port& port, FlowSample& sample, Time now, Tally& tally) {
  samples_.beat(now);
  follow_rate(sample.rate, now);
  correct_length(sample);
  // A second sampler with the same id has a count of its own, and numbers of its own.
  const bool follows = sample.pool == 0 || sample.sequence - port.sequence - 1 < kLargestGap;
  if (sample.drops > port.drops && follows) {
    tally.counters().exporter_drops += sample.drops - port.drops;
    dropped_.note(now);
  }
  // A lower count is out of order, or that sampler's, unless it lasts.
  if (sample.drops >= port.drops || !port.drops_stated.at(now)) {
    port.drops = sample.drops;
    port.drops_stated.note(now);
  }
  follow_pool(port, sample, now);
  return std::exchange(port.sequence, sample.sequence) != sample.sequence;
}

// The pool counts the packets that the port could have sampled. Some exporters update it only now and then, so a round
// ends at a change.
void SflowExporter::follow_pool(Port& port, const FlowSample& sample, Time now) {
  port.round_packets += sample.rate;
  const auto grown = static_cast<std::int32_t>(sample.pool - port.round_pool);
  const double expected = grown / static_cast<double>(sample.rate);
  const bool starts = port.round_began == Time{} || grown < 0 || sample.sequence < port.sequence / 2;
  const bool ends = std::exchange(port.pool, sample.pool) != sample.pool && expected >= 100 &&
                    now - port.round_began >= kShortestRound;
  if (!starts && ends &&
      static_cast<double>(port.round_packets) / sample.rate < 0.9 * expected - 5 * std::sqrt(expected)) {
    capped_.note(now);
  }
  if (starts || ends) {
    port.round_pool = sample.pool;
    port.round_began = now;
    port.round_packets = 0;
  }
}

// A backlog is left out of the rates on purpose. That must not go on in silence, as it does if the uptime runs fast.
void SflowExporter::follow_dating(double share, std::size_t samples, Time now) {
  if (now >= dating_round_ends_) {
    const bool is_poor = std::exchange(dated_lead_, 0) < 0;
    if (std::exchange(dated_poorly_, is_poor) && is_poor) {
      undated_.note(now);
    }
    dating_round_ends_ = now + kShortestRound;
  }
  dated_lead_ += (share - kLeastDated) * static_cast<double>(samples);
}

void SflowExporter::follow_rate(std::uint32_t rate, Time now) {
  if (rate >= sampling_ || sparsest_.overdue(now)) {
    sampling_ = rate;
    sparsest_.beat(now);
  }
}

// Some exporters give the length of the sampled header as that of every frame. Only the IP header is left to go by,
// until the exporter shows that it knows better.
void SflowExporter::correct_length(FlowSample& sample) {
  gives_true_lengths_ = gives_true_lengths_ || (!sample.frame_is_header && !sample.packet.captured.empty());
  if (!gives_true_lengths_ && sample.frame_bytes >= kUsualHeaderBytes) {
    sample.packet.assume_stated_length();
  }
}

void SflowExporter::add_troubles(const std::string& name, Time now, std::vector<Trouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what) {
    troubles.push_back({cause, fmt::format("{} {}", name, what)});
  };
  // Counter samples may be half a minute apart, so any that came after the last flow sample count as a sign of life.
  const bool has_sent_counters = datagrams_.quiet_for(now) < samples_.quiet_for(now) || !samples_.beaten();
  if (legibility_.poor(now) && !datagrams_.overdue(now)) {
    add("sflow_unreadable",
        "sends samples that cannot be read as IP packets, and are not counted. Have it send the first 128 bytes of "
        "each frame, and its sampling rate.");
  } else if (samples_.overdue(now) && has_sent_counters && datagrams_.quiet_for(now) < std::chrono::minutes(1)) {
    add("sflow_no_samples", "sends only counter samples. Turn packet sampling on for its ports.");
  } else if (samples_.overdue(now)) {
    add("sflow_silent", "has stopped sending. Check it, and the path from it.");
  }
  if (dropped_.at(now)) {
    add("sflow_drops", "reports drops, so rates read too low. Make it sample less often.");
  } else if (capped_.at(now) && !skipped_.at(now)) {
    add("sflow_drops",
        "sends fewer samples than its sample pool calls for, so rates read too low. Make it sample less often, or "
        "raise its cap on samples.");
  }
  if (late_.at(now)) {
    add("sflow_late",
        "is heard late, by its own uptime, so floods are flagged late or not at all. Check the path from it.");
  } else if (undated_.at(now)) {
    add("sflow_late",
        "sends samples that cannot be dated by its uptime, so they raise no alert. Check its clock, and the path from "
        "it.");
  }
  if (caught_up_.at(now)) {
    add(kSlowBatch,
        "has paused and then sent faster than before, or sends in short spells. If it had held those samples, an alert "
        "from them is false. Have "
        "it send samples without delay.");
  }
  if (counted_half_.at(now)) {
    add("sflow_both_ways",
        "seems to sample some traffic both ways, but its ports do not show it. That traffic counts once, so rates read "
        "too low if it is not the same. Have it sample only arrivals.");
  } else if (counted_twice_.at(now)) {
    add("",
        "samples some traffic at several ports, and does not show in which direction. All of it counts, but a flood "
        "there may need twice the limit for a ban. Have it sample only arrivals, and name the sampled port as the "
        "input.");
  }
  sharing_.add_troubles(name, now, troubles);
  if (skipped_.at(now)) {
    add("sflow_missed", "skips sequence numbers, so its datagrams are being lost on the way.");
  }
}

}  // namespace tallycast::ingest
