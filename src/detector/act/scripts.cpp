#include "detector/act/scripts.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <utility>

#include "detector/act/file.hpp"
#include "runtime/descriptor.hpp"

namespace tallycast::act {
namespace {

std::vector<std::string> words_of(const ScriptRun& run) {
  // A wider prefix keeps its length: its first address alone would have the script ban the wrong thing.
  const ingest::Prefix& prefix = *run.subject.target.prefix;
  const bool is_host = prefix.length() == prefix.address().width();
  return {run.script.path, is_host ? prefix.address().to_string() : prefix.to_string(), "incoming",
          std::to_string(run.packets_per_s), run.ban ? "ban" : "unban"};
}

std::string describe(const ScriptRun& run) { return fmt::to_string(fmt::join(words_of(run), " ")); }

/// The script's own process writes the note, and then becomes the script. No argument is read as a command.
constexpr const char* kNoteAndRun = R"(printf %s "$1" >&3; shift; exec "$@" 3>&-)";
constexpr int kNoteFile = 3;

/// Not fork: it would hold up the merge while it copies the page tables, and then with a fault on every page.
/// The input is a file in memory, so there is no pipe to fill or break.
pid_t spawn(const ScriptRun& run) {
  const Descriptor input(::memfd_create("alert", MFD_CLOEXEC));
  if (input.fd() < 0 || ::pwrite(input.fd(), run.input.data(), run.input.size(), 0) < 0) {
    fail("cannot prepare a script's input", errno);
  }
  checked(::access(run.script.path.c_str(), X_OK), "cannot run " + describe(run));
  std::vector<std::string> words = words_of(run);
  words.insert(words.begin(), {"/bin/sh", "-c", kNoteAndRun, "tallycast", run.note.text});
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, input.fd(), STDIN_FILENO);
  run.note.fd < 0 ? ::posix_spawn_file_actions_addopen(&files, kNoteFile, "/dev/null", O_WRONLY, 0)
                  : ::posix_spawn_file_actions_adddup2(&files, run.note.fd, kNoteFile);
  ::posix_spawn_file_actions_addclosefrom_np(&files, kNoteFile + 1);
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

std::set<Subject> Scripts::running() const {
  std::set<Subject> subjects;
  for (const Running& running : running_) {
    subjects.insert(running.run.subject);
  }
  return subjects;
}

bool Scripts::start(ScriptRun run, Time now) {
  try {
    const pid_t pid = spawn(run);
    const Time deadline = now + run.script.timeout;
    running_.push_back({std::move(run), pid, deadline});
    return true;
  } catch (const Error& error) {
    report(error.what());
    return false;
  }
}

void Scripts::hurry_bans(Time deadline) {
  for (Running& running : running_) {
    running.deadline = running.run.ban ? std::min(running.deadline, deadline) : running.deadline;
  }
}

void Scripts::report(const std::string& cause) const {
  const bool sandboxed = ::prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 1;
  on_failure_(sandboxed ? cause + ". The service's sandbox stops sudo, mail and ip; see Scripts in deploy.md" : cause);
}

std::vector<std::pair<Subject, bool>> Scripts::reap(Time now) {
  std::vector<std::pair<Subject, bool>> ended;
  std::erase_if(running_, [&](const Running& running) {
    const bool is_late = now >= running.deadline;
    int status = 0;
    if (::waitpid(running.pid, &status, WNOHANG) == 0) {
      if (is_late) {
        ::kill(-running.pid, SIGKILL);
      }
      return false;
    }
    if (WIFSIGNALED(status)) {
      report(is_late ? fmt::format("{} passed its timeout and was killed", describe(running.run))
                     : fmt::format("{} died of signal {}", describe(running.run), WTERMSIG(status)));
    } else if (WEXITSTATUS(status) != 0) {
      report(fmt::format("{} exited with status {}", describe(running.run), WEXITSTATUS(status)));
    }
    ended.emplace_back(running.run.subject, status == 0);
    return true;
  });
  return ended;
}

}  // namespace tallycast::act
