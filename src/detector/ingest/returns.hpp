// A return is the adding of a prefix that was retired. It takes no spare key, so no claim shows that it has happened.
#pragma once

#include "detector/ingest/claim_records.hpp"

namespace tallycast::ingest {

std::size_t count_returns(const PrefixTable& table);
/// Whether the cluster has no room to record another return, so that a later change file than this may have one.
bool may_lack_returns(const PrefixTable& table);

/// Marks each return in the records of "key-claims", from the last record backwards, as a bid that is for no prefix.
/// Bids bind nobody, and any number of nodes may make the same mark.
class Returns {
 public:
  Returns(const Replica& replica, const ClaimPlaces& places) : replica_(&replica), places_(&places) {}

  /// For a table with no origins. False if the cluster does not answer within `limit`.
  [[nodiscard]] bool record(const PrefixTable& table, Duration limit);
  /// Throws Error if a retired prefix has a total, unless the records show that `table` lacks no return. It does
  /// not judge a table that may_lack_returns(), whose retired totals the caller must keep.
  void require_all(const PrefixTable& table, Duration limit) const;

 private:
  [[nodiscard]] Key record_of(std::size_t nth_return) const;
  [[nodiscard]] bool is_marked(const PrefixTable& table, std::size_t nth_return, const Counts& record) const;

  const Replica* replica_;
  const ClaimPlaces* places_;
  std::size_t recorded_ = 0;
};

}  // namespace tallycast::ingest
