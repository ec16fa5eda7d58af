// Drives a witness: its machine, its folder, and the thread that serves sums.
#pragma once

#include <deque>
#include <memory>
#include <thread>

#include "protocol/exact/witness/witness_machine.hpp"
#include "runtime/disk/file_disk.hpp"
#include "runtime/net/port_probe.hpp"
#include "runtime/threads/driver.hpp"
#include "runtime/threads/sums_thread.hpp"

namespace tallycast {

class WitnessDriver final : public Driver {
 public:
  WitnessDriver(const Cluster& cluster, std::uint16_t id);

  /// Only under the lock.
  WitnessMachine& machine() override { return machine_; }
  /// Null unless the witness serves sums.
  [[nodiscard]] SumsThread* sums() { return sums_.get(); }
  NodeStatus status() override;
  /// See Node::accept_loss(). The new history is dated no earlier than `least_unix_s`.
  bool accept_loss(std::uint64_t least_unix_s = 0);
  /// As in FileDisk.
  [[nodiscard]] bool has_copied_folder() const { return disk_.is_copy(); }

 private:
  void on_stranger(NodeId node, const sockaddr_in& address, Time now) override;
  void before_poll() override;

  FileDisk disk_;
  std::unique_ptr<SumsThread> sums_;
  WitnessMachine machine_;
  /// Gets the memory for the machine's ring, which can take seconds.
  std::jthread grower_;
  /// Of the witness that is silent.
  std::deque<PortProbe> probes_;
  std::optional<std::size_t> probed_;
  Time probe_due_ = kLongAgo;
};

}  // namespace tallycast
