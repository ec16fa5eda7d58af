#include "c/handles.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast::c {

OpenReplica::OpenReplica(tallycast_replica& handle, const std::filesystem::path& file, const Cluster& cluster,
                         std::uint16_t id, const ReplicaOptions& options)
    : file_(std::filesystem::absolute(file)),
      cluster_(cluster),
      detectors_(cluster.variables.size()),
      replica_(cluster, id, options) {
  for (const VariableSpec& spec : cluster.variables) {
    variables_.emplace_back(handle, replica_.variable(spec.name), bell_);
  }
  watch(detect::load_file_rules(file_, cluster_));
  replica_.start();
}

void OpenReplica::reload() {
  const std::scoped_lock held(changing_);
  const Cluster cluster = load_cluster(file_);
  detect::FileRules rules = detect::load_file_rules(file_, cluster_);
  replica_.set_addresses(cluster);
  replica_.set_replicas(cluster.replicas);
  watch(std::move(rules));
}

void OpenReplica::watch(detect::FileRules all) {
  for (std::uint32_t variable = 0; variable < detectors_.size(); ++variable) {
    if (detectors_[variable] && !all.contains(variable)) {
      stop_watching(variable);
    }
  }
  for (auto& [variable, rules] : all) {
    variables_[variable].variable.set_limits(rules.limits());
    if (std::unique_ptr<detect::Detector>& detector = detectors_[variable]) {
      detector->set_rules(std::move(rules));
    } else {
      auto made = make_detector(variable, std::move(rules));
      replica_.exclusively([&] { detector = std::move(made); });
    }
  }
  if (!all.empty() && !cluster_.aggregators.empty() && !std::exchange(listens_, true)) {
    replica_.listen([this](const RateReport& report, Time now) {
      if (report.variable < detectors_.size() && detectors_[report.variable]) {
        detectors_[report.variable]->on_rates(report, now);
      }
    });
  }
}

std::unique_ptr<detect::Detector> OpenReplica::make_detector(std::uint32_t variable, detect::Rules rules) {
  const auto on_alert = [&news = variables_[variable].news](const detect::Alert& alert) {
    if (alert.key) {
      news.note_flag(*alert.key, alert.active());
    }
  };
  auto detector = std::make_unique<detect::Detector>(detect::DetectorOptions{
      .variable = variable, .rules = std::move(rules), .meters = cluster_.aggregators.empty(), .on_alert = on_alert});
  if (RateMeter* const meter = detector->meter()) {
    replica_.observe(*meter);
  }
  return detector;
}

void OpenReplica::stop_watching(std::uint32_t variable) {
  std::unique_ptr<detect::Detector> ended;
  replica_.exclusively([&] { ended = std::move(detectors_[variable]); });
  ended.reset();
  tallycast_variable& unwatched = variables_[variable];
  unwatched.variable.set_limits({});
  for (std::uint32_t key = 0; key < cluster_.variables[variable].keys; ++key) {
    if (unwatched.news.is_over(key)) {
      unwatched.news.note_flag(Key{key}, false);
    }
  }
}

void OpenReplica::set_limit(const Variable& variable, const Rate& limit) {
  const std::scoped_lock held(changing_);
  if (detectors_[variable.index()]) {
    throw Error("the cluster file has a [[limit]] for this variable; change that, and reload");
  }
  variable.set_limits({.general = limit});
}

std::vector<std::string> OpenReplica::problems() {
  const NodeStatus own = replica_.status();
  std::vector<std::string> problems = own.problems;
  const std::scoped_lock held(changing_);
  for (std::size_t variable = 0; variable < detectors_.size(); ++variable) {
    if (detectors_[variable]) {
      NodeStatus flagging{.ready = own.ready, .weaknesses = own.weaknesses};
      detectors_[variable]->add_status(flagging, Clock::now());
      for (const std::string& problem : flagging.problems) {
        problems.push_back(fmt::format("{}: {}", cluster_.variables[variable].name, problem));
      }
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
