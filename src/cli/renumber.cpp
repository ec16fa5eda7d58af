#include "cli/renumber.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/deployment.hpp"
#include "cli/rebuild.hpp"
#include "detector/act/backup.hpp"
#include "detector/ingest/change_file.hpp"
#include "detector/ingest/key_claims.hpp"
#include "detector/ingest/prefix_file.hpp"
#include "detector/service/rules_file.hpp"

namespace tallycast::cli {
namespace {

using ingest::PrefixList;
using ingest::PrefixTable;

PrefixList new_list(const PrefixTable& table, const PrefixList& added) {
  PrefixList::Builder list;
  for (std::uint32_t key = 0; key < table.keys(); ++key) {
    if (const std::optional<ingest::Prefix> prefix = table.prefix_of(Key{key}); prefix && !table.retired(Key{key})) {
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
  unsigned numbering = ingest::numbering_of(table.schema()) + 1;
  while (exists(home / prefix_file_name(numbering)) || exists(home / changes_file_name(numbering))) {
    ++numbering;
  }
  return numbering;
}

/// A wrong change file would give one prefix another's total, for good.
PrefixTable checked_against_cluster(const PrefixTable& table, const Replica& replica, const Cluster& cluster,
                                    const RenumberOptions& options) {
  ingest::KeyClaims claims(replica, cluster);
  try {
    if (!claims.confirm(table, kCopyPatience)) {
      throw Error("the records of added prefixes could not be checked");
    }
    claims.require_every_addition(table, kCopyPatience);
  } catch (const Error& error) {
    if (!options.trust_change_file) {
      throw Error(fmt::format("{}. If no file is accepted, give the right one and --trust-change-file", error.what()));
    }
  }
  return claims.usable(table);
}

std::optional<Key> key_in(const PrefixTable& table, const std::optional<ingest::Prefix>& prefix) {
  return prefix ? table.find(*prefix) : std::nullopt;
}

Move move_by_prefix(PrefixTable from, const PrefixTable& to) {
  return [from = std::move(from), &to](const VariableSpec& variable, Entry entry) -> std::optional<Entry> {
    // A ban of release 0.2.0 names its prefix by the key.
    if (const auto named =
            variable.name == act::claims_variable().name ? act::key_named_by(entry.counts) : std::nullopt) {
      const std::optional<Key> key = key_in(to, from.prefix_of(*named));
      if (!key) {
        throw Error(
            "release 0.2.0 has left a ban of a retired prefix. Start the cluster once, with its actions, and then "
            "renumber");
      }
      return Entry{entry.key, act::with_key(entry.counts, *key)};
    }
    if (variable.name != ingest::kTrafficVariable) {
      return variable.name == ingest::kClaimsVariable ? std::nullopt : std::optional(entry);
    }
    const std::optional<Key> key = key_in(to, from.prefix_of(entry.key));
    return key ? std::optional(Entry{*key, from.own_part(entry.key, entry.counts)}) : std::nullopt;
  };
}

}  // namespace

int renumber(const std::filesystem::path& cluster_file, const PrefixList& added, const RenumberOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const auto settings = service::Settings::load(cluster_file);
  const Descriptor lock = ingest::lock_changes(settings.changes_file);
  const PrefixTable old = load_changes(settings.load_base_prefixes(), settings.changes_file);
  const PrefixList list = new_list(old, added);
  const std::filesystem::path home = settings.file.parent_path();
  const unsigned numbering = next_numbering(old, home);
  const PrefixTable next(list, options.spare_keys.value_or(old.spare_keys()), numbering);
  // A rule may name only prefixes that are about to be forgotten.
  std::ignore = service::RulesFile::load(settings).compile(next);

  ClusterDocument& document = rebuild.document();
  document.set_variable(
      {settings.traffic().name, next.keys(), std::min(settings.traffic().topics, next.keys()), next.schema()});
  document.set_variable(ingest::key_claims_variable(next.spare_keys(), settings.cluster.shards));
  document.set_service_file("prefix_file", prefix_file_name(numbering));
  document.set_service_file("changes_file", changes_file_name(numbering));
  rebuild.build([&](const Replica& replica) {
    return move_by_prefix(checked_against_cluster(old, replica, rebuild.old(), options), next);
  });
  const std::filesystem::path prefix_file = home / prefix_file_name(numbering);
  ingest::write_packed_prefixes(prefix_file, list);
  rebuild.commit(fmt::format("Renumbered {} prefixes, with room for {} more.", list.size(), next.room()),
                 ".before-renumber", prefix_file);
  return 0;
}

}  // namespace tallycast::cli
