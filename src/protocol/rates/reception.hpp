// Places each ingress's signals in time, counts each once, and measures how well they come.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/signal_sink.hpp"
#include "protocol/rates/piece.hpp"
#include "protocol/rates/trouble.hpp"

namespace tallycast::rates {

/// A rate must count traffic when it passed, and not when its signal came. Otherwise a delay would look like a flood.
class Reception {
 public:
  struct Block {
    Piece piece;
    Bytes entries;
  };
  /// What a round of the meter can rely on.
  struct Review {
    /// Every ingress that is not silent has been heard up to here. Empty if none is heard.
    std::optional<Time> current_to;
    /// The sum of the cuts.
    float shortfall = 0;
    SignalHealth health;
  };

  /// The cluster must outlive it.
  Reception(const Cluster& cluster, std::uint32_t variable) : cluster_(&cluster), variable_(variable) {}

  /// The blocks of the variable in this signal that are new and not too old, valid until the next call.
  /// `limit` is the meter's general one.
  std::span<const Block> receive(const Signal& signal, const SignalArrival& arrival, const Rate& limit);
  /// Covers the time since the last call.
  Review review(Time now);

 private:
  static constexpr std::size_t kTicksKept = 32;

  struct Tick {
    std::uint32_t run = 0;
    std::uint32_t number = 0;
    /// As in Piece.
    Time begin;
    Time end;
    /// A bit for each frame whose block has come, and for each whose head has.
    std::uint64_t blocks = 0;
    std::uint64_t heads = 0;
  };
  /// The cut of one tick, as far as its frames have come.
  struct Cut {
    std::uint64_t ranks = 0;
    float of_first = 0;
    float of_last = 0;

    void note(std::uint8_t rank, float share);
    /// With a frame missing, only the first one's word holds.
    [[nodiscard]] float share() const { return (ranks & (ranks + 1)) == 0 ? of_last : of_first; }
  };
  struct Ingress {
    std::uint32_t run = 0;
    std::uint64_t newest = 0;
    /// This node's time less the publisher's.
    Duration offset{};
    Time heard = kLongAgo;
    /// The latest end of any tick, and of any that has left `ticks`.
    Time latest_end = kLongAgo;
    Time forgotten_end = kLongAgo;
    Cut cut;
    /// Of the earlier ticks since the last review.
    float worst_cut = 0;
    /// Its ticks with traffic that came late, that were long, and that came too late to count.
    Trouble late;
    Trouble stretched;
    Trouble unseen;
    /// The time in ticks that thin a flood, with the older ones counting for less.
    Duration thinned{};
    /// When a tick last came that was itself held up.
    Time stalled_at = kLongAgo;
    std::size_t count = 0;
    /// In the order of their arrival.
    std::array<Tick, kTicksKept> ticks{};
  };

  /// For a tick that is newer than all of its run's. Returns how many have been skipped.
  std::uint64_t advance(Ingress& ingress, const Signal& signal, const SignalArrival& arrival);
  static Tick* find(Ingress& ingress, const TickLabel& label);
  static Tick& place(Ingress& ingress, const TickLabel& label);
  void take(Tick& tick, std::uint64_t Tick::* seen, const TickLabel& label, Bytes block, const SignalArrival& arrival);
  /// Whether at least as many ingresses are being heard as have stalled lately.
  [[nodiscard]] bool most_run_on(Time now) const;
  void note_delay(Ingress& ingress, const TickLabel& label, std::uint64_t skipped, Time now);

  const Cluster* cluster_;
  std::uint32_t variable_;
  std::vector<Ingress> ingresses_;
  std::vector<Block> blocks_;
  std::optional<Time> began_;
  /// Ticks, with the older ones counting for less.
  double expected_ = 0;
  double lost_ = 0;
};

}  // namespace tallycast::rates
