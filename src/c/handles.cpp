#include "c/handles.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "protocol/base/node_lists.hpp"

namespace tallycast::c {
namespace {

/// An alert is told only as it starts, and its key may have had no place then. No report may be given meanwhile.
void note_earlier_flags(detector::Detector& detector, KeyNews& news) {
  detector.catch_up();
  for (const detector::Alert& alert : detector.active_alerts()) {
    if (alert.key && !news.is_over(raw(*alert.key))) {
      news.note_flag(*alert.key, true);
    }
  }
}

/// Throws Error if a running node could take the new addresses, but then not the new replicas.
Cluster with_nodes_of(Cluster running, const Cluster& wanted) {
  for (const Role role : kAllRoles) {
    std::vector<NodeSpec>& nodes = nodes_of(running, role);
    for (std::size_t id = 0; id < std::min(nodes.size(), wanted.nodes(role).size()); ++id) {
      nodes[id].address = wanted.nodes(role)[id].address;
      nodes[id].http = wanted.nodes(role)[id].http;
    }
  }
  if (!extends(wanted.replicas, running.replicas)) {
    throw Error("a running node can take only new addresses, names, retirements, and more replicas at the end");
  }
  running.replicas = wanted.replicas;
  running.validate();
  return running;
}

}  // namespace

OpenReplica::OpenReplica(tallycast_replica& handle, const std::filesystem::path& file, const Cluster& cluster,
                         std::uint16_t id, const ReplicaOptions& options)
    : handle_(&handle),
      file_(std::filesystem::absolute(file)),
      cluster_(cluster),
      running_(cluster),
      detectors_(cluster, std::bind_front(&OpenReplica::listen, this)),
      limits_(detector::read_limits(file_, cluster)),
      replica_(cluster, id, options) {
  make_handles();
  watch();
  replica_.start();
}

void OpenReplica::make_handles() {
  std::vector<VariableSpec> learned = replica_.variables();
  for (const VariableSpec& spec : learned) {
    const Variable variable = replica_.variable(spec.name);
    const std::uint32_t index = variable.index();
    const std::scoped_lock held(taking_);
    if (index == variables_.size()) {
      variables_.emplace_back(*handle_, variable, bell_);
    }
    KeyNews& news = variables_[index].news;
    news.grow(spec.keys);
    if (detectors_.all().contains(index) && spec.keys > known_[index].keys) {
      replica_.exclusively([&] { note_earlier_flags(*detectors_.all().at(index), news); });
    }
  }
  known_ = std::move(learned);
}

tallycast_variable& OpenReplica::variable(std::string_view name) {
  const std::uint32_t index = replica_.variable(name).index();
  const std::scoped_lock held(changing_);
  if (index >= variables_.size()) {
    make_handles();
  }
  return variables_[index];
}

tallycast_result OpenReplica::follow_variables(bool answered) {
  const std::scoped_lock held(changing_);
  make_handles();
  if (!limit_problems_.empty()) {
    watch();
  }
  return answered ? TALLYCAST_OK : TALLYCAST_UNKNOWN;
}

void OpenReplica::reload() {
  const std::scoped_lock held(changing_);
  const Cluster cluster = load_cluster(file_);
  detector::NamedRules limits = detector::read_limits(file_, cluster_);
  Cluster next = with_nodes_of(running_, cluster);
  replica_.set_addresses(cluster);
  replica_.set_replicas(cluster.replicas);
  running_ = std::move(next);
  limits_ = std::move(limits);
  watch();
}

void OpenReplica::watch() {
  detector::KnownRules known = detector::known_rules(limits_, known_);
  limit_problems_ = std::move(known.problems);
  std::vector<std::uint32_t> ended;
  std::ranges::set_difference(std::views::keys(detectors_.all()), std::views::keys(known.rules),
                              std::back_inserter(ended));
  for (const auto& [variable, rules] : known.rules) {
    if (rules.polices() && variables_[variable].gate == nullptr) {
      variables_[variable].gate = &gates_.emplace_back();
    }
  }
  detectors_.set_rules(replica_, known);
  for (const std::uint32_t variable : ended) {
    KeyNews& news = variables_[variable].news;
    for (std::uint32_t key = 0; key < known_[variable].keys; ++key) {
      if (news.is_over(key)) {
        news.note_flag(Key{key}, false);
      }
    }
  }
}

void OpenReplica::listen(detector::DetectorOptions& options) {
  tallycast_variable& variable = variables_[options.variable];
  options.on_alert = [&variable](const detector::Alert& alert) {
    if (alert.key) {
      variable.news.note_flag(*alert.key, alert.active());
    }
  };
  options.on_present = [&variable](const RateReport& report, const detector::RuleTable& rules, Time now) {
    if (detector::KeyGate* const gate = variable.gate) {
      gate->take(report, rules, now);
    }
  };
}

void OpenReplica::set_limit(const Variable& variable, const Rate& limit) {
  const std::scoped_lock held(changing_);
  if (detectors_.all().contains(variable.index())) {
    throw Error("the cluster file has a [[limit]] for this variable; change that, and reload");
  }
  variable.set_limits({.general = limit});
}

std::vector<std::string> OpenReplica::problems() {
  const NodeStatus own = replica_.status();
  std::vector<std::string> problems = own.problems;
  const std::scoped_lock held(changing_);
  problems.insert(problems.end(), limit_problems_.begin(), limit_problems_.end());
  for (const auto& [variable, detector] : detectors_.all()) {
    NodeStatus flagging{.ready = own.ready, .weaknesses = own.weaknesses};
    detector->add_status(flagging, Clock::now());
    for (const std::string& problem : flagging.problems) {
      problems.push_back(fmt::format("{}: {}", known_[variable].name, problem));
    }
  }
  return problems;
}

tallycast_follower& OpenReplica::follow(tallycast_variable& variable, std::vector<Key> keys, Duration max_age) {
  if (const Duration least = freshness_bound() + cluster_.tuning.tick; max_age < least) {
    throw Error(fmt::format("max_age_ms must be at least {}, which is the freshness bound and a tick",
                            std::chrono::ceil<std::chrono::milliseconds>(least).count()));
  }
  const std::scoped_lock held(changing_);
  // An answer may be as old as the bound, and the next one may be late.
  return followers_.emplace_back(variable, std::move(keys), (max_age - freshness_bound()) / 2, max_age);
}

void OpenReplica::unfollow(const tallycast_follower& follower) {
  const std::scoped_lock held(changing_);
  if (followers_.remove_if([&follower](const tallycast_follower& one) { return &one == &follower; }) == 0) {
    throw Error("the follower is not one of this replica's");
  }
}

std::size_t OpenReplica::take_events(std::span<tallycast_event> events) {
  if (!bell_.answer()) {
    return 0;
  }
  const std::scoped_lock held(taking_);
  std::span<tallycast_event> room = events;
  const std::size_t sources = variables_.size() + 1;
  ++first_taken_;
  for (std::size_t nth = 0; nth < sources; ++nth) {
    const std::size_t source = (first_taken_ + nth) % sources;
    source < variables_.size() ? variables_[source].news.take(&variables_[source], room) : submissions_.take(room);
  }
  if (room.empty()) {
    bell_.ring();
  }
  return events.size() - room.size();
}

}  // namespace tallycast::c
