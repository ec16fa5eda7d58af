// Loading a witness's folder into a ledger, and judging whether the folder is whole.
#pragma once

#include "protocol/state/ledger.hpp"
#include "protocol/state/witnesses.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {

struct FolderContents {
  FolderState state = FolderState::kEmpty;
  /// None in disk version 1.
  ClusterId cluster{};
  /// As in Synced.
  WitnessSet founded{};
  /// The number for the next log. In a damaged folder it leaves a gap, so that the folder stays damaged.
  std::uint64_t next_log = 1;
  /// An identity that a log has and the checkpoint has not, as when a crash cut the acceptance of a loss short.
  ClusterId later_cluster{};
};

/// Loads every record that can be read. Throws Error for files of a later version, layout or cluster name.
FolderContents read_folder(Context& context, Disk& disk, Ledger& ledger, KnownLives& lives, Time now);

}  // namespace tallycast
