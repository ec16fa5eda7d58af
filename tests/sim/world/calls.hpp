// P2 as the caller of publish() sees it. A subscriber applies updates in order, so it is enough to check how one
// process's calls are cut into updates.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "protocol/wire/layout.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::sim {

/// Tells by the counts alone which calls an update has a part of.
class Calls {
 public:
  /// Of the whole cluster. It must outlive this.
  explicit Calls(const Layout& layout) : layout_(&layout) {}

  /// The replica has accepted a call.
  void on_call(std::uint32_t variable, std::span<const Entry> entries);
  /// For each update that is not of an adder's counts. Throws Violation if it has a part of one call while an earlier
  /// call to the same topic is still not whole.
  void on_published(const PublishedUpdate& update);
  [[nodiscard]] bool all_published() const { return waiting_.empty(); }

 private:
  /// What is not yet published of one call to one topic.
  using Part = std::map<Key, Counts>;

  const Layout* layout_;
  /// Oldest first.
  std::map<Topic, std::deque<Part>> waiting_;
};

}  // namespace tallycast::sim
