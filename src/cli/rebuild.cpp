#include "cli/rebuild.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "cli/deployment.hpp"
#include "detector/ingest/prefix_table.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/host_port.hpp"

namespace tallycast::cli {

namespace fs = std::filesystem;

namespace {

/// Reads the file first, since locking a folder would make a missing one.
fs::path home_of(const fs::path& cluster_file) {
  load_cluster(cluster_file);
  return absolute(cluster_file).parent_path();
}

}  // namespace

Rebuild::Rebuild(fs::path cluster_file, fs::path gathered)
    : file_(std::move(cluster_file)),
      gathered_(std::move(gathered)),
      home_(home_of(file_)),
      old_(load_cluster(file_)),
      document_(file_, old_) {}

Rebuild::~Rebuild() {
  std::error_code ignored;
  fs::remove(draft(), ignored);
  fs::remove_all(scratch_, ignored);
}

fs::path Rebuild::folder_of(const NodeSpec& witness) const {
  const fs::path folder = (witness.data_dir / "").parent_path();
  return gathered_.empty() ? folder : gathered_ / folder.filename();
}

void Rebuild::lock_witnesses() {
  for (const NodeSpec& witness : old_.witnesses) {
    if (!exists(folder_of(witness) / "checkpoint")) {
      throw Error(
          fmt::format("{} is not the folder of a witness that has run. If the witnesses are on other hosts, "
                      "stop them, copy their folders into one, and name that with --folders",
                      folder_of(witness).string()));
    }
    witnesses_.emplace_back(folder_of(witness));
  }
}

// A folder that is already there may be the only copy of an earlier cluster, so the new ones take other names.
void Rebuild::write_draft() {
  const auto is_taken = [this](const NodeSpec& witness) { return exists(folder_of(witness)); };
  replace_file(draft(), document_.text());
  // Starting from the numbering also passes over the older folders that other hosts may have.
  for (unsigned number = ingest::numbering_of(load_cluster(draft()).variables.front().schema);; ++number) {
    document_.rename_witness_folders(number == 0 ? "" : fmt::format("-{}", number));
    replace_file(draft(), document_.text());
    next_ = load_cluster(draft());
    if (std::ranges::none_of(next_.witnesses, is_taken)) {
      return;
    }
  }
}

std::uint64_t Rebuild::build(const MovePlan& plan) {
  // A command that was killed may have left a draft half written.
  for (const fs::directory_entry& entry : fs::directory_iterator(home_.path())) {
    if (entry.path().filename().string().starts_with(draft().filename().string())) {
      fs::remove(entry.path());
    }
  }
  lock_witnesses();
  // The locks say nothing of other hosts, where whatever is counted from now on would be left behind.
  if (document_.has_service()) {
    require_stopped(service::Settings::load(file_));
  }
  write_draft();
  scratch_ = witnesses_.front().path().string() + ".rebuilding";
  fs::remove_all(scratch_);
  make_folder(scratch_);
  // Opening a folder writes to it, so the work is done on copies.
  Cluster from = old_;
  for (std::size_t id = 0; id < from.witnesses.size(); ++id) {
    from.witnesses[id].data_dir = scratch_ / fmt::format("old-{}", id);
    fs::copy(witnesses_[id].path(), from.witnesses[id].data_dir, fs::copy_options::recursive);
  }
  Cluster to = next_;
  for (NodeSpec& witness : to.witnesses) {
    witness.data_dir = scratch_ / folder_of(witness).filename();
  }
  return copy_totals(from, to, plan);
}

void Rebuild::commit(std::string_view summary, std::string_view kept_suffix, const fs::path& new_file) {
  for (const NodeSpec& witness : next_.witnesses) {
    fs::rename(scratch_ / folder_of(witness).filename(), folder_of(witness));
    Folder(folder_of(witness)).sync_ancestors();
  }
  const std::string kept = fmt::format("{}{}", file_.string(), kept_suffix);
  replace_file(kept, read_text_file(file_));
  fs::permissions(draft(), fs::status(file_).permissions());
  home_.sync();
  fs::rename(draft(), file_);
  home_.sync();
  fmt::print("{} The old folders are untouched, and their cluster file is {}.\n", summary, kept);
  if (!gathered_.empty()) {
    fmt::print("Copy {}{} to every host, and each new folder to its witness, before you start any node:\n",
               file_.string(), new_file.empty() ? "" : " and " + new_file.string());
    for (const NodeSpec& witness : next_.witnesses) {
      fmt::print("  {} to {}:{}\n", folder_of(witness).string(), HostPort::parse(witness.address).host,
                 witness.data_dir.string());
    }
  }
}

}  // namespace tallycast::cli
