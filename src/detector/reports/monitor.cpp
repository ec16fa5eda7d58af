#include "detector/reports/monitor.hpp"

#include <algorithm>
#include <utility>

#include "runtime/os/scheduling.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStuck = 2s;
/// While nobody asks. A look wakes both lanes, and a weakness is shown for at least twice as long.
constexpr Duration kIdlePace = 500ms;
/// Blindness must show within 2 s, and may begin just after a report.
constexpr Duration kReportLasts = 1500ms;
/// A report may rest on a list that was old already.
constexpr Duration kProofLasts = 1900ms;
/// Longer than the round trip to the farthest witness, and short enough for the next report to be in time.
constexpr Duration kWaitForFreshness = 700ms;
constexpr std::string_view kStalled = "stalled";

NodeReport as_stalled(NodeReport report) {
  report.sure.reset();
  report.status.weaken(kStalled,
                       "This node's threads stand still, so floods may be missed. Check its host's load and memory.");
  if (report.freshness) {
    report.freshness->fresh = false;
    report.freshness->age.reset();
  }
  return report;
}

}  // namespace

bool is_stalled(const NodeReport& report) {
  return std::ranges::count(report.status.weaknesses, kStalled, &Weakness::cause) > 0;
}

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
  lock.unlock();
  return last();
}

std::shared_ptr<const NodeReport> Monitor::last() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const NodeReport> report = latest_;
  const bool is_current = Clock::now() < expires_;
  lock.unlock();
  return is_current ? report : std::make_shared<const NodeReport>(as_stalled(*report));
}

bool Monitor::is_stuck() const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() - taken_ >= kStuck;
}

Freshness Monitor::freshness(const std::function<Freshness()>& ask) {
  if (!asker_.joinable()) {
    asker_ = std::jthread([this](const std::stop_token& stop) { answer(stop); });
  }
  std::unique_lock lock(mutex_);
  if (!asking_) {
    asking_ = ask;
    asked_ = Clock::now();
    asking_changed_.notify_all();
  }
  if (asking_changed_.wait_for(lock, asked_ + kWaitForFreshness - Clock::now(), [this] { return !asking_; })) {
    return answer_;
  }
  Freshness last = answer_;
  last.fresh = false;
  last.age = last.age ? std::optional(*last.age + (Clock::now() - answered_)) : std::nullopt;
  return last;
}

void Monitor::answer(const std::stop_token& stop) {
  prefer_this_thread(Urgency::kSwitch);
  set_time_slice(kSliceOfReports);
  for (std::unique_lock lock(mutex_); asking_changed_.wait(lock, stop, [this] { return asking_ != nullptr; });) {
    lock.unlock();
    Freshness answer = asking_();
    lock.lock();
    answer_ = std::move(answer);
    answered_ = Clock::now();
    asking_ = nullptr;
    asking_changed_.notify_all();
  }
}

bool Monitor::sample() {
  auto report = std::make_shared<NodeReport>(report_());
  const Time made = Clock::now();
  if (report->ask_freshness) {
    report->freshness = freshness(std::exchange(report->ask_freshness, nullptr));
  }
  // Only this thread changes `expires_`. Nobody may have asked during a stall, and floods may have passed in it.
  const Time now = Clock::now();
  stalled_at_ = ready_ && now >= expires_ ? now : stalled_at_;
  if (stalled_at_ && now - *stalled_at_ <= kLapseKept) {
    report->lapses.push_back({kStalled, true, now - *stalled_at_});
  }
  {
    // The log may keep it waiting.
    const std::scoped_lock lock(mutex_);
    latest_ = report;
    taken_ = now;
    expires_ = std::min(now + kReportLasts, std::min(report->proved_to, made) + kProofLasts);
    is_wanted_ = false;
    changed_.notify_all();
  }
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
  return ready_;
}

void Monitor::run(const std::stop_token& stop) {
  // It works for a moment, at most ten times a second, and is needed most when the host is full.
  prefer_this_thread(Urgency::kSwitch);
  set_time_slice(kSliceOfReports);
  while (!stop.stop_requested()) {
    const Time began = Clock::now();
    const Duration pace = sample()
                              ? std::max(std::min(began + kIdlePace, expires_ - kIdlePace) - Clock::now(), kReadyPace)
                              : kStartingPace;
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, pace, [this] { return is_wanted_; });
  }
}

}  // namespace tallycast::detector
