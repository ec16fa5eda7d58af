// A witness: its disk, and its second thread if it serves sums.
#pragma once

#include "protocol/exact/witness/witness_machine.hpp"
#include "sim/world/sums_thread.hpp"

namespace tallycast::sim {

class WitnessProcess final : public Process {
 public:
  WitnessProcess(World& world, NodeId node, Medium files);

  void pause(bool paused) override;
  void kill() override;
  void check_totals() override;
  void check_all_totals() override;
  [[nodiscard]] std::vector<const Metrics*> all_metrics() const override;
  bool accept_loss() override { return machine_->accept_loss(0, local_now()); }
  SimulatedDisk* disk() override { return &disk_; }
  /// As the runtime's probe tells it, if it runs. That probes only a witness that is silent.
  void on_port_closed(NodeId witness);
  [[nodiscard]] bool probes(NodeId witness) const;
  /// These four only while it runs. What it has applied need not be in its totals.
  [[nodiscard]] bool is_sealed() const { return machine_->is_sealed(); }
  [[nodiscard]] bool has_on_disk(const UpdateId& id) const override;
  [[nodiscard]] Audit& applied() { return applied_.value(); }
  [[nodiscard]] const Ledger& ledger() const { return machine_->ledger(); }

  std::optional<SumsThread> second;

 private:
  void on_sent(const Frame& frame) override;

  SimulatedDisk disk_;
  WitnessMachine* machine_ = nullptr;
  std::optional<Audit> applied_;
};

}  // namespace tallycast::sim
