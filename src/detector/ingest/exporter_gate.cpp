#include "detector/ingest/exporter_gate.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::ingest {
namespace {

/// An owner that no longer hears an exporter has released it by then.
constexpr Duration kHandoverLasts = std::chrono::seconds(10);
constexpr Duration kLongestGapInSpell = std::chrono::seconds(30);
constexpr Duration kSameBoot = std::chrono::seconds(1);
constexpr std::size_t kMostBoots = 16;
constexpr std::size_t kMostPorts = 4096;

}  // namespace

bool ExporterGate::hear(const SflowDatagram& datagram, Time arrival, const Run& run) {
  // Its owner is sought at once, so the first datagram has to do.
  const std::optional<Time> boot =
      run.is_new ? arrival - std::chrono::milliseconds(datagram.uptime_ms) : run.settled_boot;
  if (aside_.empty() || (state() == State::kShut && arrival - aside_since_ > kHandoverLasts)) {
    aside_.clear();
    aside_since_ = arrival;
    aside_from_ms_ = datagram.uptime_ms;
    if (run.is_new) {
      heard_.aside_boot = boot;
      run_began_ = arrival;
    } else if (arrival - run_began_ > kHandoverLasts) {
      heard_.aside_boot.reset();
    }
  }
  aside_from_ms_ = std::min(aside_from_ms_, datagram.uptime_ms);
  heard_.highest_uptime_ms = std::max(heard_.highest_uptime_ms, datagram.uptime_ms);
  heard_.waited.to = state() == State::kWaiting ? std::max(arrival, heard_.waited.from) : heard_.waited.to;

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

  for (const FlowSample& sample : datagram.samples) {
    if (heard_.ports.size() > kMostPorts) {
      heard_.ports.clear();
    }
    Period& spell = heard_.ports.try_emplace(sample.source, Period{arrival, arrival}).first->second;
    spell = {arrival - spell.to > kLongestGapInSpell ? arrival : spell.from, arrival};
  }
  return is_unknown && run.is_new;
}

void ExporterGate::move_keys(const std::function<std::optional<Key>(Key)>& move) {
  for (const auto& [key, counts] : std::exchange(aside_, {})) {
    if (const std::optional<Key> moved = move(key)) {
      set_aside(*moved, counts);
    }
  }
}

void ExporterGate::doubt(Time now) {
  if (state() == State::kOpen) {
    heard_.state = State::kWaiting;
    heard_.waited = {now, now};
  }
}

void ExporterGate::shut() { heard_.state = State::kShut; }

ExporterGate::Aside ExporterGate::open(Time asked, std::optional<std::uint64_t> unheard_from_ms) {
  if (asked < heard_.waited.from) {
    return {};
  }
  if (std::exchange(heard_.state, State::kOpen) == State::kShut) {
    heard_.waited.to = heard_.last.value_or(heard_.waited.to);
    if (!unheard_from_ms || *unheard_from_ms > aside_from_ms_) {
      aside_.clear();
    }
  }
  return std::exchange(aside_, {});
}

}  // namespace tallycast::ingest
