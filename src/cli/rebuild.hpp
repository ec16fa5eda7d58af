// Giving a stopped cluster another layout, with new folders for its witnesses.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>
#include <vector>

#include "cli/cluster_document.hpp"
#include "cli/copy_totals.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast::cli {

struct RebuildOptions {
  /// Holds copies of the witnesses' folders, and gets the new ones. Empty: they are where the cluster file says.
  std::filesystem::path folders;
  /// A node whose host does not answer is stopped.
  bool assume_stopped = false;
  /// The cluster has not run since an earlier command made the gathered folders.
  bool not_started = false;
};

/// Nothing that the old cluster file names is changed, and the new file takes its place in one step. So if the command
/// is killed, one cluster or the other is whole.
class Rebuild {
 public:
  /// Keeps other commands from the cluster file while it lives.
  Rebuild(std::filesystem::path cluster_file, RebuildOptions options);
  Rebuild(const Rebuild&) = delete;
  Rebuild& operator=(const Rebuild&) = delete;
  Rebuild(Rebuild&&) = delete;
  Rebuild& operator=(Rebuild&&) = delete;
  ~Rebuild();

  [[nodiscard]] const Cluster& old() const { return old_; }
  /// The new cluster file. Edit it before build(), or in its plan.
  [[nodiscard]] ClusterDocument& document() { return document_; }
  /// The new cluster, once the plan of build() has returned.
  [[nodiscard]] const Cluster& next() const { return next_; }

  /// Call it in the plan, before any other change of a variable. The new file then has all that the cluster has gained
  /// while it ran.
  void keep_variables_of(const Replica& source);

  /// Call it in the plan, with whether this command has taken an old file of prefix changes over. Returns whether any
  /// has since the cluster last ran.
  bool note_import(bool has_imported);

  /// Fills the new folders, and returns how many keys had a total.
  std::uint64_t build(const MovePlan& plan, const Fill& fill);
  /// Replaces the cluster file, and keeps the old one under its name, `kept_suffix` and a number if that is taken.
  /// Prints `summary`, and what is to be copied to other hosts, which includes `new_files` if there are any.
  void commit(std::string_view summary, std::string_view kept_suffix, const std::string& new_files = {});

 private:
  [[nodiscard]] std::filesystem::path folder_of(const NodeSpec& witness) const;
  [[nodiscard]] std::filesystem::path draft() const { return file_.string() + ".rebuilt"; }
  std::filesystem::path make_scratch(const std::filesystem::path& beside);
  /// The new cluster file must not go back behind the latest revision.
  [[nodiscard]] Cluster load_up_to_date() const;
  void require_up_to_date(const Replica& source) const;
  void lock_witnesses();
  void remove_leftovers() const;
  void require_stopped() const;
  void write_draft();
  /// Writes the draft, and begins an empty history for each shard in scratch folders, which the result names.
  Cluster make_target(const Ancestor& parent);

  std::filesystem::path file_;
  RebuildOptions options_;
  Folder home_;
  Cluster old_;
  ClusterDocument document_;
  Cluster next_;
  std::deque<Folder> witnesses_;
  bool is_import_new_ = false;
  /// Made once the witnesses' locks make them this command's.
  std::vector<std::filesystem::path> scratch_;
};

}  // namespace tallycast::cli
