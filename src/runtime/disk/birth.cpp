#include "runtime/disk/birth.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <chrono>
#include <fstream>
#include <optional>
#include <string>

#include "runtime/disk/folder.hpp"
#include "runtime/disk/founding.hpp"
#include "runtime/os/sync_folder.hpp"

namespace tallycast {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kBirthFormat = 1;
/// The first disk version whose folders have the file.
constexpr std::uint32_t kFirstRecordedVersion = 9;
constexpr std::string_view kUnborn = "unborn";
constexpr const char* kDraft = "birth.new";

/// The device is left out, since its number may change at a boot.
struct Birth {
  std::uint64_t inode = 0;
  /// Unix time, or zero if the file system keeps none.
  std::int64_t ns = 0;

  /// Nothing if there is no such file.
  static std::optional<Birth> of(const fs::path& file) {
    struct statx found{};
    if (statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0) {
      return std::nullopt;
    }
    const auto born = std::chrono::seconds(found.stx_btime.tv_sec) + std::chrono::nanoseconds(found.stx_btime.tv_nsec);
    return Birth{found.stx_ino, (found.stx_mask & STATX_BTIME) != 0 ? born.count() : 0};
  }
  /// Another kernel may give birth times where the last gave none.
  [[nodiscard]] bool fits(const Birth& other) const {
    return inode == other.inode && (ns == other.ns || ns == 0 || other.ns == 0);
  }
};

/// A file that is missing is left to the reader of the folder, who calls that damage.
bool fits_record(const fs::path& folder) {
  std::ifstream record(folder / kBirthFile);
  unsigned format = 0;
  std::string name;
  if (!(record >> format >> name) || format != kBirthFormat || (name != kBirthFile && name != kUnborn)) {
    return false;
  }
  if (name == kUnborn) {
    return true;
  }
  do {
    Birth recorded;
    if (!(record >> recorded.inode >> recorded.ns) || !Birth::of(folder / name).value_or(recorded).fits(recorded)) {
      return false;
    }
  } while (record >> name);
  return true;
}

/// Empty if there is none.
std::string last_log_in(const fs::path& folder) {
  std::string last;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (const std::string name = entry.path().filename(); name.starts_with("log-") && name.size() == 14) {
      last = std::max(last, name);
    }
  }
  return last;
}

/// `text` is called once the new file exists, under the name kDraft.
void replace_record(const fs::path& folder, const auto& text) {
  const fs::path draft = folder / kDraft;
  fs::remove(draft);
  const Descriptor file(
      checked(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "cannot write " + draft.string()));
  // Root may do this for a witness that runs as the folder's owner.
  if (struct stat owner{}; ::geteuid() == 0 && ::stat(folder.c_str(), &owner) == 0) {
    std::ignore = ::fchown(file.fd(), owner.st_uid, owner.st_gid);
  }
  const std::string bytes = fmt::format("{}\n{}", kBirthFormat, text());
  for (std::string_view rest = bytes; !rest.empty();) {
    rest.remove_prefix(static_cast<std::size_t>(
        checked(TEMP_FAILURE_RETRY(::write(file.fd(), rest.data(), rest.size())), "cannot write")));
  }
  checked(TEMP_FAILURE_RETRY(::fsync(file.fd())), "cannot sync");
  fs::rename(draft, folder / kBirthFile);
  sync_folder(folder);
}

}  // namespace

Provenance provenance_of(const fs::path& folder) {
  const std::optional<Format> checkpoint = format_of_checkpoint(folder);
  const bool has_begun = checkpoint || exists(folder / kFoundingFile);
  const bool is_installed = checkpoint && checkpoint->version >= kFirstRecordedVersion && checkpoint->log == 0;
  if (!has_begun || is_installed) {
    return Provenance::kOwn;
  }
  const bool is_own =
      exists(folder / kBirthFile) ? fits_record(folder) : !checkpoint || checkpoint->version < kFirstRecordedVersion;
  return is_own ? Provenance::kOwn : Provenance::kCopy;
}

void record_birth(const fs::path& folder) {
  const auto line = [&folder](const std::string& name, const std::string& as) {
    const std::optional<Birth> birth = Birth::of(folder / name);
    return birth ? fmt::format("{} {} {}\n", as, birth->inode, birth->ns)
                 : throw Vanished(fmt::format("{} has been removed", (folder / name).string()));
  };
  const std::string log = last_log_in(folder);
  replace_record(folder, [&] { return line(kDraft, kBirthFile) + (log.empty() ? "" : line(log, log)); });
}

void leave_unborn(const fs::path& folder) {
  replace_record(folder, [] { return fmt::format("{}\n", kUnborn); });
}

bool has_birth_times(const fs::path& folder) {
  struct statx found{};
  return statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME, &found) != 0 || (found.stx_mask & STATX_BTIME) != 0;
}

bool adopt_folder(const Cluster& cluster, std::uint16_t witness) try {
  if (witness >= cluster.witnesses.size() || !exists(cluster.witnesses[witness].data_dir)) {
    throw Error(fmt::format("the cluster has no witness {} with a data folder on this host", witness));
  }
  const Folder locked(cluster.witnesses[witness].data_dir);
  const bool is_copy = provenance_of(locked.path()) == Provenance::kCopy;
  if (is_copy) {
    record_birth(locked.path());
  }
  return is_copy;
} catch (const fs::filesystem_error& error) {
  throw Error(error.what());
}

}  // namespace tallycast
