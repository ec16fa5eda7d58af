// Keeping a witness's ledger and cells on disk.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/exact/repair/follower.hpp"
#include "protocol/exact/witness/folder_reader.hpp"
#include "protocol/exact/witness/seal.hpp"
#include "protocol/machine/witnesses.hpp"
#include "protocol/wire/records.hpp"

namespace tallycast {

/// Appends what the ledger applies, syncs it in groups, and raises Stream::on_disk only when a sync has ended.
/// Folds the log into a checkpoint when it has grown.
class Log {
 public:
  Log(Context& context, Disk& disk, Follower& follower, KnownLives& lives, CellStore& cells, Seal& seal);

  /// See read_folder(). Nothing is written until the first poll, by which the context must know its cluster.
  FolderContents replay(Time now);

  /// Makes a write that leaves no log. Call it until it returns true, which says that the write has been synced.
  bool try_disk(Time now);

  /// For the update that the ledger has kept last.
  void on_applied(Stream& stream);
  /// The next sync begins as soon as the disk is free.
  void hasten() { sync_due_ = kLongAgo; }
  /// The ledger holds something that the log may not. Nothing more counts as on disk until the next checkpoint.
  void demand_checkpoint();
  /// Releases the bodies up to another witness's disk vector, all of which this disk has too.
  void trim(const Target& vector, Time now);
  /// It acknowledges nothing until what it took from a snapshot is in a checkpoint.
  [[nodiscard]] bool awaits_checkpoint() const { return awaits_checkpoint_; }

  /// Files have gone from the folder, and the checkpoint that replaces them is not complete.
  [[nodiscard]] bool rewrites() const { return rewrites_; }

  /// Adds to `synced` the streams whose place on disk has moved. Checkpoints are made only if `may_checkpoint`.
  Time poll(bool may_checkpoint, std::vector<Stream*>& synced, Time now);

  [[nodiscard]] const WitnessLives& lives_on_disk() const { return lives_on_disk_; }
  /// Everything applied before this time is on disk.
  [[nodiscard]] Time synced_until() const { return synced_until_; }
  /// How long the write under way has taken. Zero if there is none.
  [[nodiscard]] Duration writing_for(Time now) const { return disk_->syncing() ? now - written_at_ : Duration{}; }
  /// So many bodies await trimming that only what another witness sends may be added to them.
  [[nodiscard]] bool untrimmed() const;
  /// Bodies leave the ring before they are trimmed, and there is ample room to keep them a little longer.
  [[nodiscard]] bool outlasts_ring() const;
  /// The disk is so far behind that taking more updates would exhaust memory.
  [[nodiscard]] bool overwhelmed() const;
  [[nodiscard]] std::string failure() const { return disk_->failure(); }

 private:
  struct Sync {
    Time began;
    WitnessLives lives{};
    bool counts = false;
  };
  enum class Stage : std::uint8_t { kIdle, kWaiting, kImaging, kWriting };

  void touch(Stream& stream);
  void start_file(Buffer& file) const;
  [[nodiscard]] bool has_work() const;
  void begin_sync(Time now);
  void log_trim();
  void write(Time now);
  void end_sync(std::vector<Stream*>& synced);
  void begin_segment();
  void start_afresh();
  void end_checkpoint();
  void advance_checkpoint(Time now);

  Context* context_;
  Disk* disk_;
  Follower* follower_;
  KnownLives* lives_;
  CellStore* cells_;
  Seal* seal_;
  std::size_t most_backlog_;

  LogWrite pending_;
  /// Kept for its memory.
  Buffer record_;
  std::vector<Stream*> unsynced_;
  std::size_t lives_logged_ = 0;
  WitnessLives lives_on_disk_{};
  std::optional<Fence> seal_logged_;
  Time trimmed_at_ = kLongAgo;
  Time trim_logged_ = kLongAgo;
  /// Whether this segment has a trim, and the streams that have been released further since the last.
  bool has_trim_ = false;
  std::vector<const Stream*> trimmed_;
  /// A life has had its first trim, by which a later start can tell this history from another.
  bool trim_is_urgent_ = false;
  std::optional<Sync> sync_;
  /// How far the sync under way takes each stream.
  std::vector<std::pair<Stream*, std::uint64_t>> marks_;
  bool is_trying_ = false;
  /// When the last write began.
  Time written_at_ = kLongAgo;
  Time sync_due_ = kLongAgo;
  Time synced_until_ = kLongAgo;
  Time closing_due_ = kNever;
  /// See Format::log.
  std::uint64_t segment_ = 1;
  bool segment_on_disk_ = false;
  ClusterId cluster_logged_{};
  WitnessSet checkpointed_{};

  bool awaits_checkpoint_ = true;
  bool rewrites_ = false;
  Stage stage_ = Stage::kIdle;
  std::uint64_t image_ = 0;
  /// When that was captured.
  std::optional<Fence> image_seal_;
  /// Whether an image has been captured since the last demand. Until then, logging updates would only fill the disk.
  bool meets_demand_ = false;
  std::size_t image_bytes_ = 0;
};

}  // namespace tallycast
