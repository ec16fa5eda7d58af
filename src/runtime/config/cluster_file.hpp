// The cluster file: a Cluster as TOML, with its key in a file of its own. load_cluster() reads it.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>

#include "protocol/base/node_lists.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

inline constexpr unsigned kClusterFileVersion = 2;

struct KeyFiles {
  std::filesystem::path key;
  /// Empty if there is none.
  std::filesystem::path other_key;
};

/// The library's part of a cluster file.
std::string cluster_text(const Cluster& cluster, const KeyFiles& keys);

/// Writes `file`, and the key beside it with the extension ".key" and mode 0600. Relative folders in `cluster` are
/// written as they are, and are read back as relative to the file. `appendix` is TOML for the program's own sections.
void save_cluster(const Cluster& cluster, const std::filesystem::path& file, std::string_view appendix = {});

class Section;

/// All that the top level of a cluster file says to the library, but for the keys. It does not validate the cluster.
Cluster read_cluster(Section& top, KeyFiles& keys);
/// As load_cluster(file), whose top level has been parsed already.
Cluster load_cluster(const std::filesystem::path& file, Section& top);

/// Throws Error unless the file holds a key.
ClusterKey load_key(const std::filesystem::path& file);

/// Lower-case hexadecimal, as in a key file.
std::string to_hex(const ClusterKey& key);

/// A text file's contents, without a byte-order mark. Refuses files over 16 MiB.
std::string read_text_file(const std::filesystem::path& file);

/// The one word in a file that holds a secret, without the spaces and line ends around it.
std::string read_secret_file(const std::filesystem::path& file);

/// Gives `to` the mode of `from`, and its owner and group as far as this user may. Throws Error.
void copy_access(const std::filesystem::path& from, const std::filesystem::path& to);

enum class Readers : std::uint8_t { kEveryone, kOwnerOnly };

/// Replaces `file` in one step, so that a reader or a crash finds the old contents or the new. It keeps its
/// owner, group and mode. A new file that is no secret belongs to its folder's owner and group, and can be read by
/// whoever can list the folder. So a command that root runs locks no node out.
void replace_file(const std::filesystem::path& file, std::string_view contents, Readers readers = Readers::kEveryone);

}  // namespace tallycast
