// The cells and the judging of a share of a meter's keys.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/meter/gate.hpp"
#include "protocol/fast/meter/gauges.hpp"
#include "protocol/fast/meter/intake.hpp"
#include "protocol/fast/meter/judge.hpp"
#include "protocol/fast/meter/sum_keys.hpp"
#include "protocol/fast/meter/tally.hpp"

namespace tallycast::rates {

/// Sectors share nothing that changes, so several threads can work on them at once.
class alignas(64) Sector {
 public:
  /// What the meter has found out at the start of a round.
  struct Round {
    /// These three are for Judge::begin_round.
    float unseen = 0;
    std::vector<LossyIngress> lossy;
    bool prompt = false;
    /// About the most by which signals have been late.
    Duration lateness{};
    /// No traffic that is older than this counts.
    Duration oldest{};
    /// Keys of cells, of any sector, that are listed at any rate.
    std::vector<Key> busiest;
    /// Cells may lack counts whose intervals lie across bins.
    bool is_coarse = false;
  };

  /// While it sheds, a rate may lack this share of its limit.
  static constexpr float kShedPart = 1.0F / 128;

  /// It is the `nth` of the division. The options and the room are the whole meter's.
  Sector(Division division, std::uint32_t nth, std::uint32_t keys, const RateMeterOptions& options, Cells::Room room);

  /// For a meter that shares sums with others. Call it before the rest.
  void keep_tally() { tally_ = std::make_unique<RegionTally>(division_.bits); }
  [[nodiscard]] RegionTally& tally() { return *tally_; }

  /// Call review_all() before. A key keeps its sums for as long as its window stays. The table and the keys
  /// must outlive their use.
  void set_table(const Table& table, const Table* old, const SumKeys& sum_keys);
  /// The common time less this node's.
  void set_offset(Duration offset);
  void forget_traffic();

  /// Adds its own records to their cells, and judges those that pass a bar.
  void take(const Intake& intake, Time now);
  void begin_round(const Round& round, Time now);
  /// Of the cells that were warm in the last round, it reviews up to `most`.
  void review(std::size_t most, Time now);
  void review_all(Time now);
  [[nodiscard]] std::size_t unreviewed() const { return unreviewed_.size(); }

  /// Whether a window may lack light records that were left out to spare its cells.
  [[nodiscard]] bool sheds(Time now) const { return now < shed_until_; }

  /// As RegionTally::pick.
  void pick_sums(std::size_t most, bool sweeps, Time now);

  [[nodiscard]] bool has_gauges() const { return gauges_ && !gauges_->is_idle(); }
  /// As Gauges::read.
  void read_gauges(const Gauges::Turn& turn, PresentRates& out);

  [[nodiscard]] Judge& judge() { return judge_; }

 private:
  /// What the subjects with one length of window share.
  struct Lane {
    Lane(Duration window, Cells::Room room)
        : cells(window, room), largest_sample(window + timers::too_old_after(timers::kTooOld) + timers::kRound) {}

    Cells cells;
    /// What thinning has taken from the subjects on the list. With `cells`, it makes their upper bound.
    std::optional<Cells> thinned;
    /// It keeps light keys out of the cells of a long window, once those are crowded.
    std::optional<Gate> sieve;
    LargestSample largest_sample;
    /// The bins that have had records since this round began, and in the round before.
    std::pair<std::uint64_t, std::uint64_t> bins{UINT64_MAX, 0};
    std::pair<std::uint64_t, std::uint64_t> bins_before = bins;
    /// Of the slice in hand, where keys differ in their limits.
    bool is_crowded = false;
    float weight = 1;
    Buffer records;
    std::vector<Scale> scales;
    std::vector<std::uint16_t> ingresses;
  };
  /// A cell that awaits the next review.
  struct Warm {
    /// In place of a page: the key's evidence.
    static constexpr std::int64_t kEvidence = -1;

    Key key{};
    bool is_busiest = false;
    std::int64_t page = 0;
  };
  /// One for each record of a piece.
  using Ingresses = std::span<const std::uint16_t>;

  /// Of the key of a cell. The profile is null for a key that is nobody's.
  [[nodiscard]] std::pair<Subject, const Profile*> identify(Key key) const;
  /// Appends those of a run's records that the cells lack to the batch.
  void gather(const Intake& intake, const Intake::Run& run);
  void add_batch(Piece piece, Time now);
  void route(Piece piece, Ingresses ingresses, Time now);
  /// Keeps what thinning leaves out of a record of a subject on the list.
  void keep_thinned(Lane& lane, Slice slice, DatedCounts record, Scale scale);
  /// Whether a crowded lane does without the record.
  bool shed(Lane& lane, Key key, float share, Time now);
  [[nodiscard]] bool is_crowded(const Lane& lane) const;
  void add(Lane& lane, Piece piece, std::span<const Scale> scales, Ingresses ingresses, Time now);
  void add_evidence(const Cells& cells, const Piece& piece, std::span<const Cells::Alarm> alarms, Ingresses ingresses,
                    Time now);
  void look(const Cells& cells, const Slice& slice, std::span<const Cells::Alarm> alarms, Ingresses ingresses,
            Time now);
  [[nodiscard]] Judge::Sight sight_of(Subject subject, const Profile& profile, const Cell& cell, std::int64_t page,
                                      std::int64_t first) const;
  /// Gives the key a gauge if it needs one.
  void gauge(Key key, Subject subject, const Profile& profile);
  void list_at_any_rate(Key key, bool is_coarse, Time now);

  Division division_;
  std::uint32_t nth_;
  Cells::Room room_;
  const Table* table_ = nullptr;
  const SumKeys* sum_keys_ = nullptr;
  Duration offset_{};
  /// Records that are dated alike and have yet to be added, and the ingress of each.
  Buffer batch_;
  std::vector<std::uint16_t> ingresses_;
  std::unique_ptr<RegionTally> tally_;
  /// Its records of the run in hand and its sums of the import in hand, before the tally has seen them.
  Buffer untallied_;
  std::vector<RegionalSum> sums_;
  /// In the order of Table::windows.
  std::vector<std::unique_ptr<Lane>> lanes_;
  /// Null unless some limit polices.
  std::unique_ptr<Gauges> gauges_;
  std::uint32_t keys_;
  Gate gate_;
  Trouble longest_interval_;
  Time shed_until_ = kLongAgo;
  /// Of this round and of the last.
  std::vector<Warm> warm_;
  std::vector<Warm> unreviewed_;
  Judge judge_;
};

}  // namespace tallycast::rates
