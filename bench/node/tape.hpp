// One replica's traffic, drawn ahead of time at 8 bytes an entry.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bench/node/memory_file.hpp"
#include "bench/workload/floods.hpp"
#include "bench/workload/traffic.hpp"

namespace tallycast::bench {

inline constexpr std::size_t kTapeEntryBytes = 8;

/// Writes the replica's ticks, and those of `attacks` that enter by it.
void record_tape(MemoryFile& file, Traffic& traffic, std::span<const Attack> attacks, std::uint16_t replica,
                 std::uint32_t ticks);

/// Reads a tick at a time instead of mapping the file, which keeps the tape out of the replica's memory figure.
class Tape {
 public:
  Tape(const std::string& path, std::uint32_t ticks);

  /// A queue that holds any two ticks, or sixteen small ones.
  [[nodiscard]] std::size_t adder_queue() const;
  /// Each appends to `entries`.
  void read_tick(std::uint32_t tick, std::vector<Entry>& entries);
  /// Calls come in order of time.
  void read_floods(Duration from, Duration to, std::vector<Entry>& entries);

 private:
  MemoryFile file_;
  std::vector<std::uint64_t> offsets_;
  std::vector<Attack> attacks_;
  std::size_t first_running_ = 0;
  std::vector<std::uint64_t> words_;
};

}  // namespace tallycast::bench
