// Collecting the pages of rollups, repairing the gaps, and adopting those that are complete.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "protocol/state/budget.hpp"
#include "protocol/state/context.hpp"
#include "protocol/sums/rolled_totals.hpp"

namespace tallycast {

/// A rollup's head is sent last, so nothing is asked for while pages may still be on their way. What is missing then
/// is asked of a random peer, and of the sender if that fails.
class RollupIntake {
 public:
  /// Gets the sender and the head of each rollup that is adopted.
  using OnAdopted = std::function<void(NodeId, const RollupHead&, Time now)>;

  RollupIntake(Context& context, const Segments& segments, RolledTotals& totals, OnAdopted on_adopted);

  void on_page(NodeId from, const Frame& frame, Time now);
  /// An aggregator says that it has finished sending this. `only_whole` if it is for replicas that catch up.
  void on_announced(NodeId sender, const SentRollup& sent, bool only_whole, Time now);
  void serve(NodeId to, const PageRequest& request, Time now);
  /// `timeout` is how long an answer may take.
  Time poll(Duration timeout, Time now);

  /// No rollup that it knows of leads on from its vector.
  [[nodiscard]] bool needs_whole() const { return needs_whole_; }
  /// A whole one is on its way, so asking would only start another.
  [[nodiscard]] bool is_getting_whole() const;

 private:
  struct Assembly {
    Rollup rollup;
    NodeId sender{};
    bool only_whole = false;
    /// When a page last came, or the repair began.
    Time progressed;
    /// Its sender has finished.
    bool sealed = false;
    /// It was here for the first page, or no page has come at all: waiting for another multicast would not help.
    bool worth_fetching = true;
    std::uint32_t arrived = 0;
    /// A switch has brought most of it, as far as can be told.
    bool was_multicast = false;
    std::optional<RollupHead> head;
    SavedVector::Fit fit = SavedVector::Fit::kWithin;
    /// The pages that it needs and lacked when last asked for. Complete only once the head is here.
    std::vector<std::uint32_t> missing;

    NodeId source{};
    Time due = kLongAgo;
    std::uint32_t window = 0;
    std::uint32_t asked = 0;
    std::uint32_t arrived_before = 0;
    unsigned failures = 0;
  };

  /// Null for a rollup that it is done with.
  Assembly* open(NodeId sender, const SentRollup& shape, bool only_whole, Time now);
  /// False if the rollup is of no use.
  bool read_head(Assembly& assembly);
  void settle(Time now);
  void close(std::list<Assembly>::iterator assembly);
  void ask(Assembly& assembly, Duration timeout, Time now);
  static void seal_if_head_is_lost(Assembly& assembly, Duration timeout, Time now);
  /// All replicas fetching a rollup at once is a heavy load, so they do it only when no switch brings them any.
  [[nodiscard]] bool may_fetch(const Assembly& assembly, bool has_waited, Time now) const;

  Context* context_;
  const Segments* segments_;
  RolledTotals* totals_;
  OnAdopted on_adopted_;
  /// The other replicas that take all rollups.
  std::vector<NodeId> peers_;
  /// Oldest first.
  std::list<Assembly> assemblies_;
  std::deque<std::uint64_t> closed_;
  bool unsettled_ = false;
  Time adopted_at_ = kLongAgo;
  /// When a switch last brought a page.
  Time multicast_at_ = kLongAgo;
  /// The sender of the last one adopted.
  NodeId followed_{};
  bool needs_whole_ = true;
  Budget served_;
};

}  // namespace tallycast
