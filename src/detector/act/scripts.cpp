#include "detector/act/scripts.hpp"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <utility>

#include "detector/act/file.hpp"
#include "runtime/descriptor.hpp"

namespace tallycast::act {
namespace {

std::string describe(const ScriptRun& run) {
  return fmt::format("{} {}", run.script.path.string(), fmt::join(run.arguments, " "));
}

/// Not fork: it would hold up the merge while it copies the page tables, and then with a fault on every page.
/// The input is a file in memory, so there is no pipe to fill or break.
pid_t spawn(const ScriptRun& run) {
  const Descriptor input(::memfd_create("alert", MFD_CLOEXEC));
  if (input.fd() < 0 || ::pwrite(input.fd(), run.input.data(), run.input.size(), 0) < 0) {
    fail("cannot prepare a script's input", errno);
  }
  std::vector<std::string> words = run.arguments;
  words.insert(words.begin(), run.script.path);
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, input.fd(), STDIN_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t pid = 0;
  const int code = ::posix_spawn(&pid, argv[0], &files, &attributes, argv.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  if (code != 0) {
    fail("cannot run " + describe(run), code);
  }
  return pid;
}

}  // namespace

Scripts::~Scripts() {
  for (const Running& running : running_) {
    ::kill(-running.pid, SIGKILL);
    ::waitpid(running.pid, nullptr, 0);
  }
}

void Scripts::queue(ScriptRun run) {
  if (waiting_.size() >= kMostWaiting) {
    throw Error(fmt::format("{} runs of {} are waiting already", kMostWaiting, run.script.path.string()));
  }
  waiting_for_.insert(run.arguments[0]);
  waiting_.push_back(std::move(run));
}

bool Scripts::is_running(const std::string& argument) const {
  return std::ranges::any_of(running_, [&](const Running& running) { return running.run.arguments[0] == argument; });
}

bool Scripts::would_wait(const std::string& argument) const {
  return running_.size() >= kMostAtOnce || is_running(argument) || is_waiting(argument);
}

void Scripts::report(const std::string& cause) const {
  const bool sandboxed = ::prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 1;
  on_failure_(sandboxed ? cause + ". The service's sandbox stops sudo, mail and ip; see Scripts in deploy.md" : cause);
}

void Scripts::turn(Time now) {
  std::erase_if(running_, [&](const Running& running) { return finished(running, now); });
  start_waiting(now);
}

void Scripts::start_waiting(Time now) {
  for (auto next = waiting_.begin(); next != waiting_.end() && running_.size() < kMostAtOnce;) {
    if (is_running(next->arguments[0])) {
      ++next;
      continue;
    }
    try {
      const pid_t pid = spawn(*next);
      running_.push_back({*next, pid, now + next->script.timeout});
    } catch (const Error& error) {
      report(error.what());
    }
    waiting_for_.erase(waiting_for_.find(next->arguments[0]));
    next = waiting_.erase(next);
  }
}

bool Scripts::finished(const Running& running, Time now) const {
  int status = 0;
  if (::waitpid(running.pid, &status, WNOHANG) == 0) {
    if (now >= running.deadline) {
      ::kill(-running.pid, SIGKILL);
    }
    return false;
  }
  if (WIFSIGNALED(status)) {
    report(now >= running.deadline ? fmt::format("{} passed its timeout and was killed", describe(running.run))
                                   : fmt::format("{} died of signal {}", describe(running.run), WTERMSIG(status)));
  } else if (WEXITSTATUS(status) != 0) {
    report(fmt::format("{} exited with status {}", describe(running.run), WEXITSTATUS(status)));
  }
  return true;
}

}  // namespace tallycast::act
