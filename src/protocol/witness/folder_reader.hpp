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
};

/// Loads every record that can be read. Throws Error for files of a later version or of another layout.
FolderContents read_folder(Context& context, Disk& disk, Ledger& ledger, KnownLives& lives, Time now);

}  // namespace tallycast
