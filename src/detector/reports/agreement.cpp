#include "detector/reports/agreement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tallycast::detector {

RevisionId revision_of(const HttpAnswer& status) {
  return {status.body.value("revision_generation", std::uint64_t{0}), status.body.value("revision", std::uint64_t{0})};
}

Agreement Agreement::of(const Cluster& cluster, std::span<const NodeName> nodes, std::span<const HttpAnswer> answers) {
  using Group = std::vector<NodeName>;
  RevisionId latest;
  std::ranges::for_each(answers, [&](const HttpAnswer& answer) { latest = std::max(latest, revision_of(answer)); });
  Group behind;
  // By the field, and by its digest.
  std::map<std::string, std::map<std::string, Group>> parts;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const Json& status = answers[i].body;
    if (status.contains("revision") && revision_of(answers[i]) < latest) {
      behind.push_back(nodes[i]);
      continue;
    }
    for (const char* const part : {"tokens", "rules"}) {
      if (status.contains(part)) {
        parts[part][status.value(part, "")].push_back(nodes[i]);
      }
    }
  }
  Agreement found{.is_whole = behind.empty()};
  const auto note = [&](const Group& group, std::string_view text) {
    if (!group.empty()) {
      found.problems.push_back(fmt::format("{}: {}", list(group, cluster), text));
    }
  };
  note(behind, fmt::format("Revision {} has not arrived. If that lasts, check the way to the others.", latest.number));
  for (const auto& [part, groups] : parts) {
    if (groups.size() > 1) {
      found.is_whole = false;
      for (const auto& [digest, group] : groups) {
        note(group, fmt::format("Other nodes have other {}. Run tallycast apply, or give every host the same files and "
                                "run tallycast reload.",
                                part));
      }
    }
  }
  return found;
}

}  // namespace tallycast::detector
