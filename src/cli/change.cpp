#include "cli/change.hpp"

#include <fmt/format.h>

#include "cli/text_output.hpp"
#include "detector/ingest/change_file.hpp"
#include "detector/ingest/prefix_file.hpp"
#include "detector/service/http_client.hpp"
#include "detector/service/rules_file.hpp"
#include "detector/service/settings.hpp"

namespace tallycast::cli {
namespace {

using service::Settings;

constexpr auto kReloadLimit = std::chrono::seconds(30);

int reload_replicas(const Settings& settings, const ingest::PrefixTable& table) {
  const service::RulesFile rules = service::RulesFile::load(settings);
  const std::vector<service::NodeName> replicas = service::names_of(settings.cluster, Role::kReplica);
  const service::Call call{.path = "/v1/reload", .method = service::Method::kPost, .timeout = kReloadLimit};
  const std::vector<service::Answer> answers =
      service::Client(settings.cluster, settings.token).ask_all(replicas, call);
  std::size_t done = 0;
  for (const service::NodeName replica : replicas) {
    const service::Answer& answer = answers[replica.id];
    if (!answer.ok()) {
      fmt::print(stderr, "{}: {}\n", replica.to_string(), answer.error());
    } else if (answer.body.at("prefix_changes") != table.changes().size() || answer.body.at("rules") != rules.digest) {
      fmt::print(stderr, "{}: its files differ from these. Copy {} and {} there, then run `tallycast reload`\n",
                 replica.to_string(), settings.changes_file.string(), settings.rules_file.string());
    } else {
      ++done;
    }
  }
  fmt::print("{} of {} replicas use these rules and prefixes.\n", done, replicas.size());
  return done == replicas.size() ? 0 : 1;
}

ingest::PrefixTable current_table(const Settings& settings) {
  return ingest::load_changes(settings.load_base_prefixes(), settings.changes_file);
}

}  // namespace

int check(const std::filesystem::path& cluster) {
  const Settings settings = Settings::load(cluster);
  const ingest::PrefixTable table = current_table(settings);
  const service::RulesFile rules = service::RulesFile::load(settings);
  const detect::Rules compiled = rules.compile(table);
  const Cluster& nodes = settings.cluster;
  const auto [bits, packets] = compiled.fallback.limit;
  const std::string limit = describe_rate({{"bits_per_s", bits}, {"packets_per_s", packets}});
  fmt::print("The configuration is valid.\n{}",
             cli::table("<<", {{"switches", grouped(nodes.switches.size())},
                               {"leaves", grouped(nodes.leaves.size())},
                               {"replicas", grouped(nodes.replicas.size())},
                               {"inputs", grouped(settings.inputs.size())},
                               {"prefixes", grouped(table.used_keys() - table.retired_keys())},
                               {"retired", grouped(table.retired_keys())},
                               {"room for more", grouped(table.keys() - table.used_keys())},
                               {"default limit", limit.empty() ? "none" : limit},
                               {"groups", grouped(rules.policy.groups.size())}}));
  return 0;
}

int reload(const std::filesystem::path& cluster) {
  const Settings settings = Settings::load(cluster);
  return reload_replicas(settings, current_table(settings));
}

int change_prefixes(const std::filesystem::path& cluster, ingest::PrefixChange::Kind kind,
                    const std::vector<std::string>& prefixes, const std::filesystem::path& list) {
  const ingest::PrefixList listed = list.empty() ? ingest::PrefixList() : ingest::read_prefix_file(list);
  std::vector<ingest::PrefixChange> changes;
  changes.reserve(prefixes.size() + listed.size());
  for (const std::string& prefix : prefixes) {
    changes.push_back({kind, ingest::Prefix::parse(prefix)});
  }
  for (std::size_t i = 0; i < listed.size(); ++i) {
    changes.push_back({kind, listed[i]});
  }
  if (changes.empty()) {
    throw Error("name some prefixes, or a list of them with --file");
  }
  const Settings settings = Settings::load(cluster);
  const ingest::PrefixTable before = current_table(settings);
  const ingest::PrefixTable after = ingest::append_changes(before, settings.changes_file, changes);
  fmt::print("Changes recorded in {}: {}\n", settings.changes_file.string(),
             after.changes().size() - before.changes().size());
  return reload_replicas(settings, after);
}

}  // namespace tallycast::cli
