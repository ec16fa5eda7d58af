// How long before its stamp a datagram's samples passed, as far as the exporter's pace so far shows it.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// A longer gap between two datagrams is a pause.
inline constexpr Duration kShortestPause = std::chrono::milliseconds(20);
inline constexpr Duration kLongestPause = std::chrono::seconds(60);
/// A batch may take this part of the pause before it to come, within limits, since a flood's proof waits as long.
inline constexpr int kPausePerBurst = 8;
inline constexpr Duration kShortestBurst = std::chrono::milliseconds(10);

/// During a gap the exporter either held its samples, or had none because the traffic went through another. Spreading
/// them over the gap would then lay them on top of that other's. So they reach back only as far as earlier ones did.
class Reach {
 public:
  struct Place {
    Time from;
    Time to;
    /// The part of the samples that passed then. The rest may be a backlog.
    double share = 1;
  };

  struct Bounds {
    /// The step of the stamps, and how long a batch may take to leave after a pause.
    Duration grain;
    Duration burst;
    /// This datagram did not rush after the last.
    bool is_paced = false;
  };

  Place place(Time sent, std::size_t samples, const Bounds& bounds);
  /// A steady stream has paused, and is now well ahead of its pace. That is a slow batch, or a lull and then a flood.
  [[nodiscard]] bool may_be_catching_up() const;

 private:
  void step(Time sent, double samples, const Bounds& bounds);

  /// The two latest stamps, the samples that have each, and how far those of the latest reach back.
  Time previous_;
  Time sent_;
  double usual_ = 0;
  double lump_ = 0;
  Duration span_ = kLongestPause;
  bool was_held_ = false;
  /// Fading sums over the time in which it sent without a pause.
  double streamed_ = 0;
  double streamed_s_ = 0;
  /// The burst after the latest pause, and how many more of its samples the pace before the pause accounts for.
  Duration pause_{};
  Time resumed_;
  double since_pause_ = 0;
  Time burst_ends_;
  int paced_steps_ = 0;
  double per_s_ = 0;
  double allowed_ = 0;
  bool overflowed_ = false;
};

/// Knows an exporter that holds its samples by its habit: it sends them in a short spell after each pause. Such a spell
/// is then one batch, however its datagrams are held up.
class Batches {
 public:
  /// For each datagram. If it is part of a batch, gives the time since which that was held.
  std::optional<Time> add(Time sent, std::size_t samples, bool is_paced);
  /// Of the latest datagram.
  [[nodiscard]] bool is_batch() const { return batches_ && sent_ <= spell_.must_end; }
  /// Its spells are as short as batches, but may as well be traffic that comes and goes.
  [[nodiscard]] bool is_in_doubt() const;
  /// Over how long the next samples may be spread. Zero unless it has the habit.
  [[nodiscard]] Duration hold(Time now) const;

 private:
  struct Spell {
    /// The last datagram before it, and its own first.
    Time held_since;
    Time began;
    /// If it goes on past this time, it is a stream.
    Time must_end;
    std::size_t samples = 0;
    unsigned paced = 0;
    unsigned rushed = 0;
  };

  void begin_spell(Time sent);
  [[nodiscard]] bool is_off_beat(Duration period) const;

  Spell spell_;
  Time sent_;
  /// Its habit, which outlasts a batch that is too slow to be waited for.
  bool batches_ = false;
  /// A rush has shown that habit. Otherwise only its beat has, which counts for nothing until this time.
  bool has_rushed_ = false;
  Time off_beat_until_;
  /// How many spells in a row have been short, and how many of those had samples enough to tell.
  unsigned short_spells_ = 0;
  unsigned telling_spells_ = 0;
  Duration period_{};
};

/// For a sender with no clock. What it sends below its steady pace may be waiting in a queue.
class Arrears {
 public:
  /// Up to this much is chance.
  static constexpr Duration kEven = std::chrono::milliseconds(250);

  struct Wait {
    /// How long some samples have waited, if the traffic went on at that pace.
    Duration by_pace{};
    /// No pace shows what it fell behind in its first seconds. Traffic that was there then may have waited this long.
    Duration since_start{};
    bool is_starting = false;
  };

  Wait add(Time arrival, std::size_t samples);

 private:
  void follow_pace(Time arrival, double samples);

  /// Its first and latest datagrams, all its samples, and a fading sum of them.
  std::optional<Time> began_;
  Time arrived_;
  double total_ = 0;
  double lately_ = 0;
  /// The samples of the present second, and of the three before it.
  std::array<double, 4> seconds_{};
  Time second_ends_;
  /// It falls behind by the first pace, and catches up by the second.
  double least_per_s_ = 0;
  double most_per_s_ = 0;
  /// When the latest samples would have come at that pace.
  Time reached_;
  bool is_even_ = true;
  Time last_even_;
  Time last_behind_;
};

}  // namespace tallycast::ingest
