#include "detector/inputs/sflow/sflow_exporter.hpp"

#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "detector/inputs/sequence_numbers.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using Fit = SflowSequence::Fit;

/// If what seemed to be a change of socket was a second sender, the first has been heard again by then.
constexpr Duration kMoveInDoubt = milliseconds(1500);
/// Runs that overlap by less may be a restart, and its last datagrams on their way.
constexpr Duration kSideBySide = std::chrono::seconds(1);
constexpr std::size_t kMostRuns = 64;
constexpr std::size_t kMostPorts = 4096;
/// Undated time is reported once it could hide a short flood. One datagram stands for no more than the second of
/// these, and the sum fades by one part in the third of the time that passes.
constexpr Duration kLongUndated = milliseconds(25);
constexpr Duration kLongestDatagram = milliseconds(10);
constexpr int kUndatedFading = 16;
/// The usual size of a sampled header.
constexpr std::uint32_t kUsualHeaderBytes = 128;
/// Tags, labels and a link's own tunnel may add this much to a frame.
constexpr std::uint32_t kWrappingBytes = 128;

/// True if the same sample has come by another way, and not again because its agent or port has restarted its numbers.
bool is_copy(std::uint64_t hash, const CopyStamp& stamp, std::optional<Time> restarted, RouterCopies& copies,
             Time now) {
  const std::optional<CopyStamp> first = copies.samples.exchange(hash, stamp, now);
  if (!first || first->arrived < restarted) {
    return false;
  }
  // Copies within one sequence leave together.
  constexpr Duration kTogether = milliseconds(100);
  const bool is_same_way = first->way == stamp.way;
  return std::chrono::abs(uptime_between(first->uptime_ms, stamp.uptime_ms)) <
             (is_same_way ? kTogether : RouterCopies::kWaysDiffer) &&
         stamp.arrived - first->arrived < (is_same_way ? kTogether : kCopiesApart);
}

}  // namespace

void SflowExporter::note_copy(Time now) {
  datagrams_.beat(now);
  // A way that lags behind another passes for a second sender until it reaches what that one has brought.
  most_runs_ = 0;
  if (samples_.beaten() && !samples_.overdue(now)) {
    samples_.beat(now);
  }
}

void SflowExporter::find_run(const SflowArrival& arrival, Time now) {
  const auto best = std::ranges::max_element(runs_, {}, [&](const Run& run) {
    const Fit fit = run.fit(arrival);
    return std::pair(fit != Fit::kNone && run.sender == arrival.sender, fit);
  });
  if (best != runs_.end() && best->fit(arrival) != Fit::kNone) {
    runs_.splice(runs_.begin(), runs_, best);
    if (best->sender != arrival.sender) {
      best->sender = arrival.sender;
      best->moved = now;
    }
    return;
  }
  doubt_moves(now);
  const bool follows = !runs_.empty() && runs_.front().sender.address == arrival.sender.address &&
                       runs_.front().sequence.may_be_followed_by(arrival.datagram, arrival.time);
  runs_.push_front({arrival.sender, now, follows ? std::optional(arrival.time) : std::nullopt, ExporterClock(hold())});
  if (runs_.size() > kMostRuns) {
    runs_.pop_back();
  }
}

void SflowExporter::doubt_moves(Time now) {
  for (Run& run : runs_) {
    if (run.moved && now - *std::exchange(run.moved, std::nullopt) < kMoveInDoubt) {
      run.sequence.forget_past();
      run.clock = ExporterClock(hold());
      run.ports.clear();
    }
  }
}

void SflowExporter::count(SflowArrival arrival, const DatagramTicket& given, RouterCopies& copies, Time now,
                          Unwrapper& unwrapper, TrafficTally& tally) {
  SflowDatagram& datagram = arrival.datagram;
  find_run(arrival, now);
  Run& run = runs_.front();
  const SflowSequence::Place place =
      run.sequence.add(datagram, arrival.time, now + (run.moved == now ? kMoveInDoubt : kReorderingLasts));
  if (const bool was_own = std::exchange(run.was_own, counter_->is_own()); !was_own || !run.was_own) {
    run.others_gaps = run.sequence.skips();
  }
  if (runs_.size() > 1) {
    copies.expect();
  }
  run.clock.declare_hold(hold());
  datagrams_.beat(now);
  skipped_.note_arrived(1, now);
  dropped_.note_arrived(datagram.samples.size(), now);
  samples_.begin(now);
  if (datagram.samples.empty()) {
    legibility_.note({.malformed = datagram.lacking}, now);
    return;
  }
  const ExporterClock::Timing timing = date(run, arrival, place.previous_ms, now);
  Legibility::Frames kinds{.malformed = datagram.lacking};
  const CopyStamp stamp{static_cast<std::uint32_t>(absl::HashOf(&run)), datagram.uptime_ms, arrival.time};
  const DatagramTicket ticket = counter_->checked(given, copies, now);
  std::uint64_t place_hash = arrival.hash;
  bool repeats = false;
  for (FlowSample& sample : datagram.samples) {
    const bool is_unique = sample.rate != 0 && follow_sample(run, sample, place.is_overtaken, now, tally);
    sample.packet = unwrapper.unwrap(sample.packet, tally);
    kinds.add(sample.packet.kind);
    // An exporter may pack its samples in another way for each collector, so their own bytes go before the datagram's.
    if (arrival.is_counted ||
        ((arrival.hash != 0 || (is_unique && datagram.uptime_ms != 0)) &&
         is_copy(is_unique ? hash_of(sample.bytes) ^ identity_ : ++place_hash, stamp, run.restarted, copies, now))) {
      repeats = true;
      continue;
    }
    counter_->count({sample.packet, sample.passage, StatedRate::exactly(sample.rate)}, timing.dating, ticket, now,
                    tally);
  }
  tally.counters().duplicates += repeats ? 1 : 0;
  legibility_.note(kinds, now);
}

ExporterClock::Timing SflowExporter::date(Run& run, const SflowArrival& arrival,
                                          std::optional<std::uint32_t> previous_ms, Time now) {
  const ExporterClock::Timing timing = run.clock.date(arrival.datagram.uptime_ms, previous_ms, arrival.time);
  run.datagrams.beat(now);
  ++run.datagram_count;
  if (timing.is_late) {
    late_.note(now);
  }
  const Duration silence = samples_.quiet_for(now);
  if (timing.dating != Dating{} || run.clock.is_untried() || run.clock.dates_nothing()) {
    undated_for_ -= std::min(undated_for_, silence / kUndatedFading);
  } else if (undated_for_ += std::min(silence, kLongestDatagram); undated_for_ > kLongUndated) {
    undated_for_ = kLongUndated;
    undated_.note(now);
  }
  const Duration allowed = run.clock.hold() + run.clock.blur();
  if (const auto needed = run.hold_check.add(timing.sent, arrival.datagram.samples.size(), allowed)) {
    needed_hold_ = std::max(*needed, held_longer_.at(now) ? needed_hold_ : Duration{});
    held_longer_.note(now);
  }
  return timing;
}

bool SflowExporter::follow_sample(Run& run, FlowSample& sample, bool is_overtaken, Time now, TrafficTally& tally) {
  samples_.beat(now);
  follow_length(sample, now);
  if (run.ports.size() == kMostPorts) {
    run.ports.clear();
  }
  SflowPort& port = run.ports.try_emplace(sample.source, sample).first->second;
  const SflowPort::News news = port.add(sample, is_overtaken, now);
  if (is_overtaken) {
    run.awaited_packets -= std::min<std::uint64_t>(run.awaited_packets, sample.rate);
  } else if (const std::uint64_t gaps = std::exchange(port.gaps, run.sequence.skips());
             gaps != port.gaps && gaps >= run.others_gaps) {
    run.awaited_packets += std::uint64_t{news.skipped} * sample.rate;
  }
  if (news.drops != 0) {
    tally.counters().exporter_drops += news.drops;
    dropped_.note_lost(news.drops, now);
  }
  return news.is_numbered;
}

void SflowExporter::follow_length(FlowSample& sample, Time now) {
  // Some exporters give the length of the sampled header as that of every frame. Only the IP header is left to go by,
  // until the exporter shows that it knows better.
  gives_true_lengths_ = gives_true_lengths_ || (!sample.frame_is_header && !sample.packet.captured.empty());
  if (!gives_true_lengths_ && sample.frame_bytes >= kUsualHeaderBytes) {
    sample.packet.assume_stated_length();
  }
  // Only the exporter's own word counts here, since anyone can write a length into an IP header.
  const std::uint32_t bytes = sample.frame_bytes != 0 ? sample.frame_bytes : sample.packet.stated_bytes;
  if (bytes > counter_->declared().mtu + kWrappingBytes) {
    merged_.note(now);
  }
}

void SflowExporter::sweep(Time now, TrafficTally& tally) {
  Time youngest;
  const auto is_steady = [now](const Run& run) { return run.samples(now) && run.datagram_count >= kEnoughToJudge; };
  for (Run& run : runs_) {
    if (const std::uint32_t missed = run.sequence.take_missed(now); missed != 0) {
      tally.counters().missed += missed;
      skipped_.note_lost(missed, now);
    }
    tally.counters().left_out_packets += run.sequence.awaits_any() ? 0 : std::exchange(run.awaited_packets, 0);
    youngest = is_steady(run) ? std::max(youngest, run.began) : youngest;
  }
  const std::ptrdiff_t side_by_side = std::ranges::count_if(runs_, [&](const Run& run) {
    return is_steady(run) && now - run.datagrams.quiet_for(now) > youngest + kSideBySide;
  });
  if (side_by_side >= most_runs_ || now - had_most_runs_ > kPartRemembered) {
    most_runs_ = side_by_side;
    had_most_runs_ = now;
  }
}

Duration SflowExporter::shortest_interval(Time now) const {
  Duration longest{};
  for (const Run& run : runs_) {
    longest = run.samples(now) ? std::max(longest, run.clock.shortest_interval()) : longest;
  }
  return longest;
}

void SflowExporter::add_troubles(const std::string& name, std::optional<Duration> patience, Time now,
                                 std::vector<InputTrouble>& troubles) const {
  add_losses(name, patience, now, troubles);
  add_doubts(name, now, troubles);
}

void SflowExporter::add_losses(const std::string& name, std::optional<Duration> patience, Time now,
                               std::vector<InputTrouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what, bool blinds = true) {
    troubles.push_back({cause, fmt::format("{} {}", name, what), blinds});
  };
  // Counter samples may be half a minute apart, so any that came after the last flow sample count as a sign of life.
  const bool has_sent_counters = datagrams_.quiet_for(now) < samples_.quiet_for(now) || !samples_.beaten();
  const bool is_quiet = samples_.overdue(now) && samples_.quiet_for(now) > patience.value_or(Duration{});
  const std::ptrdiff_t sampling = std::ranges::count_if(runs_, [now](const Run& run) { return run.samples(now); });
  if (legibility_.poor(now) && !datagrams_.overdue(now)) {
    add("sflow_unreadable",
        "sends samples that cannot be read as IP packets, and are not counted. Have it send the first 128 bytes of "
        "each frame, and its sampling rate.");
  } else if (is_quiet && has_sent_counters && datagrams_.quiet_for(now) < std::chrono::minutes(1)) {
    add("sflow_no_samples", "sends only counter samples. Turn packet sampling on for its ports.");
  } else if (is_quiet && patience) {
    add("sflow_silent", "has stopped sending. Check it, and the path from it.");
  } else if (patience && !samples_.overdue(now) && most_runs_ > 1 && sampling < most_runs_) {
    add("sflow_silent", fmt::format("had {} senders with one sub-agent, and now has {}. Check them, and give each a "
                                    "sub-agent of its own.",
                                    most_runs_, sampling));
  } else if (std::cmp_equal(sampling, kMostRuns)) {
    add("sflow_unreadable",
        "sends numbers and uptimes that do not follow each other, so its samples may raise no alert. Give each of its "
        "senders a sub-agent of its own.");
  }
  const auto is_capped = [&](bool (Lately::*when)(Time) const) {
    return std::ranges::any_of(runs_, [&](const Run& run) {
      return std::ranges::any_of(run.ports, [&](const auto& port) { return (port.second.capped().*when)(now); });
    });
  };
  if (dropped_.at(now)) {
    add("sflow_drops", "reports drops, so rates read too low. Make it sample less often.", dropped_.are_heavy(now));
  } else if (!skipped_.at(now) && is_capped(&Lately::at)) {
    add("sflow_drops",
        "sends fewer samples than its sample pool calls for, so rates read too low. Make it sample less often, or "
        "raise its cap on samples.",
        is_capped(&Lately::goes_on));
  }
  if (skipped_.at(now)) {
    add("sflow_missed", "skips sequence numbers, so its datagrams are being lost on the way.", skipped_.are_heavy(now));
  }
  if (merged_.at(now)) {
    add("input_offload",
        fmt::format("samples packets of over {} bytes. If its links carry those, raise mtu "
                    "in its [[exporter]]. If not, receive offload merges packets, and several count as "
                    "one: turn that off at its ports, as with ethtool -K PORT gro off lro off.",
                    counter_->declared().mtu),
        false);
  }
}

void SflowExporter::add_doubts(const std::string& name, Time now, std::vector<InputTrouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what, bool blinds = true) {
    troubles.push_back({cause, fmt::format("{} {}", name, what), blinds});
  };
  if (std::ranges::any_of(runs_, [now](const Run& run) { return run.samples(now) && run.clock.dates_nothing(); })) {
    add("sflow_no_uptime",
        "gives no uptime that counts milliseconds, so its samples enter only the totals, and raise no alert. Correct "
        "its clock, or set timeout_ms in its [[exporter]] to the longest that a sample can take to get here.");
  } else if (late_.at(now)) {
    add("sflow_late",
        "is heard late, by its own uptime, so floods are flagged late or not at all. Check the path from it, and that "
        "its uptime counts milliseconds.",
        late_.goes_on(now) || undated_.goes_on(now));
  } else if (undated_.at(now)) {
    add("sflow_late",
        "has an uptime that gains on its datagrams' arrivals, so some samples raise no alert. Check its clock, and the "
        "path from it.",
        undated_.goes_on(now));
  }
  const auto exceeds_pool = [now](const Run& run) {
    return std::ranges::any_of(run.ports, [now](const auto& port) { return port.second.exceeds().at(now); });
  };
  if (!counter_->declared().sampling_overrules && counter_->declared().samples == Samples::kArrivals &&
      std::ranges::any_of(runs_, exceeds_pool)) {
    add(kMisdeclared,
        "sends more samples than its sample pool and its rate allow, so rates may read too high, and harmless hosts "
        R"(can be banned. If it samples both ways, write samples = "both" in its [[exporter]]. If its rate is wrong, )"
        "write the true one, with sampling_overrules = true.",
        false);
  }
  if (held_longer_.at(now)) {
    add(kLongerHold,
        fmt::format("keeps pausing and then sending in a rush. If it holds those samples, an alert from "
                    "them is false: set timeout_ms in its [[exporter]] to at least {}.",
                    std::chrono::ceil<milliseconds>(needed_hold_).count()),
        false);
  }
}

}  // namespace tallycast::detector
