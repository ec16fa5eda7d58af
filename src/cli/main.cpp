// The command line: every command and option is declared here, and carried out elsewhere.
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>
#include <memory>

#include "bench/command.hpp"
#include "cli/adopt.hpp"
#include "cli/apply.hpp"
#include "cli/backup.hpp"
#include "cli/change.hpp"
#include "cli/demo.hpp"
#include "cli/exporter_draft.hpp"
#include "cli/found.hpp"
#include "cli/ingress.hpp"
#include "cli/init.hpp"
#include "cli/join.hpp"
#include "cli/local_cluster.hpp"
#include "cli/look.hpp"
#include "cli/output.hpp"
#include "cli/renumber.hpp"
#include "cli/reshard.hpp"
#include "cli/restore.hpp"
#include "cli/tokens.hpp"
#include "cli/variables.hpp"
#include "detector/bans/command.hpp"
#include "detector/inputs/survey/survey.hpp"
#include "detector/node/detection.hpp"
#include "detector/node/node_service.hpp"
#include "detector/prefixes/text.hpp"
#include "detector/routes/exabgp_bridge.hpp"
#include "detector/routes/exabgp_config.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

/// CLI::Range lets "nan" through, and its message pads numbers with zeros.
CLI::Validator between(double least, double most) {
  const auto check = [=](const std::string& text) {
    double value = 0;
    const bool valid = CLI::detail::lexical_cast(text, value) && value >= least && value <= most;
    return valid ? "" : fmt::format("must be a number from {} to {}, not {}", least, most, text);
  };
  return {check, ""};
}

void add_freshness_options(CLI::App& command, FreshnessOptions& options, const std::string& if_required) {
  command.add_flag("--require-fresh", options.is_required, if_required);
  command.add_option("--max-age-ms", options.max_age_ms, "Call totals fresh up to this age [the cluster's bound]")
      ->check(between(1, UINT32_MAX));
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", TALLYCAST_VERSION);
    app_.require_subcommand(0, 1);
    add_demo();
    add_up();
    add_init();
    for (const Role role : kAllRoles) {
      add_node(role);
    }
    add_looks();
    add_attacks();
    add_bans();
    add_changes();
    add_prefix_changes();
    add_variable_changes();
    add_ingress_changes();
    add_exporters();
    add_tokens();
    app_.add_subcommand("bench", "Run a scenario and report its figures");
  }

  int run(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : kUsageError;
    }
    if (!chosen_) {
      std::cerr << app_.help();
      return kUsageError;
    }
    return chosen_();
  }

 private:
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& help,
                        std::function<int()> action) {
    return *parent.add_subcommand(name, help)->callback([this, action = std::move(action)] { chosen_ = action; });
  }

  CLI::App& add_cluster_command(CLI::App& parent, const std::string& name, const std::string& help,
                                std::function<int()> action) {
    // CLI11 gives the environment variable to the other commands too, so they must not share a place for it.
    const auto file = std::make_shared<std::filesystem::path>();
    CLI::App& command = add_command(parent, name, help, [this, file, action = std::move(action)] {
      look_.cluster = *file;
      return action();
    });
    command.add_option("--cluster", *file, "The cluster file")
        ->required()
        ->envname("TALLYCAST_CLUSTER")
        ->type_name("FILE");
    return command;
  }

  static void add_deployment_options(CLI::App& command, DeploymentOptions& options) {
    constexpr double kLargestLimit = 1e15;
    command.add_option("--dir", options.dir, "The folder for the cluster's files")->required()->type_name("DIR");
    command.add_option("--prefixes", options.prefixes, "The prefixes to count, one CIDR a line")->type_name("FILE");
    command
        .add_option("--topics", options.topics, "Groups of prefixes that are stamped and subscribed to together [1]")
        ->check(between(1, kMaxKeys));
    command.add_option("--shards", options.shards, "Parts of the prefixes, each with its own witnesses [1]")
        ->check(between(1, kMaxShards));
    command.add_option("--registers", options.registers, "Registers in each switch [65536]")
        ->check(between(kMinRegisters, kMaxRegisters));
    command.add_option("--spare-keys", options.spare_keys,
                       "How many prefixes can be added later [4096, or a sixteenth of a long list]");
    command.add_option("--rules", options.rules, "A file of limits, groups and actions")
        ->type_name("FILE")
        ->excludes(
            command
                .add_option("--threshold-pps", options.threshold_pps, "Flag a prefix above this many packets a second")
                ->check(between(0, kLargestLimit)),
            command.add_option("--threshold-mbps", options.threshold_mbps, "Flag a prefix above this many Mbit/s")
                ->check(between(0, kLargestLimit)),
            command.add_option("--window-ms", options.window_ms, "The window over which rates are taken [20]")
                ->check(between(10, 60'000)));
  }

  void add_aggregators_option(CLI::App& command) {
    command
        .add_option("--aggregators", plan_.aggregators,
                    "How many aggregators meter. With 0, replicas take every update [by the cluster's size]")
        ->check(between(0, kMaxAggregators));
  }

  void add_loss_option(CLI::App& command) {
    command.add_option("--loss", plan_.loss, "The share of received datagrams to drop on purpose")
        ->check(between(0, 1));
  }

  void add_demo() {
    CLI::App& command = add_command(app_, "demo", "Show a flood being flagged, and totals surviving failures",
                                    [this] { return demo(plan_.replicas, plan_.aggregators); });
    command.add_option("--replicas", plan_.replicas, "How many replicas [2 for each core, from 8 to 64]")
        ->check(between(kMinDemoReplicas, kMaxReplicas));
    add_aggregators_option(command);
  }

  void add_up() {
    CLI::App& command = add_command(app_, "up", "Run a whole cluster on loopback", [this] { return up(plan_); });
    add_deployment_options(command, plan_.deployment);
    command.add_option("--replicas", plan_.replicas, "How many replicas")->check(between(1, kMaxReplicas));
    command.add_option("--switches", plan_.switches, "How many switches [2]")->check(between(1, kMaxSwitches));
    command.add_option("--leaves", plan_.leaves, "How many leaves [0]")->check(between(0, kMaxLeaves));
    add_aggregators_option(command);
    command.add_option("--takes", plan_.takes, "Where replicas get their totals [sums, if there are aggregators]")
        ->check(CLI::IsMember({"sums", "updates"}));
    add_loss_option(command);
    command.add_option("--pcap", plan_.pcap, "A capture to play once, split among the replicas")->type_name("FILE");
  }

  void add_init() {
    CLI::App& command =
        add_command(app_, "init", "Write a cluster file for real machines", [this] { return init(init_); });
    add_deployment_options(command, init_.deployment);
    command.get_option("--prefixes")->required();
    const auto add_hosts = [&](const std::string& name, std::vector<std::string>& hosts, const std::string& help) {
      command.add_option(name, hosts, help)->delimiter(',')->type_name("HOST");
    };
    add_hosts("--hosts", init_.hosts, "Each runs a replica, the first two a switch, and the first three a witness");
    add_hosts("--switches", init_.hosts_by_role[Role::kSwitch], "The switches' hosts, in place of the above");
    add_hosts("--leaves", init_.hosts_by_role[Role::kLeaf], "The leaves' hosts");
    add_hosts("--witnesses", init_.hosts_by_role[Role::kWitness],
              "The witnesses' hosts: three, or three for each shard");
    add_hosts("--aggregators", init_.hosts_by_role[Role::kAggregator],
              "The aggregators' hosts, or 0 for none [the witnesses' hosts, in a large cluster]");
    add_hosts("--replicas", init_.hosts_by_role[Role::kReplica], "The replicas' hosts, each as HOST or NAME=HOST");
    CLI::Option* const listed =
        command
            .add_option("--hosts-file", init_.hosts_file, "A CSV file of hosts, with their roles, regions and sites")
            ->type_name("FILE")
            ->excludes("--hosts", "--switches", "--leaves", "--witnesses", "--aggregators", "--replicas");
    command.add_option("--paths-file", init_.paths_file, "A CSV file of the round trips between those regions")
        ->type_name("FILE")
        ->needs(listed);
    CLI::Option* const load =
        command
            .add_option("--prefixes-per-tick", init_.load.prefixes_per_tick,
                        "Size the cluster for ingresses that each see this many prefixes in 10 ms")
            ->check(between(1, kMaxKeys));
    command
        .add_option("--host-datagrams", init_.load.host_datagrams,
                    "How many datagrams a host can send in a second, and receive [2000000]")
        ->check(between(1000, 100'000'000))
        ->needs(load);
    command.add_option("--port", init_.first_port, "The first port on each host, for UDP and TCP [7400]")
        ->check(between(1, 65'535));
    command.add_option("--data-dir", init_.data_dir, "Holds each node's folder [/var/lib/tallycast]")->type_name("DIR");
    add_cluster_command(app_, "found", "Begin a cluster that init wrote, once its witnesses run",
                        [this] { return found(look_.cluster); });
    CLI::App& joining =
        add_command(app_, "join", "Fetch a running cluster's files to a new host", [this] { return cli::join(join_); });
    joining.add_option("--key", join_.key_file, "The cluster key, in the folder that is to get the other files")
        ->required()
        ->type_name("FILE");
    joining.add_option("--witnesses", join_.witnesses, "Their HTTP addresses. One that answers is enough")
        ->required()
        ->delimiter(',')
        ->type_name("HOST:PORT");
  }

  void add_node(Role role) {
    CLI::App& command = add_cluster_command(app_, std::string(name_of(role)), fmt::format("Run one {}", name_of(role)),
                                            [this, role] { return run_node(role); });
    command.add_option("--id", id_, "Its place among the nodes of its role, from 0, or a replica's name")->required();
    add_loss_option(command);
    if (role == Role::kReplica) {
      CLI::Option* const subscribe = command.add_option("--subscribe", topics_, "Keep totals for these topics only")
                                         ->delimiter(',')
                                         ->type_name("TOPIC");
      command.add_flag("--no-totals", no_totals_, "Keep no totals. With sums, floods are still flagged")
          ->excludes(subscribe);
      command.add_option("--back-off", back_off_file_, "Count failed runs in this file, and wait longer after each")
          ->type_name("FILE");
    }
  }

  [[nodiscard]] int run_node(Role role) const {
    // A file is read before the node backs off only if it must be.
    const std::optional<unsigned> number = detector::parse_number(id_);
    const detector::NodeName name = number && *number < kMaxReplicas
                                        ? detector::NodeName{role, static_cast<std::uint16_t>(*number)}
                                        : detector::NodeName::find(load_cluster(look_.cluster), role, id_);
    const Impairment impairment{.loss = plan_.loss, .seed = (std::uint64_t{raw(role)} << 16U) + name.id + 1};
    ReplicaOptions options;
    if (!topics_.empty() || no_totals_) {
      std::ranges::transform(topics_, std::back_inserter(options.topics.emplace()), [](auto n) { return Topic{n}; });
    }
    return detector::run_node(look_.cluster, name, {options, back_off_file_, impairment});
  }

  CLI::App& add_look(const std::string& name, const std::string& help, std::function<int()> action) {
    CLI::App& command = add_cluster_command(app_, name, help, std::move(action));
    command.add_flag("--json", look_.json, "Print what the HTTP call answers");
    command.add_option("--replica", look_.replica, "Ask only the replica with this id or name");
    return command;
  }

  void add_looks() {
    add_look("status", "Say what is wrong and what to do about it", [this] { return status(look_); })
        .add_option("--node", look_.node, "Ask only this node, as witness@1")
        ->type_name("ROLE@ID")
        ->excludes("--replica");
    CLI::App& busiest = add_look("top", "Show the busiest prefixes", [this] { return top(look_, count_, once_); });
    busiest.add_option("--count", count_, "How many prefixes [20]")->check(between(1, detector::kMaxTopCount));
    busiest.add_flag("--once", once_, "Print once, as when the output is not a terminal");
    CLI::App& totals =
        add_look("get", "Print the totals of prefixes", [this] { return get(look_, prefixes_, fresh_); });
    totals.add_option("prefix,--prefix", prefixes_, "Tracked prefixes")->required()->type_name("CIDR");
    add_freshness_options(totals, fresh_, "Fail instead of printing stale totals");
    add_look("alerts", "List active and recent alerts", [this] {
      return follows_ ? follow_alerts(look_) : alerts(look_);
    }).add_flag("--follow", follows_, "Print a line of JSON as each alert starts or ends, until interrupted");
    CLI::App& advice =
        add_look("limits", "Suggest limits from recorded peaks, and show what the rules would have flagged",
                 [this] { return limits(look_, limits_); });
    advice.add_option("--rules", limits_.rules, "Try this rules file in place of the cluster's")->type_name("FILE");
    advice.add_option("--except", limits_.except, "Prefixes or sums whose peaks were attacks")->type_name("CIDR");
  }

  CLI::Option* add_time_option(CLI::App& command, const std::string& help) {
    const std::map<std::string, double> seconds_in{{"ms", 0.001}, {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
    return command.add_option("--for", order_.for_s, help)
        ->transform(CLI::AsNumberWithUnit(seconds_in).description(""))
        ->check(between(0, std::chrono::duration<double>(detector::kLongestOrder).count()))
        ->type_name("TIME");
  }

  void add_attacks() {
    CLI::App& command =
        add_look("attacks", "Find the cluster's past attacks", [this] { return attacks(look_, attacks_); });
    const auto add_search = [&](const std::string& name, const std::string& help) {
      return command.add_option_function<std::string>(
          "--" + name, [this, name](const std::string& value) { attacks_.search[name] = value; }, help);
    };
    add_search("count", "How many of the latest [100]")->check(between(1, detector::kAttacksKept));
    add_search("since", "Only those that had not ended by then, as 2027-01-05 or 2027-01-05T14:30, in UTC");
    add_search("until", "Only those that began before then");
    add_search("prefix", "Only those on this address or prefix, or on one inside or around it");
    add_search("group", "Only those on this group's addresses or its sum");
    command.add_flag("--full", attacks_.full, "Print a report on each, with a plot of its rate");
    command.add_option("--packets", attacks_.packets, "Save each one's packets as a pcap file in this folder");
  }

  void add_bans() {
    add_look("bans", "List the bans that are in force", [this] { return bans(look_); });
    CLI::App& ban =
        add_look("ban", "Ban an address until it is unbanned", [this] { return order(look_, "ban", order_); });
    CLI::Option* const time = add_time_option(ban, "How long it lasts, such as 30s or 2h [until it is unbanned]");
    CLI::Option* const response =
        ban.add_option("--response", order_.response, "A [[response]] of the rules [a blackhole]")->type_name("NAME");
    CLI::App& banned = *ban.add_option_group("What to ban");
    banned.add_option("address", order_.prefix, "An address or a prefix");
    banned.add_flag("--suspended")->description("All that a restore has left suspended")->excludes(time, response);
    banned.require_option(1);
    CLI::App& unban = add_look("unban", "Lift a ban at once", [this] { return order(look_, "unban", order_); });
    add_time_option(unban, "How long no flood gets it banned, such as 0, 30s or 2h [10m]");
    for (CLI::App* const command : {&ban, &unban}) {
      command->add_option("--reason", order_.reason, "Why, for the list of bans and the JSON lines");
    }
    CLI::App& lifted = *unban.add_option_group("What to lift");
    lifted.add_option("address", order_.prefix, "An address or a prefix");
    lifted.add_flag("--all")->description("Every ban");
    lifted.require_option(1);
    add_command(app_, "exabgp", "Run inside ExaBGP, and pass it the actors' routes",
                [this] {
                  detector::run_exabgp_bridge(exabgp_.pipe);
                  return 0;
                })
        .add_option("pipe", exabgp_.pipe, "The named pipe of [actions.exabgp]")
        ->required()
        ->type_name("FILE");
    CLI::App& config = add_command(app_, "exabgp-config", "Print the configuration of this host's ExaBGP", [this] {
      std::cout << detector::exabgp_config(exabgp_, std::filesystem::canonical("/proc/self/exe"));
      return 0;
    });
    config.add_option("pipe", exabgp_.pipe, "The named pipe of [actions.exabgp]")->required()->type_name("FILE");
    config.add_option("--address", exabgp_.address, "This host's address for BGP")->required();
    config.add_option("--as", exabgp_.as, "This host's AS")->required()->check(between(1, UINT32_MAX));
    config.add_option("--router", exabgp_.routers, "A router's address, once for each")
        ->required()
        ->allow_extra_args(false);
    config.add_option("--router-as", exabgp_.router_as, "The routers' AS [this host's]")->check(between(1, UINT32_MAX));
    config.add_option("--router-id", exabgp_.router_id, "This host's id in BGP [its address]");
  }

  void add_changes() {
    add_cluster_command(app_, "check", "Validate a cluster's files", [this] { return check(look_.cluster); });
    CLI::App& applying = add_cluster_command(app_, "apply", "Give every node the cluster file and the rules here",
                                             [this] { return cli::apply(look_.cluster, apply_); });
    applying.add_option("--prefixes", apply_.prefixes, "Track exactly the prefixes in this list")->type_name("FILE");
    applying.add_option("--overwrite", apply_.overwrite, "Replace this revision, which came from another folder")
        ->type_name("REVISION");
    applying.add_flag("--dry-run", apply_.dry_run, "Only show the difference, and what would be refused");
    CLI::App& reloading = add_cluster_command(app_, "reload", "Have every node read its own host's files again",
                                              [this] { return reload(look_.cluster, {}, apply_); });
    const std::string outage = "While the witnesses are down, go straight to the nodes, and let those take tokens";
    applying.add_flag("--without-witnesses", apply_.without_witnesses, outage)->excludes("--prefixes");
    reloading.add_flag("--without-witnesses", apply_.without_witnesses, outage);
    for (CLI::App* const command : {&applying, &reloading}) {
      command->add_option("--actor-is-down", apply_.actors_down, "Remove this actor, whose host or BGP is down")
          ->type_name("REPLICA");
    }
    CLI::App& resharding = add_cluster_command(app_, "reshard", "Change the number of shards of a stopped cluster",
                                               [this] { return reshard(look_.cluster, reshard_); });
    resharding.add_option("--shards", reshard_.shards, "The new number")->required()->check(between(1, kMaxShards));
    add_rebuild_options(resharding, reshard_);
    add_cluster_command(app_, "backup", "Write a running cluster's totals, prefixes and orders to a file",
                        [this] { return backup(look_.cluster, backup_file_); })
        .add_option("file", backup_file_, "It must not exist yet")
        ->required();
    CLI::App& restoring = add_cluster_command(app_, "restore", "Go back to a backup, and lose all that was saved since",
                                              [this] { return restore(look_.cluster, backup_file_, shards_); });
    restoring.add_option("file", backup_file_, "A backup, or a folder with copies of the witnesses' folders")
        ->required();
    add_shard_option(restoring, "Restore only this shard [those that have lost their folders, or else all]");
    add_shard_option(
        add_cluster_command(app_, "accept-loss", "Go on without the saved updates that two witnesses have lost",
                            [this] { return accept_loss(look_.cluster, shards_); }),
        "The shard that gives them up, if there are several");
    add_shard_option(add_cluster_command(app_, "adopt", "Go on with witnesses' folders that you have moved by copying",
                                         [this] { return adopt(look_.cluster, shards_); }),
                     "Only this shard's [all]");
  }

  void add_shard_option(CLI::App& command, const std::string& help) {
    command.add_option("--shard", shards_, help)->allow_extra_args(false)->check(between(0, kMaxShards - 1));
  }

  static void add_rebuild_options(CLI::App& command, RebuildOptions& options) {
    command.add_option("--folders", options.folders, "Holds copies of the witnesses' folders, and gets the new ones")
        ->type_name("DIR");
    command.add_flag("--assume-stopped", options.assume_stopped, "Go on although a node's host does not answer");
    command.add_flag("--not-started", options.not_started,
                     "The cluster has not run since an earlier command made the gathered folders");
  }

  void add_prefix_changes() {
    using Kind = detector::PrefixChange::Kind;
    CLI::App& group = *app_.add_subcommand("prefixes", "Change which prefixes are counted")->require_subcommand(1);
    const auto add = [&](const std::string& name, const std::string& help, auto action) {
      CLI::App& command = add_cluster_command(
          group, name, help, [this, action] { return action(named_prefixes(prefixes_, prefix_list_)); });
      command.add_option("prefix", prefixes_, "The prefixes")->type_name("CIDR");
      command.add_option("--file", prefix_list_, "A prefix file that lists them")->type_name("FILE");
      return &command;
    };
    add("add", "Start counting prefixes",
        [this](const auto& named) { return change_prefixes(look_.cluster, Kind::kAdd, named); });
    add("retire", "Stop counting prefixes, and keep their totals",
        [this](const auto& named) { return change_prefixes(look_.cluster, Kind::kRetire, named); });
    CLI::App& anew =
        *add("renumber", "In a stopped cluster, forget retired prefixes, add these, and make room for more",
             [this](const auto& named) { return renumber(look_.cluster, named, renumber_); });
    anew.add_option("--spare-keys", renumber_.spare_keys, "How many prefixes can be added afterwards [as at first]")
        ->check(between(0, kMaxKeys));
    add_rebuild_options(anew, renumber_);
    anew.add_flag("--trust-change-file", renumber_.trust_change_file,
                  "After an upgrade, forget whatever only another host's old change file may name");
  }

  void add_variable_changes() {
    CLI::App& group =
        *app_.add_subcommand("variables", "Add, grow, read, follow and publish to variables")->require_subcommand(1);
    const auto add = [&](const std::string& name, const std::string& help, VariableChange change) {
      CLI::App& command = add_cluster_command(
          group, name, help, [this, change] { return declare_variable(look_.cluster, change, variable_); });
      command.add_option("name", variable_.name, "The variable")->required();
      command.add_option("--keys", variable_.keys, "How many keys it is to have")
          ->required()
          ->check(between(1, kMaxKeys));
      command.add_option("--topics", variable_.topics, "How many topics, in a stopped cluster [as before, or 1]")
          ->check(between(1, kMaxKeys));
      add_rebuild_options(command, variable_);
      return &command;
    };
    add("add", "Add a variable", VariableChange::kAdd)->add_option("--schema", variable_.schema, "What its keys mean");
    add("grow", "Give a variable more keys", VariableChange::kGrow);
    add_thin_client(group);
  }

  void add_thin_client(CLI::App& group) {
    const auto add = [&](const std::string& name, const std::string& help, int (*action)(const ThinOptions&)) {
      // As for the cluster file, each has its own place for what the environment may give.
      const auto options = std::make_shared<ThinOptions>();
      CLI::App& command = add_command(group, name, help, [options, action] { return action(*options); });
      command.add_option("--url", options->url, "A replica, as https://192.0.2.20:7400")
          ->required()
          ->envname("TALLYCAST_URL");
      command.add_option("--token", options->token, "An API token")->required()->envname("TALLYCAST_TOKEN");
      command.add_option("--ca", options->ca_file, "The cluster's ca.pem")->envname("TALLYCAST_CA")->type_name("FILE");
      if (action != list_variables) {
        command.add_option("name", options->variable, "The variable")->required();
      }
      if (action == publish_to_variable) {
        command.add_option("counts", options->counts, "What to add")->required()->type_name("KEY:BYTES:PACKETS");
        command.add_flag("--split", options->split,
                         "Save each shard's counts by themselves, and print each one's outcome");
      } else if (action != list_variables) {
        command.add_option("keys", options->keys, "Such as 3,7,100-199, or - for standard input")->required();
        add_freshness_options(command, options->freshness, "Print no stale totals");
      }
    };
    add("list", "List the variables and their numbers of keys", list_variables);
    add("read", "Print each key's bytes and packets", read_variable);
    add("follow", "The same, and again whenever they change", follow_variable);
    add("publish", "Add counts, and wait until they are saved", publish_to_variable);
  }

  void add_ingress_changes() {
    CLI::App& group =
        *app_.add_subcommand("ingress", "Add or retire replicas on a running cluster")->require_subcommand(1);
    CLI::App& add = add_cluster_command(group, "add", "Add a replica", [this] {
      return reload_after(add_ingress(look_.cluster, id_, host_, region_, site_));
    });
    add.add_option("name", id_, "What alerts will call it")->required();
    add.add_option("host", host_, "Where it will run [the host's first free port from 7400]")
        ->required()
        ->type_name("HOST[:PORT]");
    add.add_option("--region", region_, "Its region, if the cluster has them");
    add.add_option("--site", site_, "Its site in that region");
    CLI::App& retire = add_cluster_command(group, "retire", "Stop a replica for good, and keep its counts",
                                           [this] { return reload_after(retire_ingress(look_.cluster, id_)); });
    retire.add_option("replica", id_, "Its name or id")->required();
    for (CLI::App* const command : {&add, &retire}) {
      command->add_flag("--no-reload", no_reload_, "Only change the cluster file, which is still to be copied");
    }
  }

  void add_tokens() {
    CLI::App& group = *app_.add_subcommand("tokens", "Choose who may call the nodes")->require_subcommand(1);
    CLI::App& add =
        add_cluster_command(group, "add", "Print a new token, and add its hash to the cluster file", [this] {
          const auto& roles = detector::kTokenRoleNames;
          return add_token(look_.cluster,
                           {id_, static_cast<detector::TokenRole>(std::ranges::find(roles, role_) - roles.begin())});
        });
    add.add_option("name", id_, "What its orders are recorded under")->required();
    add.add_option("--role", role_, "Each may do what those before it may")
        ->required()
        ->check(CLI::IsMember(
            std::vector<std::string>(detector::kTokenRoleNames.begin(), detector::kTokenRoleNames.end())));
    add_cluster_command(group, "remove", "Take a token out of the cluster file",
                        [this] { return remove_token(look_.cluster, id_); })
        .add_option("name", id_, "Its name")
        ->required();
    add_cluster_command(app_, "certificate", "Print the certificate that HTTPS clients must trust",
                        [this] { return print_authority(look_.cluster); });
  }

  void add_exporters() {
    CLI::App& group = *app_.add_subcommand("exporters", "Declare routers")->require_subcommand(1);
    CLI::App& draft =
        add_cluster_command(group, "draft", "Print an [[exporter]] for each undeclared router that is heard",
                            [this] { return draft_exporters(look_.cluster, draft_); });
    draft.add_option("--seconds", draft_.seconds, "How long to listen; at least the routers' timeout [10]")
        ->check(between(1, detector::kLongestSurvey / std::chrono::seconds(1)));
    draft.add_flag("--all", draft_.all, "Draft the declared routers too");
  }

  [[nodiscard]] int reload_after(detector::NodeName changed) const {
    return no_reload_ ? 0 : reload(look_.cluster, changed);
  }

  CLI::App app_{"Exact network-wide traffic totals at every ingress, and flood alerts from them.", "tallycast"};
  std::function<int()> chosen_;
  LocalPlan plan_;
  InitOptions init_;
  ApplyOptions apply_;
  JoinOptions join_;
  LookOptions look_;
  bool follows_ = false;
  ReshardOptions reshard_;
  RenumberOptions renumber_;
  VariableOptions variable_;
  std::string id_;
  std::string host_;
  std::string region_;
  std::string site_;
  std::string role_;
  std::vector<std::uint32_t> topics_;
  std::vector<std::string> prefixes_;
  std::filesystem::path prefix_list_;
  std::filesystem::path back_off_file_;
  std::filesystem::path backup_file_;
  NamedShards shards_;
  OrderOptions order_;
  LimitsOptions limits_;
  detector::ExabgpSetup exabgp_;
  AttackOptions attacks_;
  unsigned count_ = detector::kDefaultTopCount;
  bool no_totals_ = false;
  DraftOptions draft_;
  bool no_reload_ = false;
  bool once_ = false;
  FreshnessOptions fresh_;
};

}  // namespace
}  // namespace tallycast::cli

int main(int argc, char** argv) {
  return tallycast::cli::run_command([=] {
    if (argc > 1 && std::string_view(argv[1]) == "bench") {
      return tallycast::bench::main(argc - 2, argv + 2);
    }
    // Each HTTP thread would otherwise leave an arena behind, so that memory crept up for hours.
    constexpr int kMostArenas = 4;
    ::mallopt(M_ARENA_MAX, kMostArenas);  // NOLINT(concurrency-mt-unsafe): no other thread has started.
    return tallycast::cli::CommandLine().run(argc, argv);
  });
}
