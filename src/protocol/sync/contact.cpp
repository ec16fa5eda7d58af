#include "protocol/sync/contact.hpp"

#include <algorithm>
#include <utility>

#include "protocol/state/timers.hpp"

namespace tallycast {
namespace {

/// In timeouts. Each further retry waits twice as long.
constexpr unsigned kFirstRetry = 4;
constexpr unsigned kMostCounted = 8;
constexpr int kDoubtsAtOnce = 3;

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

void Contact::count_doubt(Time now) {
  hello_due_ = now;
  may_doubt_at_ =
      std::max(may_doubt_at_, now - ((kDoubtsAtOnce - 1) * timers::kHelloInterval)) + timers::kHelloInterval;
}

void Contact::ask_again(Time now) {
  if (now >= may_doubt_at_ && hello_due_ > now) {
    count_doubt(now);
  }
}

void Contact::leave(Time now) {
  subscription_ = {};
  send_hello(now);
}

void Contact::send_hello(Time now) {
  context_->send(with_, Hello{run_, now.time_since_epoch().count(), subscription_});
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
  hello_due_ = sent >= changed_at_ ? now + (timers::kHelloInterval * thinning_) : hello_due_;
  answer_stands_ = timers::kUnanswered * thinning_;
  // A deadline that still lies ahead is one for its frames, and an answer does not show that those come.
  deadline_ = state_ == State::kAnswering && deadline_ > now ? deadline_ : kNever;
  state_ = State::kAnswering;
  return true;
}

Time Contact::poll(Duration timeout, Time now) {
  // This node may have been paused, so the other side's time starts only when it is asked.
  if (is_overdue(now)) {
    state_ = State::kSuspected;
    count_doubt(now);
    unanswered_ = 0;
  }
  if (now >= hello_due_) {
    state_ = state_ == State::kSuspected && unanswered_ >= 2 ? State::kLost : state_;
    send_hello(now);
    // The second probe follows at once, so that one lost datagram moves nobody.
    const Duration wait = state_ == State::kSuspected ? timeout : timeout * (kFirstRetry << unanswered_);
    hello_due_ = now + (std::min(wait, state_ == State::kSuspected ? wait : timers::kHelloInterval) * thinning_);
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
