#include "cli/change.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/clashes.hpp"
#include "cli/own_folders.hpp"
#include "cli/text_output.hpp"
#include "detector/ingest/change_file.hpp"
#include "detector/ingest/prefix_file.hpp"
#include "detector/service/configuration.hpp"
#include "detector/service/first_start.hpp"
#include "detector/service/health.hpp"
#include "detector/service/http_client.hpp"
#include "detector/service/node_report.hpp"
#include "detector/service/rules_file.hpp"
#include "detector/service/settings.hpp"
#include "detector/service/start_files.hpp"
#include "protocol/fast/view.hpp"
#include "runtime/cluster_file_section.hpp"

namespace tallycast::cli {
namespace {

using service::Settings;

constexpr auto kReloadLimit = std::chrono::seconds(30);

/// Why a node does not run by these files. Empty if it does.
std::string objection(const Settings& settings, const service::Json& expected, const service::Answer& answer) {
  if (!answer.ok()) {
    return answer.error();
  }
  std::set<std::string> files;
  for (const auto& [field, file] : {std::pair{"variables", settings.file},
                                    {"nodes", settings.file},
                                    {"prefix_digest", settings.changes_file},
                                    {"rules", settings.rules_file}}) {
    if (answer.body.value(field, expected.at(field)) != expected.at(field)) {
      files.insert(file);
    }
  }
  if (!files.empty()) {
    return fmt::format("its files differ from these. Copy {} there, then run `tallycast reload`",
                       fmt::join(files, " and "));
  }
  const std::string others = service::other_settings(answer.body, expected);
  return others.empty()
             ? ""
             : fmt::format("it has other {} than {}. Copy that there, then restart it", others, settings.file.string());
}

service::Loaded loaded_from(const Settings& settings, const ingest::PrefixTable& table) {
  return {table.changes().size(), table.changes_digest(), service::RulesFile::load(settings).digest};
}

int reload_nodes(const Settings& settings, service::Loaded loaded, std::optional<service::NodeName> excused = {}) {
  const service::ClusterDigests digests = service::ClusterDigests::of(settings.cluster);
  const std::vector<std::string> inputs = service::input_digests(settings);
  const service::Client client = service::operator_client(settings);
  const service::Call call{.path = "/v1/reload", .method = service::Method::kPost, .timeout = kReloadLimit};
  std::vector<service::NodeName> nodes = service::names_of(settings.cluster);
  std::erase_if(nodes, [&](auto node) { return node == excused || node.in(settings.cluster).http.empty(); });
  const std::vector<service::Answer> answers = client.ask_all(nodes, call);
  std::map<std::string, std::vector<service::NodeName>> objections;
  // A retired replica that still runs stops when it reloads.
  std::vector<service::NodeName> retired;
  for (std::size_t id = 0; id < settings.cluster.replicas.size(); ++id) {
    if (settings.cluster.replicas[id].retired) {
      retired.push_back({Role::kReplica, static_cast<std::uint16_t>(id)});
    }
  }
  const std::vector<service::Answer> farewells = client.ask_all(retired, {.path = call.path, .method = call.method});
  for (std::size_t i = 0; i < retired.size(); ++i) {
    if (farewells[i].body.value("nodes", digests.nodes) != digests.nodes) {
      objections[std::string(service::kRetiredButRuns)].push_back(retired[i]);
    }
  }
  std::map<Role, std::size_t> asked;
  std::map<Role, std::size_t> done;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    loaded.inputs = nodes[i].role == Role::kReplica ? inputs[nodes[i].id] : "";
    const std::string text = objection(settings, to_json(digests, loaded), answers[i]);
    // Other nodes read no rules, so one of them that is down misses nothing.
    const bool detects = nodes[i].role == Role::kReplica || nodes[i].role == Role::kAggregator;
    ++asked[nodes[i].role];
    if (text.empty()) {
      ++done[nodes[i].role];
    } else if (detects || answers[i].status != 0) {
      objections[text].push_back(nodes[i]);
    }
  }
  for (const auto& [text, objectors] : objections) {
    std::vector<std::string> names;
    std::ranges::transform(objectors, std::back_inserter(names),
                           [&](auto node) { return node.in_full(settings.cluster); });
    fmt::print(stderr, "{}: {}\n", fmt::join(names, ", "), text);
  }
  const std::size_t aggregators = settings.cluster.aggregators.size();
  fmt::print("{} of {} replicas{} use these files.\n", done[Role::kReplica], asked[Role::kReplica],
             aggregators == 0 ? "" : fmt::format(" and {} of {} aggregators", done[Role::kAggregator], aggregators));
  return objections.empty() ? 0 : 1;
}

bool runs_here(const NodeSpec& node) {
  std::error_code absent;
  return node.address.starts_with("127.") || exists(node.data_dir, absent);
}

ingest::PrefixTable current_table(const Settings& settings) {
  return ingest::load_changes(settings.load_base_prefixes(), settings.changes_file);
}

/// A change that the rules do not fit would be refused by every node, which could then not start either.
void require_rules_fit(const Settings& settings, const ingest::PrefixTable& now, const ingest::PrefixTable& next) try {
  const service::RulesFile rules = service::RulesFile::load(settings);
  naming_file(rules.file, [&] { act::require_rules_kept(rules.policy, now, next); });
  std::ignore = rules.compile(next);
} catch (const Error& error) {
  throw Error(fmt::format("nothing was changed, because the rules would not fit: {}", error.what()));
}

/// A change to an old copy of the file would take a key that is in use, and copying it out would then destroy the only
/// files that the cluster accepts.
void require_latest(const Settings& settings, const ingest::PrefixTable& table) {
  const std::string variables = service::ClusterDigests::of(settings.cluster).variables;
  const std::vector<service::NodeName> replicas = service::names_of(settings.cluster, Role::kReplica);
  const auto answers = service::operator_client(settings).ask_all(replicas, {.path = "/v1/status"});
  const std::string digest = table.changes_digest();
  for (std::size_t i = 0; i < replicas.size(); ++i) {
    const service::Json& status = answers[i].body;
    if (status.value("ready", false) && status.value("variables", "") == variables &&
        status.value("prefix_changes", std::size_t{0}) >= table.changes().size() &&
        status.value("prefix_digest", digest) != digest) {
      throw Error(fmt::format(
          "nothing was changed, because {} has loaded prefix changes that {} lacks. Copy that file from its host",
          replicas[i].in_full(settings.cluster), settings.changes_file.string()));
    }
  }
}

}  // namespace

int check(const std::filesystem::path& cluster) {
  const Settings settings = Settings::load(cluster);
  refuse_clashes(settings);
  require_own_folders(settings.cluster);
  if (!settings.detects()) {
    fmt::print("The configuration is valid, for replicas that embed the library.\n");
    return 0;
  }
  if (const auto advice = advice_on_meters(settings.cluster)) {
    fmt::print(stderr, "Warning: {}\n", *advice);
  }
  const service::Configuration files = service::Configuration::load(settings);
  const ingest::PrefixTable& table = *files.table;
  const service::RulesFile& rules = files.rules;
  const Cluster& nodes = settings.cluster;
  if (const std::string trouble = rules.actions.script_trouble(); !trouble.empty()) {
    // The files may be checked on a host that is no actor's.
    if (std::ranges::any_of(rules.actions.actors_in(nodes),
                            [&](std::uint16_t id) { return runs_here(nodes.replicas[id]); })) {
      throw Error(fmt::format("{}: {}", rules.file.string(), trouble));
    }
    fmt::print(stderr, "On this host {}. Run this check on each actor's host too.\n", trouble);
  }
  const auto [bits, packets] = files.compiled.fallback.limit;
  const std::string limit = describe_rate({{"bits_per_s", bits}, {"packets_per_s", packets}});
  fmt::print("The configuration is valid.\n{}",
             cli::table("<<", {{"switches", grouped(nodes.switches.size())},
                               {"leaves", grouped(nodes.leaves.size())},
                               {"aggregators", grouped(nodes.aggregators.size())},
                               {"replicas", grouped(service::names_of(nodes, Role::kReplica).size())},
                               {"inputs", grouped(settings.inputs.size())},
                               {"prefixes", grouped(table.used_keys() - table.retired_keys())},
                               {"retired", grouped(table.retired_keys())},
                               {"room for more", grouped(table.room())},
                               {"default limit", limit.empty() ? "none" : limit},
                               {"groups", grouped(rules.policy.groups.size())}}));
  return 0;
}

int reload(const std::filesystem::path& cluster, std::optional<service::NodeName> excused) {
  const Settings settings = Settings::load(cluster);
  // The nodes would only ask for a restart.
  require_own_folders(settings.cluster);
  return reload_nodes(settings, settings.detects() ? loaded_from(settings, current_table(settings)) : service::Loaded{},
                      excused);
}

int accept_loss(const std::filesystem::path& cluster) {
  const Settings settings = Settings::load(cluster);
  const std::vector<service::NodeName> witnesses = service::names_of(settings.cluster, Role::kWitness);
  const std::vector<service::Answer> answers = service::operator_client(settings).ask_all(
      witnesses, {.path = "/v1/accept-loss", .method = service::Method::kPost});
  bool accepted = false;
  for (const service::NodeName witness : witnesses) {
    if (const service::Answer& answer = answers[witness.id]; !answer.ok()) {
      fmt::print(stderr, "{}: {}\n", witness.to_string(), answer.error());
    } else if (answer.body.at("accepted") == true) {
      fmt::print("{} goes on in two seconds, without whatever no running node can bring back.\n", witness.to_string());
      accepted = true;
      service::FirstStart(settings).use_up(witness.id);
    }
  }
  if (!accepted) {
    throw Error(
        "no witness is waiting for a loss to be accepted, or the running nodes hold different histories, so nothing "
        "was changed; see `tallycast status`");
  }
  fmt::print(
      "Restart nothing yet: a running replica or aggregator may hold the only copy of saved updates. Once saving has "
      "resumed, `tallycast status` names any that must restart.\n");
  return std::ranges::all_of(answers, &service::Answer::ok) ? 0 : 1;
}

ingest::PrefixList named_prefixes(const std::vector<std::string>& prefixes, const std::filesystem::path& list) {
  const ingest::PrefixList listed = list.empty() ? ingest::PrefixList() : ingest::read_prefix_file(list);
  ingest::PrefixList::Builder all;
  for (const std::string& prefix : prefixes) {
    all.add(ingest::Prefix::parse(prefix));
  }
  for (std::size_t i = 0; i < listed.size(); ++i) {
    all.add(listed[i]);
  }
  return std::move(all).finish();
}

int change_prefixes(const std::filesystem::path& cluster, ingest::PrefixChange::Kind kind,
                    const ingest::PrefixList& prefixes) {
  std::vector<ingest::PrefixChange> changes;
  changes.reserve(prefixes.size());
  for (std::size_t i = 0; i < prefixes.size(); ++i) {
    changes.push_back({kind, prefixes[i]});
  }
  if (changes.empty()) {
    throw Error("name some prefixes, or a list of them with --file");
  }
  const Settings settings = Settings::load(cluster);
  const ingest::PrefixTable before = current_table(settings);
  const ingest::PrefixTable after =
      ingest::append_changes(before, settings.changes_file, changes, [&](const auto& now, const auto& next) {
        require_rules_fit(settings, now, next);
        require_latest(settings, now);
      });
  if (Settings::load(cluster).traffic().schema != after.schema()) {
    throw Error("the prefixes were renumbered meanwhile; run this again");
  }
  fmt::print("Changes recorded in {}: {}\nRoom for more prefixes: {}\n", settings.changes_file.string(),
             after.changes().size() - before.changes().size(), grouped(after.room()));
  return reload_nodes(settings, loaded_from(settings, after));
}

}  // namespace tallycast::cli
