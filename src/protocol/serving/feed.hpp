// What a witness's first thread, which follows the updates, hands to its second, which keeps the sums.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/state/machine.hpp"
#include "protocol/state/outlet.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Its parts are taken in the order of their fields. After any of the updates, the totals are those of a vector of
/// saved updates that holds every earlier one.
struct Feed {
  /// The start of an image, to which the totals are to be appended, or the whole.
  struct Image {
    std::uint64_t id = 0;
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
  /// Frames, end to end.
  Buffer updates;
  std::optional<Image> image;
  std::optional<Situation> situation;
  /// Not yet checked. They need not wait for the rest.
  std::vector<std::pair<NodeId, Buffer>> datagrams;

  [[nodiscard]] bool empty() const { return !restart && updates.empty() && !image && !situation && datagrams.empty(); }
};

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
