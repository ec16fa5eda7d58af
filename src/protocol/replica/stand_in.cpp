#include "protocol/replica/stand_in.hpp"

#include <utility>

#include "protocol/sync/follower.hpp"
#include "protocol/sync/peers.hpp"

namespace tallycast {
namespace {

/// The repairs after a leaf's death give a stand-in a brief backlog. Falling silent then would open another gap.
constexpr Duration kLongestBacklog = std::chrono::milliseconds(100);

bool may_be_repair(NodeId from, const Frame& frame) { return frame.kind() == Kind::kUpdate && frame.sender() == from; }

}  // namespace

StandIn::StandIn(Context& context, SwitchLink& link, Subscription own)
    : context_(&context), link_(&link), crowd_(context.cluster, context.self), own_(std::move(own)) {}

/// A stand-in signs only its repairs and its own updates. Of the latter, it passes on only news, and only to those that
/// use it. A repair that is news to one of those may as well have been passed on.
bool StandIn::is_passed_on(NodeId from, const Frame& frame) const {
  return crowd_.is_stand_in(from) &&
         (!may_be_repair(from, frame) ||
          (!is_signed_for_another(frame) && link_->copier() == from && link_->is_news(frame)));
}

bool StandIn::sort(NodeId& from, Bytes datagram, bool caught_up) {
  const std::optional<Frame> frame = crowd_.empty() ? std::nullopt : Frame::open(datagram);
  if (!frame || !is_multicast(frame->kind())) {
    return true;
  }
  const bool is_stamped = role_of(from) == Role::kLeaf || is_passed_on(from, *frame);
  // What a neighbour has fetched for all looks like an answer to this replica, which has many while it catches up.
  const bool is_handed_in =
      !is_stamped && caught_up && frame->kind() == Kind::kUpdate && is_signed_for_another(*frame) && crowd_.has(from);
  if (serving_ && keeps_up_ && (is_stamped || is_handed_in)) {
    relay_->add(*frame);
  }
  const bool is_taken = own_.takes(relayed_group(context_->layout, *frame));
  // An update of another topic always looks like news, but this replica may have asked for it.
  if (!is_stamped || (!is_taken && may_be_repair(from, *frame))) {
    return from != context_->self;
  }
  if (role_of(from) != Role::kLeaf) {
    from = node_id(Role::kLeaf, home_leaf(context_->cluster, context_->self));
  }
  return is_taken;
}

void StandIn::on_hello(NodeId from, const Hello& hello, Time now) {
  if (!crowd_.may_serve(from)) {
    return;
  }
  if (!relay_) {
    relay_.emplace(*context_, multicast_.emplace(*context_), *link_);
  }
  multicast_->subscribe(from, hello, now);
  serving_ = serving_ || !hello.subscription.empty();
  if (keeps_up_) {
    relay_->answer(from, hello, now);
  }
}

void StandIn::poll(Time now) {
  backlog_since_ = context_->backlogged ? std::min(backlog_since_, now) : kNever;
  keeps_up_ = backlog_since_ > now - kLongestBacklog;
  if (serving_) {
    relay_->flush(now);
    multicast_->expire(now);
    serving_ = !multicast_->empty();
    link_->stand_in(serving_, multicast_->wanted());
    context_->stands_in = serving_;
  }
}

}  // namespace tallycast
