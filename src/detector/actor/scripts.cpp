#include "detector/actor/scripts.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <tuple>
#include <utility>

#include "detector/bans/file.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {
namespace {

std::vector<std::string> words_of(const ScriptRun& run) {
  // A wider prefix keeps its length: its first address alone would have the script ban the wrong thing.
  const Prefix& prefix = *run.subject.target.prefix;
  const bool is_host = prefix.length() == prefix.address().width();
  return {run.script.path, is_host ? prefix.address().to_string() : prefix.to_string(), "incoming",
          std::to_string(run.packets_per_s), run.ban ? "ban" : "unban"};
}

std::string describe(const ScriptRun& run) { return fmt::to_string(fmt::join(words_of(run), " ")); }

/// The script's own process writes the note, and then becomes the script. No argument is read as a command.
constexpr const char* kNoteAndRun = R"(printf %s "$1" >&3; export TALLYCAST_ACTION_ID="$2"; shift 2; exec "$@" 3>&-)";
constexpr int kNoteFile = 3;
constexpr off_t kMostOutput = 16'384;

/// It waits on a pipe that stays silent. As a member of the script's group, it keeps that id from being used again.
constexpr const char* kWatchdog = R"(read -t "$1"; kill -0 "$2" 2>/dev/null && kill -KILL 0)";

/// Not fork: it would hold up the merge while it copies the page tables, and then with a fault on every page.
/// `third` becomes kNoteFile. With a `group` of zero it leads a new one. Returns zero, with errno set, if it fails.
pid_t spawn(std::vector<std::string> words, int input, int output, int third, pid_t group) {
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
  ::posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&files, output, STDERR_FILENO);
  third < 0 ? ::posix_spawn_file_actions_addopen(&files, kNoteFile, "/dev/null", O_WRONLY, 0)
            : ::posix_spawn_file_actions_adddup2(&files, third, kNoteFile);
  ::posix_spawn_file_actions_addclosefrom_np(&files, kNoteFile + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setpgroup(&attributes, group);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  // The capabilities that a replica has for capture are not for its scripts. This affects only the calling thread.
  ::prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0);
  pid_t pid = 0;
  const int code = ::posix_spawn(&pid, argv[0], &files, &attributes, argv.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  errno = code;
  return code == 0 ? pid : 0;
}

/// Frees what a script has printed beyond kMostOutput.
void trim(const Descriptor& output) {
  ::fallocate(output.fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kMostOutput, INT64_MAX / 2);
}

std::vector<std::string> lines_in(const Descriptor& output) {
  std::string text(kMostOutput, '\0');
  text.resize(std::max<ssize_t>(::pread(output.fd(), text.data(), text.size(), 0), 0));
  return absl::StrSplit(text, '\n', absl::SkipEmpty());
}

/// The input and the output are files in memory, so there is no pipe to fill or break.
pid_t spawn_script(const ScriptRun& run, const Descriptor& output) {
  const Descriptor input(::memfd_create("alert", MFD_CLOEXEC));
  if (input.fd() < 0 || ::pwrite(input.fd(), run.input.data(), run.input.size(), 0) < 0) {
    fail("cannot prepare a script's input", errno);
  }
  checked(::access(run.script.path.c_str(), X_OK), "cannot run " + describe(run));
  std::vector<std::string> words = words_of(run);
  words.insert(words.begin(), {"/bin/sh", "-c", kNoteAndRun, "tallycast", run.note.text, run.id});
  const pid_t pid = spawn(std::move(words), input.fd(), output.fd(), run.note.fd, 0);
  if (const int code = errno; pid == 0) {
    fail("cannot run " + describe(run), code);
  }
  return pid;
}

/// Others undo a ban once its timeout has passed, so the script must end then even if this process has died or stalled.
/// Zero if the watchdog cannot start, which must not stop an action.
pid_t spawn_watchdog(pid_t script, Duration timeout, const Descriptor& output) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return 0;
  }
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  const std::string seconds = fmt::format("{:.3f}", std::chrono::duration<double>(timeout).count());
  return spawn({"/bin/bash", "-c", kWatchdog, "tallycast", seconds, std::to_string(script)}, reader.fd(), output.fd(),
               writer.fd(), script);
}

void end_watchdog(pid_t watchdog) {
  if (watchdog != 0) {
    ::kill(watchdog, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(watchdog, nullptr, 0));
  }
}

}  // namespace

Scripts::Scripts(std::function<void(const std::string&)> on_failure) : on_failure_(std::move(on_failure)) {
  // A parent may have left it ignored, and the kernel would then discard the scripts' exit statuses.
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
}

Scripts::~Scripts() {
  for (const Running& running : running_) {
    ::kill(-running.pid, SIGKILL);
    ::waitpid(running.pid, nullptr, 0);
    end_watchdog(running.watchdog);
  }
}

std::set<BanSubject> Scripts::running() const {
  std::set<BanSubject> subjects;
  for (const Running& running : running_) {
    subjects.insert(running.run.subject);
  }
  return subjects;
}

bool Scripts::start(ScriptRun run, Time now) {
  try {
    Descriptor output(
        checked(::memfd_create("output", MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot prepare a script's output"));
    ::fcntl(output.fd(), F_SETFL, O_APPEND);
    const pid_t pid = spawn_script(run, output);
    const pid_t watchdog = spawn_watchdog(pid, run.script.timeout, output);
    const Time deadline = now + run.script.timeout;
    running_.push_back({std::move(run), pid, watchdog, deadline, std::move(output)});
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

std::vector<std::pair<BanSubject, bool>> Scripts::reap(Time now) {
  std::vector<std::pair<BanSubject, bool>> ended;
  std::erase_if(running_, [&](const Running& running) {
    const bool is_late = now >= running.deadline;
    trim(running.output);
    int status = 0;
    if (::waitpid(running.pid, &status, WNOHANG) == 0) {
      if (is_late) {
        ::kill(-running.pid, SIGKILL);
      }
      return false;
    }
    end_watchdog(running.watchdog);
    // Nobody would free what a child that it has left behind prints.
    ::fcntl(running.output.fd(), F_ADD_SEALS, F_SEAL_GROW);
    for (const std::string& line : lines_in(running.output)) {
      output_.push_back(fmt::format("{}: {}", describe(running.run), line));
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

}  // namespace tallycast::detector
