// How two TOML texts differ, apart from layout and comments.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace tallycast::cli {

/// Lines like "- detect.pps = 1000" and "+ group[acme].prefixes: ...", in order of their keys. A table in a
/// list goes by its name, or else by its place. A text that is not TOML counts as empty.
std::vector<std::string> difference(std::string_view before, std::string_view after);

/// Prints the first lines, and all that are about tokens or witnesses.
void print_difference(const std::filesystem::path& file, const std::vector<std::string>& lines);

}  // namespace tallycast::cli
