// The meter's list of busy subjects, and how far back it is complete.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/fast/rates/amount.hpp"
#include "protocol/machine/machine.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// What weakened the meter over some time, at its worst.
struct Strain {
  /// It is higher than usual while there is no room.
  float floor = kRateFloor;
  float shortfall = 0;
  std::uint32_t sampling = 1;
  std::uint32_t largest_sample = 0;

  void include(const Strain& other);
};

/// A subject stays on several lists after it was last busy, so that a replica which misses some still gets a proof
/// with no gap in it.
class Listing {
 public:
  struct Listed {
    /// It counts as over its limit until a round that began after this has ended. Every look needs it, so it is first.
    Time over_until = kLongAgo;
    std::uint64_t last_list = 0;
    /// The judge's first and last rounds in which it counted as over its limit.
    std::uint64_t first_flood_round = 0;
    std::uint64_t flood_round = UINT64_MAX;
    /// Its highest share of the limit since the last list, and since it was first listed.
    float share = 0;
    float level = 0;
    /// Its level when a list last gave it in full, and the list from which its next turn is due.
    float told = 0;
    std::uint64_t turn = 0;
    /// A window after it was last busy. Until then that traffic is in the latest window.
    Time kept_until = kLongAgo;
    /// On a map: when a window was last found over a limit under which it may rest.
    Time measured_over = kLongAgo;
    RatePeak peak;
    /// The ingresses that it was last seen to come through.
    std::vector<IngressShare> carriers;
    /// The traffic that RatePeak::ingresses describes, as a share of the limit.
    float described = 0;
    /// By the number of a page, modulo their count: that number, and how much of its cell is in RatePeak::passed.
    /// They span the longest paths between regions.
    std::array<std::pair<std::int64_t, Amount>, 10> counted{};
  };

  /// Every replica reads every list of every meter, so one with more subjects than this is rarer, and in part brief.
  static constexpr std::size_t kLongList = 1024;

  /// Touches the memory for this many subjects now.
  explicit Listing(std::size_t reserved);

  [[nodiscard]] absl::flat_hash_map<Subject, Listed>& subjects() { return listed_; }
  [[nodiscard]] const absl::flat_hash_map<Subject, Listed>& subjects() const { return listed_; }
  Listed& at(Subject subject) { return listed_[subject]; }
  /// A rate that rests on fewer than `min_samples` entries is not mixed with one that has enough.
  void add(Listed& listed, const RatePeak& peak, unsigned min_samples = 0) const;
  /// For more of its traffic, which is this share of the limit.
  static void add_ingresses(Listed& listed, const std::vector<IngressShare>& ingresses, float share);
  void note(const Strain& strain) { spans_[lists_ % kListsKept].strain.include(strain); }
  /// Signals may have gone unseen, so no list is complete before this.
  void restart(Time complete_from) { complete_from_ = std::max(complete_from_, complete_from); }

  /// Fills in the report's peaks and coverage from all sectors, and starts the next list. All warm cells were reviewed
  /// at `made` or later. If they may `take_turns`, most keys of a long list are brief.
  static void close(std::span<Listing* const> sectors, Time made, bool take_turns, RateReport& report);

 private:
  static constexpr std::size_t kListsKept = 5;

  /// The time between two lists.
  struct Span {
    Time begin = kLongAgo;
    Strain strain;
  };

  using Entries = std::vector<std::pair<Subject, Listed*>>;

  /// Gives the new, and the largest of those that have grown, their turn in the list with this number.
  static void put_news_first(const Entries& all, std::uint64_t list);
  /// Narrows the coverage to what holds for this one too, and starts the next span.
  void end_span(RateCoverage& coverage);

  absl::flat_hash_map<Subject, Listed> listed_;
  std::array<Span, kListsKept> spans_{};
  std::uint64_t lists_ = 0;
  Time complete_from_ = kLongAgo;
};

}  // namespace tallycast::rates
