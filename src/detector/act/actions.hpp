// Acts on alerts, once for the whole cluster, on a thread of its own.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "detector/act/config.hpp"
#include "detector/act/coordinator.hpp"
#include "detector/act/policy.hpp"
#include "detector/detect/alert.hpp"
#include "detector/ingest/prefix_table.hpp"
#include "tallycast/node.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::act {

struct ActionSettings {
  ActionConfig config;
  Policy policy;
  std::shared_ptr<const ingest::PrefixTable> table;
  /// By replica id. It may be shorter, and a name may be empty.
  std::vector<std::string> ingress_names;
};

/// What became of an operator's order.
struct OrderResult {
  enum class Outcome : std::uint8_t { kSaved, kRefused, kNotBanned, kUnavailable, kNotYetSaved };
  Outcome outcome = Outcome::kSaved;
  std::string cause;
};

/// Make one on every replica that detects. It has nothing to do on one that is not an actor.
class Actions {
 public:
  /// `replica` has the given id, and must outlive this. Throws Error for bad settings, or if they call for actions and
  /// the cluster lacks claims_variable(). Does not call into the replica's lock, so it may run inside `exclusively`.
  Actions(const Cluster& cluster, const Replica& replica, std::uint16_t id, ActionSettings settings);
  Actions(const Actions&) = delete;
  Actions& operator=(const Actions&) = delete;
  Actions(Actions&&) = delete;
  Actions& operator=(Actions&&) = delete;
  /// Withdraws nothing: bans pass to this replica's next life or to another actor. Not inside `exclusively`.
  ~Actions();

  /// For DetectorOptions::on_alert. Only queues the alert.
  void on_alert(const detect::Alert& alert);
  /// For the alert with that key and id, which may have ended in the last few seconds.
  void on_findings(Key key, std::uint64_t alert, std::shared_ptr<const Findings> findings);
  /// Bans the prefix, or lifts its ban. Only on an actor. It waits up to 3 s for the order to be saved.
  OrderResult order(const ingest::Prefix& prefix, bool ban);
  /// The whole cluster's. Null on a replica that is no actor, or has not read the actors' records yet.
  [[nodiscard]] std::shared_ptr<const std::vector<Ban>> bans() const;
  /// For new rules, prefixes or outputs. Throws as the constructor does, and then changes nothing.
  void reconfigure(ActionSettings settings);

  /// Names start with "action".
  [[nodiscard]] std::vector<Metric> metrics() const;
  /// What has failed or been refused in the last five minutes, and what to do about it.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace tallycast::act
