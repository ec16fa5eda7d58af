#include "cli/own_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/applied_files.hpp"
#include "cli/difference.hpp"
#include "detector/node/apply/apply_api.hpp"
#include "detector/node/reports/agreement.hpp"

namespace tallycast::cli {
namespace {

using service::FileStamp;
using service::Revision;

std::vector<std::string> further_changes(std::string_view present, std::string_view own, std::string_view next) {
  if (own.empty()) {
    return {};
  }
  const std::vector<std::string> shown = difference(present, next);
  const std::set<std::string> known(shown.begin(), shown.end());
  std::vector<std::string> lines = difference(with_host_parts(own, next), with_host_parts(next, next));
  std::erase_if(lines, [&](const std::string& line) { return known.contains(line); });
  return lines;
}

bool undoes(std::string_view present, std::string_view own, std::string_view next) {
  return !own.empty() &&
         !undone_edits(with_host_parts(present, next), with_host_parts(own, next), with_host_parts(next, next)).empty();
}

}  // namespace

std::vector<OwnFiles> OwnFiles::fetch(const Cluster& cluster, std::span<const service::NodeName> nodes,
                                      std::span<const service::Answer> statuses, service::RevisionId revision) {
  std::map<std::string, std::vector<service::NodeName>> by_digest;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (const std::string digest = statuses[i].body.value("own_files", "");
        !digest.empty() && service::revision_of(statuses[i]) >= revision) {
      by_digest[digest].push_back(nodes[i]);
    }
  }
  std::vector<OwnFiles> all;
  for (const auto& [digest, group] : by_digest) {
    const service::Answer answer = service::Client(cluster).ask(
        group.front(), {.path = service::apply_calls::kOwnTexts, .timeout = std::chrono::seconds(10)});
    if (!answer.ok()) {
      throw Error(fmt::format("{} does not say what it runs by: {}", group.front().in_full(cluster), answer.error()));
    }
    all.push_back({group, answer.body.value("cluster", ""), answer.body.value("rules", "")});
  }
  return all;
}

Revision OwnFiles::most_used(std::span<const OwnFiles> all) {
  const auto best = std::ranges::max_element(
      all, {}, [](const OwnFiles& it) { return std::pair(!it.rules.empty(), it.nodes.size()); });
  return best == all.end() ? throw Error("no node says what it runs by; see `tallycast status`")
                           : Revision({}, best->cluster, best->rules);
}

FileStamp OwnFiles::stamp_after(std::span<const OwnFiles> all, const Revision& present, service::RevisionId next,
                                const service::Settings& settings) {
  const auto before = FileStamp::of(present.cluster(), service::top_value(present.cluster(), "name"));
  FileStamp stamp{next, before.value_or(FileStamp{}).epoch};
  // After a restore, a host's file can be of a revision that no node has any more.
  for (const OwnFiles& own : all) {
    for (const std::string* const text : {&own.cluster, &own.rules}) {
      const FileStamp theirs = FileStamp::of(*text, settings.cluster.name).value_or(FileStamp{});
      stamp.epoch = std::max(stamp.epoch, theirs.epoch);
      if (theirs.revision >= stamp.revision) {
        stamp.revision.generation = theirs.revision.generation + 1;
      }
    }
  }
  return stamp;
}

void OwnFiles::print_further_changes(const service::Settings& settings, const Revision& present,
                                     const Revision& next) const {
  const std::vector<std::string> in_cluster = further_changes(present.cluster(), cluster, next.cluster());
  const std::vector<std::string> in_rules = further_changes(present.rules(), rules, next.rules());
  if (!in_cluster.empty() || !in_rules.empty()) {
    fmt::print("Compared with the files that are in force at {}, also:\n", service::list(nodes, settings.cluster));
    print_difference(settings.file, in_cluster);
    print_difference(settings.rules_file, in_rules);
  }
}

bool OwnFiles::is_undone(const Revision& present, const Revision& next) const {
  return undoes(present.cluster(), cluster, next.cluster()) || undoes(present.rules(), rules, next.rules());
}

}  // namespace tallycast::cli
