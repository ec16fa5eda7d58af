#include "cli/renumber.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/deployment.hpp"
#include "cli/followers.hpp"
#include "cli/rebuild.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/prefix_map/prefix_map.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "migrations/bans/old_orders.hpp"

namespace tallycast::cli {
namespace {

using detector::PrefixList;
using detector::PrefixTable;

PrefixList new_list(const PrefixTable& table, const PrefixList& added) {
  PrefixList::Builder list;
  for (std::uint32_t key = 0; key < table.keys(); ++key) {
    if (const std::optional<detector::Prefix> prefix = table.prefix_of(Key{key}); prefix && !table.retired(Key{key})) {
      list.add(*prefix);
    }
  }
  for (std::size_t index = 0; index < added.size(); ++index) {
    list.add(added[index]);
  }
  if (list.size() == 0) {
    throw Error("every prefix is retired, and a cluster needs one; name some to add");
  }
  return std::move(list).finish();
}

/// Passes over those of a renumbering that was killed or undone, whose folders may still exist.
unsigned next_numbering(const PrefixTable& table, const std::filesystem::path& home) {
  unsigned numbering = detector::numbering_of(table.schema()) + 1;
  while (exists(home / prefix_file_name(numbering))) {
    ++numbering;
  }
  return numbering;
}

/// Until the replicas of an upgraded cluster have started, another host may have a later change file than this one.
void require_whole_import(const detector::PrefixMap& map, const PrefixTable& next, bool is_import_new) {
  const auto is_forgotten = [&next](const detector::KeyRecord& record) {
    return record.state == detector::KeyRecord::State::kRetired && !next.find(record.prefix);
  };
  if (map.table()->nameless_keys() > 0 ||
      (is_import_new && std::ranges::any_of(map.table()->records(), is_forgotten))) {
    throw Error(
        "some totals would be forgotten whose prefixes a later copy of the file of prefix changes may track. Start the "
        "cluster once, with a replica that has the latest. To forget them, give --trust-change-file");
  }
}

std::optional<Key> key_in(const PrefixTable& table, const std::optional<detector::Prefix>& prefix) {
  return prefix ? table.find(*prefix) : std::nullopt;
}

Move move_by_prefix(const PrefixTable& from, const PrefixTable& to, bool has_run) {
  return [from, to, has_run](const VariableSpec& variable, Entry entry) -> std::optional<Entry> {
    // A ban of release 0.2.0 names its prefix by the key.
    if (const auto named =
            variable.name == detector::kOldVariable ? detector::key_named_by(entry.counts) : std::nullopt) {
      const std::optional<Key> key = key_in(to, from.prefix_of(*named));
      if (!key && !has_run) {
        throw Error(
            "release 0.2.0 has left a ban of a retired prefix. Start the cluster once, with its actions, and then "
            "renumber");
      }
      return key ? std::optional(Entry{entry.key, detector::with_key(entry.counts, *key)}) : std::nullopt;
    }
    if (variable.name != detector::kTrafficVariable) {
      return variable.name == detector::kClaimsVariable ? std::nullopt : std::optional(entry);
    }
    const std::optional<Key> key = key_in(to, from.prefix_of(entry.key));
    return key && key_in(from, from.prefix_of(entry.key)) == entry.key
               ? std::optional(Entry{*key, from.own_part(entry.key, entry.counts)})
               : std::nullopt;
  };
}

}  // namespace

int renumber(const std::filesystem::path& cluster_file, const PrefixList& added, const RenumberOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const auto settings = detector::Settings::load(cluster_file);
  detector::PrefixMap map(settings, "");
  const std::filesystem::path home = settings.file.parent_path();
  const unsigned numbering = next_numbering(*map.table(), home);
  const std::uint32_t spare_keys = options.spare_keys.value_or(map.table()->spare_keys());
  // Running nodes know the prefixes too, so a rule that will not fit is refused before any has to be stopped.
  if (!running_followers(settings).empty()) {
    std::ignore =
        detector::RulesFile::load(settings).compile(PrefixTable(new_list(*detector::known_prefixes(settings), added)));
  }
  PrefixList list;
  const auto plan = [&](const Replica& source) {
    map.read_from(source, kCopyPatience);
    const bool is_import_new = rebuild.note_import(map.has_imported());
    list = new_list(*map.table(), added);
    const PrefixTable next(list, spare_keys, numbering);
    if (!options.trust_change_file) {
      require_whole_import(map, next, is_import_new);
    }
    // A rule may name only prefixes that are about to be forgotten.
    std::ignore = detector::RulesFile::load(settings).compile(next);
    rebuild.keep_variables_of(source);
    ClusterDocument& document = rebuild.document();
    document.set_variable(
        {settings.traffic().name, next.keys(), std::min(settings.traffic().topics, next.keys()), next.schema()});
    document.set_variable({std::string(detector::kClaimsVariable), 0});
    document.set_service_file("prefix_file", prefix_file_name(numbering));
    document.set_service_file("changes_file", "");
    return move_by_prefix(*map.table(), next, !is_import_new);
  };
  rebuild.build(plan, [](const Replica&) {});
  const std::filesystem::path prefix_file = home / prefix_file_name(numbering);
  detector::write_packed_prefixes(prefix_file, list);
  rebuild.commit(fmt::format("Renumbered {} prefixes, with room for {} more.", list.size(), spare_keys),
                 ".before-renumber", prefix_file.string());
  return 0;
}

}  // namespace tallycast::cli
