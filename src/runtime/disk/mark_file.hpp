// The file in a replica's folder that holds its marks. docs/internals/wire.md has the layout.
#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "protocol/wire/messages.hpp"
#include "protocol/wire/sha256.hpp"
#include "runtime/disk/file_keeper.hpp"

namespace tallycast {

/// What one replica notes of the folders from which its cluster was built. Lineage::notes() makes them.
struct AncestorNote {
  /// Of their cluster's name and histories, and of the replica's own last lives in them.
  std::uint64_t digest = 0;
  /// It is higher for folders on which any replica has run since.
  std::uint64_t runs = 0;
  bool operator==(const AncestorNote&) const = default;
  static void fields(auto& io, auto& m) { io(m.digest, m.runs); }
};

class MarkFile {
 public:
  struct Stored {
    /// By shard.
    std::vector<ReplicaMark> marks;
    std::vector<AncestorNote> notes;
  };

  /// Reads the file. One that is missing or damaged, or is of another cluster, layout or replica, holds no marks.
  /// The first few `notes` are stored with the marks.
  MarkFile(const Cluster& cluster, std::uint16_t replica, const Digest& layout,
           std::span<const AncestorNote> notes = {});
  /// What the replica stored while the cluster had none of these names.
  static std::vector<Stored> under_other_names(const Cluster& cluster, std::uint16_t replica,
                                               std::span<const std::string> names);

  [[nodiscard]] ReplicaMark mark(std::uint8_t shard) const;
  /// Gives each shard that has no mark this one. The file stays as it is until the next store().
  void presume(const ReplicaMark& mark);
  /// Returns at once.
  void store(std::uint8_t shard, const ReplicaMark& mark);
  /// Waits a moment for the last write, and makes no more.
  void close();
  [[nodiscard]] std::string problem() const { return keeper_.problem(); }

 private:
  struct Copy;
  MarkFile(const std::filesystem::path& folder, const Copy& latest);

  mutable std::mutex mutex_;
  /// By shard.
  std::vector<ReplicaMark> marks_;
  FileKeeper keeper_;
};

}  // namespace tallycast
