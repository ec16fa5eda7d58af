#include "detector/ingest/exporter_trail.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "detector/ingest/sflow.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kMostKept = 16'384;
/// A cut must fit in the witnesses' register.
constexpr std::size_t kMostMarks = 64;
constexpr Duration kSweep = std::chrono::seconds(1);
constexpr Duration kLongestLag = std::chrono::seconds(3);

bool has_higher_number(const DatagramMark& one, const DatagramMark& other) {
  return static_cast<std::int32_t>(one.sequence - other.sequence) > 0;
}

bool is_after(const DatagramMark& datagram, const Cut& cut) {
  return std::ranges::all_of(cut, [&](const DatagramMark& last) {
    return last.sub_agent != datagram.sub_agent ||
           (has_higher_number(datagram, last) && uptime_between(last.uptime_ms, datagram.uptime_ms) >= Duration{});
  });
}

}  // namespace

void move_keys(KeyCounts& counts, const std::function<std::optional<Key>(Key)>& move) {
  for (const auto& [key, some] : std::exchange(counts, {})) {
    if (const std::optional<Key> moved = move(key)) {
      counts[*moved] += some;
    }
  }
}

bool is_behind(const DatagramMark& datagram, const Cut& cut) {
  return std::ranges::any_of(cut, [&](const DatagramMark& last) {
    const Duration lag = uptime_between(datagram.uptime_ms, last.uptime_ms);
    return last.sub_agent == datagram.sub_agent && datagram.uptime_ms != 0 && !has_higher_number(datagram, last) &&
           lag >= Duration{} && lag <= kLongestLag;
  });
}

void ExporterTrail::hear(const void* run, const DatagramMark& mark, Time arrival) {
  const auto is_old = [arrival](const Heard& heard) { return arrival - heard.arrival > kHandoverLasts; };
  if (arrival - swept_ > kSweep) {
    swept_ = arrival;
    std::erase_if(last_of_runs_, [&](const auto& last) { return is_old(last.second); });
  }
  if (Heard& last = last_of_runs_.try_emplace(run, Heard{mark, arrival}).first->second;
      !has_higher_number(last.mark, mark)) {
    last = {mark, arrival};
  }
  // The last datagram before a silence may be the cut.
  while (kept_.size() >= kMostKept || (kept_.size() > 1 && is_old(kept_[1].datagram))) {
    kept_.pop_front();
  }
  kept_.push_back({.datagram = {mark, arrival}});
}

void ExporterTrail::keep(Key key, Counts counts) {
  if (!kept_.empty()) {
    kept_.back().counts[key] += counts;
  }
}

void ExporterTrail::move_keys(const std::function<std::optional<Key>(Key)>& move) {
  for (Kept& kept : kept_) {
    ingest::move_keys(kept.counts, move);
  }
}

Cut ExporterTrail::cut() const {
  Cut cut;
  for (const Heard& last : std::views::values(last_of_runs_)) {
    cut.push_back(last.mark);
  }
  return cut.size() <= kMostMarks ? cut : Cut();
}

void ExporterTrail::add_counts_after(const Cut& cut, Time end, KeyCounts& sum) const {
  std::set<std::uint32_t> met;
  for (const auto& [datagram, counts] : kept_) {
    const DatagramMark& mark = datagram.mark;
    if (mark.hash != 0 && std::ranges::count(cut, mark) != 0) {
      met.insert(mark.sub_agent);
    } else if (met.contains(mark.sub_agent) && datagram.arrival < end && is_after(mark, cut)) {
      std::ranges::for_each(counts, [&](const auto& some) { sum[some.first] += some.second; });
    }
  }
}

}  // namespace tallycast::ingest
