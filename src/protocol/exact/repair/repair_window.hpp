// Congestion control for repair.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/fabric/link/switch_link.hpp"

namespace tallycast {

/// The requests that await their answers. Fewer updates may be asked for when answers queue or are
/// lost, and the timeout follows the time that recent answers took. The distance to a peer in another region comes on
/// top, and is left out of those times.
class RepairWindow {
 public:
  struct Request {
    /// The tag of its frame, which the answer repeats.
    std::uint64_t tag = 0;
    NodeId to{};
    Time sent;
    std::uint64_t updates = 0;
    std::uint64_t arrived = 0;
    /// When it was sent, or last brought an update.
    Time heard = sent;
  };

  RepairWindow(const Context& context, const SwitchLink& link);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  /// So many windows may be on their way at once, one behind the other.
  void set_depth(std::uint64_t windows) { depth_ = windows; }
  [[nodiscard]] std::uint64_t depth() const { return depth_; }
  /// How many more updates may be asked for.
  [[nodiscard]] std::uint64_t room() const { return (size_ * depth_) - std::min(size_ * depth_, awaited_); }
  [[nodiscard]] Duration timeout() const;
  [[nodiscard]] Duration quickest() const { return quickest_.least(); }
  /// How much later than the end of its answer an update may still come.
  [[nodiscard]] Duration disorder() const;

  void add(const Request& request);
  /// These two return a request that needs nothing more of its answer: all has come, or the rest is gone.
  std::optional<Request> on_update(NodeId from, Time now);
  std::optional<Request> on_gone(NodeId from, Time now);
  /// Returns the request, unless it had timed out.
  std::optional<Request> on_answered(const Answered& answer, Time now);
  /// Returns the requests that have now timed out, if answers may wait in a `queue`.
  std::vector<Request> expire(Time now, Duration queue = {});
  [[nodiscard]] Time due(Duration queue = {}) const;

 private:
  /// An answer that lacked much when its end came. On a path that reorders, the rest may follow until then.
  struct Short {
    Request request;
    Time ended;
    Time until;
  };

  Request close(const std::deque<Request>::iterator& found, std::uint64_t sent, Time now);
  void await_end(const Request& request);
  void sample(const Request& request, Time now);
  [[nodiscard]] Time overdue_at(const Request& request, Duration timeout) const;
  void grow(std::uint64_t arrived);
  void shrink(const Request& request, bool queued, Time now);

  const Context* context_;
  const SwitchLink* link_;
  std::uint64_t size_;  // NOLINT(modernize-use-default-member-init): the source file has the value.
  /// Below this the size doubles in each round trip. Silence does not lower it, since a dead peer or a longer route
  /// says nothing of what the link carries.
  std::uint64_t carried_;  // NOLINT(modernize-use-default-member-init): the source file has the value.
  std::uint64_t depth_ = 1;
  std::uint64_t awaited_ = 0;
  Time shrunk_at_ = kLongAgo;
  /// Oldest first.
  std::deque<Request> open_;
  /// They have ended before their answers did. Only an answer's end names its request, so nothing else is timed: an
  /// update may answer an earlier one, and one sample that is too short makes all others look like a queue.
  std::deque<Request> untimed_;
  std::vector<Short> short_;
  /// Timeouts since the last answer that came in time.
  unsigned strikes_ = 0;
  /// The latest round trips, oldest first, and the same sorted.
  std::deque<Duration> recent_;
  std::vector<Duration> sorted_;
  RecentLeast quickest_;
  Time sampled_at_ = kLongAgo;
};

}  // namespace tallycast
