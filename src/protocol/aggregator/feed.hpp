// What an aggregator's first thread, which follows the updates, hands to its second, which keeps the sums.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/state/machine.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Its parts are taken in the order of their fields. After any of the updates, the totals are those of a vector of
/// saved updates that holds every earlier one.
struct Feed {
  /// Replaces the totals, because some saved updates can no longer be had one by one.
  struct Restart {
    /// Of all variables in turn.
    std::vector<Counts> totals;
    std::vector<UpdateId> vector;
  };

  /// How things stand once the updates are in.
  struct Situation {
    ClusterId cluster_id{};
    Time proven = kLongAgo;
    Time current = kLongAgo;
    Buffer silent;
    Buffer holding;
    /// The switches that answer, and how long an answer may take.
    std::vector<NodeId> switches;
    Duration timeout{};
  };

  std::optional<Restart> restart;
  /// Frames, end to end.
  Buffer updates;
  std::optional<Situation> situation;
  /// Not yet checked. They need not wait for the rest.
  std::vector<std::pair<NodeId, Buffer>> datagrams;

  [[nodiscard]] bool empty() const { return !restart && updates.empty() && !situation && datagrams.empty(); }
  [[nodiscard]] std::size_t bytes() const {
    return updates.size() + (restart ? restart->totals.size() * sizeof(Counts) : 0);
  }
};

class FeedSink {
 public:
  virtual void take(Feed feed) = 0;
  /// Bytes that have been handed over and not yet dealt with.
  [[nodiscard]] virtual std::size_t backlog() const = 0;

  virtual ~FeedSink() = default;
};

}  // namespace tallycast
