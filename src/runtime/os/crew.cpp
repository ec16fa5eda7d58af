#include "runtime/os/crew.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <climits>

#include "runtime/os/heap_reserve.hpp"
#include "runtime/os/scheduling.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

// std::atomic::wait yields first, which puts a real-time thread behind its equals.
void sleep_while(std::atomic<int>& word, int value) {
  syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr);  // NOLINT(*-vararg): libc has no other way.
}
void wake_all(std::atomic<int>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT_MAX);  // NOLINT(*-vararg): as above.
}

}  // namespace

Crew::Crew(std::size_t jobs, std::size_t helpers) : waits_(jobs) {
  for (std::size_t own = 1; own <= helpers; ++own) {
    helpers_.push_back(start_thread([this, own](const std::stop_token& stop) { help(own, stop); }, "tc-meter"));
  }
}

void Crew::run(const std::function<void(std::size_t)>& job) {
  job_ = &job;
  unfinished_ = static_cast<int>(waits_.size());
  for (std::atomic<bool>& waits : waits_) {
    waits = true;
  }
  call();
  work(0);
  while (const int unfinished = unfinished_) {
    sleep_while(unfinished_, unfinished);
  }
}

void Crew::call() {
  ++calls_;
  wake_all(calls_);
}

void Crew::help(std::size_t own, const std::stop_token& stop) {
  prefer_this_thread(Urgency::kRealTimeFirst);
  const HeapReserve reserve(HeapReserve::kForCarpet / waits_.size());
  const std::stop_callback on_stop(stop, [this] { call(); });
  for (int calls = calls_; !stop.stop_requested(); calls = calls_) {
    work(own);
    sleep_while(calls_, calls);
  }
}

/// Each thread begins with a job of its own, whose memory may still be in its core's cache.
void Crew::work(std::size_t own) {
  for (std::size_t nth = 0; nth < waits_.size(); ++nth) {
    if (const std::size_t number = (own + nth) % waits_.size(); waits_[number].exchange(false)) {
      (*job_)(number);
      if (--unfinished_ == 0 && own != 0) {
        wake_all(unfinished_);
      }
    }
  }
}

}  // namespace tallycast
