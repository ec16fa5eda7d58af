// Tells apart the sequences of datagrams that one router sends. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "detector/inputs/datagram_mark.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Where only their times can tell, one moment's datagrams reach two replicas within this time, by their clocks.
inline constexpr Duration kPathsDiffer = std::chrono::seconds(2);
/// Datagrams with the same numbers may be this much later at the new owner.
inline constexpr std::chrono::milliseconds kLongestLag = std::chrono::seconds(30);
/// A datagram with a lower number that comes later than this belongs to a restart.
inline constexpr Duration kOvertakingLasts = kPathsDiffer / 2;

struct Arrived {
  DatagramMark mark;
  Time time;
  /// Stands for the address and port that sent it. A router may or may not use the same for another replica.
  std::uint32_t socket = 0;
  /// As Streams has numbered it. It means nothing to another replica.
  std::uint32_t stream = 0;
  friend bool operator==(const Arrived&, const Arrived&) = default;
};

/// Whether the first has a lower number, and no later clock.
bool precedes(const DatagramMark& first, const DatagramMark& second);

/// The last datagram of each stream.
using Ends = std::vector<Arrived>;

/// A *stream* is what one process numbers together, from its start to its end. Several probes may share a sub-agent or
/// domain, and even a relay's socket, and one may take a new port for each datagram. So a datagram joins the stream
/// whose numbers it continues: loosely if it came from that stream's socket, and otherwise closely.
class Streams {
 public:
  static constexpr std::size_t kMost = 4096;
  static constexpr std::size_t kMostInPart = 256;

  /// Sets the datagram's stream. True if it has been overtaken.
  bool add(Arrived& datagram);
  [[nodiscard]] Ends ends() const;
  [[nodiscard]] std::size_t size() const { return size_; }
  /// When the last datagram came whose stream had to give way to another.
  [[nodiscard]] Time forgotten() const { return forgotten_; }

 private:
  /// In each, the one that was heard last comes first. None is empty.
  using Parts = std::map<std::uint64_t, Ends>;

  void forget_oldest(Parts::iterator part);

  Parts parts_;
  std::size_t size_ = 0;
  std::uint32_t born_ = 0;
  Time forgotten_;
};

}  // namespace tallycast::detector
