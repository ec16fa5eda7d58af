// Fetching lost updates from the nodes that hold them, and deciding when an accepted loss takes effect.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "protocol/exact/ledger/streams.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {

/// Accepting a loss gives up only what no running node offers. So it takes effect once all three witnesses have been
/// heard, round after round, with nothing to fetch. A fetch that breaks off withdraws it. Time counts in rounds of
/// asking, so a witness that stalls only delays it.
class LastChance {
 public:
  /// That node runs, and holds all totals of this history.
  void on_holder(NodeId node);
  /// It has that stream up to there, and this witness has not.
  void on_offer(NodeId node, const Stream& stream, std::uint64_t number);
  /// A holder's whole vector has come, and any offer in it has been given.
  void on_compared();
  /// A repair was applied.
  void on_fetched();
  /// A page of a snapshot came. `is_refused` if it was the last, and the snapshot did not fit with this witness's
  /// totals.
  void on_page(NodeId from, bool is_refused);
  /// `is_ahead` if it has an update that this one lacks.
  void on_witness(std::size_t witness, Fetch fetch, bool is_ahead);

  /// Returns the holder to ask for its vector, if any.
  std::optional<NodeId> next_round();
  void accept();
  void withdraw() { acceptance_.reset(); }
  [[nodiscard]] bool is_accepted() const { return acceptance_.has_value(); }
  [[nodiscard]] bool is_over() const;

  [[nodiscard]] Fetch fetch() const;
  /// The node that last offered something which is still lacking.
  [[nodiscard]] std::optional<NodeId> holder() const;

 private:
  struct Offered {
    NodeId node{};
    const Stream* stream = nullptr;
    std::uint64_t number = 0;
    [[nodiscard]] bool is_lacking() const { return stream != nullptr && stream->through < number; }
  };
  struct Acceptance {
    unsigned rounds_left = 0;
    /// Since the last round that counted.
    WitnessSet heard{};
    bool has_compared = false;
    bool has_fetched = false;
  };

  void count_round(Acceptance& acceptance);
  [[nodiscard]] bool fits(NodeId node) const;
  [[nodiscard]] bool is_anywhere(Fetch state) const;

  /// With the rounds left until each counts as gone.
  std::map<NodeId, unsigned> holders_;
  std::map<NodeId, unsigned> refusals_;
  NodeId last_asked_{};
  Offered offered_;
  /// Until the fetch counts as over or broken off.
  unsigned fetch_rounds_left_ = 0;
  std::array<Fetch, kWitnesses> others_{};
  std::optional<Acceptance> acceptance_;
};

}  // namespace tallycast
