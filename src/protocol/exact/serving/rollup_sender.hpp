// Sending rollups through a switch, and serving their pages afterwards.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/exact/serving/far_replicas.hpp"
#include "protocol/exact/serving/feed.hpp"
#include "protocol/exact/serving/uplink.hpp"
#include "protocol/exact/sums/rollup.hpp"
#include "protocol/machine/budget.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// Collects the pages of one rollup as its segments are coded.
class RollupDraft {
 public:
  /// It gets the spares to make up for this share of lost pages.
  explicit RollupDraft(RollupHead head, double loss = 0) : head_(std::move(head)), loss_(loss) {}

  /// The most that a page may hold.
  [[nodiscard]] std::size_t room(const Context& context) const {
    return max_body(context.cluster.tuning) - RollupPage::kOverhead - (loss_ > 0 ? RollupPage::kLengthBytes : 0);
  }
  /// Call for each segment in turn.
  void add(std::uint32_t lane, std::vector<Buffer> pages);
  /// Signs the next few pages. Returns the rollup once all are.
  std::optional<Rollup> sign(Context& context, PagePool& pool, bool for_catching_up);
  [[nodiscard]] const Standing& standing() const { return head_.standing; }

 private:
  RollupHead head_;
  double loss_;
  /// With their lanes. Those of the head are put first when signing begins.
  std::deque<std::pair<std::uint32_t, Buffer>> pages_;
  std::optional<Rollup> rollup_;
  std::uint32_t signed_ = 0;
  std::vector<Buffer> spares_;
};

/// Sends one rollup at a time in even bursts, and a few pages again if no switch echoes them. The head goes last, so a
/// replica that has it knows that whatever it lacks is lost. One that no switch carries goes straight to the replicas
/// that are too far to fetch it in time.
class RollupSender {
 public:
  RollupSender(Context& context, Uplink& uplink, const FarReplicas& far)
      : context_(&context), uplink_(&uplink), far_(&far) {}

  [[nodiscard]] bool busy() const { return sending_.has_value(); }
  /// Of the one that is being sent, or zero.
  [[nodiscard]] std::size_t pages() const { return sending_ ? sending_->rollup.pages() : 0; }
  /// The last one whose sending has ended.
  [[nodiscard]] const SentRollup& sent() const { return sent_; }
  /// The same, unless its pages are still on their way to that node, which would then ask for them too.
  [[nodiscard]] SentRollup sent_to(NodeId node) const {
    return std::ranges::binary_search(straight_, node) ? SentRollup{} : sent_;
  }
  [[nodiscard]] Time finished_at() const { return finished_at_; }

  /// A switch has echoed some of the present rollup lately, or is too far to wait for.
  [[nodiscard]] bool is_heard(Time now) const;

  /// Only while not busy().
  void start(Rollup rollup, const Standing& standing, Time now);
  /// Gives up the present rollup, unless most of it has gone. Returns whether it did.
  bool abandon();
  void on_echo(const Frame& echo, Time now);
  /// Each page is paid from `budget`. Does nothing for a rollup that is not one of its last few.
  void serve(NodeId to, const PageRequest& request, const Feed::Situation& situation, Budget& budget, Time now);
  /// Sends at least a train in each burst, and more if the whole would otherwise take longer than `span`.
  Time poll(const Feed::Situation& situation, Duration span, Time now);

 private:
  struct Sending {
    Rollup rollup;
    SentRollup description;
    /// How many pages and spares have been sent once.
    std::uint32_t next = 0;
    std::vector<bool> echoed;
    /// By page: when it was last sent.
    std::vector<Time> sent;
    /// The latest sending that has been echoed. Pages from before it are lost, and not merely late.
    Time answered_until = kLongAgo;
    Time probed = kLongAgo;
    /// Sent and not known to be echoed, oldest first.
    std::deque<std::uint32_t> in_flight;
    Time progressed;
    Time burst_due;
    /// The switch's echoes would take too much of the second in which totals must converge, so nothing waits for them.
    bool is_far = false;
  };

  struct Kept {
    Rollup rollup;
    bool multicast = false;
    /// By page: how many replicas have asked for it.
    std::vector<std::uint8_t> asked;
    /// By page: when it was multicast again, because many had lost it.
    std::vector<Time> repeated;
    Time used;
  };

  [[nodiscard]] NodeId through(const Feed::Situation& situation) const;
  void send_burst(const Feed::Situation& situation, Duration span, Time now);
  Time send_straight(Time now);
  void finish(bool multicast, Time now);

  /// Most of what is on its way to a switch that dies.
  static constexpr double kResentAtOnce = 64;

  Context* context_;
  Uplink* uplink_;
  const FarReplicas* far_;
  Budget resends_{kResentAtOnce / 2, kResentAtOnce};
  /// When a page was last given up for lack of those. The rest then leave evenly, and not in full trains.
  Time lost_at_ = kLongAgo;
  std::optional<Sending> sending_;
  /// Oldest first.
  std::deque<Kept> kept_;
  SentRollup sent_;
  Time finished_at_ = kLongAgo;
  /// Those to whom the last that is kept is being sent, sorted, how much of it they have had, and when more is due.
  std::vector<NodeId> straight_;
  std::uint32_t sent_straight_ = 0;
  Time straight_due_;
  /// How many of the answering switches, from the last, are passed over because they did not echo.
  std::size_t passed_over_ = 0;
};

}  // namespace tallycast
