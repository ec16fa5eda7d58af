#include "detector/inputs/border.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostPortsFollowed = 1024;
constexpr std::size_t kMostPortsNamed = 8;
/// A router may send the records of one port or direction together, but not for so long.
constexpr Duration kShortestDrought = std::chrono::milliseconds(1500);
constexpr std::uint64_t kTimesUsual = 4;

}  // namespace

void Border::Drought::note(bool counts, Time now) {
  if (counts) {
    usual_.note(std::exchange(length_, 0), now);
  } else {
    lasted_ = {length_++ == 0 ? now : lasted_.from, now};
  }
}

bool Border::Drought::is_long() const {
  return length_ >= kEnoughToJudge + (kTimesUsual * usual_.value()) && lasted_.to - lasted_.from >= kShortestDrought;
}

Border::Verdict Border::judge(const Passage& passage, const Measuring& declared, Time now) {
  const bool came_where_sampled = declared.samples == Samples::kArrivals && passage.way != MeasuredWay::kDeparture;
  const std::uint32_t port = passage.input == 0 && came_where_sampled ? passage.sampled_at : passage.input;
  const bool is_border = declared.is_border(port);
  of_border_.note(is_border, now);
  if (!is_border) {
    if (other_ports_.size() < kMostPortsNamed) {
      other_ports_.insert(port);
    }
    return {};
  }
  other_ports_.clear();
  const Verdict verdict = judge_at_border(passage, declared.samples, now);
  // Under sFlow, a trunk that samples both ways may name itself as the input both times.
  if (declared.samples == Samples::kTwice && declared.sends != Sends::kSflow && !passage.is_discarded) {
    only_arrivals_.note(passage.way != MeasuredWay::kArrival, now);
    only_departures_.note(passage.way != MeasuredWay::kDeparture, now);
  }
  if (declared.samples == Samples::kBoth && port != 0 &&
      (by_port_.size() < kMostPortsFollowed || by_port_.contains(port))) {
    by_port_[port].note(verdict.share != Share::kNone, now);
  }
  return verdict;
}

Border::Verdict Border::judge_at_border(const Passage& passage, Samples samples, Time now) {
  if (samples == Samples::kTwice) {
    return {passage.is_discarded ? Share::kAll : Share::kHalf};
  }
  const bool is_shown = passage.way == MeasuredWay::kArrival || passage.way == MeasuredWay::kDeparture;
  if (samples != Samples::kBoth) {
    if (is_shown && (passage.way == MeasuredWay::kArrival) != (samples == Samples::kArrivals)) {
      other_way_.note(now);
      return {};
    }
    return {Share::kAll, is_shown || !other_way_.at(now)};
  }
  if (passage.is_discarded) {
    return {Share::kAll};
  }
  if (is_shown) {
    shown_.note(now);
    if (passage.way == MeasuredWay::kArrival && passage.lacks_output) {
      arrival_with_no_output_.note(now);
    }
    return {passage.way == MeasuredWay::kArrival ? Share::kAll : Share::kNone};
  }
  if (is_mixed(passage.way, now)) {
    mixed_.note(now);
  }
  return {Share::kHalf, !is_mixed(passage.way, now)};
}

bool Border::counts_nothing(const Measuring& declared) const {
  return (of_border_.is_long() && declared.has_border()) ||
         std::ranges::any_of(by_port_, [](const auto& port) { return port.second.is_long(); });
}

std::optional<std::string> Border::contradiction(const Measuring& declared, Time now) const {
  if (other_way_.at(now)) {
    return fmt::format(
        R"(measures {0} too, which are left out. What shows no direction bans nobody meanwhile. Write samples = "both" )"
        R"(in its [[exporter]], or "{0}" if it measures nothing else.)",
        declared.samples == Samples::kArrivals ? "departures" : "arrivals");
  }
  if (only_arrivals_.is_long() || only_departures_.is_long()) {
    return fmt::format(R"(measures only {0}, which count half. Write samples = "{0}" in its [[exporter]].)",
                       only_arrivals_.is_long() ? "arrivals" : "departures");
  }
  if (mixed_.at(now)) {
    return "shows the direction of only some samples, so totals may be off by half, and the others ban nobody. Write "
           R"(samples = "twice" in its [[exporter]] if it samples every port both ways, or have it sample only arrivals.)";
  }
  if (of_border_.is_long() && declared.has_border()) {
    return fmt::format(
        "measures nothing that came by a border port, so none of it counts. It names the ports {}, where 0 is none. "
        "Correct border_ports in its [[exporter]], or write [] if no traffic enters there.",
        fmt::join(other_ports_, ", "));
  }
  if (const auto dry = std::ranges::find_if(by_port_, [](const auto& port) { return port.second.is_long(); });
      dry != by_port_.end()) {
    return fmt::format(
        "measures what came by its border port {} only as it leaves, so that does not count. Have it measure arrivals "
        R"(there, or write samples = "departures" in its [[exporter]].)",
        dry->first);
  }
  return std::nullopt;
}

}  // namespace tallycast::detector
