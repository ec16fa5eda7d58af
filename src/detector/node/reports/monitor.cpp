#include "detector/node/reports/monitor.hpp"

#include <utility>

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStuck = 2s;
/// While nobody asks. A look wakes both lanes, and a weakness is shown for at least twice as long.
constexpr Duration kIdlePace = 500ms;

}  // namespace

Monitor::Monitor(NodeName name, std::function<NodeReport()> report) : name_(name), report_(std::move(report)) {
  sample();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

std::shared_ptr<const NodeReport> Monitor::latest() const {
  std::unique_lock lock(mutex_);
  const Time asked = Clock::now();
  // If each caller woke all the others, a thousand of them would keep the monitor's own thread from the lock.
  if (asked - taken_ >= kReadyPace && !std::exchange(is_wanted_, true)) {
    changed_.notify_all();
  }
  changed_.wait_for(lock, 2 * kReadyPace, [&] { return asked - taken_ < kReadyPace; });
  return Clock::now() - taken_ < kStuck ? latest_ : nullptr;
}

bool Monitor::sample() {
  auto report = std::make_shared<const NodeReport>(report_());
  const NodeStatus& status = report->status;
  if (std::exchange(ready_, status.ready) != status.ready) {
    log(name_, ready_ ? "ready" : "not ready");
  }
  for (const std::string& problem : status.problems) {
    if (!problems_.contains(problem)) {
      log(name_, problem);
    }
  }
  problems_ = {status.problems.begin(), status.problems.end()};
  const std::scoped_lock lock(mutex_);
  latest_ = std::move(report);
  taken_ = Clock::now();
  is_wanted_ = false;
  changed_.notify_all();
  return ready_;
}

void Monitor::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Duration pace = sample() ? kIdlePace : kStartingPace;
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, pace, [this] { return is_wanted_; });
  }
}

}  // namespace tallycast::service
