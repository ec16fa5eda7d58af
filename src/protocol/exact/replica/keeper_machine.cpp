#include "protocol/exact/replica/keeper_machine.hpp"

#include "protocol/base/timers.hpp"

namespace tallycast {

KeeperMachine::KeeperMachine(Context& context, Board& board, Observer& observer, const Topics& topics,
                             const ReplicaMark& kept)
    : context_(&context), board_(&board) {
  context.marks.resume(kept, [this](const ReplicaMark& /*mark*/) { tell_publisher(); });
  follow_publisher();
  if (context.cluster.replicas.at(index_of(context.self)).takes == Takes::kSums) {
    sums_.emplace(context, publisher_, observer, topics, flags_of(topics, context.layout));
  }
}

void KeeperMachine::follow_publisher() {
  publisher_ = board_->publisher.get();
  if (context_->backlogged) {
    publisher_.path.timeout = timers::kLongestTimeout;
  }
  context_->cluster_id = publisher_.state.cluster_id;
  if (publisher_.state.is_registered) {
    context_->history = publisher_.history;
    context_->marks.on_registered(publisher_.history);
  }
}

void KeeperMachine::tell_publisher() {
  const ReplicaMark& mark = context_->marks.mark();
  const KeeperNews news{sums_ ? sums_->wanted_topics() : OwnTopicSet{},
                        sums_ && sums_->caught_up(),
                        sums_ && sums_->takes_all(),
                        dozes(),
                        mark.history,
                        mark.votes};
  if (std::exchange(told_, news) != news) {
    board_->keeper.draft() = news;
    board_->keeper.publish();
    board_->wake_publisher();
  }
}

void KeeperMachine::receive(NodeId from, Bytes datagram, Time now) {
  if (publisher_.state.is_superseded) {
    return;
  }
  if (const std::optional<Frame> frame = context_->admit(from, datagram, now); frame && sums_) {
    sums_->receive(from, *frame, now);
  }
}

Time KeeperMachine::poll(Time now) {
  follow_publisher();
  if (!sums_ || publisher_.state.is_superseded) {
    if (sums_) {
      sums_->refuse_reads();
    }
    return kNever;
  }
  const Time next = sums_->poll(now);
  tell_publisher();
  return next;
}

bool KeeperMachine::caught_up() const {
  const PublisherNews::State state = publisher_state();
  return sums_ && sums_->caught_up() && !state.is_superseded && !state.is_outlived &&
         (state.is_registered || !context_->marks.is_in_doubt());
}

NodeStatus KeeperMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  if (sums_ && !publisher_state().is_superseded) {
    sums_->add_problems(status, now);
  }
  return status;
}

}  // namespace tallycast
