// What a node reads only when it starts, so that a reload can tell when it is not enough.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "detector/service/node_name.hpp"
#include "detector/service/settings.hpp"

namespace tallycast::service {

/// The keys, the token, and the parts of the cluster file that concern one node, apart from the list of replicas.
/// Comments and layout do not count.
class StartFiles {
 public:
  StartFiles(const Settings& settings, NodeName node);

  /// The names of the parts that differ.
  [[nodiscard]] std::vector<std::string> differences(const StartFiles& other) const;

 private:
  std::map<std::string, std::string> parts_;
};

/// For each replica, by id, a digest of the inputs that it reads.
std::vector<std::string> input_digests(const Settings& settings);

}  // namespace tallycast::service
