#include "runtime/folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <utility>

namespace tallycast {

void make_folder(const std::filesystem::path& path) {
  if (std::error_code cause; !std::filesystem::create_directories(path, cause) && cause) {
    throw Error("cannot make the data folder " + path.string() + ": " + cause.message());
  }
}

Folder::Folder(std::filesystem::path path) : path_(std::move(path)) {
  make_folder(path_);
  descriptor_ = Descriptor(checked(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                   "cannot open the data folder " + path_.string()));
  checked(flock(descriptor_.fd(), LOCK_EX | LOCK_NB), "another process is using " + path_.string());
}

Descriptor Folder::open(const std::string& name, int flags) const {
  return Descriptor(checked(openat(descriptor_.fd(), name.c_str(), flags | O_CLOEXEC, 0600),
                            "cannot open " + (path_ / name).string()));
}

void Folder::sync() const { checked(TEMP_FAILURE_RETRY(fsync(descriptor_.fd())), "cannot sync " + path_.string()); }

void Folder::sync_ancestors() const {
  for (std::filesystem::path above = std::filesystem::canonical(path_); above.has_relative_path();) {
    above = above.parent_path();
    // One that cannot be opened, or whose file system is read-only, was not made for this node.
    const Descriptor folder(::open(above.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder.fd() >= 0 && TEMP_FAILURE_RETRY(fsync(folder.fd())) != 0 && errno != EINVAL && errno != EROFS) {
      checked(-1, "cannot sync " + above.string());
    }
  }
}

MappedFile::MappedFile(const Folder& folder, const std::string& name) {
  const Descriptor file = folder.open(name, O_RDONLY);
  if (const auto size = static_cast<std::size_t>(checked(lseek(file.fd(), 0, SEEK_END), "cannot read " + name));
      size > 0) {
    void* const start = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file.fd(), 0);
    checked(start == MAP_FAILED ? -1 : 0, "cannot map a file of the data folder");
    bytes_ = {static_cast<std::uint8_t*>(start), size};
  }
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) {
    munmap(bytes_.data(), bytes_.size());
  }
}

}  // namespace tallycast
