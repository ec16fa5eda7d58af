// Moving every total from the witnesses' folders of one cluster into those of another, on this machine alone.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "runtime/api/recovery.hpp"
#include "runtime/disk/backup.hpp"
#include "runtime/disk/lineage.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::cli {

/// For any one step. The longest is a witness's recovery, which writes a whole checkpoint.
inline constexpr Duration kCopyPatience = std::chrono::seconds(120);

/// What the witnesses' folders hold. It writes to them, and throws as copy_totals().
Backup read_folders(const Cluster& cluster);
/// What one witness makes of its folder, with no word from the others. It may write to it.
WitnessStanding open_alone(const Cluster& cluster, std::uint16_t witness);

/// What a total of an old variable becomes in the new one of that name, if anything. No two may get the same key.
using Move = std::function<std::optional<Entry>(const VariableSpec&, Entry)>;
/// Gets a replica that has the old totals.
using MovePlan = std::function<Move(const Replica&)>;
/// Is told how far the old folders go.
using MakeTarget = std::function<Cluster(const Ancestor&)>;
/// Gets a replica of the new cluster, to write its registers.
using Fill = std::function<void(const Replica&)>;

/// Of the two clusters' nodes, only the witnesses' data_dir are used, and those of the target must have no totals. The
/// new folders are read back from disk and compared. Returns how many totals were moved. Throws Error with the
/// witnesses' own words if the old folders do not open.
std::uint64_t copy_totals(const Cluster& from, const MovePlan& plan, const MakeTarget& make_target, const Fill& fill);

}  // namespace tallycast::cli
