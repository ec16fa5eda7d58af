// The rules as one host runs them. Applied rules say whether there is a script, a pipe or a log, and only the host's
// own rules file says where. So nothing that comes over the network makes a node run a program or write a file.
#pragma once

#include <string>

#include "detector/config/rules_file.hpp"

namespace tallycast::detector {

struct HostRules {
  RulesFile rules;
  /// Says which paths of the applied rules the host does not name. Empty if it names all.
  std::string other_paths;

  /// Whether the host's rules file is sound enough to say which paths it has.
  static bool is_readable(const Settings& settings);
  /// Throws Error as RulesFile::load does.
  static HostRules load(const Settings& settings);
};

}  // namespace tallycast::detector
