// A replica's dealings with the switches and witnesses of one shard: it publishes, and merges any updates.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/exact/repair/heard_lives.hpp"
#include "protocol/exact/replica/board.hpp"
#include "protocol/exact/replica/own_totals.hpp"
#include "protocol/exact/replica/publisher.hpp"
#include "protocol/exact/replica/subscriber.hpp"
#include "protocol/machine/load.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {

class ReplicaMachine final : public Machine, public OwnTotals {
 public:
  /// A replica that takes no updates has a `board`, which leads to its KeeperMachine. That, the context and the
  /// observer must outlive it.
  ReplicaMachine(Context& context, Observer& observer, const Topics& topics, Board* board, Time now);

  void anticipate(Bytes train, std::size_t segment) const override;
  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  /// Waking costs a replica that takes no updates more than all its work, so it looks at its digests and
  /// timers once a tick, unless the KeeperMachine is waiting for pages. One that takes many updates looks twice a
  /// tick, and no frame at all need wake it.
  [[nodiscard]] bool dozes() const override;
  [[nodiscard]] NodeStatus status(Time now) const override;

  [[nodiscard]] Publisher& publisher() { return publisher_; }
  /// Null unless the replica takes updates.
  [[nodiscard]] Subscriber* subscriber() { return subscriber_ ? &*subscriber_ : nullptr; }
  /// With all of the register's votes so far.
  [[nodiscard]] MarkKeeper& marks();

  /// With sums, this goes by the KeeperMachine's word.
  [[nodiscard]] bool caught_up() const override;
  [[nodiscard]] bool subscribed(Topic topic) const override;
  [[nodiscard]] std::optional<std::vector<Counts>> read_own(std::uint32_t variable, std::span<const Key> keys) override;
  [[nodiscard]] Freshness freshness(Time now) const override { return subscriber_.value().freshness(now); }
  [[nodiscard]] std::vector<UpdateId> positions() const override;

 private:
  /// Updates a second, which 32 publishers make.
  static constexpr std::uint64_t kHeavyAtTaker = 3200;

  [[nodiscard]] bool ignores(Bytes datagram) const;
  void receive_frame(NodeId from, Bytes datagram, Time now);
  RepairServer& repair_server();
  void follow_keeper();
  void tell_keeper(bool has_saving_stopped, Time now);
  /// Returns whether saving has stopped.
  bool tell_saved(Time now);
  bool admit(std::size_t witness, const WitnessLives& named);
  Time watch_receipts(Time now);
  void take_own(std::uint64_t on_disk, Time now);
  void serve_repair(NodeId to, const Frame& request, Time now);
  void on_published(NodeId from, const Published& question, Time now);
  void on_digest(std::size_t witness, const BlockDigest& digest, Time now);

  Context* context_;
  Board* board_;
  /// What the KeeperMachine was last told, and the topics that it last wanted.
  PublisherNews::State told_;
  OwnTopicSet rollup_topics_;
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
  /// When a digest last came from a witness that hears no other.
  Time witness_alone_at_ = kLongAgo;
  Load load_{kHeavyAtTaker};
  /// When a tick was last published late.
  Time late_at_ = kLongAgo;
  bool is_host_full_ = false;
  std::optional<Subscriber> subscriber_;
  /// Only without a subscriber, which has one.
  std::optional<RepairServer> publishers_server_;
};

}  // namespace tallycast
