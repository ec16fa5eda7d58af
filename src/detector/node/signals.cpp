#include "detector/node/signals.hpp"

namespace tallycast::detector {

Signals::Signals(std::initializer_list<int> numbers) {
  ::sigemptyset(&set_);
  for (const int number : numbers) {
    ::sigaddset(&set_, number);
  }
  // Never waited for: a closed pipe or a file at its size limit shows as a failed write.
  sigset_t blocked = set_;
  ::sigaddset(&blocked, SIGPIPE);
  ::sigaddset(&blocked, SIGXFSZ);
  ::pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
}

std::optional<int> Signals::wait(Duration limit) const {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(limit);
  const timespec span{seconds.count(), (limit - seconds).count()};
  const int number = ::sigtimedwait(&set_, nullptr, &span);
  return number > 0 ? std::optional(number) : std::nullopt;
}

}  // namespace tallycast::detector
