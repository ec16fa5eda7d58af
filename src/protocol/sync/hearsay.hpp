// Telling updates that are lost from those that are only late.
#pragma once

#include <deque>

#include "protocol/state/ledger.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// Receipts come every few milliseconds. A path that has brought none for this long is taken to be dead, and not late.
inline constexpr Duration kPathDead = std::chrono::milliseconds(100);

/// A vector or an offer comes by another path than updates do, so what it names may still be on its way. It counts as
/// lost when a frame that was stamped later has arrived, or when the switches have brought nothing for a long time.
class Hearsay {
 public:
  Hearsay(Ledger& ledger, const SwitchLink& link) : ledger_(&ledger), link_(&link) {}

  /// For each frame that a switch or leaf brings.
  void on_stamped(const Stamp& stamp, Time now) {
    latest_ = stamp;
    heard_ = now;
  }
  /// `source` has the stream up to `number`.
  void add(Stream& stream, std::uint64_t number, NodeId source, Time now);
  /// Has the ledger want whatever now counts as lost.
  Time poll(Time now);

 private:
  struct Word {
    Time at;
    Stream* stream = nullptr;
    std::uint64_t number = 0;
    NodeId source{};
  };

  Ledger* ledger_;
  const SwitchLink* link_;
  Stamp latest_;
  Time heard_ = kLongAgo;
  /// Oldest first.
  std::deque<Word> words_;
};

}  // namespace tallycast
