// `tallycast reshard` and `tallycast variables`: giving a stopped cluster other shards, or more keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "cli/rebuild.hpp"

namespace tallycast::cli {

struct ReshardOptions : RebuildOptions {
  std::uint16_t shards = 0;
};

/// Writes new folders beside the old ones, which it leaves as they are, and only then replaces the cluster file.
int reshard(const std::filesystem::path& cluster_file, const ReshardOptions& options);

enum class VariableChange : std::uint8_t { kAdd, kGrow };

struct VariableOptions : RebuildOptions {
  std::string name;
  std::uint32_t keys = 0;
  std::optional<std::uint32_t> topics;
  /// Only for a new one.
  std::string schema;
};

/// Throws Error unless the change suits a variable that has so many keys, which are none if it is not there.
void require_possible(VariableChange change, const VariableOptions& options, std::uint32_t keys);

/// Works as reshard() does.
int change_variable(const std::filesystem::path& cluster_file, VariableChange change, const VariableOptions& options);

}  // namespace tallycast::cli
