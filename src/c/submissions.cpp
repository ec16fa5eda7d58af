#include "c/submissions.hpp"

#include <algorithm>
#include <utility>

#include "runtime/os/thread.hpp"

namespace tallycast::c {
namespace {

constexpr std::size_t kMostUntaken = 65'536;
/// The oldest may be waiting for a shard that is down, and delays the outcomes of the others by this much.
constexpr Duration kPatienceWithOldest = std::chrono::milliseconds(10);

bool is_settled(const std::shared_future<PublishResult>& result) {
  return result.wait_for(Duration{}) == std::future_status::ready;
}

}  // namespace

tallycast_result result_of(Outcome outcome) {
  if (outcome == Outcome::kSaved) {
    return TALLYCAST_OK;
  }
  return outcome == Outcome::kRefused ? TALLYCAST_REFUSED : TALLYCAST_UNKNOWN;
}

bool Submissions::submit(const std::function<std::future<PublishResult>()>& publish, const tallycast_event& event) {
  if (untaken_ >= kMostUntaken) {
    return false;
  }
  // These may fail, so they come before the counts are added.
  if (const std::scoped_lock held(mutex_); !thread_.joinable()) {
    thread_ = start_thread([this](const std::stop_token& stop) { run(stop); }, "tc-outcomes");
  }
  std::list<Pending> one{{.event = event}};
  const std::shared_future<PublishResult>& result = one.front().result = publish();
  if (is_settled(result) && result.get().outcome == Outcome::kRefused) {
    return false;
  }
  const std::scoped_lock held(mutex_);
  ++untaken_;
  new_.splice(new_.end(), one);
  submitted_.notify_one();
  return true;
}

void Submissions::run(const std::stop_token& stop) {
  std::list<Pending> pending;
  std::unique_lock held(mutex_);
  while (submitted_.wait(held, stop, [&] { return !pending.empty() || !new_.empty(); }) && !stop.stop_requested()) {
    pending.splice(pending.end(), new_);
    held.unlock();
    pending.front().result.wait_for(kPatienceWithOldest);
    std::list<Pending> settled;
    for (auto next = pending.begin(); next != pending.end();) {
      if (const auto one = next++; is_settled(one->result)) {
        const std::shared_future<PublishResult> result = std::move(one->result);
        one->event.result = result_of(result.get().outcome);
        one->event.in_rates = result.get().in_rates;
        settled.splice(settled.end(), pending, one);
      }
    }
    held.lock();
    if (!settled.empty()) {
      settled_.splice(settled_.end(), settled);
      bell_->ring();
    }
  }
}

void Submissions::take(std::span<tallycast_event>& room) {
  const std::scoped_lock held(mutex_);
  for (; !room.empty() && !settled_.empty(); room = room.subspan(1), settled_.pop_front(), --untaken_) {
    room.front() = settled_.front().event;
  }
}

}  // namespace tallycast::c
