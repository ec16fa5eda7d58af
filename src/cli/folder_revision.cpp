#include "cli/folder_revision.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>

#include "cli/cluster_document.hpp"
#include "cli/difference.hpp"
#include "cli/output.hpp"
#include "detector/revisions/copies.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;
using detector::Revision;
using detector::Settings;
using View = toml::node_view<toml::node>;

void copy_key(View from, View to, std::string_view key) {
  if (to.is_table() && from.is_table()) {
    to.as_table()->erase(key);
    to.as_table()->insert(key, from[key]);
  }
}

void keep_captures(View own, toml::table& root) {
  toml::array inputs;
  for (const auto& [all, are_captures] : {std::pair(root["input"], false), std::pair(own["input"], true)}) {
    for (std::size_t place = 0; all[place]; ++place) {
      if (all[place]["pcap"].is_value() == are_captures) {
        inputs.push_back(all[place]);
      }
    }
  }
  root.erase("input");
  if (!inputs.empty()) {
    root.insert("input", std::move(inputs));
  }
}

/// `own`, with no more of `text` than its tokens.
std::string with_tokens_of(std::string_view text, std::string_view own) {
  toml::table from = toml::parse(text);
  toml::table root = toml::parse(own);
  copy_key(View(from), View(root), "token");
  copy_key(from["service"], root["service"], "token_file");
  return document_text(root);
}

/// A cluster file or rules file, with the keys, paths and captures of `model`. It has no comments.
std::string with_host_parts(std::string_view source, std::string_view model) {
  toml::table root = toml::parse(source);
  toml::table model_root = toml::parse(model);
  const View to(root);
  const View from(model_root);
  for (const char* const key : {"identity", "key_file", "other_key_file"}) {
    copy_key(from, to, key);
  }
  for (const char* const key : {"prefix_file", "changes_file", "rules_file"}) {
    copy_key(from["service"], to["service"], key);
  }
  // A revision says whether there is such a file, and the host says where.
  for (const auto& [table, key] : {std::pair("service", "token_file"), std::pair("actions", "json_lines"),
                                   std::pair("actions.script", "path"), std::pair("actions.exabgp", "pipe")}) {
    if (to.at_path(table)[key] && from.at_path(table)[key]) {
      copy_key(from.at_path(table), to.at_path(table), key);
    }
  }
  for (const Role role : kAllRoles) {
    for (std::size_t id = 0; to[name_of(role)][id]; ++id) {
      copy_key(from[name_of(role)][id], to[name_of(role)][id], "data_dir");
    }
  }
  keep_captures(from, root);
  return document_text(root);
}

/// Whether `own` has every change that led from `base` to `theirs`.
bool has_changes(std::string_view base, std::string_view theirs, std::string_view own) {
  const std::vector<std::string> lines = difference(base, own);
  const std::set<std::string> made(lines.begin(), lines.end());
  return std::ranges::all_of(difference(base, theirs), [&](const std::string& line) { return made.contains(line); });
}

bool replace_if_older(const fs::path& file, const std::string& own, const std::string& text, std::uint64_t number) {
  if (difference(with_host_parts(own, own), text).empty()) {
    return false;
  }
  const std::string kept = fmt::format("{}.before-revision-{}", file.string(), number);
  replace_file(kept, own);
  copy_access(file, kept);
  replace_file(weakly_canonical(file), text);
  warn("{} was older than revision {}, and now follows it. The old file is {}.\n", file.string(), number, kept);
  return true;
}

}  // namespace

bool is_based_on(const Settings& files, const Revision& revision) {
  const detector::FolderNote note = detector::FolderNote::read(files);
  const Revision& base = note.revision;
  const std::string rules = files.host.rules.value_or("");
  return base.follows(revision) || note.digest == revision.digest() || note.id > revision.id() ||
         (difference(revision.cluster(), files.host.cluster).empty() && difference(revision.rules(), rules).empty()) ||
         (base.is_applied() && has_changes(base.cluster(), revision.cluster(), files.host.cluster) &&
          has_changes(base.rules(), revision.rules(), rules));
}

Revision::Parts revision_from(const Settings& files, const Revision& present) {
  const Revision texts = files.as_revision();
  Revision::Parts next =
      present.merged(detector::FolderNote::read(files).revision).successor(texts.cluster(), texts.rules());
  if (present.is_applied()) {
    next.replaced.insert(present.mark());
  }
  next.revoked.merge(detector::removals_in(files));
  std::ranges::for_each(files.cluster.witnesses, [&](const NodeSpec& witness) { next.left.erase(witness.address); });
  return next;
}

Revision stored_revision(const Cluster& cluster, std::span<const fs::path> folders) {
  Revision latest;
  for (const fs::path& folder : folders) {
    try {
      latest = latest.merged(detector::kept_in(folder, cluster).revision);
    } catch (const Error& error) {
      warn("Warning: {}\n", error.what());
    }
  }
  return latest;
}

bool bring_up_to_date(const fs::path& cluster_file, const Revision& revision) try {
  const Settings files = Settings::load(cluster_file);
  if (is_based_on(files, revision)) {
    return false;
  }
  const auto& [cluster, rules] = files.host;
  std::string text = with_host_parts(revision.cluster(), cluster);
  if (detector::top_value(text, "name") != files.cluster.name) {
    text = with_tokens_of(text, cluster);
  }
  const std::uint64_t number = revision.id().number;
  const bool has_rules_changed =
      rules && replace_if_older(files.rules_file, *rules, with_host_parts(revision.rules(), *rules), number);
  const bool has_changed = replace_if_older(cluster_file, cluster, text, number) || has_rules_changed;
  detector::FolderNote note = detector::FolderNote::read(files);
  note.revision = revision.merged(Revision::revoking(note.revision.revoked()))
                      .merged(Revision::revoking(detector::removals_in(files)));
  note.write(files);
  return has_changed;
} catch (const toml::parse_error& error) {
  throw Error(fmt::format("the rules file is not TOML: {}", error.what()));
}

}  // namespace tallycast::cli
