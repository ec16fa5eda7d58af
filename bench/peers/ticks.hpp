// A tick as a broker's message, made with Tallycast's own sorting and coding.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/workload/scenario.hpp"
#include "protocol/fast/ingress/gatherer.hpp"
#include "protocol/wire/bytes.hpp"

namespace tallycast::peers {

/// The subject of the summers' messages: a number for the sender, and then the keys that it flags, 4 bytes each.
inline constexpr std::string_view kFlagsSubject = "f";

/// A message is this, and then blocks of entries, each after a byte that says whether to meter it, and its length.
struct TickHeader {
  std::uint16_t publisher = 0;
  /// From 1. Zero is a greeting, which has no blocks.
  std::uint32_t number = 0;
  /// From the start of the run: when its traffic passed, and when the oldest tick in it was due.
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = 0;
  std::int64_t due_ns = 0;

  static void fields(auto& io, auto& self) { io(self.publisher, self.number, self.begin_ns, self.end_ns, self.due_ns); }
};

class TickCoder {
 public:
  void add(Key key, Counts counts) { gatherer_.add({key, counts}); }
  /// Ends the tick. Its entries have one for each key, in key order, and are valid until the next add().
  std::span<const Entry> take() { return gatherer_.take(); }
  /// The message for some of those entries, in which those of over `level` bytes are to be metered. Valid until the
  /// next call.
  Bytes encode(const TickHeader& header, std::span<const Entry> entries, std::uint64_t level);

 private:
  void append(std::span<const Entry> entries, bool metered);

  Gatherer gatherer_;
  std::vector<Entry> heavy_;
  std::vector<Entry> light_;
  Buffer block_;
  Buffer message_;
};

}  // namespace tallycast::peers
