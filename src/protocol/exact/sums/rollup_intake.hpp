// Collecting the pages of rollups, repairing the gaps, and adopting those that are complete.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "protocol/exact/repair/page_pull.hpp"
#include "protocol/exact/sums/page_sources.hpp"
#include "protocol/exact/sums/rolled_totals.hpp"
#include "protocol/machine/budget.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// A rollup's head is sent last, so nothing is asked for while pages may still be on their way. What the spares
/// cannot make up for is then asked of neighbours, of a random peer, and of the sender. A replica that is behind
/// completes each later rollup as it comes, and keeps it until it applies, because no sender keeps it for as long as a
/// narrow link takes for a whole one.
class RollupIntake {
 public:
  /// Gets the sender and the head of each rollup that is adopted.
  using OnAdopted = std::function<void(NodeId, const RollupHead&, Time now)>;

  RollupIntake(Context& context, const Segments& segments, RolledTotals& totals, PageSources sources,
               OnAdopted on_adopted);

  void on_page(NodeId from, const Frame& frame, Time now);
  /// A witness says that it has finished sending this. `only_whole` if it is for replicas that catch up.
  /// `detour` is how much longer than that word its pages may take through the switch.
  void on_announced(NodeId sender, const SentRollup& sent, bool only_whole, Duration detour, Time now);
  void serve(NodeId to, const PageRequest& request, Time now);
  /// The totals have been replaced. A rollup that still applies will be named again by its sender.
  void forget_all() { assemblies_.clear(); }
  /// How long that sender's answers may take.
  void set_timeout(NodeId sender, Duration timeout) { timeouts_[sender] = timeout; }
  /// `timeout` is the link's, and the least that an answer is given. `is_starved` says that a whole rollup is needed
  /// unless another is coming.
  Time poll(Duration timeout, bool is_starved, Time now);

  /// When a poll could first take the head of a rollup for lost. No page would wake the replica for that.
  [[nodiscard]] Time misses_head_at(Duration timeout, Time now) const;
  /// It asks for nothing, and waits for the pages that a neighbour fetches.
  [[nodiscard]] bool awaits_neighbours() const;
  /// The next poll adopts nothing.
  [[nodiscard]] bool is_settled() const { return !unsettled_; }
  /// When it last adopted a rollup, or got a page of an ordinary one.
  [[nodiscard]] Time heard_at() const { return std::max(adopted_at_, page_at_); }
  /// The share of the last few rollups' pages that no switch brought.
  [[nodiscard]] double loss() const { return lost_ / std::max(expected_, 1.0); }
  /// The last poll that came after it had stood still.
  [[nodiscard]] Time resumed_at() const { return resumed_at_; }
  /// No rollup that it knows of leads on from its vector.
  [[nodiscard]] bool needs_whole() const { return needs_whole_; }
  /// Since when it has needed a whole one and had none on its way, or kNever.
  [[nodiscard]] Time wants_whole_since() const { return wants_whole_since_; }
  /// A rollup has been sent that it has not been able to adopt for longer than a repair should take.
  [[nodiscard]] bool is_behind(Duration timeout, Time now) const;

 private:
  struct Assembly {
    Rollup rollup;
    NodeId sender{};
    bool only_whole = false;
    Time opened;
    /// When a page last came, or it last had a reason to wait.
    Time progressed;
    /// When its sender had finished.
    Time sealed = kNever;
    /// It was here for the first page, or no page has come at all: waiting for another multicast would not help.
    bool worth_fetching = true;
    std::uint32_t arrived = 0;
    /// Of those, the pages that a switch brought.
    std::uint32_t brought = 0;
    /// All of it went through a switch, as far as can be told.
    bool was_multicast = false;
    /// Its sender says that no switch has carried it.
    bool was_given_up = false;
    std::optional<RollupHead> head;
    SavedVector::Fit fit = SavedVector::Fit::kWithin;
    /// Of the vector that it leads to, once the head is here.
    std::uint64_t height = 0;
    /// Of a whole one, with its head.
    SavedVector target;
    /// The pages that it needs and lacks. Complete only once the head is here.
    std::vector<std::uint32_t> missing;

    /// Once it is being fetched.
    std::optional<PagePull> pull;
    /// The pull began without the head, and asks for the other pages too.
    bool pulls_all = false;
    /// In pages a second.
    double least_rate = 0;
    NodeId source{};
    std::uint32_t asked_of_source = 0;
    bool source_has_answered = false;
    /// A neighbour had none of the pages either. It counts from then, or from the last that a neighbour fetched.
    Time left_to_neighbours = kNever;

    [[nodiscard]] bool has_begun() const { return head && pull; }
  };

  /// Null for a rollup that it is done with.
  Assembly* open(NodeId sender, const SentRollup& shape, bool only_whole, Time now);
  void note_arrival(Assembly& assembly, NodeId from, const RollupPage& page, Time now);
  void note_loss(const Assembly& adopted);
  /// False if the rollup is of no use.
  bool read_head(Assembly& assembly);
  void settle(Time now);
  void close(std::list<Assembly>::iterator assembly);
  void seal(Assembly& assembly, Time at);
  [[nodiscard]] Duration timeout_of(const Assembly& assembly, Duration of_link) const;
  void begin_pull(Assembly& assembly, PullPace& pace);
  /// Asks its source for what the pull allows.
  Time ask(Assembly& assembly, PagePull& pull, Duration timeout, Time now);
  /// The hub may have lost its pages. Of one that no switch has carried, every replica fetches a part and serves it.
  [[nodiscard]] bool is_shared(const Assembly& assembly) const {
    return sources_.has_neighbours() && !assembly.was_given_up;
  }
  /// Gives nothing once the neighbours have been no help.
  std::optional<Time> fetch_nearby(Assembly& assembly, Duration of_link, Time now);
  Time fetch(Assembly& assembly, Duration of_link, Time now);
  /// The whole rollup that is on its way, or null.
  [[nodiscard]] Assembly* whole();
  [[nodiscard]] bool is_fetched_at_once(const Assembly& assembly, Time now) const;
  /// Another that is being fetched applies too, and leads further.
  [[nodiscard]] bool is_superseded(const Assembly& assembly, bool has_waited, Duration timeout, Time now) const;
  [[nodiscard]] static bool is_advancing(const Assembly& assembly, Duration timeout, Time now);
  /// Fetches what leads on from its own vector, or else from that of `whole`.
  Time fetch_chain(const Assembly* whole, Duration timeout, bool is_behind, Time now);
  /// After it has stood still, it leaves the rollups that it has largely missed to a later one or to a whole one.
  void skip_missed(Time now);
  void give_up_stalled(Duration of_link, Time now);

  Context* context_;
  const Segments* segments_;
  RolledTotals* totals_;
  OnAdopted on_adopted_;
  PageSources sources_;
  std::map<NodeId, Duration> timeouts_;
  /// Oldest first.
  std::list<Assembly> assemblies_;
  std::deque<std::uint64_t> closed_;
  bool unsettled_ = false;
  Time adopted_at_ = kLongAgo;
  Time page_at_ = kLongAgo;
  /// Its last poll, and the last that came after it had stood still.
  Time polled_at_ = kNever;
  Time resumed_at_ = kLongAgo;
  /// When a switch last brought a page.
  Time multicast_at_ = kLongAgo;
  /// The sender of the last one adopted.
  NodeId followed_{};
  bool needs_whole_ = true;
  Time wants_whole_since_ = kNever;
  double expected_ = 0;
  double lost_ = 0;
  PullPace pace_;
  PullPace nearby_pace_;
  Budget served_;
};

}  // namespace tallycast
