#include "cli/reshard.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/ingest/change_file.hpp"
#include "detector/ingest/claim_records.hpp"
#include "detector/service/settings.hpp"

namespace tallycast::cli {
namespace {

/// The records of added prefixes follow their keys, except those of reused keys, which are looked for in shard 0.
bool moves_claims(const std::filesystem::path& cluster_file, const Cluster& cluster) {
  if (std::ranges::count(cluster.variables, ingest::kClaimsVariable, &VariableSpec::name) == 0) {
    return false;
  }
  const auto settings = service::Settings::load(cluster_file);
  return load_changes(settings.load_base_prefixes(), settings.changes_file).origins().empty();
}

}  // namespace

int reshard(const std::filesystem::path& cluster_file, const ReshardOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const Cluster& old = rebuild.old();
  const auto shards = static_cast<std::uint8_t>(options.shards);
  if (old.shards == shards) {
    throw Error(fmt::format("the cluster already has that number of shards, {}", old.shards));
  }
  const bool detects = service::Settings::load(cluster_file).detects();
  rebuild.document().set_shards(shards);
  for (VariableSpec variable : old.variables) {
    // Topics that were there only to give each shard one follow the number of shards.
    if (detects && variable.name == ingest::kTrafficVariable && variable.topics <= std::max(old.shards, shards)) {
      variable.topics = shards;
      rebuild.document().set_variable(variable);
    }
  }
  const bool with_claims = detects && moves_claims(cluster_file, old);
  if (with_claims) {
    rebuild.document().set_variable(ingest::key_claims_variable(ingest::ClaimPlaces(old).spare_keys(), shards));
  }
  const std::uint64_t keys = rebuild.build([&](const Replica&) -> Move {
    const auto places = with_claims ? std::optional(ingest::ClaimPlaces(rebuild.next())) : std::nullopt;
    return [places](const VariableSpec& variable, Entry entry) {
      if (places && variable.name == ingest::kClaimsVariable) {
        entry.key = places->record(raw(entry.key) % places->spare_keys());
      }
      return entry;
    };
  });
  rebuild.commit(fmt::format("Moved the totals of {} keys into {} shards.", keys, shards), ".before-reshard");
  return 0;
}

}  // namespace tallycast::cli
