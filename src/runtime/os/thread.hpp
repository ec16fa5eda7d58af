// The one way in which the library starts a thread.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <thread>
#include <utility>

namespace tallycast {

/// How many cores a thread would have that the caller started.
unsigned usable_cores();
/// Gives it the name, unless that is null, and the cores that set_threads() has chosen.
void settle_this_thread(const char* name);

/// Runs `work` on a thread that takes no signal of its process. Those belong to the program that embeds the library,
/// which may block and await them at any later time. `work` may take a std::stop_token. A name has up to 15 letters.
template <typename Work>
[[nodiscard]] std::jthread start_thread(Work work, const char* name = nullptr) {
  sigset_t blocked{};
  sigfillset(&blocked);
  // A thread raises these itself. If they were blocked, the kernel would kill it without the program's crash handler.
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) {
    sigdelset(&blocked, fault);
  }
  // The thread inherits the mask. One that set its own could take a signal before it had done so.
  sigset_t callers{};
  pthread_sigmask(SIG_BLOCK, &blocked, &callers);
  const absl::Cleanup restore = [&callers] { pthread_sigmask(SIG_SETMASK, &callers, nullptr); };
  return std::jthread([name, work = std::move(work)]([[maybe_unused]] const std::stop_token& stop) mutable {
    settle_this_thread(name);
    if constexpr (std::is_invocable_v<Work, std::stop_token>) {
      work(stop);
    } else {
      work();
    }
  });
}

}  // namespace tallycast
