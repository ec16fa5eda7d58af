#include "bench/run/interrupt.hpp"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

namespace tallycast::bench {
namespace {

std::atomic<bool> interrupted{false};

}  // namespace

void catch_interrupts() {
  for (const int signal : {SIGINT, SIGTERM}) {
    static_cast<void>(std::signal(signal, [](int /*signal*/) { interrupted = true; }));
  }
}

void check_interrupt() {
  if (interrupted) {
    throw Error("interrupted");
  }
}

void sleep_until(Time time) {
  for (check_interrupt(); Clock::now() < time; check_interrupt()) {
    std::this_thread::sleep_for(std::min<Duration>(time - Clock::now(), std::chrono::milliseconds(100)));
  }
}

}  // namespace tallycast::bench
