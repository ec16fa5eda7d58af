// A node's simulated folder.
#pragma once

#include <map>

#include "sim/world/plan.hpp"

namespace tallycast::sim {

/// What outlives a process.
struct Medium {
  Buffer checkpoint;
  std::map<std::uint64_t, Buffer> segments;
  /// The bytes of a segment's records, and where its writes end. Its file may be longer.
  struct Written {
    std::size_t records = 0;
    std::size_t end = 0;
  };
  std::map<std::uint64_t, Written> written;
  /// `found` has prepared it, and it has had no checkpoint since.
  bool is_new = false;
  /// A replica's, by shard.
  std::map<std::uint8_t, ReplicaMark> marks;

  [[nodiscard]] std::size_t log_bytes() const;
  /// Flips a bit of one file, cuts it short or deletes it.
  void corrupt(Dice& dice);
};

/// A write reaches the medium when its sync ends. A crash leaves any part of those under way, and may spoil each block
/// that they touch. A segment takes the file of the last one that a checkpoint replaced.
class SimulatedDisk final : public Disk {
 public:
  /// Small, so that most writes have several. Heads and padding take no time or room here: plans are sized for records.
  static constexpr std::size_t kBlock = 64;

  /// It must outlive the scheduler's run. `wake` is called when a write ends.
  SimulatedDisk(Medium& medium, Scheduler& scheduler, Dice& dice, const Plan& plan, std::function<void()> wake);

  bool read(const std::function<void(Bytes file, Ending ending)>& take) override;
  void append(LogWrite write) override;
  [[nodiscard]] bool syncing() const override { return syncing_; }
  [[nodiscard]] std::size_t segment_bytes() const override { return segment_bytes_; }
  void next_segment() override;
  void checkpoint(Buffer records, std::shared_ptr<const Buffer> image) override;
  [[nodiscard]] bool checkpointing() const override { return checkpointing_; }
  [[nodiscard]] bool has_lost_files() const override { return lost_files_; }
  [[nodiscard]] std::string failure() const override { return failed_ ? "no space left" : ""; }

  /// What a crash makes of a block that was being written.
  enum class Block : std::uint8_t { kOld, kNew, kZeroed, kGarbled };
  /// Is given the block's place in the write, and how many there are.
  using Tear = std::function<Block(std::size_t nth, std::size_t of)>;

  void crash();
  /// Cuts the power during a write.
  void crash(const Tear& tear);
  /// Deletes the files under the running witness.
  void empty();

  /// No write ends before this.
  Time stalled_until;
  /// The next write fails.
  bool full = false;

 private:
  void when_written(Duration takes, std::function<void()> finish);
  Duration time_to_write(std::size_t bytes, Duration least_sync, Duration most_sync);
  /// The segment's file, with room for the write under way.
  Buffer& file_for_write();
  Tear draw_tear();

  Medium* medium_;
  Scheduler* scheduler_;
  Dice* dice_;
  const Plan* plan_;
  std::function<void()> wake_;
  std::uint64_t segment_ = 0;
  std::size_t segment_bytes_ = 0;
  /// The write under way, and where it ends.
  std::size_t end_ = 0;
  Buffer blocks_;
  Buffer spare_;
  Buffer new_checkpoint_;
  bool syncing_ = false;
  bool checkpointing_ = false;
  bool failed_ = false;
  bool crashed_ = false;
  bool lost_files_ = false;
};

}  // namespace tallycast::sim
