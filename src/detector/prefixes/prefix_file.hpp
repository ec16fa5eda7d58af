// Prefix files as people keep them. docs/traffic.md gives the format.
#pragma once

#include <filesystem>

#include "detector/prefixes/prefix_list.hpp"

namespace tallycast::detector {

/// Reads a plain, gzipped or packed file. Throws Error as "FILE:LINE: cause", and for a file with no prefix.
PrefixList read_prefix_file(const std::filesystem::path& file);

/// Writes the form that loads fastest, for nodes to start from. Replaces `file` atomically.
void write_packed_prefixes(const std::filesystem::path& file, const PrefixList& prefixes);

/// Writes plain text in canonical order. Replaces `file` atomically.
void write_prefix_file(const std::filesystem::path& file, const PrefixList& prefixes);

}  // namespace tallycast::detector
