// Dividing a router's datagrams between its old owner and its new one.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "detector/inputs/datagram_mark.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Where only their times can tell, one moment's datagrams reach two replicas within this time, by their clocks.
inline constexpr Duration kPathsDiffer = std::chrono::seconds(2);

/// Datagrams with the same numbers may be this much later at the new owner.
inline constexpr std::chrono::milliseconds kLongestLag = std::chrono::seconds(30);

struct Arrived {
  DatagramMark mark;
  Time time;
  friend bool operator==(const Arrived&, const Arrived&) = default;
};

/// Whether the first has a lower number, and no later clock.
bool precedes(const DatagramMark& first, const DatagramMark& second);

/// The last datagram of each stream.
using Ends = std::map<std::uint64_t, Arrived>;

/// Where an owner stopped counting.
struct OwnerCut {
  /// It cannot say what was counted before this time, by its own path from the router.
  Time since;
  Time made;
  Ends ends;
  friend bool operator==(const OwnerCut&, const OwnerCut&) = default;
};

enum class Fate : std::uint8_t {
  kCounted,
  /// Another replica was the owner.
  kOthers,
  /// Another replica may or may not have counted it. It is reported.
  kLeftOut,
};

/// The new owner counts only what is shown to follow the cut. It has no I/O and no clock.
class Handover {
 public:
  /// `kept` is what the new owner has kept so far, oldest first, and `before` the last that it heard before those.
  /// `same_datagrams` is as the router is declared.
  Handover(OwnerCut cut, bool same_datagrams, const Ends& before, std::span<const Arrived> kept, Time now);

  /// For each datagram in the order of arrival, beginning with the kept ones.
  Fate judge(const Arrived& datagram);
  /// Whatever arrives then follows the cut.
  [[nodiscard]] bool is_over(Time time) const { return time > over_; }

 private:
  struct Stream {
    std::optional<DatagramMark> first;
    /// When the old owner's last datagram came here too, which shows that the two get the same numbers.
    std::optional<Time> end_came;
    bool is_past_end = false;
    /// When the first came that follows the cut.
    std::optional<Time> passed;
    /// Several datagrams look like that one.
    bool is_ambiguous = false;
  };

  [[nodiscard]] Fate judge_by_time(const Arrived& datagram, const Arrived& end, const Stream& stream) const;

  OwnerCut cut_;
  bool same_datagrams_;
  Time over_;
  /// The router stopped sending to the old owner before it began to send here.
  bool has_turned_ = false;
  std::map<std::uint64_t, Stream> streams_;
};

}  // namespace tallycast::detector
