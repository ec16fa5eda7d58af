#include "detector/inputs/handover.hpp"

#include <algorithm>
#include <cstdlib>
#include <ranges>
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

bool is_same(const DatagramMark& mark, const DatagramMark& end) {
  return mark.number == end.number && mark.print == end.print && std::abs(mark.ms_past(end)) <= kSameClockMs;
}

bool goes_on_from(const DatagramMark& mark, const DatagramMark& end, std::int32_t most_numbers) {
  return mark.numbers_past(end) > 0 && mark.numbers_past(end) <= most_numbers && mark.ms_past(end) >= 0;
}

/// The router's clock has kept time between them.
bool is_of_same_run(const Arrived& one, const Arrived& other) {
  return std::chrono::abs(milliseconds(one.mark.ms_past(other.mark)) - (one.time - other.time)) <= kPathsDiffer;
}

/// It is the old owner's last datagram of some stream, or older, and only its path is slower.
bool may_lag(const Arrived& datagram, const Arrived& end) {
  return precedes(datagram.mark, end.mark) && datagram.time <= end.time + kLongestLag + kPathsDiffer;
}

}  // namespace

Handover::Handover(const OwnerCut& cut, bool same_datagrams, const Ends& before, std::span<const Arrived> kept,
                   Time now)
    : since_(cut.since),
      same_datagrams_(same_datagrams),
      over_(std::max(now, cut.since) + kLongestLag),
      last_there_(cut.since) {
  for (const Arrived& end : cut.ends) {
    ends_.push_back({end});
    last_there_ = std::max(last_there_, end.time);
  }
  std::ranges::sort(ends_, {}, [](const End& end) { return std::pair(end.last.mark.part, end.last.socket); });
  for (const Arrived& datagram : before) {
    if (End* const end = end_like(datagram); end != nullptr && datagram.mark.number != 0) {
      meet(*end, datagram);
      end->is_reached = streams_[datagram.stream].is_past_end = true;
    }
  }
  for (const Arrived& datagram : kept) {
    // They have come here for a while since the old owner's last, and that still listened.
    has_turned_ =
        has_turned_ || (kept.front().time >= last_there_ && datagram.time > kept.front().time + (kPathsDiffer / 2) &&
                        datagram.time < cut.made - (kPathsDiffer / 4));
    if (End* const end = end_like(datagram)) {
      // With a number it is a copy. A router that does not number its datagrams may well send two alike.
      end->is_ambiguous = end->came && datagram.mark.number == 0;
      meet(*end, datagram);
    }
  }
}

std::span<Handover::End> Handover::ends_of(std::uint64_t part) {
  return std::ranges::equal_range(ends_, part, {}, [](const End& end) { return end.last.mark.part; });
}

std::span<Handover::End> Handover::ends_for(const Arrived& datagram) {
  const std::span<End> of_part = ends_of(datagram.mark.part);
  const std::span<End> of_socket =
      std::ranges::equal_range(of_part, datagram.socket, {}, [](const End& end) { return end.last.socket; });
  return of_socket.empty() ? of_part : of_socket;
}

Handover::End* Handover::end_like(const Arrived& datagram) {
  const std::span<End> ends = ends_for(datagram);
  const auto found = std::ranges::find_if(ends, [&](const End& end) { return is_same(datagram.mark, end.last.mark); });
  return found == ends.end() ? nullptr : &*found;
}

void Handover::meet(End& end, const Arrived& datagram) {
  end.came = end.came.value_or(datagram.time);
  // The old owner may have taken one stream for two, as it does one that comes by two ways. The later end holds.
  Stream& stream = streams_[datagram.stream];
  if (stream.end == nullptr || (stream.end != &end && !precedes(end.last.mark, stream.end->last.mark))) {
    stream = {.end = &end, .end_came = datagram.time};
  }
}

Fate Handover::judge(const Arrived& datagram) {
  const Fate fate = fate_of(datagram);
  has_counted_ = has_counted_ || fate == Fate::kCounted;
  return fate;
}

Fate Handover::fate_of(const Arrived& datagram) {
  const Time time = datagram.time;
  const std::span<End> ends = ends_for(datagram);
  if (ends.empty()) {
    return judge_without_end(time);
  }
  const bool is_copy =
      datagram.mark.number != 0 && std::ranges::any_of(ends_of(datagram.mark.part), [&](const End& end) {
        return end.last.socket != datagram.socket && is_same(datagram.mark, end.last.mark);
      });
  End* const same = end_like(datagram);
  if (same != nullptr && datagram.mark.number != 0) {
    meet(*same, datagram);
  }
  const bool has_own_ends = ends.front().last.socket == datagram.socket;
  has_ways_ = has_ways_ || (is_copy && has_own_ends);
  Stream& stream = streams_[datagram.stream];
  stream.first = stream.first.value_or(datagram.mark);
  Socket& socket = sockets_.try_emplace({datagram.mark.part, datagram.socket}, Socket{datagram.mark}).first->second;
  if (same != nullptr && !same->is_ambiguous && (datagram.mark.number != 0 || time == same->came)) {
    same->is_reached = true;
    stream.is_past_end = stream.is_past_end || same == stream.end;
    return time < since_ ? Fate::kLeftOut : Fate::kOthers;
  }
  if (time < since_) {
    return Fate::kLeftOut;
  }
  if (is_copy) {
    return Fate::kOthers;
  }
  Fate fate = Fate::kCounted;
  if (stream.end != nullptr && !stream.end->is_ambiguous) {
    fate = judge_by_numbers(datagram, stream);
  } else if (!socket.passed || time <= *socket.passed + kPathsDiffer) {
    fate = judge_by_all(datagram, ends, has_own_ends ? socket.first : stream.first.value_or(datagram.mark));
  }
  if (fate == Fate::kCounted && !socket.passed) {
    socket.passed = time;
  }
  return fate;
}

Fate Handover::judge_without_end(Time time) const {
  // An end that has not come may be of this part, under the name that the router gives it for another collector.
  const auto may_be_own = [&](const End& end) { return !end.came && time < end.last.time + kPathsDiffer; };
  const bool is_doubtful =
      !same_datagrams_ && time < last_there_ + kPathsDiffer && std::ranges::any_of(ends_, may_be_own);
  return is_doubtful || time < since_ + kPathsDiffer ? Fate::kLeftOut : Fate::kCounted;
}

Fate Handover::judge_by_numbers(const Arrived& datagram, const Stream& stream) {
  const Arrived& end = stream.end->last;
  const std::int32_t ahead = datagram.mark.numbers_past(end.mark);
  // Its number and its arrival disagree if it was overtaken, or if the router has restarted.
  const bool is_far = std::chrono::abs(datagram.time - stream.end_came) > kPathsDiffer;
  if (!stream.is_past_end && (is_far || ahead <= 0)) {
    return Fate::kOthers;
  }
  const bool follows = stream.is_past_end ? is_far || ahead >= 0
                                          : goes_on_from(datagram.mark, end.mark, kMostOvertaken) &&
                                                is_of_same_run(datagram, {end.mark, stream.end_came});
  const auto may_be_later_end = [&](const End& other) {
    // The old owner was still counting well after this datagram.
    if (other.came.value_or(other.last.time) > datagram.time + kPathsDiffer) {
      return true;
    }
    const bool is_related = other.last.time + kPathsDiffer >= end.time &&
                            (other.last.socket == end.socket || is_of_same_run(other.last, end));
    return may_lag(datagram, other.last) && (other.came > datagram.time || (is_related && (!other.came || has_ways_)));
  };
  return follows && std::ranges::none_of(ends_of(end.mark.part), may_be_later_end) ? Fate::kCounted : Fate::kLeftOut;
}

Fate Handover::judge_by_all(const Arrived& datagram, std::span<const End> ends, const DatagramMark& first) const {
  std::optional<Time> own;
  for (const End& end : ends) {
    if (same_datagrams_ && goes_on_from(first, end.last.mark, first.numbers_records() ? kMostRecords : 1)) {
      own = std::max(own.value_or(Time{}), end.last.time);
    }
  }
  std::optional<Fate> fate;
  // One that had stopped well before the stream that this goes on from is of an earlier life.
  for (const End& end :
       ends | std::views::filter([&](const End& one) { return one.last.time + kPathsDiffer >= own; })) {
    const Fate one = end.came && !end.is_ambiguous ? judge_by_arrival(datagram, end.last, *end.came, end.is_reached)
                                                   : judge_by_time(datagram, end.last, first, own.has_value());
    fate = fate.value_or(one) == one ? one : Fate::kLeftOut;
  }
  return fate.value_or(Fate::kLeftOut);
}

Fate Handover::judge_by_arrival(const Arrived& datagram, const Arrived& end, Time came, bool is_reached) {
  if (std::chrono::abs(datagram.time - came) > kPathsDiffer) {
    return datagram.time < came ? Fate::kOthers : Fate::kCounted;
  }
  const bool is_after = datagram.time > came || (datagram.time == came && is_reached);
  return is_after && !precedes(datagram.mark, end.mark) ? Fate::kCounted : Fate::kLeftOut;
}

Fate Handover::judge_by_time(const Arrived& datagram, const Arrived& end, const DatagramMark& first,
                             bool is_next) const {
  const Time time = datagram.time;
  if (time < end.time - kPathsDiffer) {
    return Fate::kOthers;
  }
  // Its numbers here may have nothing to do with those there.
  if (!same_datagrams_) {
    return time > end.time + kPathsDiffer && !may_lag(datagram, end) ? Fate::kCounted : Fate::kLeftOut;
  }
  const std::int64_t ms = datagram.mark.ms_past(end.mark);
  // The router has begun its numbers anew for this replica, and perhaps its uptime.
  if (has_turned_ && first.number <= 1 && (ms >= 0 || ms < -kPathsDiffer / milliseconds(1))) {
    return Fate::kCounted;
  }
  if (may_lag(datagram, end)) {
    return Fate::kLeftOut;
  }
  return is_next || (has_turned_ && ms > kSameBatchMs) || time > end.time + kPathsDiffer ? Fate::kCounted
                                                                                         : Fate::kLeftOut;
}

void Handover::add_awaited(Ends& ends) const {
  for (const End& end : ends_) {
    if (!end.came && !has_counted_) {
      ends.push_back(end.last);
    }
  }
}

}  // namespace tallycast::detector
