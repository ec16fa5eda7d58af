// Prefixes and rules that have been read and checked together.
#pragma once

#include <memory>

#include "detector/service/rules_file.hpp"

namespace tallycast::service {

struct Configuration {
  std::shared_ptr<const ingest::PrefixTable> table;
  RulesFile rules;
  detect::Rules compiled;

  /// Throws Error, naming the file.
  static Configuration load(const Settings& settings);
  /// The same, but the change file must begin with the changes that `known` has.
  static Configuration load(const Settings& settings, const ingest::PrefixTable& known);
};

}  // namespace tallycast::service
