#include "protocol/fabric/switch/relay.hpp"

#include "protocol/fabric/switch/slots.hpp"

namespace tallycast {

void Relay::add(const Frame& frame) {
  if (gathered_.size() > kMostBatchBytes) {
    ++context_->metrics.dropped_egress;
  } else {
    Writer(gathered_).append(frame.bytes());
  }
}

bool Relay::add_fetched(NodeId from, const Frame& frame) {
  const bool is_page = frame.kind() == Kind::kRollup && frame.topic() >= kFirstOwnTopic;
  if (!is_page && (frame.kind() != Kind::kRepair || frame.sender() != from)) {
    return false;
  }
  const std::size_t at = gathered_.size();
  add(frame);
  // The leaves below would take its old stamp for a late link.
  if (is_page && gathered_.size() > at) {
    Frame::set_stamp(&gathered_[at], {});
  }
  return true;
}

void Relay::answer(NodeId to, const Hello& hello, Time now) {
  context_->send(
      to,
      Welcome{
          .run = hello.run, .sent_ns = hello.sent_ns, .unheard = upstream_->unheard(now), .late = upstream_->late()});
}

Time Relay::flush(Time now) {
  for (Bytes rest = gathered_; const std::optional<Frame> frame = Frame::open(rest);) {
    // A repair goes to all who take any updates, since a partial subscriber has lost its manifest with it.
    departures_.push_back(
        {frame->bytes(), group_of(context_->layout, frame->kind() == Kind::kRepair ? kProgressTopic : frame->topic())});
    rest = rest.subspan(frame->bytes().size());
  }
  const Time next = multicast_->send(departures_, now);
  gathered_.clear();
  departures_.clear();
  if (upstream_->unheard(now) != unheard_) {
    multicast_->announce(unheard_ = upstream_->unheard(now));
  }
  return next;
}

}  // namespace tallycast
