#include "protocol/exact/replica/registration.hpp"

#include <algorithm>

namespace tallycast {

using namespace std::chrono_literals;

Registration::Registration(Context& context, const SwitchLink& link, Life present, Life later)
    : context_(&context), link_(&link), token_(context.make_token()), present_(present), newest_(later) {}

std::optional<Registration::Result> Registration::on_answer(std::size_t witness, const Registered& answer, Time now) {
  if (answer.token != token_) {
    return std::nullopt;
  }
  answered_[witness] = true;
  newest_ = std::max(newest_, answer.newest);
  if (std::ranges::count(answered_, true) >= 2 && (life_ == Life{} || newest_ > life_)) {
    life_ = life_after(newest_, context_->random());
    ends_ = {};
    due_ = now;
    rounds_ = 0;
  }
  if (life_ == Life{} || answer.newest != life_ || !answer.on_disk) {
    return std::nullopt;
  }
  ends_[witness] = answer.predecessor;
  if (std::ranges::count(ends_, ends_[witness]) < 2) {
    return std::nullopt;
  }
  context_->history = answer.history;
  context_->marks.on_registered(answer.history);
  return Result{life_, answer.predecessor};
}

Time Registration::poll(Time now) {
  if (now >= due_) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      context_->send(node_id(Role::kWitness, witness),
                     Register{token_, has_chosen() ? life_ : present_, context_->marks.mark()});
    }
    due_ = now + std::min<Duration>(link_->timeout() * (1 + (++rounds_ / 4)), 50ms);
  }
  return due_;
}

}  // namespace tallycast
