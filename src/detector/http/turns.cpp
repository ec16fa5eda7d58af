#include "detector/http/turns.hpp"

#include <absl/cleanup/cleanup.h>

#include "runtime/os/thread.hpp"

namespace tallycast::detector {

HttpResponse Turns::take(const std::function<HttpResponse()>& work) {
  if (std::unique_lock lock(mutex_); freed_.wait_for(lock, patience_, [this] { return free_ != 0; })) {
    --free_;
  } else {
    throw HttpError(http_status::kUnavailable, "refused: too many such calls are under way");
  }
  const absl::Cleanup leave = [this] {
    const std::scoped_lock lock(mutex_);
    ++free_;
    freed_.notify_one();
  };
  if (!is_serial_) {
    return work();
  }
  std::unique_lock lock(mutex_);
  if (!thread_.joinable()) {
    thread_ = start_thread([this](const std::stop_token& stop) { serve(stop); });
  }
  next_ = std::packaged_task<HttpResponse()>([&work] { return response_of(work); });
  std::future<HttpResponse> response = next_.get_future();
  given_.notify_one();
  lock.unlock();
  return response.get();
}

void Turns::serve(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); given_.wait(lock, stop, [this] { return next_.valid(); }); lock.lock()) {
    std::packaged_task<HttpResponse()> task = std::exchange(next_, {});
    lock.unlock();
    task();
  }
}

HttpResponse response_of(const std::function<HttpResponse()>& work) try {
  return work();
} catch (const HttpError& error) {
  return HttpResponse::error(error.status(), error.what());
} catch (const std::exception& error) {
  return HttpResponse::error(http_status::kInternal, error.what());
}

}  // namespace tallycast::detector
