// The calls on bans, and on the victims of alerts. Actors hold the answers, and any replica passes the calls on to
// them.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "detector/attacks/attack_tracker.hpp"

namespace tallycast::detector {

/// For the field "request" of an order, by which actors know a second attempt at it.
std::string new_request_id();
/// How an actor reaches the others.
Actions::Call call_to_actors(HttpPeers peers);

/// Usable from any thread.
class AttacksApi {
 public:
  AttacksApi(HttpPeers peers, std::function<std::shared_ptr<const Configuration>()> configuration)
      : peers_(std::move(peers)), configuration_(std::move(configuration)) {}

  /// The fields "victims", "kinds" and "sources" for each alert, or an empty object where they are not known.
  [[nodiscard]] std::vector<Json> findings(std::span<const Alert> alerts, const CommonTime& common) const;
  void add_to(HttpRoutes& routes) const;

 private:
  /// The nearest first, and then in order of preference: all of them, and those that are not silent.
  [[nodiscard]] std::vector<NodeName> all_actors() const;
  [[nodiscard]] std::vector<NodeName> actors() const { return peers_.heard(all_actors()); }
  /// The answer of the first actor that has one.
  [[nodiscard]] HttpAnswer ask_actors(const Call& call) const;

  HttpPeers peers_;
  std::function<std::shared_ptr<const Configuration>()> configuration_;
};

/// An actor's side of those calls.
struct Actor {
  NodeName name;
  Actions* actions = nullptr;
  AttackTracker* tracker = nullptr;
  std::shared_ptr<const Configuration> configuration;
};
/// `actor` throws HttpError if the replica is not an actor that is at work.
void add_actor_routes(HttpRoutes& routes, const std::function<Actor()>& actor);

}  // namespace tallycast::detector
