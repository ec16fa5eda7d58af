// The certificates of a cluster's HTTP. All follow from the cluster key, so no host needs a file for them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tallycast/cluster.hpp"

namespace tallycast::detector {

/// Whether a node serves TLS at this `http` address.
inline bool uses_tls(std::string_view address) { return !address.starts_with("127."); }

/// The cluster's certificate authority, as PEM. Any two that are made from one key vouch for the same certificates.
std::string authority_of(const ClusterKey& key);
/// Those of both keys, while the key is being changed.
std::string authorities_of(const Cluster& cluster);

/// Both are PEM.
struct Certificate {
  std::string text;
  std::string private_key;

  /// With a new private key, for these numeric addresses. Throws Error.
  static Certificate issue(const ClusterKey& key, const std::vector<std::string>& hosts);
};

}  // namespace tallycast::detector
