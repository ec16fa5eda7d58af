#include "protocol/fast/rates/frames.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <tuple>
#include <type_traits>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/messages.hpp"
#include "protocol/fast/signal/target.hpp"
#include "protocol/wire/datagram_size.hpp"

namespace tallycast::rates {
namespace {

using std::chrono::microseconds;

constexpr std::size_t kMostPartBytes = kLeastMaxBody - RatesFrame::kFixedBytes;
constexpr std::size_t kMostIngresses = 5;
constexpr std::size_t kUsualRiseBytes = 11;
constexpr std::size_t kUsualBriefBytes = 4;
/// That leaves room for the head, if each has the longest label.
constexpr std::size_t kPresentInPart = (kMostPartBytes - 64) / (19 + kLongestTargetLabel);
/// In a key of a survey: its name follows.
constexpr std::uint32_t kNamed = 1U << 31U;

/// The peaks of a carpet differ little, so each of these fields is sent as a step from the last in its part.
struct Steps {
  std::uint64_t subject = 0;
  std::uint64_t at = 0;
  std::uint64_t last_over = 0;
};
using Step = std::uint64_t Steps::*;

/// The two directions of each kind of field. The layout below is written once for both.
class Out {
 public:
  Out(Buffer& out, Time made) : out_(&out), write_(out), made_(made) {}

  void whole(const auto& value) { write_(value); }
  void subject(Subject value) { write_(U48(value)); }
  void target(const RateTarget& value) { write_label(write_, value); }
  void named(Key key, std::uint32_t name) { name == 0 ? write_(key) : write_(raw(key) | kNamed, name); }
  void single(double value) { write_(std::bit_cast<std::uint32_t>(static_cast<float>(value))); }
  void exact(double value) { write_(std::bit_cast<std::uint64_t>(value)); }
  void share(double value) { write_(static_cast<std::uint16_t>(std::clamp(value, 0.0, 1.0) * UINT16_MAX)); }
  void window(Duration value) {
    std::int64_t count = value.count();
    write_(U48(count));
  }
  /// Longer spans than 71 minutes are cut to that.
  void span(Duration value) {
    write_(static_cast<std::uint32_t>(std::clamp<std::int64_t>(value / microseconds(1), 0, UINT32_MAX)));
  }
  /// A list may be complete only from some time after it was made.
  void time(Time value) { write_(age_of(value)); }
  void time(Time value, Step last) { step(age_of(value), last); }
  void next_subject(Subject value) { step(raw(value), &Steps::subject); }
  /// Up to eight of these share a byte, which stands where the first does.
  bool present(bool is_there) {
    if (flags_used_ % 8 == 0) {
      flags_at_ = out_->size();
      out_->push_back(0);
    }
    (*out_)[flags_at_] |= static_cast<unsigned>(is_there) << (flags_used_++ % 8);
    return is_there;
  }
  void new_flags() { flags_used_ = 0; }
  auto list(const auto& items, std::size_t most) {
    write_(static_cast<std::uint8_t>(std::min(items.size(), most)));
    return std::span(items).first(std::min(items.size(), most));
  }
  /// They are in order, and there is at least one.
  void bitmap(std::span<const std::uint16_t> replicas) {
    const auto size = static_cast<std::uint8_t>((replicas.back() / 8) + 1);
    write_(size);
    const std::size_t first = out_->size();
    out_->resize(first + size);
    std::ranges::for_each(replicas, [&](std::uint16_t one) { (*out_)[first + (one / 8)] |= 1U << (one % 8U); });
  }

 private:
  [[nodiscard]] std::int32_t age_of(Time value) const {
    return static_cast<std::int32_t>(std::clamp<std::int64_t>((made_ - value) / microseconds(1), INT32_MIN, INT32_MAX));
  }
  /// Seven bits a byte, lowest first, with the sign in the lowest of all.
  void step(std::uint64_t value, Step last) {
    const std::uint64_t difference = value - std::exchange(steps_.*last, value);
    std::uint64_t rest = (difference << 1U) ^ (0 - (difference >> 63U));
    for (; rest >= 128; rest /= 128) {
      out_->push_back(128 + (rest % 128));
    }
    out_->push_back(rest);
  }

  Buffer* out_;
  Writer write_;
  Time made_;
  Steps steps_;
  std::size_t flags_at_ = 0;
  unsigned flags_used_ = 0;
};

class In {
 public:
  In(Bytes in, Time made) : read_(in), made_(made) {}

  void whole(auto& value) { read_(value); }
  void subject(Subject& value) { read_(U48(value)); }
  void target(RateTarget& value) {
    value = read_label(read_);
    ok_ = ok_ && value;
  }
  void named(Key& key, std::uint32_t& name) {
    const auto word = take<std::uint32_t>();
    key = Key{word % kNamed};
    name = word < kNamed ? 0 : take<std::uint32_t>();
  }
  void single(double& value) { value = checked(std::bit_cast<float>(take<std::uint32_t>())); }
  void exact(double& value) { value = checked(std::bit_cast<double>(take<std::uint64_t>())); }
  void share(double& value) { value = take<std::uint16_t>() / double{UINT16_MAX}; }
  void window(Duration& value) {
    std::int64_t count = 0;
    read_(U48(count));
    value = Duration(count);
  }
  void span(Duration& value) { value = microseconds(take<std::uint32_t>()); }
  void time(Time& value) { value = made_ - microseconds(take<std::int32_t>()); }
  void time(Time& value, Step last) { value = made_ - microseconds(static_cast<std::int32_t>(step(last))); }
  void next_subject(Subject& value) {
    value = Subject{step(&Steps::subject)};
    ok_ = ok_ && value <= kLastTarget;
  }
  bool present(bool /*is_there*/) {
    flags_ = flags_used_++ % 8 == 0 ? take<std::uint8_t>() : flags_ / 2;
    return flags_ % 2 != 0;
  }
  void new_flags() { flags_used_ = 0; }
  auto list(auto& items, std::size_t most) {
    const std::size_t size = take<std::uint8_t>();
    ok_ = ok_ && size <= most;
    items.resize(std::min(size, most));
    return std::span(items);
  }
  void bitmap(std::vector<std::uint16_t>& replicas) {
    const Bytes bits = read_.take(take<std::uint8_t>());
    for (std::size_t one = 0; one < std::min(8 * bits.size(), kMaxReplicas); ++one) {
      if (((bits[one / 8] >> (one % 8)) & 1U) != 0) {
        replicas.push_back(static_cast<std::uint16_t>(one));
      }
    }
  }

  [[nodiscard]] bool ok() const { return ok_ && read_.ok(); }
  [[nodiscard]] std::size_t left() const { return read_.rest().size(); }

 private:
  template <typename T>
  T take() {
    T value{};
    read_(value);
    return value;
  }
  std::uint64_t step(Step last) {
    std::uint64_t coded = 0;
    for (unsigned shift = 0, byte = 128; byte >= 128 && shift < 64; shift += 7) {
      byte = take<std::uint8_t>();
      coded |= std::uint64_t{byte % 128} << shift;
    }
    return steps_.*last += (coded >> 1U) ^ (0 - (coded % 2));
  }
  double checked(double value) {
    ok_ = ok_ && std::isfinite(value) && value >= 0;
    return value;
  }

  Reader read_;
  Time made_;
  Steps steps_;
  unsigned flags_ = 0;
  unsigned flags_used_ = 0;
  bool ok_ = true;
};

void optional_field(auto& io, auto& field, const auto& fields) {
  if (io.present(field.has_value())) {
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(field)>>) {
      field.emplace();
    }
    fields(*field);  // NOLINT(bugprone-unchecked-optional-access): present() has checked it.
  }
}

/// Takes one bit when it is the same as `usual`.
void usual_field(auto& io, auto& field, const auto& usual, const auto& fields) {
  if (io.present(field != usual)) {
    fields(io, field);
  } else if constexpr (!std::is_const_v<std::remove_reference_t<decltype(field)>>) {
    field = usual;
  }
}

constexpr auto kRateFields = [](auto& io, auto& rate) {
  io.single(rate.bits_per_s);
  io.single(rate.packets_per_s);
};

constexpr auto kLimitFields = [](auto& io, auto& limit) {
  io.exact(limit.rate.bits_per_s);
  io.exact(limit.rate.packets_per_s);
  io.window(limit.window);
  if constexpr (std::is_const_v<std::remove_reference_t<decltype(limit)>>) {
    io.present(limit.polices);
  } else {
    limit.polices = io.present(false);
  }
};

void brief_fields(auto& io, auto& brief) {
  constexpr bool kReads = !std::is_const_v<std::remove_reference_t<decltype(brief)>>;
  Subject subject = subject_of(brief.key);
  io.next_subject(subject);
  const bool is_flood = io.present(brief.is_flood);
  if (io.present(brief.last_over != Time::min())) {
    io.time(brief.last_over, &Steps::last_over);
  }
  usual_field(io, brief.calm_from, brief.last_over, [](auto& same, auto& time) { same.time(time); });
  if constexpr (kReads) {
    brief.key = static_cast<Key>(raw(subject));
    brief.is_flood = is_flood;
  }
}

void peak_fields(auto& io, auto& peak, const RateLimit& general) {
  io.next_subject(peak.subject);
  if (peak.subject >= kFirstTarget) {
    io.target(peak.target);
  }
  usual_field(io, peak.limit, general, kLimitFields);
  usual_field(io, peak.rate, Rate{}, kRateFields);
  usual_field(io, peak.proven, peak.rate, kRateFields);
  io.time(peak.at, &Steps::at);
  optional_field(io, peak.last_over, [&](auto& time) { io.time(time, &Steps::last_over); });
  io.whole(peak.samples);
  if (io.present(!peak.ingresses.empty() || peak.regions != 0)) {
    usual_field(io, peak.regions, 0U, [](auto& same, auto& regions) { same.whole(regions); });
    for (auto& ingress : io.list(peak.ingresses, kMostIngresses)) {
      io.whole(ingress.replica);
      io.share(ingress.share);
    }
  }
  if (io.present(peak.interval != Duration{} || peak.name != 0 || peak.calm_from)) {
    io.span(peak.interval);
    io.whole(peak.name);
    optional_field(io, peak.calm_from, [&](auto& time) { io.time(time); });
  }
  if (io.present(!peak.passed.empty())) {
    io.time(peak.passed.from);
    io.time(peak.passed.to);
    io.single(peak.passed.bits);
    io.single(peak.passed.packets);
  }
}

/// Whether two peaks differ only in what rise_fields() has.
bool is_like(const RatePeak& peak, const RatePeak& last) {
  const auto is_bare = [](const RatePeak& one) {
    return !one.target && one.proven == one.rate && one.ingresses.empty() && one.passed.empty();
  };
  const auto rest_of = [](const RatePeak& one) {
    return std::tie(one.at, one.last_over, one.limit, one.samples, one.interval, one.name, one.calm_from, one.regions);
  };
  return is_bare(peak) && is_bare(last) && rest_of(peak) == rest_of(last);
}

/// Every replica reads each rise of a carpet from every meter before it has flagged them all, so these are short.
void rise_fields(auto& io, auto& peak) {
  io.next_subject(peak.subject);
  kRateFields(io, peak.rate);
}

void health_fields(auto& io, auto& health) {
  io.single(health.loss);
  const auto first_few = [&io](auto& some) {
    for (auto& replica : io.list(some.named, SomeReplicas::kMostNamed)) {
      io.whole(replica);
    }
  };
  for (auto* const some :
       {&health.late, &health.unsure, &health.lossy, &health.misnamed, &health.coarse, &health.untimed}) {
    io.whole(some->count);
    first_few(*some);
  }
  for (auto* const all : {&health.silent, &health.blind, &health.doubted}) {
    io.whole(all->count);
    io.present(all->named.size() > SomeReplicas::kMostNamed) ? io.bitmap(all->named) : first_few(*all);
  }
  if (health.doubted.count > 0) {
    io.time(health.doubted_from);
    io.time(health.doubted_to);
  }
  io.span(health.delay);
  io.span(health.interval);
  for (auto* const wait : {&health.tick_delay, &health.backlog}) {
    usual_field(io, *wait, Duration{}, [](auto& same, auto& span) { same.span(span); });
  }
  io.span(health.longest_gap);
  io.span(health.clock_error);
  if (io.present((health.lacked | health.differing) != 0)) {
    io.whole(health.lacked);
    io.whole(health.differing);
  }
}

/// All but the peaks, which fill the rest of a part.
void head_fields(auto& io, auto& report) {
  io.whole(report.variable);
  kLimitFields(io, report.limit);
  io.whole(report.digest);
  optional_field(io, report.age, [&](auto& age) { io.span(age); });
  optional_field(io, report.coverage, [&](auto& coverage) {
    io.subject(coverage.first);
    io.subject(coverage.last);
    io.single(coverage.floor);
    io.time(coverage.since);
    io.time(coverage.made);
    io.time(coverage.peaks_since);
    io.time(coverage.running_since);
    optional_field(io, coverage.current_to, [&](auto& time) { io.time(time); });
    io.single(coverage.shortfall);
    io.span(coverage.reach);
    io.whole(coverage.sampling);
    if (coverage.sampling > 1) {
      io.whole(coverage.largest_sample);
    }
    health_fields(io, coverage.health);
  });
  optional_field(io, report.survey, [&](auto& survey) {
    kRateFields(io, survey.all_keys);
    for (auto& busy : io.list(survey.busiest, kBusiestKeys)) {
      io.named(busy.key, busy.name);
      kRateFields(io, busy.rate);
    }
  });
  optional_field(io, report.present, [&](auto& present) {
    io.time(present.at);
    io.span(present.lag);
    for (auto& one : io.list(present.rates, kPresentInPart)) {
      io.subject(one.subject);
      if (one.subject >= kFirstTarget) {
        io.target(one.target);
      } else {
        io.whole(one.name);
      }
      kRateFields(io, one.rate);
      io.span(one.span);
      io.whole(one.is_partial);
    }
  });
}

/// The peaks of a report that no part has yet. The full and the brief go together by subject.
struct Unsent {
  std::span<const RatePeak> peaks;
  std::span<const BriefPeak> brief;

  [[nodiscard]] bool empty() const { return peaks.empty() && brief.empty(); }
  [[nodiscard]] bool is_next_brief() const {
    return peaks.empty() || (!brief.empty() && subject_of(brief.front().key) < peaks.front().subject);
  }
  [[nodiscard]] Subject next() const { return is_next_brief() ? subject_of(brief.front().key) : peaks.front().subject; }
};

/// As many as fit the room, and at least one.
Buffer take_items(Unsent& unsent, std::size_t room, const RateLimit& general, Time made) {
  Buffer items;
  items.reserve(kMaxBody);
  Out out(items, made);
  for (const RatePeak* last = nullptr; !unsent.empty();) {
    const std::size_t before = items.size();
    const bool is_brief = unsent.is_next_brief();
    out.new_flags();
    if (!out.present(is_brief || (last != nullptr && is_like(unsent.peaks.front(), *last)))) {
      peak_fields(out, unsent.peaks.front(), general);
    } else if (out.present(is_brief)) {
      brief_fields(out, unsent.brief.front());
    } else {
      rise_fields(out, unsent.peaks.front());
    }
    if (items.size() > room && before > 0) {
      items.resize(before);
      break;
    }
    if (is_brief) {
      unsent.brief = unsent.brief.subspan(1);
    } else {
      last = std::exchange(unsent.peaks, unsent.peaks.subspan(1)).data();
    }
  }
  return items;
}

bool read_part(Bytes part, Time made, RateReport& report) {
  report.peaks.clear();
  report.brief.clear();
  report = {.peaks = std::move(report.peaks), .brief = std::move(report.brief)};
  In in(part, made);
  head_fields(in, report);
  report.peaks.reserve(kMostPartBytes / kUsualRiseBytes);
  // A copy of the last peak would be the same, but would wait for the stores that have just made that.
  for (std::size_t model = 0; in.ok() && in.left() > 0;) {
    in.new_flags();
    if (!in.present(false)) {
      model = report.peaks.size();
      peak_fields(in, report.peaks.emplace_back(), report.limit);
    } else if (in.present(false)) {
      report.brief.reserve(kMostPartBytes / kUsualBriefBytes);
      brief_fields(in, report.brief.emplace_back());
    } else if (report.peaks.empty()) {
      return false;
    } else {
      RatePeak& peak = report.peaks.emplace_back(report.peaks[model]);
      rise_fields(in, peak);
      peak.proven = peak.rate;
    }
  }
  const bool is_sorted = report.coverage ? std::ranges::is_sorted(report.peaks, {}, &RatePeak::subject) &&
                                               std::ranges::is_sorted(report.brief, {}, &BriefPeak::key)
                                         : report.brief.empty();
  return in.ok() && is_sorted;
}

}  // namespace

std::vector<Buffer> encode(const RateReport& report, Time made) {
  RateReport head{.variable = report.variable, .limit = report.limit, .digest = report.digest, .age = report.age};
  const auto encode_head = [made](const RateReport& of) {
    Buffer bytes;
    Out out(bytes, made);
    head_fields(out, of);
    return bytes;
  };
  std::vector<Buffer> parts;
  if (report.survey) {
    RateReport survey = head;
    survey.survey = report.survey;
    // Names take room, and the quietest keys then give way.
    while (encode_head(survey).size() > kMostPartBytes) {
      survey.survey->busiest.pop_back();
    }
    parts.push_back(encode_head(survey));
  }
  for (auto rest = report.present ? std::span(report.present->rates) : std::span<const PresentRate>{}; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), kPresentInPart));
    RateReport part = head;
    part.present = {report.present->at, {some.begin(), some.end()}, false, report.present->lag};
    parts.push_back(encode_head(part));
    rest = rest.subspan(some.size());
  }
  head.coverage = report.coverage;
  const std::size_t room = kMostPartBytes - encode_head(head).size();
  Unsent unsent{report.peaks, report.brief};
  for (bool goes_on = report.coverage || !unsent.empty(); goes_on;) {
    const Buffer items = take_items(unsent, room, report.limit, made);
    goes_on = !unsent.empty();
    const Subject next = goes_on ? unsent.next() : Subject{};
    if (head.coverage && report.coverage) {
      head.coverage->last = goes_on ? Subject{raw(next) - 1} : report.coverage->last;
    }
    Writer(parts.emplace_back(encode_head(head))).append(items);
    if (head.coverage) {
      head.coverage->first = next;
    }
  }
  return parts;
}

std::optional<RateReport> decode(Bytes part, Time made) {
  RateReport report;
  return read_part(part, made, report) ? std::optional(std::move(report)) : std::nullopt;
}

bool Received::open(RateReport& report) const {
  const Time made = std::min(dated, now);
  if (!read_part(part, made, report)) {
    return false;
  }
  // A peak that may be too old for an alert gets its earliest date.
  for (RatePeak& peak : report.peaks) {
    if (const Time earliest = peak.at - error; now - earliest > timers::kTooOld) {
      peak.at = earliest;
    }
  }
  report.source = source;
  if (report.age) {
    *report.age += now - made;
  }
  report.fresh = report.age && *report.age <= freshness_bound;
  return true;
}

}  // namespace tallycast::rates
