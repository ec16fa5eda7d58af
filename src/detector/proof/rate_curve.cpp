#include "detector/proof/rate_curve.hpp"

#include <algorithm>
#include <ranges>

namespace tallycast::detector {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kSamplesInStep = 64;
constexpr std::size_t kFewestSteps = 4;
constexpr double kDeviationsOfPeak = 3;
/// A flow's span may begin too early by this much, and by one part in so many of its length.
constexpr Duration kClockError = std::chrono::milliseconds(2500);
constexpr int kPartOfRounding = 32;
/// Shorter spans overlap so much that their sum is about even.
constexpr Duration kShortestWithSeam = std::chrono::seconds(3);

}  // namespace

void RateCurve::add(const Span& span) {
  // A flow may be older than this host's clock.
  const Time begin = std::max(span.begin, Time{});
  const Time end = std::max(span.end, begin + Duration(1));
  spread(begin, end, {span.load});
  if (const Duration length = end - begin; length > kShortestWithSeam) {
    const Duration seam = std::min(length / 2, kClockError + (length / kPartOfRounding));
    spread(begin, begin + seam, {.early = span.load.scaled(Seconds(seam) / length)});
    seam_ = std::max(seam_, seam);
  }
}

RateCurve::Step& RateCurve::Step::operator+=(const Step& other) {
  load += other.load;
  early += other.early;
  return *this;
}

void RateCurve::spread(Time begin, Time end, const Step& traffic) {
  cover(begin);
  cover(end - Duration(1));
  for (Time from = begin; from < end;) {
    const Time to = std::min(end, Time((number_of(from) + 1) * length_));
    const double part = Seconds(to - from) / (end - begin);
    steps_[number_of(from) - first_] += {traffic.load.scaled(part), traffic.early.scaled(part)};
    from = to;
  }
}

RateCurve RateCurve::without_seams() const {
  RateCurve curve = *this;
  if (seam_ == Duration::zero() || steps_.empty()) {
    return curve;
  }
  // One more than the steps that a seam can touch.
  const std::size_t width = std::min<std::size_t>((seam_ / length_) + 3, steps_.size());
  for (const auto unit : {&SampledLoad::packets, &SampledLoad::bits}) {
    const auto amount = [unit](const Step& step) { return (step.load.*unit).sum; };
    for (Step& step : curve.steps_) {
      (step.load.*unit).sum -= (step.early.*unit).sum;
    }
    for (std::size_t first = 0; first + width <= steps_.size(); ++first) {
      const double lasting = amount(std::ranges::min(std::span(steps_).subspan(first, width), {}, amount));
      for (Step& step : std::span(curve.steps_).subspan(first, width)) {
        (step.load.*unit).sum = std::max(amount(step), lasting);
      }
    }
  }
  curve.seam_ = {};
  return curve;
}

void RateCurve::subtract(const RateCurve& other) {
  while (!steps_.empty() && length_ < other.length_) {
    halve();
  }
  for (const auto& [begin, end, load] : other.steps()) {
    if (const std::int64_t number = number_of(begin); number >= first_ && number <= last()) {
      SampledLoad& own = steps_[number - first_].load;
      own = {{std::max(own.packets.sum - load.packets.sum, 0.0), own.packets.variance + load.packets.variance},
             {std::max(own.bits.sum - load.bits.sum, 0.0), own.bits.variance + load.bits.variance}};
    }
  }
}

RateCurve RateCurve::between(Time from, Time to) const {
  const std::int64_t first = std::max(first_, number_of(from));
  const std::int64_t end = std::min(last(), number_of(to - Duration(1))) + 1;
  RateCurve part;
  if (first < end) {
    part.length_ = length_;
    part.first_ = first;
    part.seam_ = seam_;
    part.steps_.assign(steps_.begin() + (first - first_), steps_.begin() + (end - first_));
  }
  return part;
}

RateCurve RateCurve::smoothed() const {
  RateCurve curve = without_seams();
  const auto [sum, variance] = total().packets;
  while (curve.steps_.size() >= 2 * kFewestSteps &&
         sum * sum < variance * kSamplesInStep * static_cast<double>(curve.steps_.size())) {
    curve.halve();
  }
  return curve;
}

std::vector<Span> RateCurve::steps() const {
  std::vector<Span> spans;
  spans.reserve(steps_.size());
  for (Time begin(first_ * length_); const auto& [load, early] : steps_) {
    spans.push_back({begin, begin + length_, load});
    begin += length_;
  }
  return spans;
}

SampledLoad RateCurve::total() const {
  SampledLoad total;
  for (const auto& [load, early] : steps_) {
    total += load;
  }
  return total;
}

Rate RateCurve::peak() const {
  RateCurve curve = without_seams();
  Rate peak = curve.highest_step(-kDeviationsOfPeak);
  while (curve.steps_.size() > 2) {
    curve.halve();
    peak = highest(peak, curve.highest_step(-kDeviationsOfPeak));
  }
  return peak;
}

Rate RateCurve::highest_step(double deviations) const {
  Rate peak;
  for (const auto& [load, early] : steps_) {
    peak = highest(peak, load.moved_by(deviations).rate_over(length_));
  }
  return peak;
}

std::optional<Span> RateCurve::flood(const Rate& limit) const {
  std::optional<Span> best;
  double most = 0;
  Span run{Time(first_ * length_)};
  for (const Span& step : steps()) {
    run.end = step.end;
    const double ahead = (run.load += step.load).seconds_at(limit) - Seconds(run.end - run.begin).count();
    if (ahead > most) {
      most = ahead;
      best = run;
    } else if (ahead <= 0) {
      run = {step.end};
    }
  }
  return best;
}

std::vector<Span> RateCurve::inner_steps(const Rate& limit, Time until) const {
  const std::vector<Span> all = without_seams().steps();
  const auto is_over = [&](const Span& step) { return step.load.seconds_at(limit) > Seconds(length_).count(); };
  std::vector<Span> inner;
  for (std::size_t i = 1; i + 1 < all.size() && all[i].begin <= until; ++i) {
    if (is_over(all[i - 1]) && is_over(all[i + 1])) {
      inner.push_back(all[i]);
    }
  }
  return inner;
}

void RateCurve::cover(Time time) {
  first_ = steps_.empty() ? number_of(time) : first_;
  while (std::max(last(), number_of(time)) - std::min(first_, number_of(time)) >= kMostSteps) {
    halve();
  }
  const std::int64_t earlier = std::max<std::int64_t>(first_ - number_of(time), 0);
  steps_.insert(steps_.begin(), earlier, Step{});
  first_ -= earlier;
  steps_.resize(std::max(last(), number_of(time)) - first_ + 1);
}

void RateCurve::halve() {
  std::vector<Step> longer((last() / 2) - (first_ / 2) + 1);
  for (std::int64_t number = first_; const Step& step : steps_) {
    longer[(number++ / 2) - (first_ / 2)] += step;
  }
  steps_ = std::move(longer);
  first_ /= 2;
  length_ *= 2;
}

}  // namespace tallycast::detector
