#include "protocol/switch/relay.hpp"

#include "protocol/switch/slots.hpp"
#include "protocol/sync/follower.hpp"

namespace tallycast {

std::uint16_t relayed_group(const Layout& layout, const Frame& frame) {
  const bool is_copied_repair = frame.kind() == Kind::kUpdate && is_signed_for_another(frame);
  return group_of(layout, is_copied_repair ? kProgressTopic : frame.topic());
}

void Relay::add(const Frame& frame) {
  if (gathered_.size() > kMostBatchBytes) {
    ++context_->metrics.dropped_egress;
  } else {
    Writer(gathered_).append(frame.bytes());
  }
}

void Relay::answer(NodeId to, const Hello& hello, Time now) {
  const Stamp newest = upstream_->newest(now);
  const std::uint16_t unheard = upstream_->unheard(now);
  // A Welcome may set a clock, so none is taken from a replica.
  if (unheard != 0 || role_of(context_->self) == Role::kReplica) {
    context_->send(to, PartialWelcome{hello.run, hello.sent_ns, unheard, newest.epoch, newest.time_us});
  } else {
    context_->send(to, Welcome{hello.run, hello.sent_ns, newest.epoch, newest.time_us});
  }
}

void Relay::flush(Time now) {
  for (Bytes rest = gathered_; const std::optional<Frame> frame = Frame::open(rest);) {
    departures_.push_back({frame->bytes(), relayed_group(context_->layout, *frame)});
    rest = rest.subspan(frame->bytes().size());
  }
  multicast_->send(departures_);
  gathered_.clear();
  departures_.clear();
  if (upstream_->unheard(now) != unheard_) {
    multicast_->announce(unheard_ = upstream_->unheard(now));
  }
}

}  // namespace tallycast
