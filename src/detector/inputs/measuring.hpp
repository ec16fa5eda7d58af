// How a router measures its traffic, as its operator declares it.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::detector {

enum class Sends : std::uint8_t {
  kSflow,
  /// IPFIX or NetFlow whose records each hold one sampled header.
  kHeaders,
  /// IPFIX or NetFlow whose records join the packets of a flow.
  kFlows,
};
/// As the cluster file spells them, in the order of Sends.
inline constexpr std::array<std::string_view, 3> kSendsNames{"sflow", "headers", "flows"};

/// Where a router measures a packet that enters at a border port.
enum class Samples : std::uint8_t {
  kArrivals,
  kDepartures,
  /// As it arrives, and perhaps again as it leaves. A sample that cannot show which it is counts half.
  kBoth,
  /// Always at both. Every sample counts half, whatever it seems to show.
  kTwice,
};
inline constexpr std::array<std::string_view, 4> kSamplesNames{"arrivals", "departures", "both", "twice"};

/// One packet in so many is measured. The two differ where ports have their own rates, or the router adapts its rate.
struct Sampling {
  std::uint32_t least = 1;
  std::uint32_t most = 1;

  /// The narrowest that holds both of these rates.
  static Sampling around(double least, double most) {
    return {static_cast<std::uint32_t>(least), static_cast<std::uint32_t>(std::ceil(most))};
  }
  /// As the cluster file has it.
  [[nodiscard]] std::string to_string() const {
    return least == most ? std::to_string(least) : fmt::format("[{}, {}]", least, most);
  }
  friend bool operator==(const Sampling&, const Sampling&) = default;
};

/// A router scans its flows for timeouts only now and then, and rounds its times.
constexpr Duration with_slack(Duration timeout) { return timeout + (timeout / 4) + std::chrono::seconds(2); }

struct Measuring {
  [[nodiscard]] bool is_border(std::uint32_t port) const {
    return !border_ports || std::ranges::binary_search(*border_ports, port);
  }
  [[nodiscard]] bool has_border() const { return !border_ports || !border_ports->empty(); }
  friend bool operator==(const Measuring&, const Measuring&) = default;

  Sends sends = Sends::kSflow;
  /// By their indexes, sorted. Absent: all ports, and samples that name none count too.
  std::optional<std::vector<std::uint32_t>> border_ports;
  Samples samples = Samples::kArrivals;
  Sampling sampling;
  /// Whatever the router states of its rate is ignored.
  bool sampling_overrules = false;
  /// Its counts are estimates, which it has multiplied by the rate itself.
  bool multiplied = false;
  /// The longest from a packet's passing until its record or sample leaves the router. Flows always have one. For
  /// samples and headers, it is the standard's second if absent.
  std::optional<Duration> timeout;
  /// A flow's interval begins at its stated start, and not one timeout before its record. That proves a flood of short
  /// flows up to a timeout sooner. It is off because a wrong start makes harmless traffic look like a flood. Turn it on
  /// for a router with a long timeout whose times are known to be true. See journal/declared-measuring.md.
  bool trust_flow_starts = false;
  /// A template's id always means the same, so a restarted replica may use the templates that it stored, and flags at
  /// once. It is off because a router that was reconfigured meanwhile is then misread, which spoils totals and can ban.
  /// Turn it on for a router that cannot repeat its templates often. See journal/declared-measuring.md.
  bool fixed_templates = false;
  /// Elements 23 and 24 count the answers to a flow, and not its own packets as they leave. If it is absent they do
  /// not count, and a router whose records look as if they should is named.
  std::optional<bool> reverse_in_out_counts;
  /// The largest packet that the sampled links carry.
  std::uint16_t mtu = 1500;
};

}  // namespace tallycast::detector
