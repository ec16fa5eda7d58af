// The sequence numbers of one observation domain of IPFIX or NetFlow.
#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// NetFlow 9 numbers its datagrams, and the others their records. Some exporters count a datagram's own records too,
/// some count templates as records, and some number their options apart. So a datagram joins the run whose numbers it
/// continues, and only a step that is too long in every such reading is a loss. A restart begins another run.
class FlowSequence {
 public:
  /// For each datagram. `records` is empty if some could not be read.
  void add(const FlowHeader& header, std::uint16_t port, std::optional<std::uint32_t> records, std::uint32_t templates,
           Time now);
  /// How many of the numbers that were skipped have become overdue.
  std::uint64_t take_missed(Time now);

 private:
  struct Run {
    std::uint16_t port = 0;
    /// Of the highest datagram. Its size is how many numbers it takes.
    std::uint32_t number = 0;
    std::int64_t unix_ms = 0;
    std::optional<std::uint32_t> size;
    std::uint32_t templates = 0;
    std::uint32_t awaited = 0;
    Time awaited_until;
  };

  /// Puts the datagram's run first.
  Run& run_of(const FlowHeader& header, std::uint16_t port);

  std::list<Run> runs_;
};

}  // namespace tallycast::detector
