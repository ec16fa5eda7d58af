#include "cli/deployment.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/act/config.hpp"
#include "detector/ingest/claim_records.hpp"
#include "detector/ingest/prefix_file.hpp"
#include "detector/service/http_client.hpp"
#include "detector/service/rules_file.hpp"
#include "protocol/fast/view.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/cluster_file_section.hpp"

namespace tallycast::cli {
namespace {

std::string numbered(std::string_view stem, unsigned numbering, std::string_view extension) {
  return numbering == 0 ? fmt::format("{}{}", stem, extension) : fmt::format("{}-{}{}", stem, numbering, extension);
}

/// Shards divide all keys evenly, so spare ones must not be so many that they leave the last shards with no traffic.
std::uint32_t default_spare_keys(const ingest::PrefixList& prefixes, std::uint8_t shards) {
  const std::size_t fewest = shards == 1 ? 4096 : 16;
  constexpr std::size_t kMost = 65'536;
  constexpr std::size_t kPrefixesForEach = 16;
  return std::clamp(prefixes.size() / kPrefixesForEach, fewest, kMost);
}

/// Topics divide all keys evenly, spare ones too. So for the listed prefixes to fill as many topics as were asked for,
/// the spare keys get further ones of the same size.
std::uint32_t topics_with_spares(std::uint32_t asked, const ingest::PrefixTable& table) {
  const std::uint64_t topics = std::min(asked, table.base_keys());
  return asked == 1 ? 1 : static_cast<std::uint32_t>(topics * table.keys() / table.base_keys());
}

void write_rules(const DeploymentOptions& options) {
  const std::filesystem::path file = options.dir / kRulesFileName;
  if (exists(file) && !options.sets_rules()) {
    return;
  }
  const double window_ms = std::chrono::duration<double, std::milli>(service::kDefaultWindow).count();
  const std::string text = service::RulesFile::text_for(
      options.threshold_pps.value_or(0), options.threshold_mbps.value_or(0), options.window_ms.value_or(window_ms));
  if (exists(file) && read_text_file(file) != text) {
    const std::string old = file.string() + ".old";
    std::filesystem::rename(file, old);
    fmt::print(stderr, "The options replace the earlier rules, which are now in {}\n", old);
  }
  replace_file(file, text);
}

}  // namespace

std::string prefix_file_name(unsigned numbering) { return numbered("prefixes", numbering, ".packed"); }
std::string changes_file_name(unsigned numbering) { return numbered("prefix-changes", numbering, ".txt"); }

Cluster new_cluster(const ingest::PrefixList& prefixes, const DeploymentOptions& options) {
  const auto shards = static_cast<std::uint8_t>(options.shards.value_or(1));
  const ingest::PrefixTable table(prefixes, options.spare_keys.value_or(default_spare_keys(prefixes, shards)));
  Cluster cluster{.key = make_cluster_key(), .shards = shards};
  if (table.keys() < shards) {
    throw Error(fmt::format("{} shards need at least as many prefixes and spare keys", shards));
  }
  cluster.variables = {
      {std::string(service::kTrafficVariable), table.keys(),
       std::max<std::uint32_t>(topics_with_spares(options.topics.value_or(1), table), shards), table.schema()},
      act::claims_variable()};
  if (table.keys() > table.base_keys()) {
    cluster.variables.push_back(ingest::key_claims_variable(table.spare_keys(), shards));
  }
  cluster.tuning.registers = options.registers.value_or(cluster.tuning.registers);
  return cluster;
}

void require_stopped(const service::Settings& settings) {
  const std::vector<service::NodeName> names = service::names_of(settings.cluster);
  const auto answers = service::Client(settings.cluster, settings.token).ask_all(names, {.path = "/v1/status"});
  if (const auto running = std::ranges::find_if(answers, &service::Answer::ok); running != answers.end()) {
    const service::NodeName name = names[running - answers.begin()];
    throw Error(fmt::format("{} of this cluster still runs, on {}; stop it first", name.to_string(),
                            name.in(settings.cluster).http));
  }
}

void write_deployment(const Cluster& cluster, const ingest::PrefixList& prefixes, const DeploymentOptions& options,
                      std::string_view inputs) {
  cluster.validate();
  std::filesystem::create_directories(options.dir);
  std::string rules(kRulesFileName);
  if (options.rules.empty()) {
    write_rules(options);
  } else {
    service::RulesFile::load({.cluster = cluster, .rules_file = options.rules});
    rules = absolute(options.rules);
  }
  const unsigned numbering = ingest::numbering_of(cluster.variables.front().schema);
  ingest::write_packed_prefixes(options.dir / prefix_file_name(numbering), prefixes);
  if (!exists(options.dir / kTokenFileName)) {
    replace_file(options.dir / kTokenFileName, to_hex(make_cluster_key()) + "\n", Readers::kOwnerOnly);
  }
  save_cluster(cluster, options.dir / kClusterFileName,
               fmt::format("[service]\ntoken_file = {}\nprefix_file = {}\nchanges_file = {}\nrules_file = {}\n{}",
                           toml_string(kTokenFileName), toml_string(prefix_file_name(numbering)),
                           toml_string(changes_file_name(numbering)), toml_string(rules), inputs));
  if (const std::optional<std::string> advice = advice_on_meters(cluster)) {
    fmt::print(stderr, "Warning: {}\n", *advice);
  }
}

}  // namespace tallycast::cli
