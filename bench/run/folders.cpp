#include "bench/run/folders.hpp"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstdlib>
#include <map>

#include "bench/node/memory_file.hpp"
#include "runtime/disk/birth.hpp"

namespace tallycast::bench {
namespace {

namespace fs = std::filesystem;

std::map<fs::path, ino_t> files_in(const fs::path& folder) {
  std::map<fs::path, ino_t> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    struct stat status{};
    ::stat(entry.path().c_str(), &status);
    files[entry.path()] = status.st_ino;
  }
  return files;
}

/// A copy during which a file came, went or was replaced shows a state that never was, and is made again.
void copy_live_folder(const fs::path& from, const fs::path& to) {
  constexpr int kTries = 20;
  std::error_code error;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const auto before = files_in(from);
    fs::remove_all(to);
    fs::copy(from, to, fs::copy_options::recursive, error);
    if (!error && files_in(from) == before) {
      return;
    }
  }
  throw Error(fmt::format("cannot copy {}: {}", from.string(), error ? error.message() : "it keeps changing"));
}

}  // namespace

RunFolder::RunFolder(const fs::path& parent, bool keep) : keep_(keep) {
  fs::create_directories(parent);
  std::string pattern = fs::absolute(parent) / "tallycast-bench-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) {
    throw_errno("make a folder in " + parent.string());
  }
  path_ = pattern;
}

RunFolder::~RunFolder() {
  std::error_code ignored;
  if (!keep_) {
    fs::remove_all(path_, ignored);
  }
}

bool RunFolder::in_memory() const {
  struct statfs system{};
  return ::statfs(path_.c_str(), &system) == 0 && (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
}

NodeFolder::NodeFolder(fs::path path) : path_(std::move(path)) { fs::create_directory(path_); }

fs::path NodeFolder::backup_path(std::size_t fault) const { return fmt::format("{}.old-{}", path_.string(), fault); }

void NodeFolder::back_up(std::size_t fault) {
  enqueue([path = path_, backup = backup_path(fault)] { copy_live_folder(path, backup); });
}

void NodeFolder::damage(Disk disk, std::size_t fault) {
  if (disk == Disk::kKept) {
    return;
  }
  enqueue([disk, path = path_, backup = backup_path(fault)] {
    fs::remove_all(path);
    if (disk == Disk::kOld) {
      fs::rename(backup, path);
      // Like a snapshot of the disk, it must not show that it is a copy.
      if (exists(path / kBirthFile)) {
        record_birth(path);
      }
    } else {
      fs::create_directory(path);
    }
  });
}

void NodeFolder::wait() {
  if (work_.valid()) {
    work_.get();
  }
}

void NodeFolder::enqueue(std::function<void()> work) {
  work_ = std::async(std::launch::async, [before = std::move(work_), work = std::move(work)]() mutable {
    if (before.valid()) {
      before.get();
    }
    work();
  });
}

}  // namespace tallycast::bench
