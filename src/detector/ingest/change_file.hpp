// The append-only file of prefixes added and retired since the base list. docs/traffic.md gives the format.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "detector/ingest/prefix_table.hpp"
#include "runtime/descriptor.hpp"

namespace tallycast::ingest {

/// `table` with the changes in `file`. A missing file holds none. Throws Error if the file is empty, belongs to another
/// base list, was edited by hand, or does not begin with the changes that `table` already has.
PrefixTable load_changes(const PrefixTable& table, const std::filesystem::path& file);

/// Keeps other commands from changing `file` while the result lives. Throws Error after waiting 10 s for one.
[[nodiscard]] Descriptor lock_changes(const std::filesystem::path& file);

/// Adds `changes` to the end of `file`, all or none, durably, and under a lock. Leaves out those that would do nothing
/// (adding a tracked prefix, retiring a retired one). Returns the table that the file now describes.
/// `check` sees the tables before and after, and may throw to leave the file as it is.
PrefixTable append_changes(const PrefixTable& table, const std::filesystem::path& file,
                           std::span<const PrefixChange> changes,
                           const std::function<void(const PrefixTable&, const PrefixTable&)>& check = {});

}  // namespace tallycast::ingest
