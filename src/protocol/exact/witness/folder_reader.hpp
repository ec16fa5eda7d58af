// Loading a witness's folder into a ledger, and judging whether the folder is whole.
#pragma once

#include "protocol/control/cell_store.hpp"
#include "protocol/exact/ledger/ledger.hpp"
#include "protocol/machine/witnesses.hpp"
#include "protocol/wire/records.hpp"

namespace tallycast {

struct FolderContents {
  FolderState state = FolderState::kEmpty;
  /// None in disk version 1.
  ClusterId cluster{};
  /// The number for the next log. In a damaged folder it leaves a gap, so that the folder stays damaged.
  std::uint64_t next_log = 1;
  /// An identity that a log has and the checkpoint has not, as when a crash cut the acceptance of a loss short.
  ClusterId later_cluster{};
  /// That of `cluster`. Empty before disk version 5.
  History history;
  /// The last, and only from a whole folder.
  std::optional<Fence> seal;
};

/// Throws Error for a file of a later version, or of another layout or cluster name. Takes the view of one shard.
void require_fit(const Format& format, const Cluster& cluster, std::size_t witness);

/// Loads every record that can be read. Throws as require_fit().
FolderContents read_folder(Context& context, Disk& disk, Ledger& ledger, KnownLives& lives, CellStore& cells, Time now);

}  // namespace tallycast
