// Counts each of an ingress's signals once, and measures how well they come.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/meter/general_error.hpp"
#include "protocol/fast/meter/region_map.hpp"
#include "protocol/fast/meter/regional_sums.hpp"
#include "protocol/fast/rates/trouble.hpp"
#include "protocol/fast/signal/signal.hpp"
#include "protocol/fast/signal/signal_sink.hpp"

namespace tallycast::rates {

/// A slice that may enter the rates.
struct Piece {
  Slice slice;
  /// Of its tick, on this node's clock.
  Time end;
  /// The most packets that one sample stands for.
  std::uint32_t sampling = 1;
  /// As in TickLabel.
  std::uint32_t largest_sample = 0;
  /// If its dates may be over 1 ms wrong: the most by which those of any ingress may be.
  Duration misdated{};
  /// That is the GeneralError, by which the traffic of all ingresses is thinned.
  bool is_general = false;
  /// Each record may be of many ingresses, so none is over the limit by itself.
  bool is_sum = false;
  /// These three are for a RegionTally: the slice's dates as its signal has them, the error of its clock, and its
  /// region's part of all replicas.
  Heading heading;
  std::uint32_t error_us = 0;
  float region_share = 0;
};

/// Whether what ended so long ago may enter the rates, if it has come over such a path from another region.
bool is_usable(Duration age, Duration error = {}, Duration path = {});

/// The error of sums that another keeper has dated. They then weigh too little to do harm, whatever the true one is.
inline constexpr Duration kErrorApart = std::chrono::milliseconds(100);
/// Rates allow for the loss of up to this share of the ticks. An ingress that loses more is doubted.
inline constexpr float kMostLossAllowedFor = 0.3F;

class Reception {
 public:
  /// What a round of the meter can rely on, of one region or of the world.
  struct Review {
    /// Every ingress that is not silent has been heard up to here. Empty if none is heard.
    std::optional<Time> current_to;
    /// The sum of the cuts.
    float shortfall = 0;
    SignalHealth health;
    /// The share of all ticks that were lost.
    float mean_loss = 0;
    std::vector<LossyIngress> lossy;
    /// By how much the traffic of one ingress was later to arrive than another's. The first region's speaks for all.
    Duration skew{};
    /// How many ingresses are heard, by the class of their clocks.
    std::array<std::uint16_t, kClockClasses> by_clock{};
    /// Another meter has had no room for some counts, whatever their size.
    bool is_full = false;
    /// By how much this meter takes another's sums to be misdated, beyond what that one knows.
    Duration misdated{};
    /// All that are heard are on a detour, so their sums add to those of the region's other meters.
    bool is_detour = false;
    /// As in RateCoverage.
    Duration reach{};

    [[nodiscard]] std::size_t heard() const { return std::size_t{by_clock[0]} + by_clock[1] + by_clock[2]; }
  };

  /// The cluster must outlive it. The meter is in that region.
  Reception(const Cluster& cluster, std::uint32_t variable, RegionId region = 0)
      : cluster_(&cluster), variable_(variable), map_(cluster, region) {}

  [[nodiscard]] const RegionMap& map() const { return map_; }

  /// The slices of the variable in this signal that are new and not too old, valid until the next call.
  /// `limit` is the meter's general one.
  std::span<const Piece> receive(const Signal& signal, const SignalArrival& arrival, const Rate& limit);
  /// The signal that was just received names a key otherwise than this node does.
  void note_misnamed(const SignalArrival& arrival) {
    ingresses_[arrival.publisher].doubt(&Ingress::misnamed, kBin, arrival.now);
  }
  /// The piece that another meter's sums make, with no records. Empty if they are too old.
  std::optional<Piece> receive(const SumsLabel& label, const SignalArrival& arrival, bool is_apart);
  /// By region. They cover the time since the last call. The errors are those of the clocks that other meters hear.
  std::vector<Review> review(Time now, std::span<const Duration> other_errors = {});
  /// The common clock has started anew.
  void forget_times();

 private:
  static constexpr std::size_t kTicksKept = 64;

  using Frames = std::bitset<kMostSignalFrames>;
  /// A bit for each frame of a tick whose slices have come, and for each whose head has.
  struct Tick {
    Frames frames;
    Frames heads;
    /// How many other variables' first frames have come. It is heard with this variable's, or with those of all.
    std::uint8_t others = 0;
    bool is_heard = false;
  };
  /// The cut of one tick, as far as its frames have come.
  struct Cut {
    /// How many have come, and the highest rank.
    unsigned ranks = 0;
    std::uint8_t last = 0;
    float of_first = 0;
    float of_last = 0;

    void note(std::uint8_t rank, float share);
    /// With a frame missing, only the first one's word holds.
    [[nodiscard]] float share() const { return ranks > last ? of_last : of_first; }
  };
  struct Ingress {
    std::uint32_t run = 0;
    /// Numbers of ticks: the newest, the newest that was heard, and the first that may count.
    std::uint64_t newest = 0;
    std::uint64_t newest_heard = 0;
    std::uint64_t first = 0;
    Time heard = kLongAgo;
    /// The latest end of a tick that counted: on the common clock, and on this node's.
    Time counted_to = kLongAgo;
    Time latest_end = kLongAgo;
    /// The first of those, less what a lost clock has left open to later ticks of the same run.
    Time shut_to = kLongAgo;
    /// No tick before `first` counts unless it began after this, on the common clock.
    Time earlier_from = kLongAgo;
    Duration clock_error{};
    /// When it last followed the same keeper as this node, or else was first heard.
    Time agreed = kNever;
    std::optional<std::uint16_t> keeper;
    /// Of its last traffic, up to this node's socket. A pause of the meter must not pass for skew, which ends resting.
    Duration delay{};
    /// Ticks, with the older ones counting for less.
    double expected = 0;
    double lost = 0;
    Cut cut;
    /// Of the earlier ticks since the last review.
    float worst_cut = 0;
    /// Its traffic that came late, that never came, that came too late to count, that may be misdated, that had no
    /// times, and whose key had another name.
    Trouble late;
    Trouble gap;
    Trouble unseen;
    Trouble misdated;
    Trouble untimed;
    Trouble misnamed;
    /// As Signal::kLapsed.
    Trouble lapsed;
    LongestInterval interval;
    /// By number, modulo their count.
    std::array<Tick, kTicksKept> ticks{};
    /// The last time from which any amount of its traffic may be missing.
    Time doubted_to = kLongAgo;
    bool is_on_detour = false;

    /// The one way to give up some of its traffic. The trouble only explains that.
    void doubt(Trouble Ingress::* why, Duration size, Time now) {
      (this->*why).note(size, now);
      doubted_to = now;
    }
  };

  /// For a tick of another run, or a newer one of this. False if it must not count.
  static bool advance(Ingress& ingress, const Signal& signal, const SignalArrival& arrival);
  static void note_dating(Ingress& ingress, const Signal& signal, Time now);
  static void add_troubles(const Ingress& ingress, std::uint16_t index, SignalHealth& health, Time now);
  void hear(Ingress& ingress, std::uint64_t number, Time now);
  void take(Ingress& ingress, Frames Tick::* seen, const TickLabel& label, std::span<const Slice> slices,
            const SignalArrival& arrival);
  /// The longest that its traffic may have been on the way from another region.
  [[nodiscard]] Duration path_of(std::uint16_t ingress) const {
    return map_.home_of(ingress) != map_.own() ? map_.reach() : Duration{};
  }
  void review_loss(std::span<Review> reviews, Time now);
  /// The share of a flood that a recent burst of loss may have hidden, if the rest of it is just at its limit.
  double review_burst(Time now);
  /// If the ingress follows another keeper than this node, the step that any node has lately made between two.
  Duration keepers_apart(Ingress& ingress, const Signal& signal, const SignalArrival& arrival);
  void note_clock(Ingress& ingress, const Signal& signal, const SignalArrival& arrival);
  /// Gives the piece its Piece::misdated, or widens its interval by it. Returns that, if it is not harmless.
  Duration allow_for_clock(Piece& piece, Duration error);
  /// Gives the pieces what a RegionTally needs.
  void note_region(const Signal& signal, const SignalArrival& arrival);
  /// The first `repeated` pieces are heads of earlier ticks.
  void note_delay(Ingress& ingress, const Signal& signal, const SignalArrival& arrival, std::size_t repeated) const;

  const Cluster* cluster_;
  std::uint32_t variable_;
  RegionMap map_;
  std::vector<Ingress> ingresses_;
  std::vector<Piece> pieces_;
  /// Of all ingresses, since the last review.
  struct Losses {
    double expected = 0;
    double lost = 0;
    /// What the heads of the lost ticks had no room for: as much, for any one key, as its limit allows in this time.
    Duration beyond_heads{};
  };
  Losses recent_;
  /// At the last review.
  double mean_loss_ = 0;
  Duration last_burst_{};
  Trouble burst_;
  std::optional<Time> began_;
  std::optional<Time> reviewed_;
  /// Of any ingress, at the last review or since.
  Duration worst_clock_error_{};
  /// Of those that were heard at the last review.
  std::vector<Duration> clock_errors_;
  GeneralError general_error_;
  /// This node's, at the last signal.
  CommonTime own_time_;
  Duration step_between_keepers_{};
  Time step_known_until_ = kLongAgo;
  /// The keeper that the last step led to, and one that has followed it with no step. That step is not between them.
  std::array<std::uint16_t, 2> level_keepers_{};
};

}  // namespace tallycast::rates
