// Shows an application the events of several shards as those of one cluster, with its own keys and topics.
#pragma once

#include <deque>
#include <vector>

#include "protocol/exact/ledger/ledger.hpp"
#include "protocol/exact/shards/whole_watch.hpp"

namespace tallycast {

class WholeView {
 public:
  /// Takes any view of the cluster. The observer must outlive it.
  WholeView(const Cluster& cluster, Observer& observer);
  WholeView(const WholeView&) = delete;
  WholeView& operator=(const WholeView&) = delete;
  WholeView(WholeView&&) = delete;
  WholeView& operator=(WholeView&&) = delete;
  ~WholeView() = default;

  /// The observer to give one shard's machine.
  class Part : public Observer {
   public:
    Part(WholeView& view, std::uint8_t shard) : view_(&view), shard_(shard) {}

    void on_published(const PublishedUpdate& update) override;
    void on_saved(const Ack& ack, Time now) override;
    void on_applied(const AppliedUpdate& update, Time now) override;
    void on_snapshot(Time now) override { view_->observer_->on_snapshot(now); }

   private:
    template <typename Update>
    Update translate(Update update);

    WholeView* view_;
    std::uint8_t shard_;
    std::vector<Entry> entries_;
  };

  [[nodiscard]] const ShardMap& map() const { return map_; }
  /// Call for each variable, in each shard whose updates the node takes. The totals must outlive the view's last use.
  void attach(std::uint8_t shard, std::uint32_t variable, Totals& totals);
  /// Null if nothing is attached.
  [[nodiscard]] Watch* watch(std::uint32_t variable) const { return watches_[variable]; }

 private:
  ShardMap map_;
  Observer* observer_;
  /// By variable. With one shard there is nothing to join, and `watches_` are the ledger's own.
  std::deque<WholeWatch> joined_;
  std::vector<Watch*> watches_;
};

/// Adds one shard's part of an answer to the rest, which has the age of its oldest part. `whole` starts empty.
void add_freshness(std::optional<Freshness>& whole, const Freshness& part, std::uint8_t shard, const Cluster& cluster);

}  // namespace tallycast
