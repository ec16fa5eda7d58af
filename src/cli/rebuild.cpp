#include "cli/rebuild.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>
#include <utility>

#include "cli/deployment.hpp"
#include "cli/folder_copies.hpp"
#include "cli/folder_revision.hpp"
#include "cli/gathered.hpp"
#include "cli/output.hpp"
#include "cli/stopped.hpp"
#include "detector/config/node_name.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "detector/revisions/follower.hpp"
#include "migrations/config/old_revisions.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/disk/birth.hpp"

namespace tallycast::cli {

namespace fs = std::filesystem;

namespace {

/// Reads the file first, since locking a folder would make a missing one.
fs::path home_of(const fs::path& cluster_file) {
  load_cluster(cluster_file);
  return absolute(cluster_file).parent_path();
}

/// It lies beside the folder, since a renaming cannot leave its file system.
fs::path scratch_of(const fs::path& folder) { return folder.string() + ".rebuilding"; }

/// Lists the files that a folder was built with. Each start of a witness adds a log to them.
constexpr std::string_view kAsBuilt = "as-built";

/// An empty file. See Rebuild::note_import().
constexpr std::string_view kImported = "imported";

std::string files_in(const fs::path& folder) {
  std::set<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    names.insert(entry.path().filename());
  }
  names.erase(std::string(kAsBuilt));
  return fmt::format("{}\n", fmt::join(names, "\n"));
}

bool is_as_built(const fs::path& folder) {
  return exists(folder / kAsBuilt) && read_text_file(folder / kAsBuilt) == files_in(folder);
}

/// The new folders stay where the copies are gathered, under the names that the next copies will have.
void refuse_leftover(const fs::path& folder, bool not_started) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (std::error_code unreadable; exists(entry.path() / "checkpoint", unreadable) &&
                                    !entry.path().filename().string().starts_with(kBeforeRestore)) {
      throw Error(
          fmt::format("{} is a witness's folder inside another, so the outer one is an old copy. Copy the "
                      "witnesses' folders into an empty folder, and name that with --folders",
                      entry.path().string()));
    }
  }
  if (!not_started && is_as_built(folder)) {
    throw Error(
        fmt::format("no witness has run on {} since an earlier command made it. Copy the witnesses' own folders "
                    "into an empty folder, and name that with --folders. If the cluster has not run since that "
                    "command, add --not-started",
                    folder.string()));
  }
}

/// A file that is there already may be the only way back to an earlier cluster.
fs::path place_to_keep(const std::string& name, std::string_view text) {
  fs::path place = name;
  for (unsigned number = 2; exists(place) && read_text_file(place) != text; ++number) {
    place = fmt::format("{}-{}", name, number);
  }
  return place;
}

/// Throws Error if the folder of a replica on this host shows that the parent's folders are old.
Lineage lineage_after(const Cluster& old, const Ancestor& parent) {
  Lineage lineage = Lineage::read(old.lineage);
  // A restore or an accepted loss has answered whatever the earlier ones would show.
  if (std::ranges::min_element(parent.shards, {}, &Ancestor::Shard::generation)->generation > lineage.generation) {
    lineage.ancestors.clear();
  }
  lineage.add_parent(parent);
  const std::uint64_t highest = std::ranges::max_element(parent.shards, {}, &Ancestor::Shard::generation)->generation;
  lineage.generation = draw_history(History::Origin::kFounded, highest).generation;
  for (const detector::NodeName replica : detector::names_of(old, Role::kReplica)) {
    if (!replica.in(old).data_dir.empty() && lineage.objection(old, replica.id)) {
      throw Error(
          fmt::format("the witnesses' folders are old: {} remembers saved updates that none of them has. Use the true "
                      "ones. If those are gone, start the cluster, and see `tallycast status`",
                      replica.to_string()));
    }
  }
  return lineage;
}

}  // namespace

Rebuild::Rebuild(fs::path cluster_file, RebuildOptions options)
    : file_(std::move(cluster_file)),
      options_(std::move(options)),
      home_(home_of(file_)),
      old_(load_up_to_date()),
      document_(file_, old_) {}

Rebuild::~Rebuild() {
  std::error_code ignored;
  fs::remove(draft(), ignored);
  for (const fs::path& folder : scratch_) {
    fs::remove_all(folder, ignored);
  }
}

fs::path Rebuild::folder_of(const NodeSpec& witness) const {
  return options_.folders.empty() ? (witness.data_dir / "").parent_path() : copy_in(options_.folders, witness);
}

Cluster Rebuild::load_up_to_date() const {
  const auto files = detector::Settings::load(file_);
  std::vector<fs::path> folders;
  std::ranges::transform(files.cluster.witnesses, std::back_inserter(folders),
                         std::bind_front(&Rebuild::folder_of, this));
  if (const detector::Revision stored = stored_revision(files.cluster, folders); !is_based_on(files, stored)) {
    refuse_answering_nodes(files);
    bring_up_to_date(file_, stored);
  }
  return load_cluster(file_);
}

// The copies in the witnesses' folders may lag behind their register.
void Rebuild::require_up_to_date(const Replica& source) const {
  const std::optional<Cell> cell = register_of(source, 0).read(detector::kAppliedName, {}, kCopyPatience);
  if (!cell) {
    throw Error("the applied files could not be read");
  }
  if (bring_up_to_date(file_, detector::Revision::decode(cell->value))) {
    throw Error("nothing else was changed; run this again");
  }
}

fs::path Rebuild::make_scratch(const fs::path& beside) {
  const fs::path& folder = scratch_.emplace_back(scratch_of(beside));
  fs::remove_all(folder);
  make_folder(folder);
  return folder;
}

void Rebuild::lock_witnesses() {
  for (const NodeSpec& witness : old_.witnesses) {
    if (!options_.folders.empty()) {
      require_own_copy(options_.folders, witness, old_);
    }
    if (!exists(folder_of(witness) / "checkpoint")) {
      throw Error(
          fmt::format("{} is not the folder of a witness that has run. If the witnesses are on other hosts, "
                      "stop them, copy their folders into one, and name that with --folders",
                      folder_of(witness).string()));
    }
    witnesses_.emplace_back(folder_of(witness));
    if (!options_.folders.empty()) {
      refuse_leftover(folder_of(witness), options_.not_started);
    }
  }
}

// The names that a killed command chose cannot be worked out: it may have had other shards, or another numbering.
void Rebuild::remove_leftovers() const {
  const auto remove_in = [](const fs::path& folder, const std::string& start, const std::string& rest) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const std::string name = entry.path().filename();
      if (name.starts_with(start) && ::fnmatch(rest.c_str(), name.substr(start.size()).c_str(), 0) == 0) {
        fs::remove_all(entry.path());
      }
    }
  };
  // What replace_file() had begun to write.
  remove_in(home_.path(), draft().filename(), ".[0-9]*.new");
  remove_in(home_.path(), file_.filename(), ".before-*.[0-9]*.new");
  remove_in(home_.path(), "prefixes-", "[0-9]*.packed.[0-9]*.new");
  for (const Folder& witness : witnesses_) {
    remove_in(absolute(witness.path()).parent_path(), "witness-", scratch_of("[0-9]*-of-[0-9]*"));
  }
}

void Rebuild::require_stopped() const {
  const auto settings = detector::Settings::load(file_);
  refuse_answering_nodes(settings);
  // The locks on copies say nothing of the witnesses, and whatever those save from now on would be left behind.
  if (!options_.folders.empty()) {
    require_closed_ports(settings, options_.assume_stopped);
  }
}

// A folder that is already there may be the only copy of an earlier cluster, so the new ones take other names.
void Rebuild::write_draft() {
  const auto is_taken = [this](const NodeSpec& witness) { return exists(folder_of(witness)); };
  replace_file(draft(), document_.text());
  // Starting from the numbering also passes over the older folders that other hosts may have.
  for (unsigned number = detector::numbering_of(load_cluster(draft()).variables.front().schema);; ++number) {
    document_.rename_witness_folders(number == 0 ? "" : fmt::format("-{}", number));
    replace_file(draft(), document_.text());
    next_ = load_cluster(draft());
    if (std::ranges::none_of(next_.witnesses, is_taken)) {
      return;
    }
  }
}

bool Rebuild::note_import(bool has_imported) {
  const auto is_unused_since = [](const Folder& folder) {
    return exists(folder.path() / kImported) && is_as_built(folder.path());
  };
  return is_import_new_ = has_imported || std::ranges::any_of(witnesses_, is_unused_since);
}

void Rebuild::keep_variables_of(const Replica& source) {
  for (const VariableSpec& variable : source.variables()) {
    if (std::ranges::count(old_.variables, variable) == 0) {
      document_.set_variable(variable);
    }
  }
}

Cluster Rebuild::make_target(const Ancestor& parent) {
  const Lineage lineage = lineage_after(old_, parent);
  document_.set_lineage(lineage.text());
  write_draft();
  Cluster to = next_;
  for (std::uint8_t shard = 0; shard < to.shards; ++shard) {
    History history = draw_history(History::Origin::kFounded, 0);
    history.generation = lineage.generation;
    history.parent = parent.shards.front().history;
    const Buffer checkpoint = checkpoint_of(Cut::of(to, shard), history, to.tuning);
    for (NodeSpec& witness : std::span(to.witnesses).subspan(shard * kWitnesses, kWitnesses)) {
      witness.data_dir = make_scratch(folder_of(witness));
      stage_checkpoint(witness.data_dir, checkpoint);
      install_checkpoint(Folder(witness.data_dir));
    }
  }
  return to;
}

std::uint64_t Rebuild::build(const MovePlan& plan, const Fill& fill) {
  lock_witnesses();
  remove_leftovers();
  if (old_.identity.empty()) {
    throw Error(fmt::format("{} has no identity; use the file that `tallycast found` changed", file_.string()));
  }
  require_stopped();
  // Another host may still have folders of these names, from a command that was undone.
  document_.set_name(make_cluster_name());
  // Opening a folder writes to it, so the work is done on copies.
  Cluster from = old_;
  for (std::size_t id = 0; id < from.witnesses.size(); ++id) {
    from.witnesses[id].data_dir = make_scratch(witnesses_[id].path());
    copy_for_reading(witnesses_[id].path(), from.witnesses[id].data_dir);
    // Gathered folders are copies by the operator's own word.
    if (!options_.folders.empty()) {
      record_birth(from.witnesses[id].data_dir);
    }
  }
  const auto checked_plan = [&](const Replica& source) {
    require_up_to_date(source);
    return plan(source);
  };
  return copy_totals(from, checked_plan, std::bind_front(&Rebuild::make_target, this), fill);
}

void Rebuild::commit(std::string_view summary, std::string_view kept_suffix, const std::string& new_files) {
  for (const NodeSpec& witness : next_.witnesses) {
    const fs::path built = scratch_of(folder_of(witness));
    for (const Folder& old : witnesses_) {
      for (const char* const name : {detector::kAppliedName, detector::kOldTokensName}) {
        if (exists(old.path() / name)) {
          copy_file(old.path() / name, built / name, fs::copy_options::skip_existing);
        }
      }
    }
    if (is_import_new_) {
      replace_file(built / kImported, "");
    }
    if (!options_.folders.empty()) {
      leave_unborn(built);
    }
    replace_file(built / kAsBuilt, files_in(built));
    for (const fs::directory_entry& entry : fs::directory_iterator(built)) {
      copy_access(witnesses_.front().path() / "checkpoint", entry.path());
    }
    copy_access(witnesses_.front().path(), built);
    fs::rename(built, folder_of(witness));
    const Folder placed(folder_of(witness));
    placed.sync();
    sync_ancestors(placed.path());
  }
  const std::string old_text = read_text_file(file_);
  const std::string kept = place_to_keep(fmt::format("{}{}", file_.string(), kept_suffix), old_text);
  replace_file(kept, old_text);
  copy_access(file_, kept);
  copy_access(file_, draft());
  home_.sync();
  fs::rename(draft(), file_);
  home_.sync();
  tell("{} The old folders are untouched, and their cluster file is {}.\n", summary, kept);
  if (!options_.folders.empty()) {
    tell("Copy {}{} to every host, and each new folder to its witness, before you start any node:\n", file_.string(),
         new_files.empty() ? "" : " and " + new_files);
    for (const NodeSpec& witness : next_.witnesses) {
      tell("  {} to {}:{}\n", folder_of(witness).string(), HostPort::parse(witness.address).host,
           witness.data_dir.string());
    }
  }
}

}  // namespace tallycast::cli
