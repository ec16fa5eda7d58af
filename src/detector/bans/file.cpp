#include "detector/bans/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <fstream>
#include <system_error>
#include <utility>

namespace tallycast::detector {
namespace {

Descriptor open_to_write(const std::filesystem::path& path, int flags) {
  Descriptor file(::open(path.c_str(), flags | O_WRONLY | O_NONBLOCK | O_CLOEXEC, 0640));
  if (file.fd() < 0 && errno == ENXIO) {
    throw Error(fmt::format("nothing is reading {}", path.string()));
  }
  checked(file.fd(), "cannot write to " + path.string());
  return file;
}

/// Makes system calls and nothing else, so the child of a vfork may run it.
void write_each(std::span<const Write> writes, std::span<int> errors) {
  for (std::size_t i = 0; i < writes.size(); ++i) {
    const Write& write = writes[i];
    if (write.fd < 0) {
      continue;
    }
    const ssize_t written = ::write(write.fd, write.text.data(), write.text.size());
    const int failure = written < 0 ? errno : ENOSPC;
    errors[i] = written == std::ssize(write.text) ? 0 : failure;
    if (errors[i] != 0 && write.vital) {
      return;
    }
  }
}

/// A child that hangs in a write must not keep the ports and locks that the node's next run needs.
void close_others(std::span<const Write> writes) {
  for (unsigned first = 0, kept = 0; kept != UINT_MAX; first = kept + 1) {
    kept = UINT_MAX;
    for (const Write& write : writes) {
      kept = std::cmp_greater_equal(write.fd, first) ? std::min<unsigned>(kept, write.fd) : kept;
    }
    if (first < kept) {
      ::close_range(first, kept - 1, 0);
    }
  }
}

/// A child outlives a kill of its parent. Not fork: copying the page tables would hold up the merge.
// NOLINTBEGIN(*vfork,*Vfork,bugprone-unsafe-functions): posix_spawn cannot write.
[[gnu::noinline]] bool write_in_child(std::span<const Write> writes, std::span<int> errors) {
  const pid_t child = ::vfork();
  if (child == 0) {
    close_others(writes);
    write_each(writes, errors);
    ::_exit(0);
  }
  if (child > 0) {
    TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0));
  }
  return child > 0;
}
// NOLINTEND(*vfork,*Vfork,bugprone-unsafe-functions)

}  // namespace

void fail(std::string_view what, int code) {
  throw Error(fmt::format("{}: {}", what, std::generic_category().message(code)));
}

Descriptor open_to_append(const std::filesystem::path& file) { return open_to_write(file, O_CREAT | O_APPEND); }

Descriptor open_pipe(const std::filesystem::path& pipe) {
  std::error_code unreadable;
  if (!std::filesystem::is_fifo(pipe, unreadable)) {
    throw Error(fmt::format("{} is not a named pipe that this user can reach", pipe.string()));
  }
  return open_to_write(pipe, 0);
}

std::string trouble_appending(const std::filesystem::path& file) {
  const bool can_append = file.empty() || ::access(file.c_str(), W_OK) == 0 ||
                          (errno == ENOENT && ::access((file.parent_path() / ".").c_str(), W_OK) == 0);
  return can_append ? "" : fmt::format("cannot write to {}: {}", file.string(), std::generic_category().message(errno));
}

bool ends_in_half_line(const std::filesystem::path& file) {
  std::error_code unreadable;
  char last = '\n';
  if (std::filesystem::is_regular_file(file, unreadable)) {
    std::ifstream(file).seekg(-1, std::ios::end).get(last);
  }
  return last != '\n';
}

void write_together(std::span<Write> writes) {
  // Shared memory, because the thread sanitizer turns vfork into fork.
  const std::size_t bytes = writes.size() * sizeof(int);
  void* const memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "cannot map memory");
  const std::span errors(static_cast<int*>(memory), writes.size());
  // The child may be killed alone, so a write counts as made only when it says so.
  std::ranges::transform(writes, errors.begin(), [](const Write& write) { return write.fd < 0 ? 0 : ECANCELED; });
  // A limit on processes must not stop an action.
  if (!write_in_child(writes, errors)) {
    write_each(writes, errors);
  }
  for (std::size_t i = 0; i < writes.size(); ++i) {
    writes[i].error = errors[i];
  }
  ::munmap(memory, bytes);
}

}  // namespace tallycast::detector
