#include "process/session.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>

#include "runtime/os/descriptor.hpp"

namespace tallycast::process {

void continue_in_own_session() {
  // If the caller ignores it, no signal or status would come from any child.
  static_cast<void>(std::signal(SIGCHLD, SIG_DFL));
  sigset_t awaited;
  sigset_t before;
  ::sigemptyset(&awaited);
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) {
    ::sigaddset(&awaited, number);
  }
  ::pthread_sigmask(SIG_BLOCK, &awaited, &before);
  const pid_t parent = ::getpid();
  const pid_t child = checked(::fork(), "cannot start a process");
  if (child == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
      ::_exit(1);
    }
    checked(::setsid(), "cannot start a session");
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return;
  }
  int status = 0;
  while (::waitpid(child, &status, WNOHANG) == 0) {
    if (const int number = ::sigwaitinfo(&awaited, nullptr); number == SIGINT || number == SIGTERM) {
      ::kill(child, number);
    }
  }
  constexpr int kSignalled = 128;
  ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : kSignalled + WTERMSIG(status));
}

long weigh_session(std::size_t nodes, std::size_t cores) {
  if (nodes <= cores || ::getsid(0) != ::getpid()) {
    return 0;
  }
  // Each step of niceness is a quarter more weight.
  const long nice = -std::min(std::lround(std::log(2.0 * static_cast<double>(cores)) / std::log(1.25)), 20L);
  return std::ofstream("/proc/self/autogroup") << nice << std::flush ? nice : 0;
}

}  // namespace tallycast::process
