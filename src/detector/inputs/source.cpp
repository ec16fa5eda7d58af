#include "detector/inputs/source.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace tallycast::detector {
namespace {

std::uint64_t ip_packets(const TrafficCounters& counters) { return counters.matched + counters.unmatched; }

}  // namespace

// A thread that was held up between reading the two clocks would date a whole pull wrongly.
Stamps::Stamps() : now_(Clock::now()) {
  for (Time before; now_ - before > std::chrono::microseconds(200); now_ = Clock::now()) {
    before = now_;
    epoch_ = before - std::chrono::system_clock::now().time_since_epoch();
  }
}

std::optional<Time> Stamps::time_of(Duration stamp) {
  const Time time = epoch_ + stamp;
  now_ = time > now_ ? Clock::now() : now_;
  return time > now_ ? std::nullopt : std::optional(time);
}

void Source::pull(Time now, TrafficTally& tally) {
  const TrafficCounters before = tally.counters();
  unwrapper_.begin_pull(now);
  read(now, tally);
  tally.flush();
  const TrafficCounters& after = tally.counters();
  const std::uint64_t packets = ip_packets(after) - ip_packets(before);

  now_ = now;
  legibility_.note({packets, after.not_ip - before.not_ip, after.malformed - before.malformed}, now);
  arrivals_.begin(now);
  matches_.begin(now);
  if (packets != 0 || after.not_ip != before.not_ip || after.malformed != before.malformed) {
    arrivals_.beat(now);
  }
  if (after.matched != before.matched) {
    matches_.beat(now);
    unmatched_in_a_row_ = 0;
  } else {
    unmatched_in_a_row_ += packets;
  }
  if (const Sample* sample = tally.sampler().latest(); sample != nullptr && packets != 0) {
    tunnels_.note(*sample, packets);
  }
  if (after.claimed != before.claimed) {
    claimed_.note(now);
  }
  if (after.hearsay != before.hearsay) {
    hearsay_.note(now);
  }
  dropped_.note_arrived(packets + (after.not_entering - before.not_entering), now);
  if (after.dropped != before.dropped) {
    dropped_.note_lost(after.dropped - before.dropped, now);
  }
  round_packets_ += packets;
  round_overstated_ += after.overstated - before.overstated;
  if (round_packets_ >= 4 * kEnoughToJudge || round_overstated_ >= kEnoughToJudge) {
    if (std::exchange(round_overstated_, 0) > std::exchange(round_packets_, 0) / 4) {
      overstated_.note(now);
    }
  }
}

void Source::add_if_unreadable(std::vector<InputTrouble>& troubles) const {
  if (legibility_.poor(now_) && !silent() && !finished()) {
    troubles.push_back(
        {"input_unreadable", fmt::format("Much of what comes from {} cannot be read as IP packets, and is not counted. "
                                         "Check what is mirrored, and that the mirror keeps whole IP headers.",
                                         name_)});
  }
}

std::vector<InputTrouble> Source::troubles() const {
  std::vector<InputTrouble> troubles;
  add_troubles(now_, troubles);
  // Once tracked traffic has stopped, a port's own chatter must not pass for it.
  const bool nothing_matches = matches_.overdue(now_) && (matches_.beaten() ? !silent() && !legibility_.poor(now_)
                                                                            : unmatched_in_a_row_ >= kEnoughToJudge);
  // A mirror's own destination may well be in a tracked prefix.
  if (tunnels_.tunnel() != Tunnel::kNone && (nothing_matches || tunnels_.is_mirror())) {
    const std::string tunnel(kTunnelNames.at(raw(tunnels_.tunnel())));
    troubles.push_back(
        {"input_tunnelled",
         fmt::format(R"(The traffic of {} arrives inside {}. Set inside = "{}" in its [[input]], with mirror_from and )"
                     "mirror_to for the tunnel's ends. It goes to {}.",
                     name_, absl::AsciiStrToUpper(tunnel), tunnel, tunnels_.destination().to_string())});
  } else if (nothing_matches) {
    troubles.push_back({"input_unmatched", fmt::format("None of the traffic of {} goes to a tracked prefix. Check the "
                                                       "prefix list, and the direction that is mirrored or sampled.",
                                                       name_)});
  } else if (const auto router = unwrapper_.silent_end(); router && !silent() && !finished()) {
    troubles.push_back({"input_silent", fmt::format("No copies from {} come through the tunnel of {}. Check the "
                                                    "mirror, and mirror_from and mirror_to.",
                                                    *router, name_)});
  }
  // A source that knows of another cause has named it.
  if (const auto named = std::ranges::find(troubles, "input_drops", &InputTrouble::cause); named != troubles.end()) {
    named->blinds = dropped_.are_heavy(now_);
  } else if (dropped_.at(now_)) {
    troubles.push_back({"input_drops",
                        fmt::format("The kernel has dropped traffic of {}, as it came faster than it was read.", name_),
                        dropped_.are_heavy(now_)});
  }
  if (overstated_.at(now_)) {
    troubles.push_back({"input_truncated",
                        fmt::format("Many packets of {} are shorter than their IP headers state, and count only as "
                                    "long as they are. Turn truncation off if the mirror has it on.",
                                    name_),
                        false});
  }
  if (hearsay_.at(now_)) {
    troubles.push_back({"", fmt::format("The copies that {} takes out of its tunnel ban nobody, since anyone could "
                                        "send them. Name the tunnel's ends in its [[input]], with mirror_from and "
                                        "mirror_to.",
                                        name_)});
  }
  if (claimed_.at(now_)) {
    troubles.push_back({"", fmt::format("The frames of {} come without their true lengths, so a flood there is banned "
                                        "by pps but not by mbps. Have the router send whole frames or their lengths.",
                                        name_)});
  }
  return troubles;
}

}  // namespace tallycast::detector
