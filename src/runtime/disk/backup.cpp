#include "runtime/disk/backup.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "protocol/control/cell_store.hpp"
#include "protocol/exact/ledger/image.hpp"
#include "protocol/wire/records.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/disk/birth.hpp"

namespace tallycast {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "tallycast backup";
/// Version 2 differs only in that it may have keys and variables that the cluster was not founded with.
constexpr std::uint32_t kBackupVersion = 2;

void write_private(const fs::path& file, Bytes bytes) { replace_file(file, name_text(bytes), Readers::kOwnerOnly); }

/// What root makes must belong to the witness's user.
void make_if_missing(const fs::path& folder) {
  if (!exists(folder)) {
    make_folder(folder);
    copy_access(canonical(folder).parent_path(), folder);
  }
}

/// Without its checksum.
Buffer read_checked(const fs::path& file) {
  std::error_code cause;
  const std::uintmax_t size = file_size(file, cause);
  std::ifstream in(cause ? fs::path() : file, std::ios::binary);
  if (!in) {
    throw Error(fmt::format("cannot read {}: {}", file.string(),
                            cause ? cause.message() : std::generic_category().message(errno)));
  }
  const auto read = [&in](std::size_t count) {
    Buffer bytes(count);
    in.seekg(0).read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(count));
    return bytes;
  };
  const Buffer head = read(kMagic.size() + sizeof kBackupVersion);
  if (!name_text(head).starts_with(kMagic)) {
    throw Error(fmt::format("{} is not a file that `tallycast backup` wrote", file.string()));
  }
  if (const std::uint64_t version = load<sizeof kBackupVersion>(&head[kMagic.size()]); version > kBackupVersion) {
    throw Error(fmt::format("the backup {} is of version {}, and this release reads up to {}", file.string(), version,
                            kBackupVersion));
  }
  Buffer bytes = read(std::max<std::size_t>(size, head.size() + sizeof(Digest)));
  const std::size_t body = bytes.size() - sizeof(Digest);
  if (!std::ranges::equal(sha256(Bytes(bytes).first(body)), Bytes(bytes).subspan(body))) {
    throw Error(fmt::format("the backup {} is damaged or cut short: its checksum is wrong", file.string()));
  }
  bytes.resize(body);
  return bytes;
}

}  // namespace

Cut Cut::of(const Cluster& cluster, std::uint8_t shard) {
  return {{cluster.name.begin(), cluster.name.end()}, Layout(cluster.variables, shard, cluster.shards).digest()};
}

bool Cut::fits(const Cluster& whole, std::uint8_t shard) const {
  const Cut blank = of(whole, shard);
  return cluster == blank.cluster && layout == blank.layout;
}

void write_backup(const fs::path& file, const Backup& backup) {
  Buffer bytes(kMagic.begin(), kMagic.end());
  Writer{bytes}(kBackupVersion, backup);
  Writer{bytes}(sha256(bytes));
  // Only one of two rivals can take the name, so the file is written under another.
  const fs::path draft = fmt::format("{}.{}.draft", file.string(), ::getpid());
  write_private(draft, bytes);
  int cause = ::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file.c_str(), RENAME_NOREPLACE) == 0 ? 0 : errno;
  // NFS knows no such renaming, and other file systems know no links.
  if (cause == EINVAL) {
    cause = ::link(draft.c_str(), file.c_str()) == 0 ? 0 : errno;
  }
  ::unlink(draft.c_str());
  if (cause != 0) {
    throw Error(fmt::format("cannot write {}: {}", file.string(), std::generic_category().message(cause)));
  }
  sync_ancestors(file);
}

Backup read_backup(const fs::path& file, const Cluster& of) {
  const Buffer bytes = read_checked(file);
  std::optional<Backup> backup = parse<Backup>(Bytes(bytes).subspan(kMagic.size() + sizeof kBackupVersion));
  bool fits = backup && backup->size() == of.shards;
  for (std::uint8_t shard = 0; fits && shard < of.shards; ++shard) {
    fits = backup->at(shard).fits(of, shard);
  }
  if (!backup || !fits) {
    throw Error(
        fmt::format("the backup {} is of another cluster, or from the other side of a `reshard` or `prefixes "
                    "renumber`. Give all nodes the cluster's files from the time of the backup, and restore it then",
                    file.string()));
  }
  return std::move(*backup);
}

History draw_history(History::Origin origin, std::uint64_t highest_generation) {
  // The lowest ids stand for folders that have none.
  constexpr std::uint32_t kLeastId = 256;
  const std::uint64_t unix_s = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
  return {.id = ClusterId{std::max(std::random_device()(), kLeastId)},
          .generation = std::max(unix_s, highest_generation + 1),
          .began_s = unix_s,
          .origin = origin};
}

Buffer checkpoint_of(const Cut& cut, const History& history, const Tuning& tuning) {
  Buffer file;
  append_record(file, RecordType::kFormat,
                serialize(Format{.version = kDiskVersion,
                                 .layout = cut.layout,
                                 .cluster = history.id,
                                 .name = cut.cluster,
                                 .history = history,
                                 .counters_start = tuning.counters_start}));
  CellStore cells;
  for (const Cut::NamedCell& cell : cut.cells) {
    const CellValue value(cell.value);
    cells.put({cell.name.data(), cell.name.size()}, {{.version = cell.version, .value = value.id()}, value});
  }
  cells.write_all(file);
  // Nodes fetch only what a vector shows them to lack, so the totals pass for the one update of a past life.
  const Mark update{{0, life_after(Life{}, std::uint64_t{raw(history.id)} << 32U), tuning.counters_start + 1}};
  Buffer image = serialize(std::vector{StreamRow{update, update.number}});
  Writer(image).append(cut.totals);
  append_image(file, image);
  return file;
}

fs::path staged_checkpoint(const fs::path& folder) { return folder / "checkpoint.restored"; }

Folder hold_folder(const fs::path& folder) {
  make_if_missing(folder);
  return Folder(folder);
}

void stage_checkpoint(const fs::path& folder, Bytes checkpoint) {
  make_if_missing(folder);
  write_private(staged_checkpoint(folder), checkpoint);
  copy_access(folder, staged_checkpoint(folder));
  permissions(staged_checkpoint(folder), fs::perms::owner_read | fs::perms::owner_write);
}

void install_checkpoint(const Folder& locked) {
  const fs::path& folder = locked.path();
  std::vector<fs::path> old;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (const std::string name = entry.path().filename();
        name == "checkpoint" || name == "last-log" || name == kBirthFile || name.starts_with("log-")) {
      old.push_back(entry.path());
    }
  }
  if (!old.empty()) {
    fs::path kept;
    for (unsigned number = 1; kept.empty() || !create_directory(kept); ++number) {
      kept = folder / fmt::format("{}{}", kBeforeRestore, number);
    }
    copy_access(folder, kept);
    for (const fs::path& file : old) {
      create_hard_link(file, kept / file.filename());
    }
    Folder(kept).sync();
    locked.sync();
  }
  rename(staged_checkpoint(folder), folder / "checkpoint");
  locked.sync();
  sync_ancestors(folder);
  // In this order `last-log` goes before the logs, and so never names a log that is missing.
  std::ranges::sort(old);
  std::erase(old, folder / "checkpoint");
  std::ranges::for_each(old, [](const fs::path& file) { remove(file); });
  locked.sync();
}

}  // namespace tallycast
