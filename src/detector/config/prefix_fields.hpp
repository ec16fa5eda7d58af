#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <vector>

#include "detector/prefixes/prefix.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

/// A TOML list of prefixes, or none if the key is absent.
inline std::vector<Prefix> read_prefixes(Section& section, std::string_view key) {
  std::vector<std::string> texts;
  section.read(key, texts);
  std::vector<Prefix> prefixes;
  for (const std::string& text : texts) {
    try {
      prefixes.push_back(Prefix::parse(text));
    } catch (const Error& error) {
      section.fail(key, fmt::format("has a bad prefix: {}", error.what()));
    }
  }
  return prefixes;
}

}  // namespace tallycast::detector
