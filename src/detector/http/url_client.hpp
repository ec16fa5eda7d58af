// A call by someone who has only a node's URL and a token.
#pragma once

#include <filesystem>

#include "detector/http/http_client.hpp"

namespace tallycast::detector {

/// `ca_file` is for an https URL. Throws Error if either is bad.
HttpAnswer ask_url(std::string_view url, const std::filesystem::path& ca_file, const std::string& token,
                   const Call& call);

}  // namespace tallycast::detector
