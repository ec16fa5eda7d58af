// Prefix files as people keep them. docs/traffic.md gives the format.
#pragma once

#include <filesystem>
#include <string_view>

#include "ingest/prefix_list.hpp"

namespace tallycast::ingest {

/// Reads a plain or gzipped file. Throws Error as "FILE:LINE: cause", and for a file with no prefix.
PrefixList read_prefix_file(const std::filesystem::path& file);

/// The same for text in memory. Errors call it `name`.
PrefixList parse_prefix_text(std::string_view text, std::string_view name);

/// Writes plain text in canonical order, which is the fastest to read. Replaces `file` atomically.
void write_prefix_file(const std::filesystem::path& file, const PrefixList& prefixes);

}  // namespace tallycast::ingest
