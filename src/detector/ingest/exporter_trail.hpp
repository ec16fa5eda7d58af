// Which of an exporter's datagrams are this replica's to count, when the exporter changes its owner.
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

/// The highest datagram of each run that an owner has heard. Those up to it are that owner's, and those after it the
/// next owner's.
using Cut = std::vector<DatagramMark>;
using KeyCounts = absl::flat_hash_map<Key, Counts>;

/// Gives the counts other keys, or none to drop them.
void move_keys(KeyCounts& counts, const std::function<std::optional<Key>(Key)>& move);

/// A mark cuts a run by its numbers only if the very same datagram came here, since an exporter may restart, or sample
/// and pack in another way for each collector. Until then it bars whatever its owner may have counted.
class ExporterTrail {
 public:
  enum class Side : std::uint8_t {
    kBeforeInherited,
    /// It has been overtaken by a cut that this replica made.
    kBeforeOwn,
    kAfter,
  };

  /// For each datagram. `identity` tells its run from the others that go on.
  Side hear(const void* identity, bool is_new, const DatagramMark& mark, Time arrival);
  /// For each sample of that datagram that has not been counted here.
  void keep(Key key, Counts counts);
  void move_keys(const std::function<std::optional<Key>(Key)>& move);
  void forget_counts() { kept_.clear(); }

  /// Ends this replica's part after all that has been heard.
  Cut cut(Time now);
  /// Begins its part after `cut`.
  void inherit(const Cut& cut, Time now);
  /// Adds what was kept of that part before `end` to `sum`. `was_owner` if all that came under this replica's name.
  void add_kept(bool was_owner, Time end, KeyCounts& sum);
  /// When the last of the cut's own datagrams came here.
  [[nodiscard]] std::optional<Time> met_at() const { return met_at_; }
  /// The runs of the inherited marks that have not come here are known to have ended.
  void forget_unmet();
  /// When it last left out samples that their owner may lack: the cut's own datagrams are missing, or overtook them.
  [[nodiscard]] std::optional<Time> left_out() const { return left_out_; }

 private:
  struct Heard {
    DatagramMark mark;
    Time arrival;
    std::uint64_t run = 0;
    /// The run was heard from about its first number, so it is no other run's straggler.
    bool is_whole = false;
  };
  struct Run {
    Heard highest;
    /// The number at which this replica has cut it.
    std::optional<std::uint32_t> end;
  };
  struct Kept {
    Heard datagram;
    KeyCounts counts;
  };
  struct Inherited {
    DatagramMark mark;
    /// The one that has brought the same datagram here.
    std::optional<std::uint64_t> run;
  };

  void meet(const Heard& datagram);
  [[nodiscard]] bool has_met_all() const;
  [[nodiscard]] bool has_mark(const Heard& datagram) const;
  [[nodiscard]] bool is_before(const Heard& datagram) const;

  std::map<const void*, Run> runs_;
  std::uint64_t last_run_ = 0;
  Time swept_;
  std::deque<Kept> kept_;
  std::vector<Inherited> inherited_;
  Time inherited_at_;
  std::optional<Time> met_at_;
  Time cut_at_;
  std::optional<Time> left_out_;
};

}  // namespace tallycast::ingest
