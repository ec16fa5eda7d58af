#include "detector/http/replay_guard.hpp"

#include "runtime/os/random_id.hpp"

namespace tallycast::detector {

// No run is zero, which a caller sends until it knows the receiver's.
ReplayGuard::ReplayGuard() : run_(random_id()) {}

bool ReplayGuard::admit(const CallNonce& nonce) {
  const std::scoped_lock lock(mutex_);
  if (nonce.receiver_run != run_) {
    return false;
  }
  if (callers_.size() == kMostCallers && !callers_.contains(nonce.caller_run)) {
    callers_.clear();
    run_ = random_id();
    return false;
  }
  Caller& caller = callers_[nonce.caller_run];
  if (nonce.number > caller.highest) {
    caller.taken <<= nonce.number - caller.highest;
    caller.highest = nonce.number;
  }
  const std::uint64_t age = caller.highest - nonce.number;
  if (age >= kWindow || caller.taken[age]) {
    return false;
  }
  caller.taken.set(age);
  return true;
}

std::uint64_t ReplayGuard::run() const {
  const std::scoped_lock lock(mutex_);
  return run_;
}

CallCounter::CallCounter() : run_(random_id()) {}

CallNonce CallCounter::next(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  CallNonce& last = last_[address];
  return {last.receiver_run, run_, ++last.number};
}

void CallCounter::learn(const std::string& address, std::uint64_t receiver_run) {
  const std::scoped_lock lock(mutex_);
  last_[address].receiver_run = receiver_run;
}

}  // namespace tallycast::detector
