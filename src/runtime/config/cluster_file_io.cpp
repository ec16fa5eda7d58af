#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>

#include "runtime/config/cluster_file.hpp"
#include "runtime/os/descriptor.hpp"
#include "runtime/os/sync_folder.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMaxTextBytes = std::size_t{16} << 20U;

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

[[noreturn]] void fail(std::string_view action, const std::filesystem::path& file) {
  throw Error(fmt::format("cannot {} {}: {}", action, file.string(), std::generic_category().message(errno)));
}

/// Only root can give a file away, and not every file system has owners or modes.
void set_access(int file, const struct stat& model, mode_t allowed) {
  if (::fchown(file, model.st_uid, model.st_gid) != 0) {
    std::ignore = ::fchown(file, static_cast<uid_t>(-1), model.st_gid);
  }
  ::fchmod(file, model.st_mode & allowed);
}

void inherit_access(int draft, const std::filesystem::path& file, Readers readers) {
  struct stat model{};
  if (::stat(file.c_str(), &model) == 0) {
    set_access(draft, model, readers == Readers::kOwnerOnly ? 0640 : 0666);
  } else if (readers == Readers::kEveryone && ::stat((file.parent_path() / ".").c_str(), &model) == 0 &&
             (model.st_mode & S_ISVTX) == 0) {
    set_access(draft, model, 0644);
  }
}

}  // namespace

void copy_access(const std::filesystem::path& from, const std::filesystem::path& to) {
  const Descriptor opened(::open(to.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (opened.fd() < 0 || ::stat(from.c_str(), &status) != 0) {
    fail("set the owner of", to);
  }
  set_access(opened.fd(), status, 0777);
}

std::string to_hex(const ClusterKey& key) { return fmt::format("{:02x}", fmt::join(key, "")); }

std::string read_text_file(const std::filesystem::path& file) {
  const File in(std::fopen(file.c_str(), "re"), &std::fclose);
  if (!in) {
    fail("read", file);
  }
  std::string text;
  std::array<char, 16384> block{};
  while (std::feof(in.get()) == 0) {
    text.append(block.data(), std::fread(block.data(), 1, block.size(), in.get()));
    if (std::ferror(in.get()) != 0) {
      fail("read", file);
    }
    if (text.size() > kMaxTextBytes) {
      throw Error(fmt::format("{} is over the limit of {} MiB", file.string(), kMaxTextBytes >> 20U));
    }
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw Error(fmt::format("{} is in UTF-16; save it as UTF-8", file.string()));
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

std::string read_secret_file(const std::filesystem::path& file) {
  constexpr std::string_view kSpaces = " \t\r\n";
  const std::string text = read_text_file(file);
  const std::size_t first = text.find_first_not_of(kSpaces);
  if (first == std::string::npos) {
    throw Error(fmt::format("{} is empty", file.string()));
  }
  return text.substr(first, text.find_last_not_of(kSpaces) + 1 - first);
}

void replace_file(const std::filesystem::path& file, std::string_view contents, Readers readers) {
  const std::string draft = fmt::format("{}.{}.new", file.string(), ::gettid());
  const mode_t mode = readers == Readers::kOwnerOnly ? 0600 : 0644;
  // A thread of a killed process may have had the same id, as is usual in containers.
  ::unlink(draft.c_str());
  const int opened = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  const File out(opened < 0 ? nullptr : ::fdopen(opened, "w"), &std::fclose);
  if (!out) {
    fail("write", file);
  }
  inherit_access(opened, file, readers);
  if (std::fwrite(contents.data(), 1, contents.size(), out.get()) != contents.size() || std::fflush(out.get()) != 0 ||
      ::fsync(::fileno(out.get())) != 0 || std::rename(draft.c_str(), file.c_str()) != 0) {
    const int cause = errno;
    ::unlink(draft.c_str());
    errno = cause;
    fail("write", file);
  }
  sync_folder(file.parent_path() / ".");
}

}  // namespace tallycast
