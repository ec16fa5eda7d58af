// The half of a replica that tells the meters of its heavy entries.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "protocol/fast/link.hpp"
#include "protocol/fast/tick_counts.hpp"

namespace tallycast {

/// A signal leaves at every tick, whatever the state of saving. It is never acknowledged, resent or repaired, and never
/// enters a total: the same counts go to a Publisher too.
class Signaller {
 public:
  /// The FastLane may run on another thread, so it is reached through these.
  struct Host {
    std::function<Ways()> ways;
    /// Called when a signal is whole, so that it need not wait for the rest of the turn.
    std::function<void()> flush = [] {};
  };

  /// The context must be of the fast_view(), and must outlive it.
  Signaller(Context& context, Host host, Time now);

  /// Only for counts that the replica has accepted, and for each once.
  void add(std::uint32_t variable, std::span<const Entry> entries);
  void set_limits(std::uint32_t variable, KeyLimits limits);
  void note_sampled(std::uint32_t variable, std::uint32_t packets);
  /// Most of a tick's counts are added between these two calls.
  void begin_tick(Time now);
  /// The traffic in it passed before `end`.
  void end_tick(Time end, Time now);

 private:
  struct Head {
    TickLabel tick;
    Buffer block;
  };
  struct Variable {
    TickCounts counts;
    std::uint32_t sampling = 1;
    /// Of the last few ticks, oldest first.
    std::deque<Head> heads;
  };
  /// An entry's weight, and its position among those gathered.
  struct Ranked {
    float weight = 0;
    std::uint32_t position = 0;
  };

  /// Appends the frames of one variable.
  void encode(Variable& variable, Signal signal, std::size_t most_frames);
  /// Fills `ranked_` with the entries that are worth sending, and returns the weight of the largest of the others.
  float choose(std::span<const Entry> entries, const KeyLimits& limits);
  /// Encodes the largest of `ranked`, up to `most` and as many as fit, and takes them off its front. The largest of the
  /// rest is then first.
  void encode_largest(std::span<const Entry> entries, std::span<Ranked>& ranked, std::size_t most, std::size_t room,
                      Buffer& block);
  void append(const Signal& signal);

  Context* context_;
  Host host_;
  std::uint32_t run_;
  std::vector<Variable> variables_;
  std::uint64_t ticks_ = 0;
  Time span_begin_;
  /// The weight of this replica's even share of a limit in the present tick.
  float share_ = 0;
  /// No meter will take the present tick's entries, so the time is saved.
  bool too_long_ = false;
  Time sent_ = kLongAgo;

  /// Scratch space.
  std::vector<Ranked> ranked_;
  std::vector<Entry> by_key_;
  KeySorter sorter_;
  Buffer block_;
  std::vector<Buffer> frames_;
};

}  // namespace tallycast
