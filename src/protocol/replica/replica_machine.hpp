// A replica's protocol.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/replica/publisher.hpp"
#include "protocol/replica/subscriber.hpp"
#include "protocol/sums/sums_taker.hpp"
#include "protocol/sync/heard_lives.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {

class ReplicaMachine final : public Machine {
 public:
  /// `topics` is as in ReplicaOptions. The context and the observer must outlive it.
  ReplicaMachine(Context& context, Observer& observer, const std::optional<std::vector<Topic>>& topics, Time now);

  void anticipate(Bytes train, std::size_t segment) const override;
  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  /// The part of poll() that publishing needs.
  Time poll_publisher(Time now) {
    const Time link = link_.poll(now);
    return std::min(link, publisher_.poll(now));
  }
  /// Waking costs a replica that takes no updates more than all its work, so it looks at its digests and
  /// timers once a tick.
  [[nodiscard]] bool dozes() const override {
    const bool has_settled = !sums_ || (sums_->caught_up() && !sums_->is_fetching());
    return !subscriber_ && has_settled && publisher_.can_doze() && !link_.suspects();
  }
  [[nodiscard]] NodeStatus status(Time now) const override;

  [[nodiscard]] Publisher& publisher() { return publisher_; }
  /// Null unless the replica takes updates.
  [[nodiscard]] Subscriber* subscriber() { return subscriber_ ? &*subscriber_ : nullptr; }
  /// Null unless it takes sums.
  [[nodiscard]] SumsTaker* sums() { return sums_ ? &*sums_ : nullptr; }

  /// Whether it may give totals and flags.
  [[nodiscard]] bool caught_up() const {
    return (subscriber_ ? subscriber_->caught_up() : sums_ && sums_->caught_up()) && !publisher_.superseded() &&
           !context_->marks.is_in_doubt();
  }
  /// This never changes.
  [[nodiscard]] bool subscribed(Topic topic) const;
  /// These three concern the totals in its own memory. Read them only once it has caught up. The first gives nothing
  /// where SumsTaker::show_own does.
  [[nodiscard]] std::optional<std::vector<Counts>> read_own(std::uint32_t variable, std::span<const Key> keys);
  [[nodiscard]] Freshness freshness(Time now) const;
  [[nodiscard]] std::vector<UpdateId> positions() const;

 private:
  [[nodiscard]] bool ignores(Bytes datagram) const;
  RepairServer& repair_server();
  /// Returns whether saving has stopped.
  bool tell_saved(Time now);
  bool admit(std::size_t witness, const WitnessLives& named);
  Time watch_receipts(Time now);
  void take_own(std::uint64_t on_disk, Time now);
  void serve_repair(NodeId to, const Frame& request, Time now);
  void on_published(NodeId from, const Published& question, Time now);
  void on_digest(std::size_t witness, const BlockDigest& digest, Time now);

  Context* context_;
  Observer* observer_;
  SwitchLink link_;
  HeardLives witness_lives_{*context_};
  /// When each witness's progress last came.
  Tally<Time> progress_heard_{kLongAgo};
  Publisher publisher_;
  /// How far its own updates are saved and since when, and when it last told others.
  std::uint64_t saved_ = 0;
  Time saved_since_ = kLongAgo;
  Time told_at_ = kLongAgo;
  /// When a witness last asked what it had published, as one does all the time after a loss.
  Time questioned_at_ = kLongAgo;
  /// A replica has at most one of these two.
  std::optional<Subscriber> subscriber_;
  std::optional<SumsTaker> sums_;
  /// Only without a subscriber, which has one.
  std::optional<RepairServer> publishers_server_;
};

}  // namespace tallycast
