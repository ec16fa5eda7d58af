#include "runtime/os/real_time_turns.hpp"

#include <algorithm>
#include <ctime>
#include <thread>
#include <utility>

#include "runtime/os/scheduling.hpp"
#include "runtime/os/thread.hpp"

#include "protocol/base/dbg.hpp"
namespace tallycast {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kPeriod = std::chrono::milliseconds(10);
/// A very long turn, such as a start, is not paid for beyond this.
constexpr Duration kMostOwed = 10 * kPeriod;
/// The kernel's own threads for a core, which pass on every write to a disk, cannot move to another. They get this
/// long after this much running.
constexpr Duration kRest = std::chrono::microseconds(50);
constexpr Duration kLongestRun = std::chrono::milliseconds(1);
constexpr unsigned kFewestCores = 8;
/// The witnesses of a shard have nine such threads, and so leave most of the host to others.
constexpr unsigned kCoresForWholePeriod = 24;
constexpr Duration kMostAllowance = kPeriod * 9 / 10;

Duration processor_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

std::int64_t times_slept() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

Duration RealTimeTurns::allowance(unsigned cores) {
  return cores < kFewestCores ? Duration{} : std::min(kPeriod * cores / kCoresForWholePeriod, kMostAllowance);
}

Duration RealTimeTurns::allowance_here() { return allowance(usable_cores()); }

RealTimeTurns::RealTimeTurns(Duration allowance)
    : allowance_(allowance), left_(allowance), counted_at_(Clock::now()), used_(processor_time()) {
  prefer_this_thread(Urgency::kWitness);
  set_real_time(allowance_ > Duration{});
}

void RealTimeTurns::give_way(Time now) {
  if (!is_real_time_ || now - rested_at_ < kLongestRun) {
    return;
  }
  if (const std::int64_t sleeps = times_slept(); std::exchange(sleeps_, sleeps) == sleeps) {
    std::this_thread::sleep_for(kRest);
    sleeps_ = times_slept();
  }
  rested_at_ = now;
}

void RealTimeTurns::end_turn() {
  const Time now = Clock::now();
  give_way(now);
  // The thread cannot have used more time than has passed.
  if (allowance_ == Duration{} || (is_real_time_ && now - counted_at_ < left_)) {
    return;
  }
  const Duration used = processor_time();
  const Duration spent = is_real_time_ ? used - used_ : Duration{};
  const auto earned = std::chrono::duration_cast<Duration>((now - counted_at_) * (Seconds(allowance_) / kPeriod));
  left_ = std::clamp(left_ + earned - spent, -kMostOwed, allowance_);
  used_ = used;
  counted_at_ = now;
  set_real_time(left_ > (is_real_time_ ? Duration{} : allowance_ / 2));
}

void RealTimeTurns::set_real_time(bool is_wanted) {
  if (is_wanted == is_real_time_) {
    return;
  }
  if (!is_wanted) dbg(Clock::now(),"demoted",{},0);
  const sched_param level{is_wanted ? chosen_priority() : 0};
  if (sched_setscheduler(0, (is_wanted ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &level) == 0) {
    is_real_time_ = is_wanted;
  } else if (is_wanted) {
    allowance_ = {};
  }
}

}  // namespace tallycast
