#include "detector/ingest/sflow_exporter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>

namespace tallycast::ingest {
namespace {

constexpr Duration kReorderingLasts = std::chrono::milliseconds(500);
/// Samples that are held for no longer than this are dated well enough by their arrival.
constexpr Duration kHarmlessHold = std::chrono::milliseconds(20);
/// A batch may take this part of the pause before it to arrive, up to a limit, since a flood's proof waits as long.
constexpr int kPausePerBurst = 8;
constexpr Duration kLongestBurst = std::chrono::milliseconds(250);
constexpr Duration kLongestHold = std::chrono::minutes(1);
/// A larger step in the sequence is a restart.
constexpr std::uint32_t kLargestGap = 1U << 20U;
constexpr std::size_t kMostSources = 4096;
/// The usual size of a sampled header, with and without the frame's checksum.
constexpr std::uint32_t kUsualHeaderBytes = 128;
constexpr std::uint32_t kUsualHeaderFrameBytes = 132;

}  // namespace

bool SflowExporter::admit(SflowDatagram& datagram, Bytes bytes, Time now, Tally& tally) {
  // An exporter that leaves both at zero does not number its datagrams, and may well send two alike.
  if (datagram.sequence != 0 || datagram.uptime_ms != 0) {
    const std::size_t hash = std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    if (std::exchange(seen_[datagram.sequence % seen_.size()], hash) == hash) {
      ++tally.counters().duplicates;
      return false;
    }
  }
  follow_sequence(datagram, now);
  datagrams_.beat(now);
  samples_.begin(now);
  tally.sampler().backdate(held_since(now));
  kinds_pulled_.malformed += datagram.damaged ? 1 : 0;
  for (FlowSample& sample : datagram.samples) {
    if (sample.rate != 0) {
      follow_drops(sample, now, tally);
      follow_rate(sample.rate, now);
      correct_length(sample);
      pulled_ += sample.rate;
    }
  }
  return true;
}

// Samples that come after a pause may have been held all through it, and their burst may reach into the next pulls.
Time SflowExporter::held_since(Time now) {
  const Duration gap = samples_.beaten() ? std::min(samples_.quiet_for(now), kLongestHold) : kLongestHold;
  if (gap > kHarmlessHold) {
    pause_began_ = now <= burst_ends_ ? pause_began_ : now - gap;
    burst_ends_ = std::max(burst_ends_, now + std::clamp(gap / kPausePerBurst, kHarmlessHold, kLongestBurst));
  }
  return now <= burst_ends_ ? pause_began_ : now - gap;
}

void SflowExporter::note(Packet::Kind kind) {
  kinds_pulled_.ip += kind == Packet::Kind::kIp ? 1 : 0;
  kinds_pulled_.not_ip += kind == Packet::Kind::kNotIp ? 1 : 0;
  kinds_pulled_.malformed += kind == Packet::Kind::kMalformed ? 1 : 0;
}

void SflowExporter::end_pull(Time now, Tally& tally) {
  tally.sampler().backdate(Time::max());
  legibility_.note(std::exchange(kinds_pulled_, {}), now);
  const Duration harmless = std::max(kHarmlessHold, now - std::exchange(last_pull_, now));
  if (awaited_ != 0 && now - awaited_since_ >= kReorderingLasts) {
    tally.counters().missed += std::exchange(awaited_, 0);
    skipped_.note(now);
  }
  if (pulled_ == 0) {
    return;
  }
  // Samples that come after a gap may have been held all through it. The part of them that would then be dated too
  // late is one observation, however many they are.
  const Duration gap = samples_.quiet_for(now);
  const double timely = samples_.beaten() ? std::min(1.0, harmless / std::chrono::duration<double>(gap)) : 0;
  tally.note_sampled(static_cast<std::uint64_t>(static_cast<double>(std::exchange(pulled_, 0)) * (1 - timely)));
  samples_.beat(now);
}

void SflowExporter::follow_sequence(const SflowDatagram& datagram, Time now) {
  const std::uint32_t ahead = datagram.sequence - highest_sequence_.value_or(datagram.sequence);
  const std::uint32_t behind = -ahead;
  if (behind != 0 && behind <= seen_.size() && uptime_ms_ - datagram.uptime_ms <= 1000) {
    awaited_ -= std::min(awaited_, 1U);
    return;
  }
  if (ahead > 1 && ahead <= kLargestGap) {
    awaited_since_ = awaited_ == 0 ? now : awaited_since_;
    awaited_ += ahead - 1;
  }
  highest_sequence_ = datagram.sequence;
  uptime_ms_ = datagram.uptime_ms;
}

void SflowExporter::follow_drops(const FlowSample& sample, Time now, Tally& tally) {
  if (drops_by_source_.size() == kMostSources) {
    drops_by_source_.clear();
  }
  // Drops from before a source's first sample here may be months old. A lower count is a restart, or out of order.
  std::uint32_t& drops = drops_by_source_.try_emplace(sample.source, sample.drops).first->second;
  if (sample.drops > drops) {
    tally.counters().exporter_drops += sample.drops - drops;
    dropped_.note(now);
  }
  drops = sample.drops;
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
  gives_true_lengths_ = gives_true_lengths_ || (!sample.frame_is_header && sample.frame_bytes > kUsualHeaderFrameBytes);
  if (!gives_true_lengths_ && sample.frame_bytes >= kUsualHeaderBytes) {
    sample.packet.trust_stated_length();
  }
}

void SflowExporter::add_troubles(const Address& address, Time now, std::vector<Trouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what) {
    troubles.push_back({cause, fmt::format("The sFlow exporter {} {}", address.to_string(), what)});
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
  }
  if (skipped_.at(now)) {
    add("sflow_missed", "skips sequence numbers, so its datagrams are being lost on the way.");
  }
}

}  // namespace tallycast::ingest
