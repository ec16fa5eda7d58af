// The sequence numbers of one observation domain of IPFIX or NetFlow.
#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// NetFlow 9 numbers its datagrams, and the others their records. Some exporters count a datagram's own records too,
/// and some number their options apart. So a datagram joins the run whose numbers it continues, and only a step that
/// is too long in every such reading is a loss. A restart begins another run.
class FlowSequence {
 public:
  struct Place {
    /// Tells its run from the others that go on.
    const void* run = nullptr;
    /// No datagram with traffic has come in that run before.
    bool is_first = false;
    /// So many numbers just before its own belong to no datagram with traffic.
    std::uint32_t unused = 0;
    /// No other datagram with traffic seems to have its number.
    bool is_numbered = true;
  };

  /// For each datagram. `records` is empty if some could not be read.
  Place add(const FlowHeader& header, std::uint16_t port, std::optional<std::uint32_t> records, bool has_traffic,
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
    /// The number of the last datagram with traffic, and the last that is or may be of such a one.
    std::optional<std::uint32_t> last_traffic;
    std::uint32_t used_until = 0;
    std::uint32_t awaited = 0;
    Time awaited_until;
  };

  /// Puts the datagram's run first.
  Run& run_of(const FlowHeader& header, std::uint16_t port);

  std::list<Run> runs_;
};

}  // namespace tallycast::ingest
