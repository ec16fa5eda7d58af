#include "cli/deployment.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/output.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/policy/config.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "protocol/fast/signal/view.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::cli {
namespace {

std::string numbered(std::string_view stem, unsigned numbering, std::string_view extension) {
  return numbering == 0 ? fmt::format("{}{}", stem, extension) : fmt::format("{}-{}{}", stem, numbering, extension);
}

/// Shards divide all keys evenly, so spare ones must not be so many that they leave the last shards with no traffic.
std::uint32_t default_spare_keys(const detector::PrefixList& prefixes, std::uint8_t shards) {
  const std::size_t fewest = shards == 1 ? 4096 : 16;
  constexpr std::size_t kMost = 65'536;
  constexpr std::size_t kPrefixesForEach = 16;
  return std::clamp(prefixes.size() / kPrefixesForEach, fewest, kMost);
}

/// Topics divide all keys evenly, spare ones too. So for the listed prefixes to fill as many topics as were asked for,
/// the spare keys get further ones of the same size.
std::uint32_t topics_with_spares(std::uint32_t asked, const detector::PrefixTable& table) {
  const std::uint64_t topics = std::min(asked, table.base_keys());
  return asked == 1 ? 1 : static_cast<std::uint32_t>(topics * table.keys() / table.base_keys());
}

std::string rules_text(const DeploymentOptions& options) {
  const double window_ms = std::chrono::duration<double, std::milli>(detector::kDefaultWindow).count();
  return detector::RulesFile::text_for(options.threshold_pps.value_or(0), options.threshold_mbps.value_or(0),
                                       options.window_ms.value_or(window_ms));
}

/// Judges the rules that `settings` names, or else those that the options would write in their place.
void require_rules(detector::Settings settings, const detector::PrefixTable& table, const DeploymentOptions& options,
                   detector::Misfits* misfits = nullptr) {
  const std::filesystem::path draft = options.dir / "rules-of-options.toml";
  const absl::Cleanup remove_draft = [&] {
    std::error_code ignored;
    std::filesystem::remove(draft, ignored);
  };
  if (options.sets_rules() && options.rules.empty()) {
    replace_file(settings.rules_file = draft, rules_text(options));
  }
  std::ignore = detector::RulesFile::load(settings).compile(table, misfits);
}

void write_rules(const DeploymentOptions& options) {
  const std::filesystem::path file = options.dir / kRulesFileName;
  if (exists(file) && !options.sets_rules()) {
    return;
  }
  const std::string text = rules_text(options);
  const std::string old = file.string() + ".old";
  const bool replaces = exists(file) && read_text_file(file) != text;
  if (replaces) {
    replace_file(old, read_text_file(file));
  }
  replace_file(file, text);
  if (replaces) {
    warn("The options replace the earlier rules, which are now in {}\n", old);
  }
}

/// As the cluster file names them.
struct ServiceFiles {
  std::filesystem::path token;
  std::filesystem::path prefixes;
  std::filesystem::path changes;
  std::filesystem::path rules;

  [[nodiscard]] std::string section() const {
    return fmt::format("[service]\n{}prefix_file = {}\n{}rules_file = {}\n",
                       token.empty() ? "" : fmt::format("token_file = {}\n", toml_string(token.string())),
                       toml_string(prefixes.string()),
                       changes.empty() ? "" : fmt::format("changes_file = {}\n", toml_string(changes.string())),
                       toml_string(rules.string()));
  }
};

std::filesystem::path path_in(Section& section, std::string_view key) {
  std::string text;
  section.read(key, text);
  return text;
}

void warn_of_meters(const Cluster& cluster) {
  if (const std::optional<std::string> advice = advice_on_meters(cluster)) {
    warn("Warning: {}\n", *advice);
  }
}

}  // namespace

std::string prefix_file_name(unsigned numbering) { return numbered("prefixes", numbering, ".packed"); }

Cluster new_cluster(const detector::PrefixList& prefixes, const DeploymentOptions& options) {
  const auto shards = static_cast<std::uint8_t>(options.shards.value_or(1));
  const detector::PrefixTable table(prefixes, options.spare_keys.value_or(default_spare_keys(prefixes, shards)));
  Cluster cluster{.key = make_cluster_key(), .shards = shards, .name = make_cluster_name()};
  if (table.keys() < shards) {
    throw Error(fmt::format("{} shards need at least as many prefixes and spare keys", shards));
  }
  cluster.variables = {{std::string(detector::kTrafficVariable), table.keys(),
                        std::max<std::uint32_t>(topics_with_spares(options.topics.value_or(1), table), shards),
                        table.schema()}};
  cluster.tuning.registers = options.registers.value_or(cluster.tuning.registers);
  return cluster;
}

std::filesystem::path as_named_in(const std::filesystem::path& dir, const std::filesystem::path& path) {
  // Nothing is normalised, since ".." after a link leads elsewhere than it seems to.
  const std::string start = (absolute(dir) / "").string();
  return path.string().starts_with(start) ? std::filesystem::path(path.string().substr(start.size())) : path;
}

void require_new_rules(const Cluster& cluster, const detector::PrefixList& prefixes, const DeploymentOptions& options) {
  if (options.sets_rules() || !options.rules.empty()) {
    const auto spare_keys = static_cast<std::uint32_t>(cluster.variables.front().keys - prefixes.size());
    require_rules({.cluster = cluster, .rules_file = options.rules}, detector::PrefixTable(prefixes, spare_keys),
                  options);
  }
}

void write_deployment(const Cluster& cluster, const detector::PrefixList& prefixes, const DeploymentOptions& options,
                      std::string_view inputs) {
  cluster.validate();
  std::filesystem::create_directories(options.dir);
  require_new_rules(cluster, prefixes, options);
  std::string rules(kRulesFileName);
  if (options.rules.empty()) {
    write_rules(options);
  } else {
    rules = absolute(options.rules);
  }
  const unsigned numbering = detector::numbering_of(cluster.variables.front().schema);
  detector::write_packed_prefixes(options.dir / prefix_file_name(numbering), prefixes);
  if (!exists(options.dir / kTokenFileName)) {
    replace_file(options.dir / kTokenFileName, to_hex(make_cluster_key()) + "\n", Readers::kOwnerOnly);
  }
  const auto first = detector::TokenSpec::of({"admin", detector::TokenRole::kOperate},
                                             detector::load_token(options.dir / kTokenFileName));
  const ServiceFiles files{{}, prefix_file_name(numbering), {}, rules};
  save_cluster(cluster, options.dir / kClusterFileName, files.section().append(first.text()).append(inputs));
  warn_of_meters(cluster);
}

void rewrite_deployment(const detector::Settings& old, const Cluster& cluster, const detector::PrefixList& prefixes,
                        const DeploymentOptions& options, std::string_view inputs) {
  cluster.validate();
  Section top = Section::parse(old.file);
  Section service = top.table("service");
  ServiceFiles files{path_in(service, "token_file"), path_in(service, "prefix_file"), path_in(service, "changes_file"),
                     path_in(service, "rules_file")};
  if (!options.prefixes.empty()) {
    files.prefixes = prefix_file_name(detector::numbering_of(old.traffic().schema));
  }
  if (options.sets_rules() || !options.rules.empty()) {
    files.rules = options.sets_rules() ? std::filesystem::path(kRulesFileName) : absolute(options.rules);
  }
  std::string tokens;
  std::ranges::for_each(old.tokens, [&](const detector::TokenSpec& token) { tokens += token.text(); });
  const std::string text =
      fmt::format("{}\n{}{}{}", cluster_text(cluster, {path_in(top, "key_file"), path_in(top, "other_key_file")}),
                  files.section(), tokens, inputs);
  replace_cluster_file(old.file, text, [&](const detector::Settings& next) {
    const std::string cache = detector::local_prefixes(old.cluster);
    // With no cache, only the witnesses know whether a prefix that the rules name has been added.
    detector::Misfits tolerated;
    require_rules(next, *detector::PrefixMap(next, next.table_of(prefixes, next.prefix_file), cache).table(), options,
                  cache.empty() ? &tolerated : nullptr);
    if (options.sets_rules()) {
      write_rules(options);
    }
    if (!options.prefixes.empty()) {
      detector::write_packed_prefixes(next.prefix_file, prefixes);
    }
  });
  warn_of_meters(cluster);
}

void replace_cluster_file(const std::filesystem::path& file, std::string_view text,
                          const std::function<void(const detector::Settings&)>& accept) {
  const std::filesystem::path draft = file.string() + ".draft";
  const absl::Cleanup remove_draft = [&] {
    std::error_code ignored;
    std::filesystem::remove(draft, ignored);
  };
  replace_file(draft, text);
  try {
    const auto next = detector::Settings::load(draft);
    if (accept) {
      accept(next);
    }
  } catch (const Error& error) {
    throw Error(absl::StrReplaceAll(error.what(), {{draft.filename().string(), file.filename().string()}}));
  }
  copy_access(file, draft);
  std::filesystem::rename(draft, file);
}

}  // namespace tallycast::cli
