#include "c/follower.hpp"

#include <fmt/format.h>

#include <mutex>

#include "runtime/os/thread.hpp"

namespace tallycast::c {

KeyFollower::KeyFollower(const Variable& variable, std::vector<Key> keys, Duration interval, Duration max_age,
                         KeyNews& news)
    : variable_(variable),
      keys_(std::move(keys)),
      news_(&news),
      kept_{{{std::vector<SharedCounts>(keys_.size())}, {std::vector<SharedCounts>(keys_.size())}}} {
  if (keys_.size() > kMaxReadKeys) {
    throw Error(fmt::format("one follower can have at most {} keys", kMaxReadKeys));
  }
  for (const Key key : keys_) {
    if (raw(key) >= variable.keys() || !variable.subscribed(key)) {
      throw Error(fmt::format("this replica keeps no total of key {}", raw(key)));
    }
  }
  thread_ = start_thread([=, this](const std::stop_token& stop) { run(interval, max_age, stop); }, "tc-follower");
}

void KeyFollower::run(Duration interval, Duration max_age, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock held(mutex);
  while (!stop.stop_requested()) {
    const Time next = Clock::now() + interval;
    try {
      if (const std::optional<Reading> reading = variable_.read(keys_, max_age)) {
        keep(*reading);
      }
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the last answer ages, as if none had come.
    }
    stopped_.wait_for(held, stop, next - Clock::now(), [] { return false; });
  }
}

void KeyFollower::keep(const Reading& reading) {
  const std::vector<Counts>& totals = reading.even_if_stale();
  const Freshness& freshness = reading.freshness();
  const Answer& last = kept_[answers_ % 2];
  Answer& next = kept_[(answers_ + 1) % 2];
  for (std::size_t nth = 0; nth < keys_.size(); ++nth) {
    next.totals[nth].bytes.store(totals[nth].bytes, std::memory_order_release);
    next.totals[nth].packets.store(totals[nth].packets, std::memory_order_release);
  }
  next.complete_to = freshness.age ? reading.at() - *freshness.age : Time{};
  next.was_fresh = freshness.fresh;
  ++answers_;
  for (std::size_t nth = 0; nth < keys_.size(); ++nth) {
    if (totals[nth] != Counts{last.totals[nth].bytes, last.totals[nth].packets}) {
      news_->note_change(keys_[nth]);
    }
  }
}

}  // namespace tallycast::c
