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
  // This may fail, so it comes before the counts are added.
  if (const std::scoped_lock held(mutex_); !thread_.joinable()) {
    thread_ = start_thread([this](const std::stop_token& stop) { run(stop); }, "tc-outcomes");
  }
  std::shared_future<PublishResult> result = publish();
  if (is_settled(result) && result.get().outcome == Outcome::kRefused) {
    return false;
  }
  const std::scoped_lock held(mutex_);
  ++untaken_;
  new_.push_back({std::move(result), event});
  submitted_.notify_one();
  return true;
}

void Submissions::run(const std::stop_token& stop) {
  std::vector<Pending> pending;
  std::unique_lock held(mutex_);
  while (submitted_.wait(held, stop, [&] { return !pending.empty() || !new_.empty(); }) && !stop.stop_requested()) {
    std::vector<Pending> more = std::exchange(new_, {});
    held.unlock();
    std::ranges::move(more, std::back_inserter(pending));
    pending.front().result.wait_for(kPatienceWithOldest);
    std::vector<tallycast_event> events;
    std::erase_if(pending, [&events](const Pending& one) {
      if (!is_settled(one.result)) {
        return false;
      }
      events.push_back(one.event);
      events.back().result = result_of(one.result.get().outcome);
      events.back().in_rates = one.result.get().in_rates;
      return true;
    });
    held.lock();
    if (!events.empty()) {
      settled_.insert(settled_.end(), events.begin(), events.end());
      bell_->ring();
    }
  }
}

void Submissions::take(std::span<tallycast_event>& room) {
  const std::scoped_lock held(mutex_);
  for (; !room.empty() && !settled_.empty(); room = room.subspan(1), settled_.pop_front(), --untaken_) {
    room.front() = settled_.front();
  }
}

}  // namespace tallycast::c
