#include "protocol/fabric/link/contact.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/timers.hpp"

namespace tallycast {
namespace {

/// In timeouts. Each further retry waits twice as long.
constexpr unsigned kFirstRetry = 4;
constexpr unsigned kMostCounted = 8;

}  // namespace

void Contact::subscribe(const Subscription& subscription) {
  if (subscription != subscription_) {
    subscription_ = subscription;
    changed_at_ = kNever;
    ask();
  }
}

void Contact::set_thinning(unsigned times) {
  if (times < std::exchange(thinning_, times)) {
    ask(timers::kHelloInterval * times);
  }
}

/// A leaf's subscribers get no receipts until it has found that it has lost a switch, so it puts no doubt off for long.
Time Contact::may_doubt_at() const {
  const Duration longest = role_of(context_->self) == Role::kLeaf ? timers::kDigestRepeat : timers::kHelloInterval;
  const Duration gap = std::clamp(doubted_at_ - doubts_since_, timers::kSuspectedAfter, longest);
  return std::min(hello_sent_ + gap, doubted_at_ + timers::kDoubtsApart);
}

void Contact::count_doubt(Time now) {
  if (now - std::exchange(doubted_at_, now) >= timers::kDoubtsApart) {
    doubts_since_ = now;
  }
  hello_due_ = now;
}

void Contact::ask_again(Time now) {
  if (doubted_at_ > hello_sent_) {
    hello_due_ = std::min(hello_due_, doubted_at_);
  } else if (const Time at = std::max(now, may_doubt_at()); at < hello_due_) {
    count_doubt(at);
  }
}

void Contact::leave(Time now) {
  subscription_ = {};
  send_hello(now);
}

void Contact::send_hello(Time now) {
  // A copy would be allocated.
  Hello hello{run_, now.time_since_epoch().count(), std::move(subscription_), context_->route_bytes()};
  context_->send(with_, hello);
  subscription_ = std::move(hello.subscription);
  hello_sent_ = now;
  changed_at_ = std::min(changed_at_, now);
}

bool Contact::on_welcome(const Welcome& welcome, Time now) {
  const Time sent{Duration(welcome.sent_ns)};
  if (welcome.run != run_ || sent > now || sent <= answered_) {
    return false;
  }
  answered_ = sent;
  unanswered_ = 0;
  round_trip_ = now - sent;
  // On a long path a later Hello is already under way. Counting from this answer would nearly halve their pace.
  const Time paced_from = sent < hello_sent_ && round_trip_ > timers::kHelloInterval ? hello_sent_ : now;
  hello_due_ = sent >= changed_at_ ? paced_from + (timers::kHelloInterval * thinning_) : hello_due_;
  answer_stands_ = timers::kUnanswered * thinning_;
  // A deadline that still lies ahead is one for its frames, and an answer does not show that those come.
  deadline_ = state_ == State::kAnswering && deadline_ > now ? deadline_ : kNever;
  state_ = State::kAnswering;
  return true;
}

Duration Contact::retry_after(Duration timeout, Time now) const {
  // The second probe follows at once, so that one lost datagram moves nobody.
  if (state_ == State::kSuspected) {
    return timeout;
  }
  // Leaves are few, and all their subscribers act on what they say. So a leaf backs off only once it is sure.
  const bool is_unsure = role_of(context_->self) == Role::kLeaf && now - answered_ < timers::kUnanswered;
  return std::min(timeout * (kFirstRetry << (is_unsure ? 0 : unanswered_)), timers::kHelloInterval);
}

Time Contact::poll(Duration timeout, Time now) {
  // This node may have been paused, so the other side's time starts only when it is asked.
  if (is_overdue(now)) {
    state_ = State::kSuspected;
    count_doubt(now);
    unanswered_ = 0;
  }
  // The answers of others to the same doubt may have shown that the timeout was far too long.
  if (state_ == State::kSuspected && hello_due_ > hello_sent_ + (2 * timeout * thinning_)) {
    hello_due_ = hello_sent_ + (timeout * thinning_);
  }
  if (now >= hello_due_) {
    state_ = state_ == State::kSuspected && unanswered_ >= 2 ? State::kLost : state_;
    repeated_ = unanswered_ > 0 ? now : repeated_;
    send_hello(now);
    hello_due_ = now + (retry_after(timeout, now) * thinning_);
    unanswered_ = std::min(unanswered_ + 1, kMostCounted);
  }
  if (state_ != State::kAnswering) {
    return hello_due_;
  }
  const bool is_routine = hello_due_ >= answered_ + timers::kHelloInterval && answered_ == hello_sent_;
  return std::min(hello_due_ + (is_routine ? timers::kHelloSlack : Duration{}), suspicion_due());
}

bool Contact::is_up(Duration timeout, Time now) const {
  return state_ != State::kLost && now - answered_ < answer_stands_ + timeout;
}

}  // namespace tallycast
