#include "act/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "runtime/descriptor.hpp"

namespace tallycast::act {
namespace {

void write_text(const std::filesystem::path& path, int flags, std::string_view text) {
  const Descriptor file(::open(path.c_str(), flags | O_WRONLY | O_NONBLOCK | O_CLOEXEC, 0640));
  if (file.fd() < 0 && errno == ENXIO) {
    throw Error(fmt::format("nothing is reading {}", path.string()));
  }
  const ssize_t written = file.fd() < 0 ? -1 : ::write(file.fd(), text.data(), text.size());
  if (written != static_cast<ssize_t>(text.size())) {
    const int code = written < 0 ? errno : ENOSPC;
    fail("cannot write to " + path.string(), code);
  }
}

}  // namespace

void fail(std::string_view what, int code) {
  throw Error(fmt::format("{}: {}", what, std::generic_category().message(code)));
}

void append_to_file(const std::filesystem::path& file, std::string_view text) {
  write_text(file, O_CREAT | O_APPEND, text);
}

void send_to_pipe(const std::filesystem::path& pipe, std::string_view text) {
  std::error_code unreadable;
  if (!std::filesystem::is_fifo(pipe, unreadable)) {
    throw Error(fmt::format("{} is not a named pipe that this user can reach", pipe.string()));
  }
  write_text(pipe, 0, text);
}

}  // namespace tallycast::act
