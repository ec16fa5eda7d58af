#include "detector/inputs/survey/habits.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <numeric>
#include <utility>

#include "detector/inputs/scale.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostPorts = 1024;
constexpr std::size_t kFlowsKept = 8;
/// Forged sources may be tracked ones too, so a port faces inward only if one in so many of its packets has those.
constexpr std::uint64_t kInwardShare = 20;
constexpr std::uint64_t kTellingChanges = 20;
/// No router samples less often than this.
constexpr double kSparsestRate = 1U << 20U;
constexpr std::uint32_t kLargestUsualFrame = 1628;
constexpr std::uint32_t kJumboBytes = 9216;
/// Rounding to these lets routers share their declarations.
constexpr std::array kUsualTimeouts{1s, 5s, 10s, 15s, 30s, 60s, 120s, 240s};

std::string quoted(std::string_view word) { return fmt::format(R"("{}")", word); }

}  // namespace

void Habits::add(const Measurement& measured, Course course, std::size_t& ports_left) {
  ++measurements_;
  rate_.include(measured.rate);
  const Passage& passage = measured.passage;
  const std::uint32_t index =
      passage.input == 0 && passage.way != MeasuredWay::kDeparture ? passage.sampled_at : passage.input;
  if (course == Course::kOther) {
    return;
  }
  if (!ports_.contains(index)) {
    if (ports_.size() == kMostPorts || ports_left == 0) {
      lacks_ports_ = true;
      return;
    }
    --ports_left;
  }
  Port& port = ports_[index];
  if (course == Course::kFromTracked) {
    ++port.from_tracked;
    return;
  }
  ++port.to_tracked;
  ++port.ways.at(raw(passage.way));
  port.lacks_outputs = port.lacks_outputs || (passage.way == MeasuredWay::kArrival && passage.lacks_output);
  port.flows.insert(static_cast<std::uint32_t>(flow_hash(measured.packet)));
  if (port.flows.size() > kFlowsKept) {
    port.flows.erase(std::prev(port.flows.end()));
  }
}

void Habits::note_record(const FlowRecord& record) {
  if (!record.is_header) {
    const std::uint64_t packets = record.packet.counts(1).packets;
    has_flows_ = true;
    has_surplus_ = has_surplus_ || record.has_surplus;
    oldest_ = std::max(oldest_, record.age.value_or(record.length));
    factor_ = std::gcd(factor_, packets);
    changes_ += std::exchange(last_count_, packets) != packets ? 1 : 0;
  }
}

std::vector<std::uint32_t> Habits::propose_border(RouterProposal& proposal) const {
  std::string& value = proposal.keys["border_ports"];
  if (ports_.empty() || lacks_ports_) {
    value = kUntold;
    proposal.notes.emplace_back(lacks_ports_ ? "It has too many ports to follow, so list its border ports yourself."
                                             : "None of its traffic went to or from a tracked prefix, so list its "
                                               "border ports yourself, or listen for longer with --seconds.");
    return {};
  }
  if (ports_.size() == 1 && ports_.contains(0)) {
    value = quoted("all");
    proposal.notes.emplace_back("It names no ports, so have it measure only the traffic that enters your network.");
    return {0};
  }
  std::vector<std::uint32_t> border;
  std::vector<std::uint32_t> inward;
  for (const auto& [index, port] : ports_) {
    if (index != 0 && port.to_tracked != 0) {
      (kInwardShare * port.from_tracked < port.to_tracked ? border : inward).push_back(index);
    }
  }
  value = fmt::format("[{}]", fmt::join(border, ", "));
  if (!inward.empty()) {
    proposal.notes.push_back(fmt::format(
        "Its ports {} are left out. They bring traffic to tracked prefixes but also from them, so seem to face inward.",
        fmt::join(inward, ", ")));
  } else if (border.empty()) {
    proposal.notes.emplace_back(
        "No traffic to a tracked prefix came by a port that it names, so nothing of it counts.");
  }
  return border;
}

void Habits::propose_samples(const std::vector<std::uint32_t>& border, RouterProposal& proposal) const {
  std::array<std::uint64_t, 4> ways{};
  bool lacks_outputs = false;
  for (const std::uint32_t index : border) {
    const Port& port = ports_.at(index);
    std::ranges::transform(ways, port.ways, ways.begin(), std::plus());
    lacks_outputs = lacks_outputs || port.lacks_outputs;
    proposal.flows[index] = port.flows;
  }
  const auto has = [&ways](MeasuredWay way) { return ways.at(raw(way)) != 0; };
  Samples samples = Samples::kArrivals;
  if (has(MeasuredWay::kDeparture) && (has(MeasuredWay::kUnshown) || (has(MeasuredWay::kTurn) && lacks_outputs))) {
    samples = Samples::kTwice;
    proposal.notes.emplace_back(
        R"(It measures departures, and does not always show which those are. "twice" is right only if it measures )"
        "every port both ways. It is better to have it measure only arrivals.");
  } else if (has(MeasuredWay::kDeparture)) {
    samples = has(MeasuredWay::kArrival) || has(MeasuredWay::kTurn) ? Samples::kBoth : Samples::kDepartures;
  } else if (has(MeasuredWay::kUnshown) || has(MeasuredWay::kTurn)) {
    proposal.notes.emplace_back(
        R"(It does not show in which direction it measures. If that is both ways, write samples = "twice".)");
  }
  proposal.keys["samples"] = quoted(kSamplesNames.at(raw(samples)));
}

void Habits::propose_sampling(bool has_flows, RouterProposal& proposal) const {
  std::string& value = proposal.keys["sampling"];
  if (has_flows && factor_ > 1 && static_cast<double>(factor_) <= kSparsestRate && changes_ >= kTellingChanges &&
      (rate_.most <= 1 || rate_.most == static_cast<double>(factor_))) {
    value = std::to_string(factor_);
    proposal.keys["multiplied"] = "true";
    proposal.notes.emplace_back(
        "All its counts are multiples of one number, so it seems to multiply them by its rate.");
  } else if (!rate_.is_known() || rate_.most > kSparsestRate) {
    value = kUntold;
    proposal.notes.push_back(rate_.is_known()
                                 ? fmt::format("It states a rate of {:.0f}, which cannot be true. Write its real rate, "
                                               "and sampling_overrules = true.",
                                               rate_.most)
                                 : "It has stated no sampling rate. Write it, or 1 if it measures every packet.");
  } else {
    value = Sampling::around(rate_.least, rate_.most).to_string();
  }
}

void Habits::propose_timeout(RouterProposal& proposal) const {
  const auto* const usual = std::ranges::find_if(kUsualTimeouts, [this](Duration one) { return one + 2s >= oldest_; });
  const bool is_told = oldest_ != Duration{} && usual != kUsualTimeouts.end();
  proposal.keys["timeout_ms"] = is_told ? std::to_string(*usual / 1ms) : std::string(kUntold);
  proposal.notes.emplace_back(is_told ? "timeout_ms goes by its longest flow. Raise it if its active or inactive "
                                        "timeout is longer."
                                      : "Its flows do not show a timeout of at most 4 minutes. Set its active and "
                                        "inactive timeouts as low as they go, and write the longer as timeout_ms.");
}

RouterProposal Habits::propose(bool is_sflow) const {
  RouterProposal proposal;
  const bool has_flows = !is_sflow && (has_flows_ || measurements_ == 0);
  const Sends of_records = has_flows ? Sends::kFlows : Sends::kHeaders;
  proposal.keys["sends"] = quoted(kSendsNames.at(raw(is_sflow ? Sends::kSflow : of_records)));
  if (has_unread_ && measurements_ == 0) {
    proposal.notes.emplace_back("Its templates have not come. Have it repeat them every few seconds, and draft again.");
  }
  propose_samples(propose_border(proposal), proposal);
  propose_sampling(has_flows, proposal);
  if (has_flows) {
    propose_timeout(proposal);
  }
  if (has_surplus_) {
    proposal.keys["reverse_in_out_counts"] = kUntold;
    proposal.notes.emplace_back(
        "It reports more leaving (elements 23 and 24) than came. Write reverse_in_out_counts = true if those are the "
        "answers to a flow, or false if it fragments or copies packets.");
  }
  if (largest_frame_ > kLargestUsualFrame) {
    proposal.keys["mtu"] = std::to_string(kJumboBytes);
    proposal.notes.emplace_back("It samples jumbo frames. If its links carry none, turn its receive offload off.");
  }
  return proposal;
}

}  // namespace tallycast::detector
