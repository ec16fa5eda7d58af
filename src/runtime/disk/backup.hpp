// Backups: what one holds, its file, and the checkpoint that a restore makes of it. docs/internals/wire.md has the
// layout.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "protocol/wire/history.hpp"
#include "protocol/wire/sha256.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast {

/// One shard's totals at one instant, and its register from then or later. It has no updates, so it can only begin a
/// history, and never join one.
struct Cut {
  struct NamedCell {
    std::vector<char> name;
    std::uint64_t version = 0;
    Buffer value;
    [[nodiscard]] std::string_view text_of_name() const { return {name.data(), name.size()}; }
    static void fields(auto& io, auto& m) { io(m.name, m.version, m.value); }
  };

  /// Cluster::name.
  std::vector<char> cluster;
  Digest layout{};
  /// It has all that was saved before this Unix time. Zero if that is not known.
  std::int64_t saved_ms = 0;
  /// As append_totals() writes them.
  Buffer totals;
  std::vector<NamedCell> cells;

  /// With no totals and no cells.
  static Cut of(const Cluster& cluster, std::uint8_t shard);
  [[nodiscard]] bool fits(const Cluster& whole, std::uint8_t shard) const;
  void add_cell(std::string_view name, std::uint64_t version, std::string_view value) {
    cells.push_back({{name.begin(), name.end()}, version, {value.begin(), value.end()}});
  }
  static void fields(auto& io, auto& m) { io(m.cluster, m.layout, m.saved_ms, m.totals, m.cells); }
};

/// By shard.
using Backup = std::vector<Cut>;

/// The file appears whole or not at all. These two throw Error, naming the file and the cause.
void write_backup(const std::filesystem::path& file, const Backup& backup);
Backup read_backup(const std::filesystem::path& file, const Cluster& of);

/// A history with a new id, which begins now, and is later than that generation.
History draw_history(History::Origin origin, std::uint64_t highest_generation);

/// The first checkpoint of a history that begins from the cut. It serves all three witnesses.
Buffer checkpoint_of(const Cut& cut, const History& history, const Tuning& tuning);

/// With a number, names what a restore keeps of the history that it ends.
inline constexpr std::string_view kBeforeRestore = "before-restore-";

/// Where a restore puts that checkpoint in a witness's folder, until all witnesses have it.
std::filesystem::path staged_checkpoint(const std::filesystem::path& folder);
/// Keeps a stopped witness, and any other restore, out of its folder, which may be missing. Throws Error.
Folder hold_folder(const std::filesystem::path& folder);
/// The witness may be running. Throws Error.
void stage_checkpoint(const std::filesystem::path& folder, Bytes checkpoint);
/// Gives a stopped witness the staged checkpoint, by one rename. Its old files stay in a folder inside its own.
void install_checkpoint(const Folder& locked);

}  // namespace tallycast
