#include "cli/renumber.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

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

/// Retires again what the new list is to keep for its total alone. A cluster records one return for each spare key.
/// Beyond that, any of its retired prefixes may be tracked by a later change file than this.
std::vector<ingest::PrefixChange> kept_retired(const PrefixTable& table, const PrefixList& added,
                                               const RenumberOptions& options) {
  if (options.trust_change_file || !may_lack_returns(table)) {
    return {};
  }
  std::set<ingest::Prefix> retired;
  for (const ingest::PrefixChange& change : table.changes()) {
    if (table.retired(table.find(change.prefix).value())) {
      retired.insert(change.prefix);
    }
  }
  for (std::size_t index = 0; index < added.size(); ++index) {
    retired.erase(added[index]);
  }
  std::vector<ingest::PrefixChange> changes;
  changes.reserve(retired.size());
  for (const ingest::Prefix& prefix : retired) {
    changes.push_back({ingest::PrefixChange::Kind::kRetire, prefix});
  }
  return changes;
}

PrefixList new_list(const PrefixTable& table, const PrefixList& added, std::span<const ingest::PrefixChange> kept) {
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
  for (const ingest::PrefixChange& change : kept) {
    list.add(change.prefix);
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

/// Even a trusted file gives no prefix the total of a key that was claimed for another.
std::set<Key> claimed_by_others(const PrefixTable& table, const Replica& replica, const Cluster& cluster) {
  std::set<Key> keys = ingest::KeyClaims(replica, cluster).claimed_by_others(table, kCopyPatience);
  for (const Key key : keys) {
    fmt::print(stderr, "Warning: {} starts from zero, since its key has counted for another prefix.\n",
               table.prefix_of(key).value().to_string());
  }
  return keys;
}

Move move_by_prefix(PrefixTable from, std::set<Key> left, const PrefixTable& to) {
  return [from = std::move(from), left = std::move(left), &to](const VariableSpec& variable,
                                                               Entry entry) -> std::optional<Entry> {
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
    return key && !left.contains(entry.key) ? std::optional(Entry{*key, from.own_part(entry.key, entry.counts)})
                                            : std::nullopt;
  };
}

}  // namespace

int renumber(const std::filesystem::path& cluster_file, const PrefixList& added, const RenumberOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const auto settings = service::Settings::load(cluster_file);
  const Descriptor lock = ingest::lock_changes(settings.changes_file);
  const PrefixTable old = load_changes(settings.load_base_prefixes(), settings.changes_file);
  const std::vector<ingest::PrefixChange> kept = kept_retired(old, added, options);
  const PrefixList list = new_list(old, added, kept);
  const std::filesystem::path home = settings.file.parent_path();
  const unsigned numbering = next_numbering(old, home);
  const PrefixTable next(list, options.spare_keys.value_or(old.spare_keys()), numbering);
  // A rule may name only prefixes that are about to be forgotten.
  std::ignore = service::RulesFile::load(settings).compile(next.with_changes(kept));

  ClusterDocument& document = rebuild.document();
  document.set_variable(
      {settings.traffic().name, next.keys(), std::min(settings.traffic().topics, next.keys()), next.schema()});
  document.set_variable(ingest::key_claims_variable(next.spare_keys(), settings.cluster.shards));
  document.set_service_file("prefix_file", prefix_file_name(numbering));
  document.set_service_file("changes_file", changes_file_name(numbering));
  rebuild.build([&](const Replica& replica) {
    PrefixTable checked = checked_against_cluster(old, replica, rebuild.old(), options);
    return move_by_prefix(std::move(checked), claimed_by_others(old, replica, rebuild.old()), next);
  });
  const std::filesystem::path prefix_file = home / prefix_file_name(numbering);
  ingest::write_packed_prefixes(prefix_file, list);
  std::string summary =
      fmt::format("Renumbered {} prefixes, with room for {} more.", list.size() - kept.size(), next.room());
  if (!kept.empty()) {
    summary += fmt::format(
        " {} stay retired, with their totals, since the cluster has no record of whether they were added again.",
        kept.size());
  }
  // Even an empty one, since a backup that lacked it would leave a later one in force on the hosts.
  const std::filesystem::path changes_file = home / changes_file_name(numbering);
  append_changes(next, changes_file, kept);
  rebuild.commit(summary, ".before-renumber", fmt::format("{} and {}", prefix_file.string(), changes_file.string()));
  return 0;
}

}  // namespace tallycast::cli
