// Decides which subjects are over their limits, or near them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "protocol/fast/meter/cells.hpp"
#include "protocol/fast/meter/listing.hpp"
#include "protocol/fast/meter/reception.hpp"
#include "protocol/fast/meter/resting.hpp"
#include "protocol/fast/meter/suspects.hpp"
#include "protocol/fast/rates/table.hpp"

namespace tallycast::rates {

/// A cell that turns warm is looked at again only if it passes the limit, and at the end of the round. So a flood costs
/// a few looks in a round, however many records it has.
class Judge {
 public:
  /// What a cell holds.
  struct Sight {
    Subject subject{};
    const Profile* profile = nullptr;
    /// Its end is on this node's clock.
    Cells::Peak fullest;
    const Cells* cells = nullptr;
    const Cell* cell = nullptr;
    std::int64_t page = 0;
    const LargestSample* largest_sample = nullptr;
    /// The same cell with all that thinning has left out, and the share of its fullest window. They only keep alerts.
    const Cell* upper = nullptr;
    float most = 0;
  };

  /// It is one of 2^`sector_bits`, and has its share of each bound.
  Judge(const RateMeterOptions& options, unsigned sector_bits);

  /// Forgets the evidence of subjects whose limit changes. The table must outlive its use.
  void set_table(const Table& table, const Table* old);

  /// It must outlive the judge.
  void set_map(const RegionMap& map) { map_ = &map; }
  /// The common time less this node's.
  void set_offset(Duration offset) { offset_ = offset; }
  /// The common clock has started anew.
  void forget_evidence() { inexact_.clear(); }

  /// From here on the subject's records are kept as evidence.
  Inexact& expect_evidence(Subject subject, const Profile& profile);
  /// Whether the gate must keep out all but the larger keys. That is then reported until the counts of this time,
  /// which are expected to go on `until`, no longer matter.
  bool rations_evidence(Time until);
  [[nodiscard]] bool takes_evidence() const { return !inexact_.empty(); }
  /// For each record, whether or not it is `in_cells`. True if review_evidence must be called in the next round.
  bool add_evidence(Subject subject, const Profile& profile, DatedCounts record, const Piece& piece, bool in_cells,
                    const SignalArrival& arrival);
  /// For a record that has passed its cell's bar. Returns the cell's next bar.
  CellBar look(const Sight& sight, const Suspect::Record& record, Time now);

  /// A subject may be over its limit if it is within `unseen` of it, or within what the `lossy` carry of it.
  /// Unless signals are `prompt`, one round may not fill a window.
  void begin_round(float unseen, std::vector<LossyIngress> lossy, bool prompt, Time now);
  /// For each cell that has been warm. One of the busiest subjects is listed at any rate.
  void review(const Sight& sight, bool is_busiest, Time now);
  /// Then adds what the cell has gained to RatePeak::passed.
  void count(Subject subject, const Cells& cells, const Cell& cell, std::int64_t page, Time now);
  /// As those two, for a subject with coarse counts.
  void review_evidence(Subject subject, const Profile& profile, Time now);
  void end_round();

  /// The bars, as shares of the limit.
  [[nodiscard]] float warm() const;
  [[nodiscard]] float limit() const { return std::max(floor_, 1.0F); }
  /// Of a slice with exact times. It is as Resting::keep_awake.
  [[nodiscard]] std::span<std::uint8_t> keep_awake(std::span<std::uint8_t> records, std::uint64_t first_bin) const {
    return resting_.keep_awake(records, map_->size() > 1 ? std::optional(first_bin) : std::nullopt);
  }
  [[nodiscard]] const Resting& resting() const { return resting_; }
  [[nodiscard]] Listing& listing() { return listing_; }
  /// What has risen through its limit. The caller empties it.
  [[nodiscard]] std::vector<RatePeak>& risen() { return risen_; }
  [[nodiscard]] bool remembers(Subject subject) const {
    return listing_.subjects().contains(subject) || suspects_.contains(subject) || inexact_.contains(subject);
  }
  [[nodiscard]] bool is_over(Subject subject) const;
  /// On a map: it has been over its limit for so long that the sums which showed that have gone to the other regions.
  [[nodiscard]] bool is_old_flood(Key key) const { return old_floods_.has(key); }
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

 private:
  [[nodiscard]] bool has_turn(Subject subject, std::uint64_t turns) const {
    return (rounds_ + raw(subject)) % turns == 0;
  }
  /// There are so few floods that they need not take turns.
  [[nodiscard]] bool watches_all() const { return std::max(floods_, floods_before_) <= most_watched_; }
  /// A window with more than this share of the limit may truly be over it.
  [[nodiscard]] float doubtful_share(const Sight& sight) const;
  void note_flood(Listing::Listed& listed, Time until);
  /// For a round in which nothing is known of it.
  void presume_over(Subject subject, Listing::Listed& listed, Time now);
  /// These two choose the keys that rest in a round: within one region, and on a map.
  void rest_by_rounds(Time now);
  void rest_by_dates(Time now);
  /// Notes a record's ingress and size, if it is the subject's turn. True if so.
  bool watch(Subject subject, bool was_over, const Suspect::Record& record);
  /// These two list the subject if it is busy enough. True if it is over its limit.
  bool weigh(const Sight& sight, bool is_busiest, Time now);
  bool weigh(Subject subject, const Profile& profile, Inexact& inexact, Time now);
  bool list(RatePeak peak, bool may_rest, Time now);
  /// The map is full if it has `most`.
  void make_room(auto& map, std::size_t most, Subject subject);

  std::size_t max_tracks_;
  std::size_t most_watched_;
  std::size_t crowd_;
  /// Lent keys differ between meters, so those could not agree on their turns.
  bool has_common_keys_;
  /// Nothing under this share of its limit is listed. It rises when there is no room.
  float floor_ = kRateFloor;
  /// The floor that is stated while some evidence has been kept out or dropped, and until when.
  float evidence_floor_ = 0;
  Time evidence_lacks_until_ = kLongAgo;
  float unseen_ = 0;
  std::vector<LossyIngress> lossy_;
  std::uint64_t rounds_ = 0;
  /// The subjects that have counted as over their limits in this round, and in the one before.
  std::size_t floods_ = 0;
  std::size_t floods_before_ = 0;
  /// A subject that is over its limit has its ingresses noted in one round of this many.
  std::uint64_t turns_ = 1;
  Time round_began_ = kLongAgo;
  /// When the last round that has ended began.
  Time reviewed_to_ = kLongAgo;
  const Table* table_ = nullptr;
  const RegionMap* map_ = nullptr;
  Duration offset_{};
  bool prompt_ = false;
  Listing listing_;
  Resting resting_;
  Resting old_floods_;
  absl::flat_hash_map<Subject, Suspect> suspects_;
  absl::flat_hash_map<Subject, Inexact> inexact_;
  std::vector<RatePeak> risen_;
  std::uint64_t dropped_ = 0;
};

}  // namespace tallycast::rates
