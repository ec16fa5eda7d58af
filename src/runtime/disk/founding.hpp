// The two places where a founding is written: each witness's folder, and then the cluster file.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/exact/witness/identity_check.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// Holds the identity, from prepare_witness() until the folder's first checkpoint.
inline constexpr const char* kFoundingFile = "founding";

/// For a witness that starts. Only its first start with the identity gets kSeen.
Founding take_founding(const Cluster& cluster, std::uint16_t witness);

/// Adds the identity to a cluster file that has none, and keeps the rest of its text. Throws Error.
void write_identity(const std::filesystem::path& cluster_file, const std::string& identity);

/// Watches the cluster file of a witness that has started without an identity.
class IdentityWatch {
 public:
  IdentityWatch(std::filesystem::path cluster_file, bool is_needed)
      : file_(std::move(cluster_file)), due_(is_needed ? Time::min() : Time::max()) {}

  /// Reads the file ten times a second at most. Returns has_come().
  bool poll();
  [[nodiscard]] bool has_come() const { return has_come_; }

 private:
  std::filesystem::path file_;
  Time due_;
  bool has_come_ = false;
};

}  // namespace tallycast
