// What a new host needs besides the applied files.
#pragma once

#include "detector/http/http_client.hpp"

namespace tallycast::detector {

struct HostFiles {
  /// The list that the cluster began with.
  PrefixList prefixes;
  std::string token;
  /// Tells whether the list goes with a cluster file.
  std::string cluster_name;

  /// Throws Error if the node does not give them.
  static HostFiles fetch(const Client& client, NodeName node);
  /// The call behind fetch(). It needs the cluster key. `settings` gives those that the node runs by.
  static void add_to(HttpRoutes& routes, std::function<std::shared_ptr<const Settings>()> settings);
};

}  // namespace tallycast::detector
