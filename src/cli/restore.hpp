// tallycast restore
#pragma once

#include <filesystem>

namespace tallycast::cli {

/// `from` is a file that `tallycast backup` wrote, or a folder with copies of the witnesses' folders.
int restore(const std::filesystem::path& cluster_file, const std::filesystem::path& from);

}  // namespace tallycast::cli
