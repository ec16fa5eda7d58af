// What a replica's inputs had come to at one moment. Reports are made from it, so that none waits for a busy input.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "detector/inputs/source.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

struct InputSnapshot {
  void add(const Source& source);
  /// Adds the counters and problems.
  void report(NodeStatus& status, Time now) const;
  /// Whether a flood could pass unseen now.
  [[nodiscard]] bool is_blind(Time now) const;
  /// The declared owners of the routers that this replica counts in their place.
  [[nodiscard]] std::vector<std::uint16_t> heirs(std::uint16_t self) const;
  [[nodiscard]] bool is_overdue(Time now) const;

  Time taken;
  /// The sources were being read, so a newer one should follow soon.
  bool is_reading = false;
  /// As in Settings::input_digests().
  std::string digest;
  TrafficCounters counters;
  /// The declared routers, and their gates in the same order.
  std::shared_ptr<const Routers> routers;
  std::vector<ExporterGate::Standing> gates;
  std::map<Sender, ExporterGates::Stranger> strangers;
  /// It has one, but no router is declared or heard.
  bool has_unused_listener = false;
  /// Packets, since a time when none had been left out for a while.
  std::uint64_t left_out_lately = 0;
  /// The rest is of all sources together.
  std::vector<InputTrouble> troubles;
  std::uint64_t finished = 0;
  std::uint32_t sampling = 1;
  Duration interval{};
};

}  // namespace tallycast::detector
