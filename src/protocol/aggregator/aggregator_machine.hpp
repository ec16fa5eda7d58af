// An aggregator's first thread: it takes every update, shows it to the observer, and feeds the second thread.
#pragma once

#include <deque>
#include <utility>

#include "protocol/aggregator/feeder.hpp"
#include "protocol/aggregator/lasting_names.hpp"
#include "protocol/aggregator/saved_proof.hpp"
#include "protocol/replica/subscriber.hpp"
#include "protocol/sync/heard_lives.hpp"
#include "protocol/sync/standing_queue.hpp"

namespace tallycast {

/// Queries, requests for pages and the echoes of rollups are passed on unread, at the end of a turn.
class AggregatorMachine final : public Machine {
 public:
  /// All three must outlive it.
  AggregatorMachine(Context& context, Observer& observer, FeedSink& sink);

  void anticipate(Bytes train, std::size_t segment) const override;
  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] NodeStatus status(Time now) const override;

  [[nodiscard]] Subscriber& subscriber() { return subscriber_; }

 private:
  void receive_frame(NodeId from, Bytes datagram, Time now);
  bool admit(std::size_t witness, const WitnessLives& named);
  void fill_feed(Time now);
  /// How long the oldest feed has waited that the second thread has not finished.
  Duration second_lag(Time now);

  Context* context_;
  Observer* observer_;
  FeedSink* sink_;
  SwitchLink link_;
  HeardLives witness_lives_;
  Subscriber subscriber_;
  SavedProof proof_;
  Feeder feeder_;
  LastingNames silent_;
  LastingNames holding_;
  /// What this turn has for the second thread.
  Feed feed_;
  bool has_fed_ = false;
  StandingQueue queue_;
  /// All bytes that have been fed, and for each feed that may still wait, when it was given and that count after it.
  std::uint64_t fed_bytes_ = 0;
  std::deque<std::pair<Time, std::uint64_t>> waiting_;
};

}  // namespace tallycast
