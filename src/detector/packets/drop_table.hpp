// What an interface is told to drop, and what it says that it has dropped.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "detector/packets/traffic_match.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

struct DropRule {
  /// The caller's name for it, under which its drops are counted. Several rules may share one.
  std::uint32_t id = 0;
  /// It covers the packets to this prefix that surely fit `match`, but none to those in `except`.
  Prefix to;
  std::vector<Prefix> except;
  TrafficMatch match;
  /// The chance that such a packet passes. Under several rules a packet has the least of their chances.
  double pass = 1;
  /// What it would drop is counted, and passes.
  bool is_dry = false;
  /// Once more than this has passed the interface in one `window`, the rest of that window is dropped. Zero sets no
  /// bound. Rules with one id share it.
  Counts allowance;
  Duration window{};
  /// But it may save up unused allowances for so long, and pass that much more. Dropped packets use those up too, and
  /// run up a debt of up to four times as long. So senders that back off get the allowance's mean, and a flood less.
  Duration savings{};
};

/// Each table replaces the last one whole. Every packet is counted before it is dropped.
struct DropTable {
  static constexpr std::size_t kMostRules = 16'384;
  static constexpr Duration kLongestLife = std::chrono::seconds(2);

  /// Those that find no room are left out, from the last, and the input reports it.
  std::vector<DropRule> rules;
  /// No packet to these is dropped.
  std::vector<Prefix> spared;
  /// Nothing is dropped after this, nor kLongestLife after the table was given.
  Time expires;
};

/// IP bytes and packets, by DropRule::id.
using DropCounts = std::map<std::uint32_t, Counts>;

}  // namespace tallycast::detector
