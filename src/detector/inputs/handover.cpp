#include "detector/inputs/handover.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;

/// By how many numbers a datagram may overtake another.
constexpr std::int32_t kMostOvertaken = 2048;
/// More than a datagram of the usual size has.
constexpr std::int32_t kMostRecords = 256;
/// A router sends one batch to all its collectors within this time.
constexpr std::int32_t kSameBatchMs = 10;
/// Two readings of a clock that counts seconds.
constexpr std::int32_t kSameClockMs = 1000;

std::int32_t numbers_past(const DatagramMark& mark, const DatagramMark& end) {
  return static_cast<std::int32_t>(mark.number - end.number);
}

std::int64_t ms_past(const DatagramMark& mark, const DatagramMark& end) {
  return static_cast<std::int32_t>(mark.clock_ms - end.clock_ms);
}

bool is_same(const DatagramMark& mark, const DatagramMark& end) {
  return mark.number == end.number && mark.print == end.print && std::abs(ms_past(mark, end)) <= kSameClockMs;
}

bool goes_on_from(const DatagramMark& mark, const DatagramMark& end, std::int32_t most_numbers) {
  return numbers_past(mark, end) > 0 && numbers_past(mark, end) <= most_numbers && ms_past(mark, end) >= 0;
}

/// The router's clock has kept time between them.
bool is_of_same_run(const Arrived& one, const Arrived& other) {
  return std::chrono::abs(milliseconds(ms_past(one.mark, other.mark)) - (one.time - other.time)) <= kPathsDiffer;
}

}  // namespace

bool precedes(const DatagramMark& first, const DatagramMark& second) {
  return numbers_past(first, second) < 0 && ms_past(first, second) <= 0 &&
         ms_past(first, second) >= -kLongestLag.count();
}

Handover::Handover(OwnerCut cut, bool same_datagrams, const Ends& before, std::span<const Arrived> kept, Time now)
    : cut_(std::move(cut)), same_datagrams_(same_datagrams), over_(std::max(now, cut_.since) + kLongestLag) {
  Time last_there = cut_.since;
  for (const auto& [name, end] : cut_.ends) {
    last_there = std::max(last_there, end.time);
    const auto earlier = before.find(name);
    if (earlier == before.end()) {
      continue;
    }
    const auto& [mark, time] = earlier->second;
    if (is_same(mark, end.mark) && mark.number != 0) {
      streams_[name] = {.end_came = time, .is_past_end = true};
    }
  }
  for (const auto& [mark, time] : kept) {
    // They have come here for a while since the old owner's last, and that still listened.
    has_turned_ = has_turned_ || (kept.front().time >= last_there && time > kept.front().time + (kPathsDiffer / 2) &&
                                  time < cut_.made - (kPathsDiffer / 4));
    if (const auto end = cut_.ends.find(mark.stream); end != cut_.ends.end() && is_same(mark, end->second.mark)) {
      Stream& stream = streams_[mark.stream];
      // With a number it is a copy. A router that does not number its datagrams may well send two alike.
      stream.is_ambiguous = stream.end_came && mark.number == 0;
      stream.end_came = stream.end_came.value_or(time);
    }
  }
}

Fate Handover::judge(const Arrived& datagram) {
  const auto& [mark, time] = datagram;
  const auto found = cut_.ends.find(mark.stream);
  if (found == cut_.ends.end()) {
    return time < cut_.since + kPathsDiffer ? Fate::kLeftOut : Fate::kCounted;
  }
  const Arrived& end = found->second;
  Stream& stream = streams_[mark.stream];
  stream.first = stream.first.value_or(mark);
  if (!stream.is_ambiguous && is_same(mark, end.mark) && (mark.number != 0 || time == stream.end_came)) {
    stream.end_came = stream.end_came.value_or(time);
    stream.is_past_end = true;
    return time < cut_.since ? Fate::kLeftOut : Fate::kOthers;
  }
  if (time < cut_.since) {
    return Fate::kLeftOut;
  }
  if (!stream.end_came || stream.is_ambiguous) {
    // A lower number is by now a restart.
    const bool is_long_past = stream.passed && time > *stream.passed + kPathsDiffer;
    const Fate fate = is_long_past ? Fate::kCounted : judge_by_time(datagram, end, stream);
    stream.passed = fate == Fate::kCounted ? stream.passed.value_or(time) : stream.passed;
    return fate;
  }
  // Its number and its arrival disagree if it was overtaken, or if the router has restarted.
  const Time end_came = stream.end_came.value_or(time);
  const bool is_far = std::chrono::abs(time - end_came) > kPathsDiffer;
  if (stream.is_past_end) {
    return is_far || numbers_past(mark, end.mark) >= 0 ? Fate::kCounted : Fate::kLeftOut;
  }
  if (is_far || numbers_past(mark, end.mark) <= 0) {
    return Fate::kOthers;
  }
  return goes_on_from(mark, end.mark, kMostOvertaken) && is_of_same_run(datagram, {end.mark, end_came})
             ? Fate::kCounted
             : Fate::kLeftOut;
}

Fate Handover::judge_by_time(const Arrived& datagram, const Arrived& end, const Stream& stream) const {
  const auto& [mark, time] = datagram;
  const DatagramMark first = stream.first.value_or(mark);
  if (time < end.time - kPathsDiffer) {
    return Fate::kOthers;
  }
  // Its numbers here may have nothing to do with those there. The old owner's last may still be on its way.
  if (!same_datagrams_) {
    return time > end.time + kPathsDiffer && !precedes(mark, end.mark) ? Fate::kCounted : Fate::kLeftOut;
  }
  const std::int64_t ms = ms_past(mark, end.mark);
  // The router has begun its numbers anew for this replica, and perhaps its uptime.
  if (has_turned_ && first.number <= 1 && (ms >= 0 || ms < -kPathsDiffer / milliseconds(1))) {
    return Fate::kCounted;
  }
  // The old owner's last may still be on its way here.
  if (precedes(mark, end.mark)) {
    return Fate::kLeftOut;
  }
  const bool is_next = goes_on_from(first, end.mark, mark.numbers_records() ? kMostRecords : 1);
  return is_next || (has_turned_ && ms > kSameBatchMs) || time > end.time + kPathsDiffer ? Fate::kCounted
                                                                                         : Fate::kLeftOut;
}

}  // namespace tallycast::detector
