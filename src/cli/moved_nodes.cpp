#include "cli/moved_nodes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/folder_revision.hpp"
#include "cli/output.hpp"
#include "detector/bans/script_log.hpp"
#include "detector/config/cell_log.hpp"
#include "detector/config/places.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/revisions/calls.hpp"
#include "detector/revisions/copies.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::NodeName;
using detector::NodePlace;
using detector::Revision;
using detector::Settings;

constexpr Duration kAskLimit = 3s;
constexpr std::string_view kIfOld =
    "If the file is merely old, use the one that was last applied, which `tallycast join` fetches";

Cut::NamedCell* cell_named(Cut& cut, std::string_view name) {
  const auto found = std::ranges::find(cut.cells, name, &Cut::NamedCell::text_of_name);
  return found == cut.cells.end() ? nullptr : &*found;
}

/// The hosts that ran those scripts may still need their bans, since this may be a rehearsal.
void disown_scripts(Cut& cut) {
  Cut::NamedCell* const cell = cell_named(cut, detector::kScriptsCell);
  std::set<std::string> banned;
  for (const auto& entry :
       detector::scripts_in(cell == nullptr ? "" : detector::text_of(std::exchange(cell->value, {})))) {
    banned.insert(entry.script.target.prefix.value().to_string());
  }
  if (!banned.empty()) {
    tell(
        "Every node moves, so none runs the unban script for what the old hosts had banned. Unless this is a "
        "rehearsal, run it yourself for: {}\n",
        fmt::join(banned, " "));
  }
}

/// The nodes that are no longer where `applied` has them, but where `listed` does.
std::vector<NodeName> moved_nodes(const Cluster& applied, const Cluster& listed) {
  std::vector<NodeName> moved;
  std::vector<NodeName> unlisted;
  for (const NodeName node : detector::names_of(applied)) {
    if (node.id >= listed.nodes(node.role).size()) {
      unlisted.push_back(node);
    } else if (NodePlace::of(node.in(listed)) != NodePlace::of(node.in(applied))) {
      moved.push_back(node);
    }
  }
  const auto running_in = [&moved](const Cluster& cluster) {
    const auto answers = detector::Client(cluster).ask_all(moved, {.path = "/v1/status", .timeout = kAskLimit});
    std::vector<NodeName> running;
    std::ranges::copy_if(moved, std::back_inserter(running),
                         [&](const NodeName& node) { return answers[&node - moved.data()].ok(); });
    return running;
  };
  if (std::ranges::count(moved, Role::kWitness, &NodeName::role) == 0) {
    // The file may be merely old, unless the node runs where it says.
    std::vector<NodeName> running = running_in(listed);
    for (const NodeName node : moved) {
      if (std::ranges::count(running, node) == 0) {
        tell("{} does not run at {}, so the applied address {} stays. `tallycast apply` moves it.\n", node.to_string(),
             node.in(listed).address, node.in(applied).address);
      }
    }
    return running;
  }
  // With other witnesses, the backup's cluster may still run elsewhere, and none of its addresses may be used.
  if (!unlisted.empty()) {
    throw Error(fmt::format(
        "nothing was changed, because the cluster file moves the witnesses, and does not say where to find {} of the "
        "backup. {}. Otherwise add each to the file",
        detector::list(unlisted, applied), kIfOld));
  }
  if (const auto running = moved == detector::names_of(applied) ? std::vector<NodeName>() : running_in(applied);
      !running.empty()) {
    throw Error(
        fmt::format("nothing was changed, because the cluster file moves nodes that still run, such as {} at {}. {}. "
                    "To move them, stop them first. For a rehearsal, give every node another address",
                    running.front().to_string(), running.front().in(applied).address, kIfOld));
  }
  return moved;
}

/// It names every witness, since a revision that turns up later may have them elsewhere.
Revision moved_revision(const Revision& known, const Cluster& applied, const Cluster& listed,
                        std::span<const NodeName> moved, std::uint64_t unix_s) {
  detector::NodePlaces places;
  for (const NodeName witness : detector::names_of(applied, Role::kWitness)) {
    places[witness] = NodePlace::of(witness.in(applied));
  }
  for (const NodeName node : moved) {
    places[node] = NodePlace::of(node.in(listed));
    tell("{} moves from {} to {}.\n", node.to_string(), node.in(applied).address, node.in(listed).address);
  }
  Revision::Parts next = known.moving(std::move(places), unix_s);
  if (std::ranges::equal(moved, detector::names_of(applied))) {
    std::ranges::transform(applied.witnesses, std::inserter(next.left, next.left.end()), &NodeSpec::address);
  }
  std::ranges::for_each(listed.witnesses, [&](const NodeSpec& witness) { next.left.erase(witness.address); });
  return Revision(std::move(next));
}

Cluster cluster_at(const Settings& files, const Revision& revision) {
  return files.with(std::make_shared<const Revision>(revision)).cluster;
}

}  // namespace

Settlement settle_revision(const Settings& files, Backup& backup) {
  Cut& cut = backup.front();
  Cut::NamedCell* const cell = cell_named(cut, detector::kAppliedName);
  const Revision kept = Revision::decode(cell == nullptr ? "" : detector::text_of(cell->value));
  const Revision lent =
      detector::borrow_revision(detector::Client(files.cluster), detector::names_of(files.cluster), {}, kAskLimit);
  Revision settled =
      lent.merged(kept).merged(detector::FolderNote::read(files).revision).merged(detector::revision_beside(files));
  if (settled.is_applied()) {
    const Cluster applied = cluster_at(files, settled);
    const std::vector<NodeName> moved = moved_nodes(applied, files.cluster);
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    // The prefixes that were about to come may not be in the backup.
    const bool awaits_prefixes = now - 1s * settled.coming_prefixes().unix_s < detector::kLongestWaitForPrefixes;
    if (!moved.empty() || awaits_prefixes ||
        !std::ranges::equal(cluster_at(files, kept).witnesses, applied.witnesses, {}, &NodeSpec::address,
                            &NodeSpec::address)) {
      settled = moved_revision(settled, applied, files.cluster, moved, now / 1s);
    }
    if (detector::has_left(settled, cluster_at(files, kept))) {
      disown_scripts(cut);
    }
    tell("The cluster will run by revision {}.\n", settled.id().number);
  }
  if (cell != nullptr) {
    cell->value.assign(settled.bytes().begin(), settled.bytes().end());
  } else if (!settled.bytes().empty()) {
    cut.add_cell(detector::kAppliedName, 1, settled.bytes());
  }
  return {cluster_at(files, settled), settled};
}

void note_settlement(const Settings& files, const Settlement& settled) try {
  detector::FolderNote note = detector::FolderNote::read(files);
  if (settled.revision.is_applied() && !note.revision.covers(settled.revision) &&
      is_based_on(files, settled.revision)) {
    note.revision = settled.revision;
    note.write(files);
  }
} catch (const Error& error) {
  warn("Warning: the restored revision is not noted in this folder: {}\n", error.what());
}

}  // namespace tallycast::cli
