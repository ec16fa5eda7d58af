#include "cli/folder_copies.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "cli/copy_totals.hpp"
#include "cli/gathered.hpp"
#include "process/child.hpp"
#include "runtime/disk/birth.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

auto with_scratch(const auto& work) {
  std::string scratch = fs::temp_directory_path() / "tallycast-restore-XXXXXX";
  checked(::mkdtemp(scratch.data()) == nullptr ? -1 : 0, "cannot make " + scratch);
  const absl::Cleanup tidy = [&scratch] {
    std::error_code ignored;
    fs::remove_all(scratch, ignored);
  };
  return work(fs::path(scratch));
}

/// Has the witness name a copy of its folder, without the folders inside that.
void use_copy(NodeSpec& witness, const fs::path& place) {
  make_folder(place);
  if (exists(witness.data_dir)) {
    copy_for_reading(witness.data_dir, place);
  }
  witness.data_dir = place;
}

/// Copies a witness's folder into `all`. It may be in an archive, as the guide of releases before 0.7.0 left it.
fs::path unpack(const fs::path& from, const Cluster& cluster, std::size_t witness, const fs::path& all) {
  const fs::path copy = copy_in(from, cluster.witnesses[witness]);
  const fs::path name = copy.filename();
  const fs::path archive = from / fmt::format("witness@{}.tar", witness);
  if (!exists(archive)) {
    require_own_copy(from, cluster.witnesses[witness], cluster);
  }
  const fs::path scratch = all / std::to_string(witness);
  create_directory(scratch);
  const auto command = exists(archive)
                           ? std::vector<std::string>{"/usr/bin/env", "tar", "-xf", absolute(archive), "-C", scratch}
                           : std::vector<std::string>{"/usr/bin/env", "cp", "-RLp", absolute(copy), scratch};
  if ((!exists(archive) && !exists(copy)) || process::Child(command).wait(1h) != 0 ||
      !exists(scratch / name / "checkpoint")) {
    throw Error(fmt::format(
        "neither {} nor {} is a whole copy of the folder of witness {}. If the cluster has been resharded or "
        "renumbered since, first give all nodes its files from the time of the backup",
        copy.string(), archive.string(), witness));
  }
  permissions(scratch / name, fs::perms::owner_all);
  return scratch / name;
}

}  // namespace

void copy_for_reading(const fs::path& folder, const fs::path& place) {
  copy(folder, place);
  if (provenance_of(folder) == Provenance::kOwn) {
    record_birth(place);
  }
}

Backup read_copies(const fs::path& from, Cluster cluster) {
  return with_scratch([&, gathered = cluster](const fs::path& scratch) {
    for (std::size_t witness = 0; witness < cluster.witnesses.size(); ++witness) {
      cluster.witnesses[witness].data_dir = unpack(from, gathered, witness, scratch);
      for (const fs::directory_entry& file : fs::directory_iterator(cluster.witnesses[witness].data_dir)) {
        permissions(file, fs::perms::owner_write, fs::perm_options::add);
      }
      // A restore is meant to go back.
      record_birth(cluster.witnesses[witness].data_dir);
    }
    return read_folders(cluster);
  });
}

Cut read_stopped_shard(Cluster cluster, std::uint8_t shard) {
  return with_scratch([&](const fs::path& scratch) {
    const History stand_in = draw_history(History::Origin::kFounded, 0);
    for (std::size_t id = 0; id < cluster.witnesses.size(); ++id) {
      NodeSpec& witness = cluster.witnesses[id];
      if (const auto own = static_cast<std::uint8_t>(id / kWitnesses); own == shard) {
        use_copy(witness, scratch / std::to_string(id));
      } else {
        witness.data_dir = scratch / std::to_string(id);
        stage_checkpoint(witness.data_dir, checkpoint_of(Cut::of(cluster, own), stand_in, cluster.tuning));
        install_checkpoint(Folder(witness.data_dir));
      }
    }
    return read_folders(cluster).at(shard);
  });
}

WitnessStanding judge_stopped_witness(Cluster cluster, std::uint16_t witness) {
  return with_scratch([&](const fs::path& scratch) -> WitnessStanding {
    use_copy(cluster.witnesses[witness], scratch / "copy");
    return open_alone(cluster, witness);
  });
}

}  // namespace tallycast::cli
