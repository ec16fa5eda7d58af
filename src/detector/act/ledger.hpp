// Keeps the actors' records in claims_variable().
#pragma once

#include <cstddef>
#include <cstdint>
#include <future>
#include <map>
#include <optional>
#include <vector>

#include "detector/act/coordinator.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::act {

/// A counter with one writer is a register: the writer publishes the difference between what it holds and what it
/// should hold, which wraps around.
class Ledger {
 public:
  /// `actors` are replica ids, by rank.
  Ledger(Variable variable, std::vector<std::uint16_t> actors, std::size_t rank);

  /// Empty until the replica has caught up, and while no aggregator answers one that takes sums. The view counts as
  /// fresh up to the age `oldest`, so that a distant actor can lift its bans too.
  std::optional<View> read(Duration oldest);
  /// Only after a read() that gave a view.
  void write(std::size_t slot, const std::optional<Record>& record);
  /// Publishes what is still unwritten, unless an earlier publish is outstanding. Never waits longer than `limit`.
  void flush(Duration limit = {});
  /// How long all that was written has been saved. Call it after flush().
  [[nodiscard]] Duration settled_for() const { return sent_.empty() ? Clock::now() - last_outcome_ : Duration::zero(); }

 private:
  struct Slot {
    Counts wanted;
    /// What the key holds once all that is saved has been applied.
    Counts saved;
  };

  void collect(Duration limit);

  Variable variable_;
  std::vector<std::uint16_t> actors_;
  std::size_t first_key_;
  std::vector<Key> keys_;
  /// This actor's bank, as last read.
  std::vector<Counts> seen_;
  std::map<std::size_t, Slot> written_;
  std::vector<Entry> sent_;
  std::future<PublishResult> outcome_;
  Time last_outcome_;
};

}  // namespace tallycast::act
