#include "cli/change.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "cli/clashes.hpp"
#include "cli/own_folders.hpp"
#include "cli/text_output.hpp"
#include "detector/ingest/prefix_file.hpp"
#include "detector/service/configuration.hpp"
#include "detector/service/health.hpp"
#include "detector/service/http_client.hpp"
#include "detector/service/http_server.hpp"
#include "detector/service/node_report.hpp"
#include "detector/service/prefix_api.hpp"
#include "detector/service/rules_file.hpp"
#include "detector/service/settings.hpp"
#include "detector/service/start_files.hpp"
#include "protocol/fast/view.hpp"

namespace tallycast::cli {
namespace {

using service::Settings;

constexpr auto kReloadLimit = std::chrono::seconds(30);
constexpr auto kChangeLimit = std::chrono::seconds(60);
constexpr auto kFollowLimit = std::chrono::seconds(10);
/// The exit status when a change may or may not have been made.
constexpr int kOutcomeUnknown = 3;

/// Why a node does not run by these files. Empty if it does.
std::string objection(const Settings& settings, const service::Json& expected, const service::Answer& answer) {
  if (!answer.ok()) {
    return answer.error();
  }
  std::set<std::string> files;
  for (const auto& [field, file] :
       {std::pair{"variables", settings.file}, {"nodes", settings.file}, {"rules", settings.rules_file}}) {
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

int reload_nodes(const Settings& settings, service::Loaded loaded, std::optional<service::NodeName> excused) {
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

/// Those that answer, and run this numbering and the latest history of the cluster. The ones that are ready come first.
std::vector<service::NodeName> running_followers(const Settings& settings) {
  const std::string variables = service::ClusterDigests::of(settings.cluster).variables;
  const std::vector<service::NodeName> nodes = service::followers_of(settings.cluster);
  const auto answers = service::operator_client(settings).ask_all(nodes, {.path = "/v1/status"});
  std::uint64_t latest = 0;
  for (const service::Answer& answer : answers) {
    latest = std::max(latest, service::generation_of(answer));
  }
  std::vector<service::NodeName> running;
  for (const bool ready : {true, false}) {
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      const bool is_refused = ready && nodes[i].role == Role::kReplica && service::generation_of(answers[i]) < latest;
      if (!is_refused && answers[i].body.value("variables", "") == variables &&
          answers[i].body.value("ready", false) == ready) {
        running.push_back(nodes[i]);
      }
    }
  }
  return running;
}

/// A change is safe to repeat, so a replica that is cut off from the witnesses gives way to the next.
service::Answer send_changes(const Settings& settings, std::span<const service::NodeName> running, std::string body) {
  constexpr std::size_t kMostTries = 3;
  const service::Call call{service::kPrefixesPath, {}, service::Method::kPost, std::move(body), kChangeLimit};
  service::Answer answer{.body = {{"error", "no replica of this cluster is running; see `tallycast status`"}}};
  bool may_have_changed = false;
  std::size_t tries = 0;
  for (const service::NodeName node : running) {
    if (node.role == Role::kReplica && tries++ < kMostTries) {
      answer = service::Client(settings.cluster).ask(node, call);
      if (answer.status != 0 && answer.status < service::http_status::kInternal) {
        break;
      }
      may_have_changed = may_have_changed || answer.is_lost ||
                         (answer.status != 0 && answer.status != service::http_status::kUnavailable);
    }
  }
  answer.is_lost = may_have_changed;
  return answer;
}

/// Returns those that still lack some of so many changes when the time is up.
std::vector<service::NodeName> await_followers(const Settings& settings, std::vector<service::NodeName> behind,
                                               std::size_t changes) {
  for (const Time deadline = Clock::now() + kFollowLimit; !behind.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    const auto answers = service::operator_client(settings).ask_all(behind, {.path = "/v1/status"});
    const std::vector<service::NodeName> asked = std::exchange(behind, {});
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (answers[i].body.value("prefix_changes", std::size_t{0}) < changes) {
        behind.push_back(asked[i]);
      }
    }
  }
  return behind;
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
  const service::Configuration files = service::Configuration::load(settings, service::known_prefixes(settings));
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
                               {"prefixes", grouped(table.tracked_keys())},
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
  return reload_nodes(settings, {.rules = settings.detects() ? service::RulesFile::load(settings).digest : ""},
                      excused);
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
  if (prefixes.size() == 0) {
    throw Error("name some prefixes, or a list of them with --file");
  }
  std::string body;
  for (std::size_t i = 0; i < prefixes.size(); ++i) {
    body +=
        fmt::format("{} {}\n", kind == ingest::PrefixChange::Kind::kAdd ? "add" : "retire", prefixes[i].to_string());
  }
  if (body.size() > service::kMaxSignedBodyBytes) {
    throw Error(fmt::format("nothing was changed, because one change can have {} MiB of text at most; divide the list",
                            service::kMaxSignedBodyBytes >> 20U));
  }
  const Settings settings = Settings::load(cluster);
  settings.require_detector();
  const std::vector<service::NodeName> running = running_followers(settings);
  const service::Answer answer = send_changes(settings, running, std::move(body));
  if (!answer.ok() && !answer.is_lost) {
    throw Error(fmt::format("nothing was changed, because {}", answer.error()));
  }
  if (!answer.ok()) {
    fmt::print(stderr, "tallycast: some or all of the changes may have been made, so run this again: {}\n",
               answer.error());
    return kOutcomeUnknown;
  }
  fmt::print("Changes recorded: {}\nRoom for more prefixes: {}\n", grouped(answer.body.value("changed", 0U)),
             grouped(answer.body.value("room", 0U)));
  const std::size_t all = service::followers_of(settings.cluster).size();
  const std::size_t done =
      running.size() - await_followers(settings, running, answer.body.value("prefix_changes", 0U)).size();
  fmt::print("{} of {} replicas{} use them.{}\n", done, all,
             settings.cluster.aggregators.empty() ? "" : " and aggregators",
             done == all ? "" : " The others will when they reach the witnesses.");
  return 0;
}

}  // namespace tallycast::cli
