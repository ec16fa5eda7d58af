#include "detector/inputs/exporter_gate.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::ingest {
namespace {

constexpr Duration kLongestGapInSpell = std::chrono::seconds(30);
constexpr Duration kSameBoot = std::chrono::seconds(1);
constexpr std::size_t kMostBoots = 16;
constexpr std::size_t kMostPorts = 4096;

}  // namespace

bool ExporterGate::hear(DatagramMark mark, Time arrival, const Run& run) {
  const std::uint32_t uptime_ms = std::exchange(mark.uptime_ms, run.lacks_uptime ? 0 : mark.uptime_ms);
  const bool is_owner = state() == State::kOpen || (state() == State::kWaiting && heard_.opened);
  counted_ = trail_.hear(run.identity, run.is_new, mark, run.unused_numbers, arrival, is_owner);
  heard_.left_out = trail_.left_out();

  // Its owner is sought at once, so the first datagram has to do.
  const std::optional<Time> boot = run.is_new ? arrival - std::chrono::milliseconds(uptime_ms) : run.settled_boot;
  if (aside_.empty() || (state() == State::kShut && arrival - aside_since_ > kHandoverLasts)) {
    aside_.clear();
    aside_since_ = arrival;
    aside_from_ms_ = uptime_ms;
    if (run.is_new) {
      heard_.aside_boot = boot;
      run_began_ = arrival;
    } else if (arrival - run_began_ > kHandoverLasts) {
      heard_.aside_boot.reset();
    }
  }
  aside_from_ms_ = std::min(aside_from_ms_, uptime_ms);
  heard_.highest_uptime_ms = std::max(heard_.highest_uptime_ms, uptime_ms);
  heard_.waited.to = state() == State::kWaiting ? std::max(arrival, heard_.waited.from) : heard_.waited.to;

  heard_.resumed = heard_.last > arrival - kExporterPause ? heard_.resumed : arrival;
  heard_.last = arrival;
  heard_.lacks_uptime = run.lacks_uptime;
  heard_.settled_boot = run.settled_boot ? run.settled_boot : heard_.settled_boot;
  std::vector<Time>& boots = heard_.boots;
  const bool is_unknown =
      boot && std::ranges::none_of(boots, [&](Time known) { return std::chrono::abs(known - *boot) <= kSameBoot; });
  if (is_unknown) {
    boots.insert(boots.begin(), *boot);
    boots.resize(std::min(boots.size(), kMostBoots));
  }
  return is_unknown && run.is_new;
}

void ExporterGate::note_port(std::uint64_t port, Time arrival) {
  if (heard_.ports.size() > kMostPorts) {
    heard_.ports.clear();
  }
  Period& spell = heard_.ports.try_emplace(port, Period{arrival, arrival}).first->second;
  spell = {arrival - spell.to > kLongestGapInSpell ? arrival : spell.from, arrival};
}

void ExporterGate::set_aside(Key key, Counts counts) {
  if (counted_ == ExporterTrail::Counted::kNo) {
    aside_[key] += counts;
  }
  trail_.keep(key, counts);
}

void ExporterGate::move_keys(const std::function<std::optional<Key>(Key)>& move) {
  ingest::move_keys(aside_, move);
  trail_.move_keys(move);
}

void ExporterGate::doubt(Time now) {
  if (state() == State::kOpen) {
    heard_.state = State::kWaiting;
    heard_.waited = {now, now};
  }
}

void ExporterGate::shut() {
  heard_.state = State::kShut;
  ++tenure_;
  released_.reset();
}

std::pair<ExporterGate::Aside, ExporterGate::Handover> ExporterGate::release(Time asked, std::int64_t asked_ms,
                                                                             const Handover& handover) {
  Aside aside;
  if (!released_) {
    // The cut lists what has waited, so that must count.
    heard_.waited.from = std::min(heard_.waited.from, asked);
    aside = open(asked, asked_ms, handover);
    heard_.state = State::kShut;
    Cut cut = trail_.cut(asked);
    const auto listed = std::chrono::floor<std::chrono::milliseconds>(asked - trail_.forgotten_until());
    released_ = Handover{.cut = std::move(cut), .complete_from_ms = asked_ms - listed.count()};
  }
  return {std::move(aside), *released_};
}

ExporterGate::Aside ExporterGate::open(Time asked, std::int64_t asked_ms, const Handover& handover) {
  if (asked < heard_.waited.from) {
    return {};
  }
  released_.reset();
  const bool was_shut = std::exchange(heard_.state, State::kOpen) == State::kShut;
  const bool is_first = !std::exchange(heard_.opened, was_shut ? asked : heard_.opened.value_or(asked));
  if (was_shut || (is_first && !handover.cut.empty())) {
    ++tenure_;
    heard_.waited.to = heard_.last.value_or(heard_.waited.to);
    const std::chrono::milliseconds listed(asked_ms - handover.complete_from_ms.value_or(asked_ms));
    trail_.inherit(handover.cut, handover.complete_from_ms ? asked - listed + kReplicasDiffer : Time::max(), !was_shut,
                   asked);
    // Whatever the uptimes say, counts that include the cut's own datagram are not all new.
    if (!handover.unheard_from_ms || *handover.unheard_from_ms > aside_from_ms_ || trail_.met_at() >= aside_since_) {
      aside_.clear();
    }
    trail_.add_kept(aside_.empty() ? Time::max() : aside_since_, aside_);
    if (handover.unheard_from_ms == 0) {
      trail_.forget_unmet();
    }
  } else if (is_first) {
    trail_.forget_counts();
  } else {
    trail_.add_kept(Time::max(), aside_);
  }
  heard_.left_out = trail_.left_out();
  return std::exchange(aside_, {});
}

bool ExporterGates::hold_counts() const {
  return std::ranges::any_of(*this, [](const auto& gate) { return gate.second.holds_counts(); });
}

}  // namespace tallycast::ingest
