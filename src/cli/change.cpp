#include "cli/change.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/actor_removal.hpp"
#include "cli/clashes.hpp"
#include "cli/delivery.hpp"
#include "cli/followers.hpp"
#include "cli/output.hpp"
#include "cli/own_folders.hpp"
#include "cli/region_plan.hpp"
#include "cli/running.hpp"
#include "cli/text_output.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/configuration.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/config/settings.hpp"
#include "detector/http/http_client.hpp"
#include "detector/http/http_server.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "detector/reports/health.hpp"
#include "detector/reports/node_report.hpp"
#include "protocol/fast/signal/view.hpp"
#include "runtime/disk/founding.hpp"
#include "runtime/disk/lineage.hpp"

namespace tallycast::cli {
namespace {

using detector::Settings;

constexpr auto kReloadLimit = std::chrono::seconds(30);

/// Why a node does not run by these files. Empty if it does.
std::string objection(const Settings& settings, const detector::Json& expected, const detector::HttpAnswer& answer) {
  if (!answer.ok()) {
    return answer.error();
  }
  std::set<std::string> files;
  for (const auto& [field, file] : {std::pair{"variables", settings.file},
                                    {"nodes", settings.file},
                                    {"tokens", settings.file},
                                    {"rules", settings.rules_file}}) {
    if (answer.body.value(field, expected.at(field)) != expected.at(field)) {
      files.insert(file);
    }
  }
  if (!files.empty()) {
    return fmt::format("its files differ from these. Run `tallycast apply`, or copy {} there and reload",
                       fmt::join(files, " and "));
  }
  const std::string others = detector::other_settings(answer.body, expected);
  return others.empty() ? ""
                        : fmt::format("it has other {} than {}. {}", others, settings.file.string(), detector::kRemedy);
}

struct Reloaded {
  bool is_whole = true;
  /// Some node answered, and each that did takes exactly the tokens of these files.
  bool has_these_tokens = false;
};

Reloaded reload_nodes(const Settings& settings, detector::Loaded loaded, std::optional<detector::NodeName> excused) {
  const detector::ClusterDigests digests = detector::ClusterDigests::of(settings.cluster);
  const std::vector<std::string> inputs = settings.input_digests();
  const std::string tokens = detector::digest_of(settings.accepted_tokens());
  const detector::Client client = detector::operator_client(settings);
  const detector::Call call{.path = "/v1/reload", .method = detector::Method::kPost, .timeout = kReloadLimit};
  std::vector<detector::NodeName> nodes = detector::names_of(settings.cluster);
  std::erase_if(nodes, [&](auto node) { return node == excused || node.in(settings.cluster).http.empty(); });
  const std::vector<detector::HttpAnswer> answers = client.ask_all(nodes, call);
  std::map<std::string, std::vector<detector::NodeName>> objections;
  // A retired replica that still runs stops when it reloads.
  const std::vector<detector::NodeName> retired = retired_servers_of(settings.cluster);
  const std::vector<detector::HttpAnswer> farewells =
      client.ask_all(retired, {.path = call.path, .method = call.method});
  for (std::size_t i = 0; i < retired.size(); ++i) {
    if (farewells[i].body.value("nodes", digests.nodes) != digests.nodes) {
      objections[std::string(detector::kRetiredButRuns)].push_back(retired[i]);
    }
  }
  std::map<Role, std::size_t> asked;
  std::map<Role, std::size_t> done;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    loaded.inputs = nodes[i].role == Role::kReplica ? inputs[nodes[i].id] : "";
    detector::Json expected = to_json(digests, loaded);
    expected["tokens"] = tokens;
    const std::string text = objection(settings, expected, answers[i]);
    const bool detects = nodes[i].role == Role::kReplica || nodes[i].role == Role::kAggregator;
    ++asked[nodes[i].role];
    if (text.empty()) {
      ++done[nodes[i].role];
    } else if (detects || answers[i].status != 0 || !is_stopped(nodes[i].in(settings.cluster))) {
      objections[text].push_back(nodes[i]);
    }
  }
  for (const auto& [text, objectors] : objections) {
    std::vector<std::string> names;
    std::ranges::transform(objectors, std::back_inserter(names),
                           [&](auto node) { return node.in_full(settings.cluster); });
    warn("{}: {}\n", fmt::join(names, ", "), text);
  }
  const std::size_t aggregators = settings.cluster.aggregators.size();
  tell("{} of {} replicas{} use these files.\n", done[Role::kReplica], asked[Role::kReplica],
       aggregators == 0 ? "" : fmt::format(" and {} of {} aggregators", done[Role::kAggregator], aggregators));
  const auto has_others = [&](const detector::HttpAnswer& it) { return it.body.value("tokens", tokens) != tokens; };
  return {objections.empty(),
          std::ranges::any_of(answers, &detector::HttpAnswer::ok) && std::ranges::none_of(answers, has_others)};
}

/// For a cluster that runs by its hosts' files. A token that these files merely lack may be one that they are too old
/// to have, so it is revoked only once the nodes have dropped it too. Returns whether all revocations are confirmed.
bool revoke_unlisted(const Settings& settings, const RunningState& survey, bool have_nodes_dropped, bool vouches) {
  const detector::FolderNote note = detector::FolderNote::read(settings);
  const auto removed = detector::Revision::revoking(detector::removals_in(settings));
  const detector::Grants dropped =
      have_nodes_dropped ? detector::grants_beyond(survey.known, settings.accepted_tokens()) : detector::Grants();
  const detector::Revision next = survey.revision.merged(removed)
                                      .merged(detector::Revision::revoking(note.revision.revoked()))
                                      .merged(detector::Revision::revoking(dropped));
  if (next.bytes().empty() && !vouches) {
    return true;
  }
  const bool revokes = !survey.revision.covers(next) || !note.revision.covers(removed);
  const RevisionDelivery delivery =
      RevisionDelivery::make(settings, survey, next, {.revokes = revokes, .vouches = vouches && have_nodes_dropped});
  if (!delivery.failure.empty()) {
    warn("tallycast: {}\n", delivery.failure);
  }
  return delivery.failure.empty();
}

/// The first call only learns the version of the prefixes. Each later one names it, and loses only to another change.
detector::HttpAnswer send_prefixes(const Settings& settings, std::span<const detector::NodeName> running,
                                   const std::string& body) {
  constexpr int kMostRivals = 100;
  detector::HttpAnswer answer = send_change(settings, running, {.path = detector::kPrefixesPath, .body = body});
  bool may_have_changed = false;
  for (int tries = 0; answer.body.contains("base") && tries < kMostRivals; ++tries) {
    answer = send_change(
        settings, running,
        {.path = detector::kPrefixesPath, .query = {{"base", answer.body.value("base", "")}}, .body = body});
    may_have_changed = may_have_changed || answer.is_lost || answer.body.value("changed", 0U) > 0;
  }
  answer.is_lost = may_have_changed;
  return answer;
}

bool runs_here(const NodeSpec& node) {
  std::error_code absent;
  return node.address.starts_with("127.") || exists(node.data_dir, absent);
}

/// Throws Error unless the rules fit the prefixes, or may fit those that a cluster which is out of reach has added.
detector::Configuration fit_rules(const Settings& settings) {
  auto files = detector::Configuration::of(detector::known_prefixes(settings), detector::RulesFile::load(settings));
  if (files.misfit.empty()) {
    return files;
  }
  const auto is_unused = [](const NodeSpec& witness) {
    std::error_code unreadable;
    return exists(witness.data_dir / kFoundingFile, unreadable);
  };
  const Cluster& cluster = settings.cluster;
  if (cluster.identity.empty() || std::ranges::any_of(cluster.witnesses, is_unused) ||
      !detector::local_prefixes(cluster).empty() || !running_followers(settings).empty()) {
    throw Error(files.misfit);
  }
  warn(
      "Warning: no node says which prefixes have been added, so the rules that name others than those "
      "of the first list are not checked. Run this again while the cluster runs.\n");
  return files;
}

}  // namespace

int check(const std::filesystem::path& cluster) {
  const Settings settings = Settings::load(cluster);
  std::ignore = settings.own_token();
  std::ignore = Lineage::read(settings.cluster.lineage);
  refuse_clashes(settings);
  require_own_folders(settings.cluster);
  for (const std::string& warning : weak_places(settings.cluster)) {
    warn("Warning: {}\n", warning);
  }
  if (!settings.detects()) {
    tell("The configuration is valid, for replicas that embed the library.\n");
    return 0;
  }
  if (const auto advice = advice_on_meters(settings.cluster)) {
    warn("Warning: {}\n", *advice);
  }
  const detector::Configuration files = fit_rules(settings);
  const detector::PrefixTable& table = *files.table;
  const detector::RulesFile& rules = files.rules;
  const Cluster& nodes = settings.cluster;
  if (const std::string trouble = rules.actions.script_trouble(); !trouble.empty()) {
    // The files may be checked on a host that is no actor's.
    if (std::ranges::any_of(rules.actions.actors_in(nodes),
                            [&](std::uint16_t id) { return runs_here(nodes.replicas[id]); })) {
      throw Error(fmt::format("{}: {}", rules.file.string(), trouble));
    }
    warn("On this host {}. Run this check on each actor's host too.\n", trouble);
  }
  const auto [bits, packets] = files.compiled.fallback.limit;
  const std::string limit = describe_rate({{"bits_per_s", bits}, {"packets_per_s", packets}});
  tell("The configuration is valid.\n{}",
       cli::table("<<", {{"switches", grouped(nodes.switches.size())},
                         {"leaves", grouped(nodes.leaves.size())},
                         {"aggregators", grouped(nodes.aggregators.size())},
                         {"replicas", grouped(detector::names_of(nodes, Role::kReplica).size())},
                         {"inputs", grouped(settings.inputs.size())},
                         {"prefixes", grouped(table.tracked_keys())},
                         {"retired", grouped(table.retired_keys())},
                         {"spare keys", grouped(table.room())},
                         {"default limit", limit.empty() ? "none" : limit},
                         {"groups", grouped(rules.policy.groups.size())}}));
  return 0;
}

int reload(const std::filesystem::path& cluster, std::optional<detector::NodeName> excused,
           const ApplyOptions& options) {
  const Settings settings = Settings::load(cluster);
  // The nodes would only ask for a restart.
  require_own_folders(settings.cluster);
  const detector::Loaded loaded{.rules = settings.detects() ? detector::RulesFile::load(settings).digest : ""};
  const RunningState survey = RunningState::of(settings);
  const detector::FolderNote note = detector::FolderNote::read(settings);
  if (!survey.revision.is_applied() && !note.revision.is_applied()) {
    if (settings.detects()) {
      std::ignore = ActorRemoval(settings, own_texts(settings.cluster, survey), options.actors_down);
    }
    const Reloaded reloaded = reload_nodes(settings, loaded, excused);
    return revoke_unlisted(settings, survey, reloaded.has_these_tokens, options.without_witnesses) && reloaded.is_whole
               ? 0
               : 1;
  }
  const bool is_applied = survey.revision.digest() == settings.as_revision().digest() && note.owed.empty();
  const int status = is_applied && !options.without_witnesses ? 0 : apply(cluster, options);
  return reload_nodes(settings, loaded, excused).is_whole ? status : 1;
}

detector::PrefixList named_prefixes(const std::vector<std::string>& prefixes, const std::filesystem::path& list) {
  const detector::PrefixList listed = list.empty() ? detector::PrefixList() : detector::read_prefix_file(list);
  detector::PrefixList::Builder all;
  for (const std::string& prefix : prefixes) {
    all.add(detector::Prefix::parse(prefix));
  }
  for (std::size_t i = 0; i < listed.size(); ++i) {
    all.add(listed[i]);
  }
  return std::move(all).finish();
}

int change_prefixes(const std::filesystem::path& cluster, detector::PrefixChange::Kind kind,
                    const detector::PrefixList& prefixes) {
  if (prefixes.size() == 0) {
    throw Error("name some prefixes, or a list of them with --file");
  }
  std::string body;
  for (std::size_t i = 0; i < prefixes.size(); ++i) {
    body +=
        fmt::format("{} {}\n", kind == detector::PrefixChange::Kind::kAdd ? "add" : "retire", prefixes[i].to_string());
  }
  if (body.size() > detector::kMaxSignedBodyBytes) {
    throw Error(fmt::format("nothing was changed, because one change can have {} MiB of text at most; divide the list",
                            detector::kMaxSignedBodyBytes >> 20U));
  }
  const Settings settings = running_settings(Settings::load(cluster));
  settings.require_detector();
  const std::vector<detector::NodeName> running = running_followers(settings);
  const detector::HttpAnswer answer = send_prefixes(settings, running, body);
  if (!answer.ok()) {
    return report_failure(answer);
  }
  return after_commit([&] {
    tell("Changes recorded: {}\nSpare keys: {}\n", grouped(answer.body.value("changed", 0U)),
         grouped(answer.body.value("room", 0U)));
    const std::size_t all = detector::followers_of(settings.cluster).size();
    const std::size_t done =
        running.size() - await_followers(settings, running, answer.body.value("prefix_changes", 0U)).size();
    tell("{} of {} replicas{} use them.{}\n", done, all, settings.cluster.aggregators.empty() ? "" : " and aggregators",
         done == all ? "" : " The others will when they reach the witnesses.");
    return 0;
  });
}

}  // namespace tallycast::cli
