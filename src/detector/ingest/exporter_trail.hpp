// An exporter's latest datagrams, by which its next owner goes on from where the last one stopped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// An owner that no longer hears an exporter has released it by then.
inline constexpr Duration kHandoverLasts = std::chrono::seconds(10);

/// A datagram's place among those of its sub-agent.
struct DatagramMark {
  std::uint32_t sub_agent = 0;
  std::uint32_t sequence = 0;
  std::uint32_t uptime_ms = 0;
  /// As SflowArrival's.
  std::uint64_t hash = 0;
  friend bool operator==(const DatagramMark&, const DatagramMark&) = default;
};

/// The last datagram of each run that an owner has counted.
using Cut = std::vector<DatagramMark>;
using KeyCounts = absl::flat_hash_map<Key, Counts>;

/// Gives the counts other keys, or none to drop them.
void move_keys(KeyCounts& counts, const std::function<std::optional<Key>(Key)>& move);

/// True if the datagram is at the cut, or so shortly before it that it may only have come by a slower way.
[[nodiscard]] bool is_behind(const DatagramMark& datagram, const Cut& cut);

class ExporterTrail {
 public:
  /// For each datagram. `run` tells its run from others.
  void hear(const void* run, const DatagramMark& mark, Time arrival);
  /// For each sample of that datagram that has not been counted here.
  void keep(Key key, Counts counts);
  void move_keys(const std::function<std::optional<Key>(Key)>& move);
  void forget_counts() { kept_.clear(); }

  /// After all that has been heard.
  [[nodiscard]] Cut cut() const;
  /// Adds what was kept of the datagrams that follow `cut` and arrived before `end`. A sub-agent's follow it only if
  /// the very same datagram came here, since an exporter may sample and pack in another way for each collector.
  void add_counts_after(const Cut& cut, Time end, KeyCounts& sum) const;

 private:
  struct Heard {
    DatagramMark mark;
    Time arrival;
  };
  struct Kept {
    Heard datagram;
    KeyCounts counts;
  };

  std::map<const void*, Heard> last_of_runs_;
  Time swept_;
  std::deque<Kept> kept_;
};

}  // namespace tallycast::ingest
