// The commands for tokens and certificates. Each returns the exit status.
#pragma once

#include <filesystem>
#include <string>

#include "detector/config/tokens.hpp"

namespace tallycast::cli {

/// Prints a new token, and adds its hash to the cluster file.
int add_token(const std::filesystem::path& file, const detector::Caller& caller);
int remove_token(const std::filesystem::path& file, const std::string& name);

/// Prints what an HTTPS client must trust.
int print_authority(const std::filesystem::path& file);

}  // namespace tallycast::cli
