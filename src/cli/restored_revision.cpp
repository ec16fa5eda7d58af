#include "cli/restored_revision.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/applied_files.hpp"
#include "cli/difference.hpp"
#include "cli/own_files.hpp"
#include "detector/config/cell_log.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/node/apply/follower.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using service::NodeName;
using service::Revision;
using service::Settings;

constexpr Duration kCallLimit = 3s;

Cut::NamedCell* applied_cell(Cut& cut) {
  const auto found = std::ranges::find_if(cut.cells, [](const Cut::NamedCell& cell) {
    return std::ranges::equal(cell.name, std::string_view(service::kAppliedName));
  });
  return found == cut.cells.end() ? nullptr : &*found;
}

/// Moves the nodes of `applied` to where `listed` has them, and returns whether any has moved.
bool move_nodes(Cluster& applied, const Cluster& listed, bool is_in_force) {
  std::vector<NodeName> moved;
  std::vector<NodeName> unlisted;
  for (const NodeName node : service::names_of(applied)) {
    if (node.id >= listed.nodes(node.role).size()) {
      unlisted.push_back(node);
    } else if (node.in(listed).address != node.in(applied).address || node.in(listed).http != node.in(applied).http) {
      moved.push_back(node);
    }
  }
  // With other witnesses, the backup's cluster may still run elsewhere, and none of its addresses may be used.
  const bool is_elsewhere = std::ranges::count(moved, Role::kWitness, &NodeName::role) != 0;
  if (is_in_force && !is_elsewhere) {
    return false;
  }
  if (is_elsewhere && !unlisted.empty()) {
    throw Error(fmt::format(
        "nothing was changed, because the cluster file moves the witnesses, and does not say where to find {} of the "
        "backup. Add each to the file",
        service::list(unlisted, applied)));
  }
  const service::Call status{.path = "/v1/status", .timeout = kCallLimit};
  if (!is_elsewhere) {
    // The file may be merely old, unless the node runs where it says.
    const std::vector<service::Answer> answers = service::Client(listed).ask_all(moved, status);
    const std::vector<NodeName> asked = std::exchange(moved, {});
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (answers[i].ok()) {
        moved.push_back(asked[i]);
      } else {
        fmt::print("{} does not run at {}, so the applied address {} stays. `tallycast apply` moves it.\n",
                   asked[i].to_string(), asked[i].in(listed).address, asked[i].in(applied).address);
      }
    }
  } else if (moved != service::names_of(applied) &&
             std::ranges::any_of(service::Client(applied).ask_all(moved, status), &service::Answer::ok)) {
    throw Error(
        "nothing was changed, because the cluster file moves nodes that still run. Stop those, or for a rehearsal "
        "give every node another address");
  }
  for (const NodeName name : moved) {
    NodeSpec& node = nodes_of(applied, name.role)[name.id];
    node.address = name.in(listed).address;
    node.http = name.in(listed).http;
  }
  return !moved.empty();
}

/// A new revision outranks the hosts' files, which may be all that is left of a later change.
void refuse_undoing(const Settings& files, const Revision& latest, const Revision& settled) {
  const std::vector<NodeName> nodes = service::names_of(files.cluster);
  const auto statuses = service::Client(files.cluster).ask_all(nodes, {.path = "/v1/status", .timeout = kCallLimit});
  for (OwnFiles& own : OwnFiles::fetch(files.cluster, nodes, statuses, {})) {
    for (std::string* const text : {&own.cluster, &own.rules}) {
      const auto stamp = service::FileStamp::of(*text, files.cluster.name);
      if (!stamp || stamp->revision < std::max(latest.id(), files.tokens_stamp.revision)) {
        text->clear();
      }
    }
    if (own.is_undone(latest, settled)) {
      throw Error(
          fmt::format("nothing was changed, because {} has later files than these. Restore with a copy of those",
                      service::list(own.nodes, files.cluster)));
    }
  }
}

}  // namespace

Settlement settle_revision(const Settings& files, Backup& backup) {
  if (!files.detects()) {
    return {files.cluster};
  }
  Cut& cut = backup.front();
  Cut::NamedCell* const cell = applied_cell(cut);
  const Revision kept = Revision::decode(cell == nullptr ? "" : service::text_of(cell->value));
  // Only the witnesses are asked. In a rehearsal, the file may still name some of the real cluster's other nodes.
  const Revision lent = service::borrow_revision(service::Client(files.cluster),
                                                 service::names_of(files.cluster, Role::kWitness), {}, kCallLimit);
  const bool is_in_force = lent.id() >= kept.id();
  const auto latest = std::make_shared<const Revision>(is_in_force ? lent : kept);
  Settings next = files.at(latest);
  const bool is_later = files.tokens_stamp.revision > latest->id();
  Cluster moved = next.applied && !is_later ? files.with(latest).cluster : files.cluster;
  const bool has_moved = move_nodes(moved, files.cluster, is_in_force);
  const bool is_own = is_later || next.has_own_cluster;
  next.cluster = is_own ? files.cluster : moved;
  Revision settled = *latest;
  std::shared_ptr<const Revision> made;
  if (has_moved || is_later) {
    const std::string cluster = is_own ? files.host.cluster : with_addresses(latest->cluster(), next.cluster);
    const std::string rules = next.has_own_rules ? files.as_revision().rules() : latest->rules();
    std::ignore = service::RulesFile::parse(next, rules);
    service::FileStamp stamp = is_later ? files.tokens_stamp : files.with(latest).tokens_stamp;
    // Texts that were applied just so keep their id, so that a node which has a still later revision prevails.
    if (files.host.note.applied != stamp.revision || files.host.note.base != Revision({}, cluster, rules).digest()) {
      const std::uint64_t unix_s = std::chrono::system_clock::now().time_since_epoch() / 1s;
      stamp.revision = {std::max(unix_s, stamp.revision.generation + 1), stamp.revision.number + 1};
    }
    settled = {stamp.revision, stamp.put_on(cluster, next.cluster.name), stamp.put_on(rules, next.cluster.name)};
    if (stamp.revision != files.tokens_stamp.revision) {
      refuse_undoing(files, *latest, settled);
      made = std::make_shared<const Revision>(settled);
    }
    fmt::print("The cluster will run by revision {}, which takes account of {}.\n", stamp.revision.number,
               files.file.string());
    if (latest->id().number != 0) {
      print_difference(files.file, difference(latest->cluster(), cluster));
      print_difference(files.rules_file, difference(latest->rules(), rules));
    }
  }
  if (cell != nullptr) {
    cell->value.assign(settled.bytes().begin(), settled.bytes().end());
  } else if (settled.id().number != 0) {
    cut.add_cell(service::kAppliedName, 1, settled.bytes());
  }
  return {next.cluster, made};
}

void Settlement::note_in(const Settings& files) const try {
  if (made) {
    const std::string& name = files.cluster.name;
    bring_up_to_date(files.file, made);
    if (files.host.rules && difference(*files.host.rules, made->rules()).empty()) {
      stamp_file(files.rules_file, files.with(made).tokens_stamp, name);
      service::FolderNote{made->id(), made->digest(), name}.write(files.file);
    }
  }
} catch (const Error& error) {
  fmt::print(stderr, "Warning: edits of these files will take effect only by `apply --overwrite`: {}\n", error.what());
}

}  // namespace tallycast::cli
