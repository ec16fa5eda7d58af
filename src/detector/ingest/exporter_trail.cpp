#include "detector/ingest/exporter_trail.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <ranges>
#include <utility>

#include "detector/ingest/sflow.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kMostKept = 16'384;
/// A cut must fit in the witnesses' register. One that is too long ends with the second, which bars all other runs.
constexpr std::size_t kMostMarks = 512;
constexpr DatagramMark kAndMore{.sub_agent = std::numeric_limits<std::uint32_t>::max()};
constexpr Duration kSweep = std::chrono::seconds(1);
constexpr Duration kLongestLag = std::chrono::minutes(1);
/// The next owner bars these for kHandoverLasts at least, and may get them 3 s later.
constexpr Duration kOvertakenCounts = kHandoverLasts - std::chrono::seconds(3);
/// An exporter that fills other datagrams for each collector may send one sample this much later to one of them.
constexpr Duration kLongestFilling = std::chrono::seconds(1);
constexpr std::uint32_t kFirstNumbers = 256;

bool is_higher(std::uint32_t number, std::uint32_t other) { return static_cast<std::int32_t>(number - other) > 0; }

/// Whether the owner that made the mark `age` ago may have had the datagram's samples, whatever their run. With no
/// uptime a restart looks the same, so that doubt ends sooner.
bool may_precede(const DatagramMark& datagram, const DatagramMark& mark, Duration age) {
  if (mark == kAndMore || mark.sub_agent != datagram.sub_agent) {
    return false;
  }
  if (mark.uptime_ms == 0) {
    return age < kHandoverLasts && !is_higher(datagram.sequence, mark.sequence);
  }
  const Duration lag = uptime_between(datagram.uptime_ms, mark.uptime_ms);
  return lag >= -kLongestFilling && lag <= kLongestLag;
}

}  // namespace

void move_keys(KeyCounts& counts, const std::function<std::optional<Key>(Key)>& move) {
  for (const auto& [key, some] : std::exchange(counts, {})) {
    if (const std::optional<Key> moved = move(key)) {
      counts[*moved] += some;
    }
  }
}

ExporterTrail::Side ExporterTrail::hear(const void* identity, bool is_new, const DatagramMark& mark, Time arrival) {
  if (arrival - swept_ > kSweep) {
    swept_ = arrival;
    std::erase_if(runs_, [&](const auto& run) { return arrival - run.second.highest.arrival > kLongestLag; });
  }
  if (arrival - inherited_at_ > kLongestLag) {
    inherited_.clear();
  }
  Run& run = runs_[identity];
  if (is_new || run.highest.run == 0) {
    run = {.highest = {mark, arrival, ++last_run_, mark.sequence <= kFirstNumbers}};
  }
  const Heard datagram{mark, arrival, run.highest.run, run.highest.is_whole};
  if (!is_higher(run.highest.mark.sequence, mark.sequence)) {
    run.highest = datagram;
  }
  // The last datagram before a silence may be the cut.
  while (kept_.size() >= kMostKept || (kept_.size() > 1 && arrival - kept_[1].datagram.arrival > kHandoverLasts)) {
    kept_.pop_front();
  }
  kept_.push_back({.datagram = datagram});

  meet(datagram);
  if (is_before(datagram)) {
    left_out_ = has_met_all() && arrival <= met_at_ ? std::nullopt : std::optional(arrival);
    return Side::kBeforeInherited;
  }
  const bool is_own = run.end && is_higher(*run.end, mark.sequence) && arrival - cut_at_ < kOvertakenCounts;
  return is_own ? Side::kBeforeOwn : Side::kAfter;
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

void ExporterTrail::meet(const Heard& datagram) {
  for (Inherited& one : inherited_) {
    if (!one.run && one.mark.hash != 0 && one.mark.hash == datagram.mark.hash) {
      one.run = datagram.run;
      met_at_ = std::max(met_at_, std::optional(datagram.arrival));
    }
  }
}

bool ExporterTrail::has_met_all() const {
  return !inherited_.empty() && std::ranges::all_of(inherited_, [](const auto& one) { return one.run.has_value(); });
}

bool ExporterTrail::has_mark(const Heard& datagram) const {
  return std::ranges::any_of(inherited_, [&](const Inherited& one) { return one.run == datagram.run; });
}

bool ExporterTrail::is_before(const Heard& datagram) const {
  const bool is_marked = has_mark(datagram);
  const Duration age = datagram.arrival - inherited_at_;
  return std::ranges::any_of(inherited_, [&](const Inherited& one) {
    if (one.run == datagram.run) {
      return !is_higher(datagram.mark.sequence, one.mark.sequence);
    }
    if (one.mark == kAndMore) {
      return !is_marked && age < kHandoverLasts;
    }
    return (!one.run || (!is_marked && !datagram.is_whole)) && may_precede(datagram.mark, one.mark, age);
  });
}

Cut ExporterTrail::cut(Time now) {
  cut_at_ = now;
  Cut cut;
  for (Run& run : std::views::values(runs_)) {
    run.end = run.highest.mark.sequence;
    cut.push_back(run.highest.mark);
    // The exporter may come back with this very mark.
    kept_.push_back({.datagram = run.highest});
  }
  // An owner that lags may never have got as far as the one before it.
  for (const Inherited& one : inherited_) {
    const auto is_short = [&](const auto& run) {
      return may_precede(run.second.highest.mark, one.mark, now - inherited_at_);
    };
    if (!one.run &&
        (one.mark == kAndMore ? now - inherited_at_ < kHandoverLasts : std::ranges::any_of(runs_, is_short))) {
      cut.push_back(one.mark);
    }
  }
  if (cut.size() > kMostMarks) {
    cut.resize(kMostMarks);
    cut.push_back(kAndMore);
  }
  return cut;
}

void ExporterTrail::inherit(const Cut& cut, Time now) {
  inherited_at_ = now;
  inherited_.clear();
  met_at_.reset();
  left_out_.reset();
  std::ranges::transform(cut, std::back_inserter(inherited_), [](const auto& mark) { return Inherited{mark}; });
  std::ranges::for_each(kept_, [this](const Kept& kept) { meet(kept.datagram); });
  std::ranges::for_each(runs_, [this](const auto& run) { meet(run.second.highest); });
}

void ExporterTrail::add_kept(bool was_owner, Time end, KeyCounts& sum) {
  const bool is_exact = has_met_all();
  // A run that the cut lacks is nobody's, from where the owner is known to have been listening.
  bool has_passed_mark = was_owner;
  for (const auto& [datagram, counts] : kept_) {
    const bool is_open = datagram.arrival < end && !counts.empty();
    if (is_open && (has_passed_mark || has_mark(datagram)) && !is_before(datagram)) {
      std::ranges::for_each(counts, [&](const auto& some) { sum[some.first] += some.second; });
    }
    if (is_open && inherited_at_ - datagram.arrival < kHandoverLasts &&
        (!is_exact || (datagram.arrival > met_at_ && is_before(datagram)))) {
      left_out_ = inherited_at_;
    }
    const auto is_it = [hash = datagram.mark.hash](const Inherited& one) { return one.run && one.mark.hash == hash; };
    has_passed_mark = has_passed_mark || std::ranges::any_of(inherited_, is_it);
  }
}

void ExporterTrail::forget_unmet() {
  std::erase_if(inherited_, [](const Inherited& one) { return !one.run; });
}

}  // namespace tallycast::ingest
