#include "detector/node/attacks/rate_curve.hpp"

#include <algorithm>
#include <cmath>

#include "detector/actor/alert_json.hpp"

namespace tallycast::service {
namespace {

/// With fewer, chance would shape the curve.
constexpr std::int64_t kSamplesInStep = 16;

}  // namespace

RateCurve RateCurve::of(std::span<const ingest::Sample> packets) {
  RateCurve curve;
  curve.most_steps_ = std::clamp<std::int64_t>(std::ssize(packets) / kSamplesInStep, 4, kMostSteps);
  Time before = Time::max();
  for (const ingest::Sample& sample : packets) {
    const auto count = static_cast<double>(sample.packets);
    const Time since = sample.since == Time{} ? sample.time : sample.since;
    curve.spread({std::min(before, since), sample.time, 8 * count * sample.ip_bytes, count});
    before = sample.time;
  }
  return curve;
}

void RateCurve::add(const DatedSum& sum) {
  spread(sum);
  while (length_ < sum.to - sum.from) {
    halve();
  }
}

void RateCurve::spread(const DatedSum& sum) {
  const Time end = std::max(sum.to, sum.from + Duration(1));
  cover(sum.from);
  cover(end - Duration(1));
  for (Time from = sum.from; from < end;) {
    const Time to = std::min(end, Time((number_of(from) + 1) * length_));
    const double share = std::chrono::duration<double>(to - from) / (end - sum.from);
    Step& step = steps_[number_of(from) - first_];
    step = {step.bits + (share * sum.bits), step.packets + (share * sum.packets)};
    from = to;
  }
}

void RateCurve::cover(Time time) {
  first_ = steps_.empty() ? number_of(time) : first_;
  while (std::max(last(), number_of(time)) - std::min(first_, number_of(time)) >= most_steps_) {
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
    Step& joined = longer[(number++ / 2) - (first_ / 2)];
    joined = {joined.bits + step.bits, joined.packets + step.packets};
  }
  steps_ = std::move(longer);
  first_ /= 2;
  length_ *= 2;
}

Json RateCurve::to_json(bool goes_on) const {
  if (steps_.empty()) {
    return nullptr;
  }
  const std::size_t unfinished = std::min<std::size_t>(goes_on ? 2 : 0, steps_.size() - 1);
  const double seconds = std::chrono::duration<double>(length_).count();
  Json bits = Json::array();
  Json packets = Json::array();
  for (const Step& step : std::span(steps_).first(steps_.size() - unfinished)) {
    bits.push_back(std::round(step.bits / seconds));
    packets.push_back(std::round(step.packets / seconds));
  }
  return {{"from", act::wall_time(Time(first_ * length_))},
          {"step_ms", length_ / std::chrono::milliseconds(1)},
          {"bits_per_s", std::move(bits)},
          {"packets_per_s", std::move(packets)}};
}

double packets_in(const Json& rates) {
  double sum = 0;
  if (rates.is_object()) {
    for (const Json& rate : rates.at("packets_per_s")) {
      sum += rate.get<double>() * rates.at("step_ms").get<double>() / 1000;
    }
  }
  return sum;
}

}  // namespace tallycast::service
