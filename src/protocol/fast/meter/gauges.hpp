// Reads the present rates of the subjects that are policed.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "protocol/fast/meter/cells.hpp"
#include "protocol/fast/meter/reception.hpp"

namespace tallycast::rates {

/// A rise says only that a limit has been passed, and a list gives the peak of 200 ms. Policing needs the rate of the
/// last few bins. So the traffic under a limit that polices is also kept bin by bin, and a subject that is over such a
/// limit gets a gauge, which is read after every bin.
class Gauges {
 public:
  /// Which bins are read.
  struct Turn {
    /// They end before this one, since nearly all signals up to there have come.
    std::int64_t end_bin = 0;
    /// The other regions' sums are so many bins later.
    std::int64_t far_bins = 0;
  };
  struct Gauged {
    Subject subject{};
    /// Null unless its limit polices.
    const RateLimit* limit = nullptr;
    /// By the judge, who has the proof.
    bool is_over = false;
  };

  /// It is one of 2^`room.skipped_bits`, and has its share of each bound.
  explicit Gauges(Cells::Room room);

  /// Takes the records of the keys for which `is_policed`.
  void add(const Piece& piece, absl::FunctionRef<bool(Key)> is_policed);
  /// As in Cells.
  void forget_before(Time useful) { bins_.forget_before(useful, useful); }

  /// Gives the key a gauge, if it has none and there is room.
  void open(Key key);
  [[nodiscard]] bool is_idle() const { return keys_.empty(); }
  /// Appends the readings that are due, and states how far it is behind with the others.
  void read(const Turn& turn, absl::FunctionRef<Gauged(Key)> find, PresentRates& out);

 private:
  struct Gauge {
    Key key{};
    /// The last that was reported, in multiples of the limit and at least 1.
    double times = 1;
    /// That was a change.
    bool is_unconfirmed = false;
    /// These three are bins. A new gauge has none.
    std::int64_t last_read = 0;
    std::int64_t due = 0;
    std::int64_t last_over = 0;
  };

  /// Some of a key's counts have come so many bins after their own were read. That is expected until `until`.
  struct Lateness {
    std::int64_t bins = 0;
    std::int64_t until = 0;
    /// When `bins` was last set.
    std::int64_t since = 0;

    void note(std::int64_t late, std::int64_t now);
  };
  /// A rate, of so many bins before a turn's end.
  struct Measure {
    Rate rate;
    std::int64_t bins = 0;
  };

  /// Reads the first gauge of the queue, and puts it at the end of one unless it is closed.
  void read_next(std::deque<Gauge>& queue, const Turn& turn, absl::FunctionRef<Gauged(Key)> find, PresentRates& out);
  /// Adds `records_`, evenly over the slice's interval.
  void spread(const Slice& slice);
  [[nodiscard]] Measure measure(Key key, const Gauged& gauged, const Turn& turn) const;
  /// Calls `take` with the position and the traffic of each of so many bins before `end`.
  void each_bin(Key key, std::int64_t end, std::int64_t bins, const auto& take) const;
  /// The mean of so many bins before `end`.
  [[nodiscard]] Rate mean(Key key, std::int64_t end, std::int64_t bins) const;
  /// Zero unless it is over the limit.
  [[nodiscard]] Measure present(Key key, const RateLimit& limit, std::int64_t end) const;
  /// The mean of the last two periods of a flood that comes in pulses. Otherwise zero.
  [[nodiscard]] Measure of_pulses(Key key, const RateLimit& limit, std::int64_t end) const;

  unsigned sector_bits_;
  Cells bins_;
  Buffer records_;
  Buffer parts_;
  /// Of the last turn.
  std::int64_t end_bin_ = 0;
  /// Whether a rate has fallen in that turn, and in the one before.
  bool has_fallen_ = false;
  bool is_after_fall_ = false;
  /// The next to be read comes first. Those that have had a large flood do not wait behind the others.
  std::deque<Gauge> large_;
  std::deque<Gauge> others_;
  absl::flat_hash_map<Key, Lateness> keys_;
};

}  // namespace tallycast::rates
