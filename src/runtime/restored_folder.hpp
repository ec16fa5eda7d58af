// Parting a restored folder from the history that the restore abandons.
#pragma once

#include <filesystem>

namespace tallycast {

/// If a witness's folder has a file `restored`, gives the folder the identity that follows from that file's text, and
/// removes the file. Nodes that outlived the restore then cannot bring their updates in. A crash leaves it to be done
/// again. Returns `path`. Throws Error.
std::filesystem::path settle_restore(const std::filesystem::path& path);

}  // namespace tallycast
