// A node's part in `tallycast backup`, `tallycast restore` and `tallycast adopt`.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "detector/config/json.hpp"
#include "detector/config/node_name.hpp"
#include "detector/http/http.hpp"
#include "runtime/disk/backup.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

class PrefixMap;

/// A restore can change anything, so these calls need the cluster key, and the API token does not do.
namespace backup_calls {
/// What the node holds of each shard.
inline constexpr const char* kHoldings = "/v1/peer/holdings";
/// Takes a shard's cut, and keeps it until its last part has been fetched.
inline constexpr const char* kCut = "/v1/peer/cut";
inline constexpr const char* kCutPart = "/v1/peer/cut-part";
/// Gives a witness the next part of a history's first checkpoint.
inline constexpr const char* kStage = "/v1/peer/stage";
/// Has the node start again in the histories named, unless it is in them.
inline constexpr const char* kJoin = "/v1/peer/join";
/// Has a witness whose folder is a copy take that for its own, and start again.
inline constexpr const char* kAdopt = "/v1/peer/adopt";
}  // namespace backup_calls

/// Files travel in parts that fit a request's body.
inline constexpr std::size_t kPartBytes = std::size_t{512} << 10U;
std::string part_to_text(Bytes file, std::size_t offset);
/// Throws Error if it is malformed or empty.
void append_part(Buffer& file, const std::string& text);

class BackupApi {
 public:
  /// The cluster and the service must outlive it.
  /// `node` and `prefixes` are asked at each call. The latter gives null at a node that knows nothing of prefixes.
  BackupApi(const Cluster& cluster, NodeName name, std::function<Node&()> node,
            std::function<const PrefixMap*()> prefixes)
      : cluster_(&cluster), name_(name), node_(std::move(node)), prefixes_(std::move(prefixes)) {}

  void add_to(HttpRoutes& routes);
  /// If so, take folder_work(), stop the node, do that work, and start the node again.
  [[nodiscard]] bool must_restart() const { return must_restart_; }
  /// It needs only the cluster to live.
  [[nodiscard]] std::function<void()> folder_work() const;

 private:
  struct File {
    std::uint64_t id = 0;
    Buffer bytes;
  };

  Json holdings(const Json& call);
  [[nodiscard]] Cut cut_with_cache(std::uint8_t shard, bool takes_nameless) const;
  Json cut(const Json& call);
  Json cut_part(const Json& call);
  Json stage(const Json& call);
  Json join(const Json& call);
  Json adopt(const Json& call);

  const Cluster* cluster_;
  NodeName name_;
  std::function<Node&()> node_;
  std::function<const PrefixMap*()> prefixes_;
  std::atomic<bool> must_restart_ = false;
  /// Set before that, and never after.
  std::atomic<bool> adopts_ = false;
  /// Guards the rest.
  std::mutex mutex_;
  File outgoing_;
  /// Its id is its history's.
  File incoming_;
  /// The history of the checkpoint that is staged.
  ClusterId staged_{};
};

}  // namespace tallycast::detector
