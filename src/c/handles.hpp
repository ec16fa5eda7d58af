// What the pointers of the C header lead to.
#pragma once

#include <deque>
#include <filesystem>
#include <list>
#include <memory>
#include <mutex>

#include "c/follower.hpp"
#include "c/submissions.hpp"
#include "detector/alerts/variable_detectors.hpp"
#include "detector/police/key_gate.hpp"

// NOLINTBEGIN(readability-identifier-naming): the names are the C header's.
struct tallycast_variable {
  tallycast_variable(tallycast_replica& of, const tallycast::Variable& handle, tallycast::c::Bell& bell)
      : news(handle.keys(), bell), variable(handle), owner(&of) {}

  tallycast::c::KeyNews news;
  tallycast::Variable variable;
  tallycast_replica* owner;
  /// Null until one of its limits has policed.
  std::atomic<tallycast::detector::KeyGate*> gate = nullptr;
};

struct tallycast_follower {
  tallycast_follower(tallycast_variable& of, std::vector<tallycast::Key> keys, tallycast::Duration interval,
                     tallycast::Duration oldest)
      : follower(of.variable, std::move(keys), interval, oldest, of.news), max_age(oldest) {}

  tallycast::c::KeyFollower follower;
  tallycast::Duration max_age;
};
// NOLINTEND(readability-identifier-naming)

namespace tallycast::c {

/// A running replica, with all that the C functions add to it. Any thread may call its methods.
class OpenReplica {
 public:
  OpenReplica(tallycast_replica& handle, const std::filesystem::path& file, const Cluster& cluster, std::uint16_t id,
              const ReplicaOptions& options);

  [[nodiscard]] Replica& replica() { return replica_; }
  [[nodiscard]] Duration freshness_bound() const { return cluster_.tuning.freshness_bound; }
  [[nodiscard]] tallycast_variable& variable(std::string_view name);
  /// Call it when the replica may have learned of more. Gives the result for a call whose witnesses have `answered`.
  tallycast_result follow_variables(bool answered);
  void reload();
  /// Throws Error if the cluster file sets the variable's limits.
  void set_limit(const Variable& variable, const Rate& limit);
  [[nodiscard]] std::vector<std::string> problems();

  tallycast_follower& follow(tallycast_variable& variable, std::vector<Key> keys, Duration max_age);
  void unfollow(const tallycast_follower& follower);
  [[nodiscard]] Submissions& submissions() { return submissions_; }

  [[nodiscard]] int event_fd() const { return bell_.fd(); }
  std::size_t take_events(std::span<tallycast_event> events);

 private:
  void make_handles();
  void watch();
  void listen(detector::DetectorOptions& options);

  tallycast_replica* handle_;
  std::filesystem::path file_;
  /// As it was at the start.
  Cluster cluster_;
  /// With the nodes of the last reload. It is under `changing_`.
  Cluster running_;
  Bell bell_;
  /// It grows under both `changing_` and `taking_`.
  std::deque<tallycast_variable> variables_;
  /// These two are under `changing_`.
  std::list<detector::KeyGate> gates_;
  detector::VariableDetectors detectors_;
  /// These three are under `changing_`. The first has the variables that have handles.
  std::vector<VariableSpec> known_;
  /// As the file had them at the start or the last reload.
  detector::NamedRules limits_;
  std::vector<std::string> limit_problems_;
  std::mutex changing_;
  /// Guards `first_taken_`, which goes round so that no source of events starves another.
  std::mutex taking_;
  std::size_t first_taken_ = 0;
  /// Its threads use what is above, and those of what is below use it.
  Replica replica_;
  Submissions submissions_{bell_};
  std::list<tallycast_follower> followers_;
};

}  // namespace tallycast::c

struct tallycast_replica {  // NOLINT(readability-identifier-naming): as above.
  tallycast_replica(const std::filesystem::path& file, std::uint16_t id, const tallycast::ReplicaOptions& options)
      : open(std::make_unique<tallycast::c::OpenReplica>(*this, file, tallycast::load_cluster(file), id, options)) {}

  tallycast::ProcessBound<std::unique_ptr<tallycast::c::OpenReplica>> open;
};
