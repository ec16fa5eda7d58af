#include "detector/inputs/streams.hpp"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "detector/inputs/sequence_numbers.hpp"

namespace tallycast::detector {
namespace {

/// In datagrams: by how many one may be overtaken, and how many a stream may skip as it changes its socket.
constexpr std::int32_t kFurthestBehind = 256;
constexpr std::int32_t kFurthestHop = 4;
constexpr std::int32_t kRecordsInDatagram = 64;
constexpr std::int32_t kApart = INT32_MAX;

/// The less, the likelier it is that the datagram belongs to the stream with this end.
std::int32_t distance_from(const Arrived& end, const Arrived& datagram) {
  const std::int32_t step = datagram.mark.numbers_records() ? kRecordsInDatagram : 1;
  const std::int32_t ahead = datagram.mark.numbers_past(end.mark);
  constexpr auto kFurthest = static_cast<std::int32_t>(kLargestGap);
  if (datagram.socket != end.socket) {
    return ahead > 0 && ahead <= kFurthestHop * step && datagram.mark.ms_past(end.mark) >= 0 ? kFurthest + ahead
                                                                                             : kApart;
  }
  if (ahead >= 0) {
    // Of several that it continues, such as a life that has ended and the next, the one that was heard last wins.
    const bool has_restarted = std::chrono::milliseconds(datagram.mark.ms_past(end.mark)) < -kPathsDiffer;
    return ahead <= kFurthest && !has_restarted ? std::max(ahead, step) : kApart;
  }
  const bool is_overtaken = ahead >= -kFurthestBehind * step && precedes(datagram.mark, end.mark) &&
                            datagram.time - end.time < kOvertakingLasts;
  return is_overtaken ? step - ahead : kApart;
}

}  // namespace

bool precedes(const DatagramMark& first, const DatagramMark& second) {
  return first.numbers_past(second) < 0 && first.ms_past(second) <= 0 && first.ms_past(second) >= -kLongestLag.count();
}

bool Streams::add(Arrived& datagram) {
  const auto part = parts_.try_emplace(datagram.mark.part).first;
  Ends& ends = part->second;
  const auto nearest =
      std::ranges::min_element(ends, {}, [&](const auto& end) { return distance_from(end, datagram); });
  if (nearest != ends.end() && distance_from(*nearest, datagram) != kApart) {
    datagram.stream = nearest->stream;
    if (datagram.mark.numbers_past(nearest->mark) < 0) {
      return true;
    }
    *nearest = datagram;
    std::rotate(ends.begin(), nearest, std::next(nearest));
    return false;
  }
  datagram.stream = ++born_;
  ends.insert(ends.begin(), datagram);
  if (++size_; ends.size() > kMostInPart) {
    forget_oldest(part);
  } else if (size_ > kMost) {
    forget_oldest(std::ranges::min_element(parts_, {}, [](const auto& one) { return one.second.back().time; }));
  }
  return false;
}

void Streams::forget_oldest(Parts::iterator part) {
  forgotten_ = std::max(forgotten_, part->second.back().time);
  part->second.pop_back();
  --size_;
  if (part->second.empty()) {
    parts_.erase(part);
  }
}

Ends Streams::ends() const {
  Ends all;
  all.reserve(size_);
  std::ranges::copy(std::views::join(std::views::values(parts_)), std::back_inserter(all));
  return all;
}

}  // namespace tallycast::detector
