// A node's simulated folder.
#pragma once

#include <map>

#include "sim/world/plan.hpp"

namespace tallycast::sim {

/// What outlives a process.
struct Medium {
  Buffer checkpoint;
  std::map<std::uint64_t, Buffer> segments;
  /// `found` has prepared it, and it has had no checkpoint since.
  bool is_new = false;
  /// A replica's, by shard.
  std::map<std::uint8_t, ReplicaMark> marks;

  [[nodiscard]] std::size_t log_bytes() const;
  /// Flips a bit of one file, cuts it short or deletes it.
  void corrupt(Dice& dice);
};

/// A write reaches the medium when its sync ends. A crash leaves any part of those under way.
class SimulatedDisk final : public Disk {
 public:
  /// It must outlive the scheduler's run. `wake` is called when a write ends.
  SimulatedDisk(Medium& medium, Scheduler& scheduler, Dice& dice, const Plan& plan, std::function<void()> wake);

  bool read(const std::function<void(Bytes file)>& take) override;
  void append(Buffer& records) override;
  [[nodiscard]] bool syncing() const override { return syncing_; }
  void next_segment() override;
  void checkpoint(Buffer file) override;
  [[nodiscard]] bool checkpointing() const override { return checkpointing_; }
  [[nodiscard]] bool has_lost_files() const override { return lost_files_; }
  [[nodiscard]] std::string failure() const override { return failed_ ? "no space left" : ""; }

  void crash();
  /// Deletes the files under the running witness.
  void empty();

  /// No write ends before this.
  Time stalled_until;
  /// The next write fails.
  bool full = false;

 private:
  void when_written(Duration takes, std::function<void()> finish);
  Duration time_to_write(std::size_t bytes, Duration least_sync, Duration most_sync);
  void tear();

  Medium* medium_;
  Scheduler* scheduler_;
  Dice* dice_;
  const Plan* plan_;
  std::function<void()> wake_;
  std::uint64_t segment_ = 0;
  Buffer records_;
  Buffer new_checkpoint_;
  bool syncing_ = false;
  bool checkpointing_ = false;
  bool failed_ = false;
  bool crashed_ = false;
  bool lost_files_ = false;
};

}  // namespace tallycast::sim
