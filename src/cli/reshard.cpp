#include "cli/reshard.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/api/variables_api.hpp"
#include "detector/prefix_map/prefix_map.hpp"
#include "runtime/api/holding.hpp"

namespace tallycast::cli {
namespace {

/// As Rebuild::build, for a layout in which every key keeps its number. `change` gets the variables as they are now.
std::uint64_t build_with_same_keys(Rebuild& rebuild, const detector::Settings& settings,
                                   const std::function<void(std::vector<VariableSpec>)>& change) {
  const auto prefixes = settings.detects() ? std::make_unique<detector::PrefixMap>(settings, "") : nullptr;
  const auto plan = [&](const Replica& source) -> Move {
    if (prefixes) {
      // That takes the claims of an old cluster into its registers.
      prefixes->read_from(source, kCopyPatience);
      rebuild.note_import(prefixes->has_imported());
    }
    rebuild.keep_variables_of(source);
    change(source.variables());
    if (prefixes) {
      rebuild.document().set_variable({std::string(detector::kClaimsVariable), 0});
    }
    // The total of a prefix whose record was lost would pass to the next one that gets its key.
    const detector::PrefixMap::Table after_loss = prefixes && may_follow_loss(source) ? prefixes->table() : nullptr;
    return [&, after_loss](const VariableSpec& variable, Entry entry) {
      const bool is_orphan = after_loss && variable.name == detector::kTrafficVariable &&
                             raw(entry.key) >= after_loss->base_keys() && !after_loss->record_of(entry.key);
      return is_orphan || (prefixes && variable.name == detector::kClaimsVariable) ? std::nullopt
                                                                                   : std::optional(entry);
    };
  };
  return rebuild.build(plan, [&](const Replica& target) {
    if (prefixes) {
      prefixes->copy_to(rebuild.next(), detector::PrefixMap::Host::of(target), kCopyPatience);
    }
  });
}

}  // namespace

int reshard(const std::filesystem::path& cluster_file, const ReshardOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const Cluster& old = rebuild.old();
  const auto shards = static_cast<std::uint8_t>(options.shards);
  if (old.shards == shards) {
    throw Error(fmt::format("the cluster already has that number of shards, {}", old.shards));
  }
  const auto settings = detector::Settings::load(cluster_file);
  rebuild.document().set_shards(shards);
  const std::uint64_t keys = build_with_same_keys(rebuild, settings, [&](std::vector<VariableSpec> variables) {
    for (VariableSpec& variable : variables) {
      // Topics that were there only to give each shard one follow the number of shards.
      if (settings.detects() && variable.name == detector::kTrafficVariable &&
          variable.topics <= std::max(old.shards, shards)) {
        variable.topics = shards;
        rebuild.document().set_variable(variable);
      }
    }
  });
  rebuild.commit(fmt::format("Moved the totals of {} keys into {} shards.", keys, shards), ".before-reshard");
  return 0;
}

void require_possible(VariableChange change, const VariableOptions& options, std::uint32_t keys) {
  if ((keys == 0) != (change == VariableChange::kAdd)) {
    throw Error(
        fmt::format("the cluster {} variable named {:?}", keys == 0 ? "has no" : "already has a", options.name));
  }
  if (options.keys <= keys) {
    throw Error(fmt::format("{:?} has {} keys already, and can only grow", options.name, keys));
  }
}

int change_variable(const std::filesystem::path& cluster_file, VariableChange change, const VariableOptions& options) {
  Rebuild rebuild(cluster_file, options);
  const auto settings = detector::Settings::load(cluster_file);
  const std::string& name = options.name;
  if (settings.detects()) {
    detector::refuse_detectors_variable(name);
  }
  const std::uint64_t keys = build_with_same_keys(rebuild, settings, [&](std::vector<VariableSpec> variables) {
    Cluster next = settings.cluster;
    next.variables = std::move(variables);
    const auto old = std::ranges::find(next.variables, name, &VariableSpec::name);
    const bool is_new = old == next.variables.end();
    require_possible(change, options, is_new ? 0 : old->keys);
    VariableSpec& variable = is_new ? next.variables.emplace_back(VariableSpec{name, 0, 1, options.schema}) : *old;

    variable.keys = options.keys;
    variable.topics = options.topics.value_or(variable.topics);
    next.validate();
    rebuild.document().set_variable(variable);
  });
  rebuild.commit(fmt::format("{:?} has {} keys, and the totals of {} keys are kept.", name, options.keys, keys),
                 ".before-variables");
  return 0;
}

}  // namespace tallycast::cli
