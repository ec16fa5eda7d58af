// Slow work that many callers ask for at once.
#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <utility>

namespace tallycast::detector {

/// Runs the work for one caller at a time. All who come meanwhile share the next run, so nobody waits for more than
/// two, and every result is from a run that began after its call did. Usable from any thread.
template <typename Result>
class SharedRun {
 public:
  explicit SharedRun(std::function<Result()> work) : work_(std::move(work)) {}

  /// Throws what the work throws.
  Result get() {
    std::unique_lock lock(mutex_);
    const std::shared_future<Result> result = next_.valid() ? next_ : lead(lock);
    lock.unlock();
    return result.get();
  }

 private:
  std::shared_future<Result> lead(std::unique_lock<std::mutex>& lock) {
    std::packaged_task<Result()> run(work_);
    next_ = run.get_future().share();
    lock.unlock();
    const std::scoped_lock alone(running_);
    lock.lock();
    std::shared_future<Result> result = std::exchange(next_, {});
    lock.unlock();
    run();
    lock.lock();
    return result;
  }

  std::function<Result()> work_;
  std::mutex running_;
  std::mutex mutex_;
  /// Of the run that waits for the present one.
  std::shared_future<Result> next_;
};

}  // namespace tallycast::detector
