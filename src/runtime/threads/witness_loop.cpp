#include "runtime/threads/witness_loop.hpp"

#include <algorithm>
#include <utility>

#include "protocol/exact/sums/timing.hpp"
#include "runtime/os/real_time_turns.hpp"

namespace tallycast {
namespace {

/// A query waits for up to this long, and is repeated after twice as long.
constexpr Duration kCycle = sums::kDiskPoll / 2;

/// Whether so much arrives that the saving is worth the wait.
class Load {
 public:
  bool is_heavy(std::uint64_t updates, Time now) {
    if (now - since_ >= kSpan) {
      const auto spans = static_cast<std::uint64_t>((now - std::exchange(since_, now)) / kSpan);
      is_heavy_ = (updates - std::exchange(updates_, updates)) / spans >= kHeavyUpdates;
    }
    return is_heavy_;
  }

 private:
  /// That is 20,000 a second.
  static constexpr Duration kSpan = std::chrono::milliseconds(20);
  static constexpr std::uint64_t kHeavyUpdates = 400;

  Time since_ = kLongAgo;
  std::uint64_t updates_ = 0;
  bool is_heavy_ = false;
};

}  // namespace

void WitnessLoop::run(const std::stop_token& stop) {
  Machine& machine = work().machine();
  RealTimeTurns turns;
  Load load;
  while (!stop.stop_requested()) {
    auto held = lock();
    const Time began = Clock::now();
    bool is_unfinished = false;
    Time now;
    Time due;
    const auto turn = [&] {
      is_unfinished = receive();
      work().before_poll();
      due = machine.poll(now = Clock::now());
    };
    if (!has_memory_for(turn)) {
      return;
    }
    ++metrics().turns;
    flush();
    const bool rests = load.is_heavy(metrics().updates_applied, now) && !is_unfinished && due > now + kAtLeisure;
    held.unlock();
    turns.end_turn();
    if (rests) {
      std::this_thread::sleep_until(began + kCycle);
    } else if (is_unfinished) {
      // The kernel looks for an idle core when a thread wakes.
      std::this_thread::sleep_for(kAtLeisure);
    } else if (due <= now + kAtLeisure) {
      std::this_thread::yield();
    }
    wait_until(due, Wakers().set(raw(Queue::kUrgent)));
  }
}

}  // namespace tallycast
