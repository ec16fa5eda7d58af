// What a witness's first thread, which follows the updates, hands to its second, which keeps the sums.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/exact/ledger/outlet.hpp"
#include "protocol/machine/frames.hpp"
#include "protocol/machine/machine.hpp"
#include "protocol/wire/sums_messages.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// Its parts are taken in the order of their fields. After any of the updates, the totals are those of a vector of
/// saved updates that holds every earlier one. The updates of a call follow each other in one feed.
struct Feed {
  /// It is handed over with its start, and comes back with all its bytes.
  struct Image {
    std::uint64_t id = 0;
    ImageStart start;
    Buffer bytes;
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

  /// Replaces the totals, after a checkpoint or a snapshot.
  std::optional<Recount> restart;
  Frames updates;
  std::optional<Image> image;
  std::optional<Situation> situation;
  /// Not yet checked. They need not wait for the rest.
  std::vector<std::pair<NodeId, Buffer>> datagrams;

  [[nodiscard]] bool empty() const { return !restart && updates.empty() && !image && !situation && datagrams.empty(); }
};

/// With more than this to add, the witness stops listening. What waits lies in its ring, which is sized by the stream.
inline std::size_t most_backlog(const Cluster& cluster) {
  return std::max(std::size_t{32} << 20U, cluster.tuning.witness_retain_bytes / 2);
}

class FeedSink {
 public:
  virtual void take(Feed feed) = 0;
  /// Bytes of updates that have been handed over and not yet added.
  [[nodiscard]] virtual std::size_t backlog() const = 0;
  /// An image that is asked for now would hold up reads until a rollup is coded.
  [[nodiscard]] virtual bool is_cutting() const = 0;
  /// The last one that has been completed, once.
  virtual std::optional<Feed::Image> take_image() = 0;

  virtual ~FeedSink() = default;
};

}  // namespace tallycast
