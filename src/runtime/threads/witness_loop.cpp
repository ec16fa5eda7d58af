#include "runtime/threads/witness_loop.hpp"

#include "protocol/exact/sums/timing.hpp"
#include "protocol/machine/load.hpp"
#include "runtime/os/real_time_heap.hpp"
#include "runtime/os/real_time_turns.hpp"

namespace tallycast {
namespace {

/// A query waits for up to this long, and is repeated after twice as long.
constexpr Duration kCycle = sums::kDiskPoll / 2;
constexpr std::uint64_t kHeavyAtWitness = 20'000;

}  // namespace

void WitnessLoop::run(const std::stop_token& stop) {
  Machine& machine = work().machine();
  // The C library's heap grows a page at a time, and each step waits for any thread that is filling fresh memory.
  const real_time_heap::Membership heap;
  RealTimeTurns turns;
  Load load(kHeavyAtWitness);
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
    load.note(metrics().updates_applied, now);
    const bool rests = load.is_heavy() && !is_unfinished && due > now + kAtLeisure;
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
