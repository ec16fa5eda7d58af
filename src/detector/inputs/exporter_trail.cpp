#include "detector/inputs/exporter_trail.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <ranges>
#include <utility>

#include "detector/inputs/sflow.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kMostKept = 16'384;
/// A cut must fit in the witnesses' register. One that is too long ends with the second, which bars all other runs.
constexpr std::size_t kMostMarks = 512;
constexpr DatagramMark kAndMore{.sub_agent = std::numeric_limits<std::uint32_t>::max()};
constexpr Duration kSweep = std::chrono::seconds(1);
constexpr Duration kLongestLag = std::chrono::minutes(1);
constexpr std::size_t kMostSpans = 512;
constexpr std::size_t kMostEarlier = 8;
constexpr Duration kListed = 2 * kHandoverLasts;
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

NumberSpan span_of(const DatagramMark& mark) {
  return {mark.sequence, mark.sequence,
          mark.sequence <= kFirstNumbers ? static_cast<std::uint32_t>(mark.hash) | 1U : 0};
}

}  // namespace

void move_keys(KeyCounts& counts, const std::function<std::optional<Key>(Key)>& move) {
  for (const auto& [key, some] : std::exchange(counts, {})) {
    if (const std::optional<Key> moved = move(key)) {
      counts[*moved] += some;
    }
  }
}

void ExporterTrail::Numbers::add(NumberSpan span, Time at) {
  const auto precedes = [](const NumberSpan& low, const NumberSpan& high) {
    return low.last < high.first && (low.hash != 0 || low.last + 1 < high.first);
  };
  const auto from = std::ranges::partition_point(spans, [&](const Dated& one) { return precedes(one.span, span); });
  auto to = from;
  for (; to != spans.end() && !precedes(span, to->span); ++to) {
    span = {std::min(span.first, to->span.first), std::max(span.last, to->span.last), to->span.hash};
    at = std::max(at, to->at);
  }
  spans.insert(spans.erase(from, to), {span, at});
}

void ExporterTrail::Numbers::remove(std::uint32_t number) {
  if (const auto found = find(number); found != spans.end()) {
    const auto [span, at] = *found;
    spans.erase(found);
    if (span.first < number) {
      add({span.first, number - 1}, at);
    }
    if (number < span.last) {
      add({number + 1, span.last}, at);
    }
  }
}

auto ExporterTrail::Numbers::find(std::uint32_t number) const -> std::vector<Dated>::const_iterator {
  const auto found = std::ranges::partition_point(spans, [&](const Dated& one) { return one.span.last < number; });
  return found != spans.end() && found->span.first <= number ? found : spans.end();
}

ExporterTrail::Counted ExporterTrail::hear(const void* identity, bool is_new, const DatagramMark& mark,
                                           std::uint32_t unused, Time arrival, bool is_owner) {
  if (arrival - swept_ > kSweep) {
    sweep(arrival);
  }
  Run& run = runs_[identity];
  if (is_new || run.highest.run == 0) {
    forgotten_until_ = std::max(forgotten_until_, run.highest.arrival);
    run = {.highest = {mark, arrival, ++last_run_}};
  }
  const Heard datagram{mark, arrival, run.highest.run};
  if (!is_higher(run.highest.mark.sequence, mark.sequence)) {
    run.highest = datagram;
  }
  if (mark.hash != 0) {
    NumberSpan span = span_of(mark);
    span.first -= span.hash == 0 ? std::min(unused, span.first - kFirstNumbers - 1) : 0;
    run.heard.add(span, arrival);
    if (arrival - run.noted >= kSweep) {
      run.noted = arrival;
      run.earlier.insert(run.earlier.begin(), mark.hash);
      run.earlier.resize(std::min(run.earlier.size(), kMostEarlier));
    }
  }

  meet(datagram);
  const Counted counted = judge(datagram);
  left_out_ = counted == Counted::kPerhaps && is_owner ? arrival : left_out_;
  // The last datagram before a silence may be the cut.
  while (kept_.size() >= kMostKept || (kept_.size() > 1 && arrival - kept_[1].datagram.arrival > kHandoverLasts)) {
    kept_.pop_front();
  }
  keeps_last_ = !is_owner || counted == Counted::kPerhaps;
  if (keeps_last_) {
    kept_.push_back({.datagram = datagram, .is_recent = is_owner});
  }
  return counted;
}

void ExporterTrail::sweep(Time now) {
  swept_ = now;
  trim(runs_, now - kLongestLag, 2 * kMostSpans);
  std::erase_if(runs_, [&](const auto& run) {
    return now - run.second.highest.arrival > kLongestLag && run.second.heard.spans.empty();
  });
  if (now - inherited_at_ > kLongestLag) {
    inherited_.clear();
    has_news_ = false;
  }
}

void ExporterTrail::trim(std::map<const void*, Run>& runs, Time oldest, std::size_t most) {
  std::vector<Time> times;
  for (const Run& run : std::views::values(runs)) {
    std::ranges::transform(run.heard.spans, std::back_inserter(times), &Numbers::Dated::at);
  }
  if (times.size() > most) {
    std::ranges::sort(times, std::greater());
    oldest = std::max(oldest, times[most]);
  }
  for (Run& run : std::views::values(runs)) {
    std::erase_if(run.heard.spans, [&](const Numbers::Dated& one) { return one.at <= oldest; });
  }
  forgotten_until_ = std::max(forgotten_until_, oldest);
}

void ExporterTrail::keep(Key key, Counts counts) {
  if (keeps_last_ && !kept_.empty()) {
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
    const std::uint64_t hash = datagram.mark.hash;
    if (one.met ? hash == one.mark.hash && !one.has_met_mark()
                : hash != 0 && (hash == one.mark.hash || std::ranges::count(one.earlier, hash) != 0)) {
      one.met = datagram;
      met_at_ = std::max(met_at_, std::optional(datagram.arrival));
      has_news_ = true;
    }
  }
}

bool ExporterTrail::has_met_all() const {
  return !inherited_.empty() && std::ranges::all_of(inherited_, [](const auto& one) { return one.met.has_value(); });
}

bool ExporterTrail::has_mark(const Heard& datagram) const {
  return std::ranges::any_of(inherited_, [&](const Inherited& one) { return one.is_of(datagram); });
}

ExporterTrail::Counted ExporterTrail::judge(const Heard& datagram) const {
  Counted counted = Counted::kNo;
  for (const Inherited& one : inherited_) {
    counted = std::max(counted, judge(datagram, one));
  }
  return counted;
}

ExporterTrail::Counted ExporterTrail::judge(const Heard& datagram, const Inherited& one) const {
  const auto perhaps_if = [](bool is_in_doubt) { return is_in_doubt ? Counted::kPerhaps : Counted::kNo; };
  const DatagramMark& mark = datagram.mark;
  const Duration age = datagram.arrival - inherited_at_;
  if (one.mark.sub_agent != mark.sub_agent) {
    return perhaps_if(one.mark == kAndMore && age < kHandoverLasts && !has_mark(datagram));
  }
  const NumberSpan own = span_of(mark);
  const bool is_listed = std::ranges::any_of(one.counted, [&](const NumberSpan& span) {
    return span.first <= own.first && own.last <= span.last && span.hash == own.hash;
  });
  if (is_listed && (own.hash != 0 || one.is_of(datagram))) {
    return Counted::kYes;
  }
  const bool is_alike = may_precede(mark, one.mark, age) || (is_listed && age < kHandoverLasts);
  if (!one.met) {
    return perhaps_if(is_alike);
  }
  const Heard& met = *one.met;
  if (!is_listed && datagram.arrival >= complete_from_) {
    return Counted::kNo;
  }
  if (met.run == datagram.run) {
    return perhaps_if(!is_higher(mark.sequence, one.mark.sequence) || !one.has_met_mark() ||
                      datagram.arrival < met.arrival);
  }
  // A straggler can seem to begin another run, but a run has each number only once.
  return perhaps_if(is_alike && std::ranges::none_of(runs_, [&](const auto& run) {
                      return run.second.highest.run == met.run && run.second.heard.has(mark.sequence);
                    }));
}

Cut ExporterTrail::cut(Time now) {
  const Duration age = now - inherited_at_;
  std::map<const void*, Run> counted = runs_;
  for (Run& run : std::views::values(counted)) {
    for (const Kept& kept : kept_) {
      if (kept.datagram.run == run.highest.run && !kept.counts.empty() && age < kHandoverLasts) {
        run.heard.remove(kept.datagram.mark.sequence);
      }
    }
    // The exporter may come back with this very mark.
    kept_.push_back({.datagram = run.highest});
  }
  Cut cut = carry_over(counted, age);
  trim(counted, now - kListed, kMostSpans);
  for (const Run& run : std::views::values(counted)) {
    cut.push_back({.mark = run.highest.mark, .earlier = run.earlier});
    cut.back().earlier.resize(std::min(run.earlier.size(), kMostMarks / counted.size()));
    std::ranges::transform(run.heard.spans, std::back_inserter(cut.back().counted), &Numbers::Dated::span);
  }
  if (cut.size() > kMostMarks) {
    cut.resize(kMostMarks);
    cut.push_back({.mark = kAndMore});
  }
  forgotten_until_ = std::max(forgotten_until_, now - kHandoverLasts);
  return cut;
}

Cut ExporterTrail::carry_over(std::map<const void*, Run>& counted, Duration age) const {
  Cut unmet;
  for (const Inherited& one : inherited_) {
    // An owner that lags may never have got as far as the one before it.
    const auto is_behind = [&](const Run& run) {
      return !has_mark(run.highest) && may_precede(run.highest.mark, one.mark, age) &&
             std::ranges::count(inherited_, run.highest.mark, &RunCut::mark) == 0;
    };
    const auto runs = std::views::values(counted);
    const auto found =
        std::ranges::find_if(runs, [&](const Run& run) { return one.met ? one.is_of(run.highest) : is_behind(run); });
    if (found == runs.end()) {
      if (age < kHandoverLasts) {
        unmet.push_back({one.mark, one.counted, one.earlier});
      }
      continue;
    }
    Run& run = *found;
    std::ranges::for_each(one.counted, [&](const NumberSpan& span) { run.heard.add(span, inherited_at_); });
    if (!one.met || is_higher(one.mark.sequence, run.highest.mark.sequence)) {
      run.highest.mark = one.mark;
      run.earlier = one.earlier;
    }
  }
  return unmet;
}

void ExporterTrail::inherit(const Cut& cut, Time complete_from, bool was_owner, Time now) {
  inherited_at_ = now;
  complete_from_ = complete_from;
  inherited_.clear();
  met_at_.reset();
  has_news_ = true;
  std::ranges::transform(cut, std::back_inserter(inherited_), [](const RunCut& one) { return Inherited{one}; });
  bool is_recent = was_owner;
  for (Kept& kept : kept_) {
    kept.is_recent = is_recent || ((cut.empty() || met_at_) && kept.datagram.arrival >= complete_from);
    meet(kept.datagram);
    is_recent = is_recent || std::ranges::any_of(inherited_, [](const Inherited& one) { return one.has_met_mark(); });
  }
  std::ranges::for_each(runs_, [this](const auto& run) { meet(run.second.highest); });
}

void ExporterTrail::add_kept(Time end, KeyCounts& sum) {
  if (!std::exchange(has_news_, false)) {
    return;
  }
  const bool is_exact = has_met_all();
  left_out_.reset();
  for (Kept& kept : std::exchange(kept_, {})) {
    const Heard datagram = kept.datagram;
    const Counted counted = datagram.arrival < end && !kept.counts.empty() ? judge(datagram) : Counted::kYes;
    if (counted == Counted::kNo && (kept.is_recent || has_mark(datagram))) {
      std::ranges::for_each(kept.counts, [&](const auto& some) { sum[some.first] += some.second; });
    } else if (counted != Counted::kYes) {
      if (inherited_at_ - datagram.arrival < kHandoverLasts && (!is_exact || datagram.arrival > met_at_)) {
        left_out_ = std::max(inherited_at_, datagram.arrival);
      }
      kept_.push_back(std::move(kept));
    }
  }
}

void ExporterTrail::forget_unmet() {
  std::erase_if(inherited_, [](const Inherited& one) { return !one.met; });
  kept_.clear();
}

}  // namespace tallycast::ingest
