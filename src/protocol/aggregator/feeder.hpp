// Taking the saved updates out of an aggregator's ledger.
#pragma once

#include "protocol/aggregator/feed.hpp"
#include "protocol/state/ledger.hpp"

namespace tallycast {

/// Replicas that take sums have no bodies to offer, so they could never get an unsaved update saved, or take it out
/// again. Only what two witnesses have on disk may reach them.
class Feeder {
 public:
  Feeder(const Layout& layout, Ledger& ledger) : layout_(&layout), ledger_(&ledger) {}

  /// Adds to the feed whatever has become both applied and saved since the last call.
  void fill(Feed& feed);

 private:
  /// How far the stream may be fed.
  [[nodiscard]] static std::uint64_t target(const Stream& stream);
  /// False if a body is gone.
  bool add_updates(Feed& feed);
  Feed::Restart restart();

  const Layout* layout_;
  Ledger* ledger_;
  std::vector<Bytes> bodies_;
};

}  // namespace tallycast
