// The packaged replica of a library's cluster, through which thin clients reach the variables.
#pragma once

#include "detector/api/counts_api.hpp"
#include "detector/node/file_limits.hpp"
#include "detector/node/node_service.hpp"

namespace tallycast::detector {

class LibraryReplica final : public NodeService {
 public:
  /// The settings must outlive it.
  LibraryReplica(const Settings& settings, std::uint16_t id, const ReplicaOptions& options)
      : replica_(settings.cluster, id, options),
        counts_(replica_, settings.cluster, nullptr),
        limits_(settings, replica_) {}
  LibraryReplica(const LibraryReplica&) = delete;
  LibraryReplica& operator=(const LibraryReplica&) = delete;
  LibraryReplica(LibraryReplica&&) = delete;
  LibraryReplica& operator=(LibraryReplica&&) = delete;
  ~LibraryReplica() override { replica_.stop(Duration::zero()); }

  HttpRoutes routes() override { return counts_.routes(); }
  void start() override { replica_.start(); }
  Node& node() override { return replica_; }
  [[nodiscard]] NodeReport report() const override {
    NodeStatus status = replica_.status();
    counts_.add_weakness(status);
    NodeReport report = limits_.report(std::move(status));
    report.ask_freshness = [this] { return counts_.freshness(); };
    return report;
  }
  void poll() override { limits_.poll(); }
  void reload(const Settings& /*next*/, Fit /*fit*/) override { limits_.reload(); }
  bool stop(Duration limit) override { return replica_.stop(limit); }

 private:
  Replica replica_;
  CountsApi counts_;
  FileLimits limits_;
};

}  // namespace tallycast::detector
