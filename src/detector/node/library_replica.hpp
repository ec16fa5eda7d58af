// The packaged replica of a library's cluster, through which thin clients reach the variables.
#pragma once

#include "detector/node/counts_api.hpp"
#include "detector/node/file_limits.hpp"
#include "detector/node/node_service.hpp"

namespace tallycast::service {

class LibraryReplica final : public NodeService {
 public:
  /// The settings must outlive it.
  LibraryReplica(const Settings& settings, std::uint16_t id, const ReplicaOptions& options)
      : replica_(settings.cluster, id, options),
        counts_(replica_, settings.cluster, nullptr),
        limits_(settings, replica_, std::bind_front(&LibraryReplica::signal_by, this)) {}

  Routes routes() override {
    return {{"/v1/publish", {Method::kPost, std::bind_front(&CountsApi::publish, &counts_)}},
            {"/v1/totals", {Method::kGet, std::bind_front(&CountsApi::totals, &counts_)}}};
  }
  void start() override { replica_.start(); }
  Node& node() override { return replica_; }
  [[nodiscard]] NodeReport report() const override { return {limits_.status()}; }
  void poll() override { limits_.poll(); }
  void reload(const Settings& /*next*/, Fit /*fit*/) override { limits_.reload(); }
  bool stop(Duration limit) override { return replica_.stop(limit); }

 private:
  void signal_by(const detect::KnownRules& known) {
    for (const VariableSpec& spec : replica_.variables()) {
      const Variable variable = replica_.variable(spec.name);
      variable.set_limits(known.limits.contains(variable.index()) ? known.limits.at(variable.index()) : Limits{});
    }
  }

  Replica replica_;
  CountsApi counts_;
  FileLimits limits_;
};

}  // namespace tallycast::service
