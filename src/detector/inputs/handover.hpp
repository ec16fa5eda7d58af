// Dividing a router's datagrams between its old owner and its new one.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "detector/inputs/streams.hpp"

namespace tallycast::detector {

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

/// The new owner counts only what is shown to follow the cut. A stream here is the old owner's stream whose very end it
/// has brought. Any other must follow every end that may be its own. It has no I/O and no clock.
class Handover {
 public:
  /// `kept` is what the new owner has kept so far, oldest first, and `before` the last that it heard before those.
  /// `same_datagrams` is as the router is declared.
  Handover(const OwnerCut& cut, bool same_datagrams, const Ends& before, std::span<const Arrived> kept, Time now);

  /// For each datagram in the order of arrival, beginning with the kept ones.
  Fate judge(const Arrived& datagram);
  /// Whatever arrives then follows the cut.
  [[nodiscard]] bool is_over(Time time) const { return time > over_; }
  /// Until it has counted a datagram, adds the ends that have not come, since they hold for a further owner too.
  void add_awaited(Ends& ends) const;

 private:
  struct End {
    Arrived last;
    /// When that datagram came here too, which shows that the two replicas get the same numbers.
    std::optional<Time> came;
    /// It has been judged.
    bool is_reached = false;
    /// Several datagrams look like it.
    bool is_ambiguous = false;
  };
  struct Stream {
    const End* end = nullptr;
    Time end_came;
    bool is_past_end = false;
    std::optional<DatagramMark> first;
  };
  struct Socket {
    DatagramMark first;
    /// When the first came that follows the cut. Soon after, a lower number is a restart.
    std::optional<Time> passed;
  };

  Fate fate_of(const Arrived& datagram);
  std::span<End> ends_of(std::uint64_t part);
  /// Those that may be its own: its socket's, or else all of its part.
  std::span<End> ends_for(const Arrived& datagram);
  End* end_like(const Arrived& datagram);
  void meet(End& end, const Arrived& datagram);
  [[nodiscard]] Fate judge_without_end(Time time) const;
  Fate judge_by_numbers(const Arrived& datagram, const Stream& stream);
  [[nodiscard]] Fate judge_by_all(const Arrived& datagram, std::span<const End> ends, const DatagramMark& first) const;
  /// By an end that another stream has brought.
  static Fate judge_by_arrival(const Arrived& datagram, const Arrived& end, Time came, bool is_reached);
  /// By one that has not come. `is_next` says that its stream's first number here follows one of the ends.
  [[nodiscard]] Fate judge_by_time(const Arrived& datagram, const Arrived& end, const DatagramMark& first,
                                   bool is_next) const;

  Time since_;
  bool same_datagrams_;
  Time over_;
  Time last_there_;
  /// The router stopped sending to the old owner before it began to send here.
  bool has_turned_ = false;
  /// One socket has brought another's end, so a stream may hold what the old owner counted from another.
  bool has_ways_ = false;
  bool has_counted_ = false;
  /// By part and socket.
  std::vector<End> ends_;
  std::map<std::uint32_t, Stream> streams_;
  /// By part and socket.
  std::map<std::pair<std::uint64_t, std::uint32_t>, Socket> sockets_;
};

}  // namespace tallycast::detector
