#include "runtime/disk/folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <utility>

#include "runtime/disk/file_window.hpp"
#include "runtime/os/sync_folder.hpp"

namespace tallycast {

namespace {

Descriptor opened(int fd, const std::string& what) {
  if (fd < 0 && errno == ENOENT) {
    throw Vanished(what + ": it has been removed");
  }
  return Descriptor(checked(fd, what));
}

}  // namespace

void make_folder(const std::filesystem::path& path) {
  if (std::error_code cause; !std::filesystem::create_directories(path, cause) && cause) {
    throw Error("cannot make the data folder " + path.string() + ": " + cause.message());
  }
}

std::optional<Format> format_of_checkpoint(const std::filesystem::path& folder) {
  std::array<char, 4096> start{};
  std::ifstream file(folder / "checkpoint", std::ios::binary);
  const Buffer bytes(start.begin(), start.begin() + file.read(start.data(), start.size()).gcount());
  Bytes rest = bytes;
  const std::optional<Record> first = take_record(rest);
  return first && first->type == RecordType::kFormat ? std::optional(parse<Format>(first->payload).value_or(Format{}))
                                                     : std::nullopt;
}

Folder::Folder(std::filesystem::path path) : path_(std::move(path)) {
  make_folder(path_);
  descriptor_ = opened(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                       "cannot open the data folder " + path_.string());
  descriptor_.close_on_fork();
  checked(flock(descriptor_.fd(), LOCK_EX | LOCK_NB), "another process is using " + path_.string());
}

Descriptor Folder::open(const std::string& name, int flags) const {
  return opened(openat(descriptor_.fd(), name.c_str(), flags | O_CLOEXEC, 0600),
                "cannot open " + (path_ / name).string());
}

bool Folder::read(const std::string& name, Buffer& bytes) const {
  FileWindow file(open(name, O_RDONLY));
  bytes = file.take_all();
  return file.finish();
}

void Folder::sync() const { checked(TEMP_FAILURE_RETRY(fsync(descriptor_.fd())), "cannot sync " + path_.string()); }

void sync_ancestors(const std::filesystem::path& path) {
  for (std::filesystem::path above = std::filesystem::canonical(path); above.has_relative_path();) {
    above = above.parent_path();
    sync_folder(above);
  }
}

}  // namespace tallycast
