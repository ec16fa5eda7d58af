#include "protocol/fast/rates/frames.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <type_traits>
#include <utility>

#include "protocol/fast/signal/messages.hpp"
#include "protocol/fast/signal/target.hpp"
#include "protocol/wire/datagram_size.hpp"

namespace tallycast::rates {
namespace {

using std::chrono::microseconds;

constexpr std::size_t kMostPartBytes = kLeastMaxBody - RatesFrame::kFixedBytes;
constexpr std::size_t kMostIngresses = 5;
constexpr std::size_t kLeastPeakBytes = 25;
/// In a key of a survey: its name follows.
constexpr std::uint32_t kNamed = 1U << 31U;

/// The two directions of each kind of field. The layout below is written once for both.
class Out {
 public:
  Out(Buffer& out, Time made) : write_(out), made_(made) {}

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
  void time(Time value) {
    write_(
        static_cast<std::int32_t>(std::clamp<std::int64_t>((made_ - value) / microseconds(1), INT32_MIN, INT32_MAX)));
  }
  bool present(bool is_there) {
    write_(is_there);
    return is_there;
  }
  auto list(const auto& items, std::size_t most) {
    write_(static_cast<std::uint8_t>(std::min(items.size(), most)));
    return std::span(items).first(std::min(items.size(), most));
  }

 private:
  Writer write_;
  Time made_;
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
  bool present(bool /*is_there*/) { return take<std::uint8_t>() != 0; }
  auto list(auto& items, std::size_t most) {
    const std::size_t size = take<std::uint8_t>();
    ok_ = ok_ && size <= most;
    items.resize(std::min(size, most));
    return std::span(items);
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
  double checked(double value) {
    ok_ = ok_ && std::isfinite(value) && value >= 0;
    return value;
  }

  Reader read_;
  Time made_;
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

/// Takes one byte when it is the same as `usual`.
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
};

void peak_fields(auto& io, auto& peak, const RateLimit& general) {
  io.subject(peak.subject);
  if (peak.subject >= kFirstTarget) {
    io.target(peak.target);
  }
  usual_field(io, peak.limit, general, kLimitFields);
  kRateFields(io, peak.rate);
  usual_field(io, peak.proven, peak.rate, kRateFields);
  io.time(peak.at);
  optional_field(io, peak.last_over, [&](auto& time) { io.time(time); });
  io.whole(peak.samples);
  for (auto& ingress : io.list(peak.ingresses, kMostIngresses)) {
    io.whole(ingress.replica);
    io.share(ingress.share);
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

void health_fields(auto& io, auto& health) {
  io.single(health.loss);
  for (auto* const some : {&health.silent, &health.late, &health.unsure, &health.lossy, &health.misnamed,
                           &health.coarse, &health.untimed, &health.blind}) {
    io.whole(some->count);
    for (auto& replica : io.list(some->named, SomeReplicas::kMostNamed)) {
      io.whole(replica);
    }
  }
  io.span(health.delay);
  io.span(health.interval);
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
  head.coverage = report.coverage;
  const std::size_t room = kMostPartBytes - encode_head(head).size();
  Buffer peaks;
  const auto finish_part = [&](std::size_t size, Subject last) {
    if (head.coverage) {
      head.coverage->last = last;
    }
    Writer(parts.emplace_back(encode_head(head))).append(std::span(peaks).first(size));
    peaks.erase(peaks.begin(), peaks.begin() + static_cast<std::ptrdiff_t>(size));
    if (head.coverage) {
      head.coverage->first = Subject{raw(last) + 1};
    }
  };
  for (const RatePeak& peak : report.peaks) {
    const std::size_t before = peaks.size();
    Out out(peaks, made);
    peak_fields(out, peak, report.limit);
    if (peaks.size() > room) {
      finish_part(before, Subject{raw(peak.subject) - 1});
    }
  }
  if (report.coverage || !peaks.empty()) {
    finish_part(peaks.size(), report.coverage ? report.coverage->last : kLastSubject);
  }
  return parts;
}

std::optional<RateReport> decode(Bytes part, Time made) {
  RateReport report;
  In in(part, made);
  head_fields(in, report);
  report.peaks.reserve(in.left() / kLeastPeakBytes);
  while (in.ok() && in.left() > 0) {
    peak_fields(in, report.peaks.emplace_back(), report.limit);
  }
  const bool is_sorted = !report.coverage || std::ranges::is_sorted(report.peaks, {}, &RatePeak::subject);
  return in.ok() && is_sorted ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace tallycast::rates
