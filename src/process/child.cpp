#include "process/child.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

namespace tallycast::process {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(2);

bool redirect(const char* path, int flags, int target) {
  const int file = ::open(path, flags, 0644);
  return file >= 0 && ::dup2(file, target) >= 0;
}

/// Runs between fork and exec, where only async-signal-safe calls are allowed. A failure's errno goes to `report`.
[[noreturn]] void become(const std::vector<char*>& argv, const std::filesystem::path& log, pid_t parent, int report) {
  sigset_t none;
  ::sigemptyset(&none);
  const bool prepared = ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent && ::setpgid(0, 0) == 0 &&
                        ::pthread_sigmask(SIG_SETMASK, &none, nullptr) == 0 &&
                        redirect("/dev/null", O_RDONLY, STDIN_FILENO) &&
                        (log.empty() || (redirect(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, STDOUT_FILENO) &&
                                         ::dup2(STDOUT_FILENO, STDERR_FILENO) >= 0));
  if (prepared) {
    // A socket that a library opened without close-on-exec must not stay bound in the child.
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    ::execv(argv.front(), argv.data());
  }
  const int cause = errno;
  ::_exit(::write(report, &cause, sizeof cause) < 0 ? 2 : 1);
}

[[noreturn]] void fail(const std::string& program, int cause) {
  throw Error(fmt::format("cannot start {}: {}", program, std::generic_category().message(cause)));
}

}  // namespace

Child::Child(std::vector<std::string> argv, const std::filesystem::path& log) {
  std::vector<char*> pointers;
  pointers.reserve(argv.size() + 1);
  for (std::string& argument : argv) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  std::array<int, 2> report{};
  if (::pipe2(report.data(), O_CLOEXEC) != 0) {
    fail(argv.at(0), errno);
  }
  const pid_t parent = ::getpid();
  pid_ = ::fork();
  if (pid_ == 0) {
    become(pointers, log, parent, report[1]);
  }
  int cause = errno;
  ::close(report[1]);
  const bool failed = pid_ < 0 || TEMP_FAILURE_RETRY(::read(report[0], &cause, sizeof cause)) > 0;
  ::close(report[0]);
  if (failed) {
    kill();
    fail(argv.at(0), cause);
  }
}

Child::Child(Child&& other) noexcept : pid_(std::exchange(other.pid_, -1)), status_(other.status_) {}

Child& Child::operator=(Child&& other) noexcept {
  if (this != &other) {
    kill();
    pid_ = std::exchange(other.pid_, -1);
    status_ = other.status_;
  }
  return *this;
}

Child::~Child() { kill(); }

void Child::signal(int number) const {
  if (running()) {
    ::kill(pid_, number);
  }
}

std::optional<int> Child::wait(Duration limit) {
  const Time deadline = Clock::now() + limit;
  for (reap(WNOHANG); running() && Clock::now() < deadline; reap(WNOHANG)) {
    std::this_thread::sleep_for(kPollInterval);
  }
  return status_;
}

void Child::kill() {
  signal(SIGKILL);
  reap(0);
}

void Child::reap(int flags) {
  int status = 0;
  if (running() && TEMP_FAILURE_RETRY(::waitpid(pid_, &status, flags)) != 0) {
    status_ = WIFSIGNALED(status) ? kSignalledBase + WTERMSIG(status) : WEXITSTATUS(status);
  }
}

void stop_all(std::span<Child* const> children, Duration grace) {
  for (const Child* child : children) {
    child->signal(SIGTERM);
    child->signal(SIGCONT);
  }
  const Time deadline = Clock::now() + grace;
  for (Child* child : children) {
    if (!child->wait(deadline - Clock::now())) {
      child->kill();
    }
  }
}

std::filesystem::path own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace tallycast::process
