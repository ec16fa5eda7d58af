#include "protocol/sync/contact.hpp"

#include <algorithm>
#include <utility>

#include "protocol/state/timers.hpp"

namespace tallycast {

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
    suspected_at_ = hello_due_ = now;
  }
  const Time lost_at = suspected_at_ + timers::kProbeInterval + timeout;
  if (state_ == State::kSuspected && now >= lost_at) {
    state_ = State::kLost;
  }
  if (now >= hello_due_) {
    send_hello(now);
    // Answers are slow when the other side is swamped, so a longer wait must not mean more probes.
    hello_due_ = now + (state_ == State::kSuspected
                            ? std::max(timers::kProbeInterval, timeout / 2)
                            : std::clamp(timeout, timers::kHelloRetry, timers::kHelloInterval) * thinning_);
  }
  if (state_ == State::kLost) {
    return hello_due_;
  }
  const bool is_routine = hello_due_ >= answered_ + timers::kHelloInterval && answered_ == hello_sent_;
  return std::min(hello_due_ + (is_routine ? timers::kHelloSlack : Duration{}),
                  state_ == State::kSuspected ? lost_at : deadline_);
}

bool Contact::is_up(Duration timeout, Time now) const {
  return state_ != State::kLost && now - answered_ < answer_stands_ + timeout;
}

}  // namespace tallycast
