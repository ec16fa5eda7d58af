// The calls behind `tallycast apply`. All need the cluster key, and the API token does not do.
#pragma once

#include "detector/prefix_map/prefix_map.hpp"
#include "detector/revisions/calls.hpp"

namespace tallycast::detector {

namespace apply_calls {
/// At a replica. Both take an ApplyCall, and the first only says what the second would do.
inline constexpr const char* kPlan = "/v1/peer/apply/plan";
inline constexpr const char* kCommit = "/v1/peer/apply/commit";
/// At any node. It takes a revision's bytes, and answers 409 if the node could not run by it.
inline constexpr const char* kTry = "/v1/peer/apply/try";
/// At a replica or aggregator. It takes the number for Transition::settle, as "changes".
inline constexpr const char* kSettle = "/v1/peer/apply/settle";
/// At any node. It gives the texts of its host's files, as "cluster" and "rules".
inline constexpr const char* kOwnTexts = "/v1/peer/apply/own-texts";
}  // namespace apply_calls

struct ApplyCall {
  /// To commit, it must follow the one that the plan gave.
  Bytes revision;
  /// All prefixes to track, as PrefixList::pack gives them. Empty to leave them as they are.
  Bytes prefixes;
  /// To commit, the version of the prefixes that the plan gave.
  Bytes prefix_base;
  static void fields(auto& io, auto& m) { io(m.revision, m.prefixes, m.prefix_base); }
};

/// Judges a change as a whole, and records it with the witnesses. All that it points to must outlive its routes.
struct ApplyApi {
  const Settings* settings;
  const Roster* roster;
  const Replica* replica;
  RevisionFollower* follower;
  PrefixMap* prefixes;
  /// The text of those that the replica runs by.
  std::function<std::string()> rules;

  void add_to(HttpRoutes& routes) const;
};

}  // namespace tallycast::detector
