// What the two threads of a replica that takes no updates know of each other, in one shard.
#pragma once

#include <functional>
#include <optional>

#include "protocol/base/handover.hpp"
#include "protocol/fabric/link/path_times.hpp"
#include "protocol/fast/ingress/division.hpp"
#include "protocol/wire/history.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// From the fast thread's ReplicaMachine, at the end of each of its polls.
struct PublisherNews {
  /// A change of these wakes the first thread.
  struct State {
    ClusterId cluster_id{};
    bool is_registered = false;
    bool is_superseded = false;
    bool is_outlived = false;
    bool has_saving_stopped = false;
    bool operator==(const State&) const = default;
  };

  State state;
  /// Once it is registered: its history, and that it had sent no update after `made` by `at`.
  History history;
  Mark made;
  Time at;
  PathTimes path;
  /// For PageSources.
  std::optional<NodeId> hub;
};

/// From the first thread's KeeperMachine. Any change wakes the fast thread.
struct KeeperNews {
  /// Of the rollups that it wants.
  OwnTopicSet topics;
  /// As SumsTaker has them.
  bool caught_up = false;
  bool takes_all = false;
  bool dozes = true;
  /// The register's part of the replica's mark.
  ClusterId history{};
  Votes votes{};
  bool operator==(const KeeperNews&) const = default;
};

/// Neither side ever waits for the other.
struct Board {
  Latest<PublisherNews> publisher;
  Latest<KeeperNews> keeper;
  /// The fast thread's own.
  PageLag lag = PageLag::kNone;
  /// Each has the named machine polled soon.
  std::function<void()> wake_keeper = [] {};
  std::function<void()> wake_publisher = [] {};
};

}  // namespace tallycast
