#include "cli/reshard.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/service/prefix_map.hpp"
#include "runtime/holding.hpp"

namespace tallycast::cli {

int reshard(const std::filesystem::path& cluster_file, const ReshardOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const Cluster& old = rebuild.old();
  const auto shards = static_cast<std::uint8_t>(options.shards);
  if (old.shards == shards) {
    throw Error(fmt::format("the cluster already has that number of shards, {}", old.shards));
  }
  const auto settings = service::Settings::load(cluster_file);
  const auto prefixes = settings.detects() ? std::make_unique<service::PrefixMap>(settings, "") : nullptr;
  rebuild.document().set_shards(shards);
  for (VariableSpec variable : old.variables) {
    // Topics that were there only to give each shard one follow the number of shards.
    if (prefixes && variable.name == ingest::kTrafficVariable && variable.topics <= std::max(old.shards, shards)) {
      variable.topics = shards;
      rebuild.document().set_variable(variable);
    }
  }
  const auto plan = [&](const Replica& source) -> Move {
    if (prefixes) {
      // That takes the claims of an old cluster into its registers.
      prefixes->read_from(source, kCopyPatience);
      rebuild.document().set_variable({std::string(ingest::kClaimsVariable), 0});
    }
    // The total of a prefix whose record was lost would pass to the next one that gets its key.
    const service::PrefixMap::Table after_loss = prefixes && may_follow_loss(source) ? prefixes->table() : nullptr;
    return [&, after_loss](const VariableSpec& variable, Entry entry) {
      const bool is_orphan = after_loss && variable.name == ingest::kTrafficVariable &&
                             raw(entry.key) >= after_loss->base_keys() && !after_loss->record_of(entry.key);
      return is_orphan || (prefixes && variable.name == ingest::kClaimsVariable) ? std::nullopt : std::optional(entry);
    };
  };
  const std::uint64_t keys = rebuild.build(plan, [&](const Replica& target) {
    if (prefixes) {
      prefixes->copy_to(rebuild.next(), service::PrefixMap::Host::of(target), kCopyPatience);
    }
  });
  rebuild.commit(fmt::format("Moved the totals of {} keys into {} shards.", keys, shards), ".before-reshard");
  return 0;
}

}  // namespace tallycast::cli
