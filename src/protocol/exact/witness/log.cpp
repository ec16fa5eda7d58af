#include "protocol/exact/witness/log.hpp"

#include <algorithm>

#include "protocol/exact/witness/log_file.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Every sync ends in a receipt to all replicas, so they are spaced.
constexpr Duration kSyncInterval = 2ms;
constexpr Duration kTrimInterval = 200ms;
/// Damage to the last write looks like a crash during it, so an idle log adds a write that says the last one ended.
constexpr Duration kCloseAfter = 20ms;
constexpr std::size_t kLeastBacklog = std::size_t{1} << 20U;
constexpr std::size_t kMostBacklog = std::size_t{256} << 20U;
/// A checkpoint holds every body that is not trimmed, so a witness that is behind puts it off until its log is this
/// many times the usual size.
constexpr std::size_t kLongestLog = 8;
/// Behind a seal nothing is saved while this witness replays its log, so that is this many times shorter.
constexpr std::size_t kShorterWhenSealed = 4;

void append_seal(Buffer& file, const std::optional<Fence>& fence) {
  if (fence) {
    append_record(file, RecordType::kSeal, serialize(*fence));
  }
}

}  // namespace

Log::Log(Context& context, Disk& disk, Follower& follower, KnownLives& lives, CellStore& cells, Seal& seal)
    : context_(&context),
      disk_(&disk),
      follower_(&follower),
      lives_(&lives),
      cells_(&cells),
      seal_(&seal),
      most_backlog_(std::clamp(2 * context.cluster.tuning.witness_retain_bytes, kLeastBacklog, kMostBacklog)) {}

FolderContents Log::replay(Time now) {
  const FolderContents found = read_folder(*context_, *disk_, follower_->ledger, *lives_, *cells_, now);
  segment_ = found.next_log;
  seal_logged_ = found.seal;
  seal_->resume(found.seal, found.cluster);
  checkpointed_.at(index_of(context_->self)) = found.state != FolderState::kEmpty;
  return found;
}

bool Log::try_disk(Time now) {
  if (!disk_->syncing() && !std::exchange(is_trying_, true)) {
    written_at_ = now;
    disk_->append({});
  }
  return !disk_->syncing() && std::exchange(is_trying_, false);
}

void Log::start_file(Buffer& file) const {
  const std::string& name = context_->cluster.name;
  const Format format{kDiskVersion,
                      context_->layout.digest(),
                      context_->cluster_id,
                      {name.begin(), name.end()},
                      segment_,
                      context_->history,
                      context_->cluster.tuning.counters_start};
  append_record(file, RecordType::kFormat, serialize(format));
  append_record(file, RecordType::kWitnessLives, serialize(lives_->all()));
}

void Log::touch(Stream& stream) {
  if (!std::exchange(stream.unsynced, true)) {
    unsynced_.push_back(&stream);
  }
}

void Log::on_applied(Stream& stream) {
  if (meets_demand_) {
    const Retained& retained = follower_->ledger.retained;
    retained.lend(retained.newest(), pending_.updates);
    touch(stream);
  }
}

void Log::demand_checkpoint() {
  awaits_checkpoint_ = true;
  meets_demand_ = false;
}

/// A snapshot lets it drop what it has, but is of no use unless the updates that follow it are taken meanwhile.
bool Log::untrimmed() const {
  return follower_->ledger.retained.pinned_bytes() > most_backlog_ + follower_->room_for_image();
}

bool Log::outlasts_ring() const {
  return follower_->ledger.retained.pinned_bytes() > 0 && follower_->ledger.retained.pinned_bytes() < most_backlog_ / 4;
}

bool Log::overwhelmed() const {
  return (sync_ || stage_ == Stage::kWriting) &&
         size_of(pending_) + follower_->ledger.retained.pinned_bytes() > most_backlog_ &&
         (awaits_checkpoint_ || size_of(pending_) > most_backlog_ / 4);
}

bool Log::has_work() const {
  return !pending_.updates.empty() || cells_->has_changes() || trim_is_urgent_ || disk_->segment_bytes() == 0 ||
         cluster_logged_ != context_->cluster_id || lives_logged_ < follower_->ledger.streams.all().size() ||
         lives_on_disk_ != lives_->all() ||
         ((!unsynced_.empty() || seal_logged_ != seal_->held()) && !awaits_checkpoint_);
}

Time Log::poll(bool may_checkpoint, std::vector<Stream*>& synced, Time now) {
  // A write reports lost files before it ends, so they are asked for last.
  const bool syncing = disk_->syncing();
  const bool checkpointing = disk_->checkpointing();
  if (disk_->has_lost_files()) {
    rewrites_ = true;
    demand_checkpoint();
    if (syncing || checkpointing) {
      return kNever;
    }
    start_afresh();
  }
  if (sync_ && !syncing) {
    end_sync(synced);
  }
  if (stage_ == Stage::kWriting && !checkpointing) {
    end_checkpoint();
  }
  if (may_checkpoint) {
    advance_checkpoint(now);
  }
  if (syncing) {
    return kNever;
  }
  if (!has_work()) {
    synced_until_ = awaits_checkpoint_ ? synced_until_ : now;
    if (now >= closing_due_) {
      sync_.emplace(Sync{now, lives_on_disk_});
      write(now);
      closing_due_ = kNever;
    }
    return closing_due_;
  }
  if (now < sync_due_) {
    return sync_due_;
  }
  begin_sync(now);
  return kNever;
}

void Log::begin_sync(Time now) {
  std::pmr::deque<Stream>& streams = follower_->ledger.streams.all();
  for (; lives_logged_ < streams.size(); ++lives_logged_) {
    if (Stream& stream = streams[lives_logged_]; !follower_->ledger.streams.is_void(stream)) {
      append_record(pending_.last, RecordType::kPublisherLife, serialize(stream.at(0)));
      touch(stream);
    }
  }
  if (lives_on_disk_ != lives_->all()) {
    append_record(pending_.last, RecordType::kWitnessLives, serialize(lives_->all()));
  }
  cells_->write_changes(pending_.last);
  if (std::exchange(trim_is_urgent_, false) ||
      (trimmed_at_ >= trim_logged_ && trimmed_at_ != kLongAgo && now - trim_logged_ >= kTrimInterval)) {
    log_trim();
    trim_logged_ = now;
  }
  if (sync_.emplace(Sync{now, lives_->all(), !awaits_checkpoint_}).counts) {
    for (Stream* const stream : unsynced_) {
      marks_.emplace_back(stream, stream->through);
      stream->unsynced = false;
    }
    unsynced_.clear();
    // Only in such a write does it follow all that it stands for.
    if (std::exchange(seal_logged_, seal_->held()) != seal_->held()) {
      append_seal(pending_.last, seal_logged_);
    }
  }
  write(now);
  sync_due_ = now + kSyncInterval;
  closing_due_ = now + kCloseAfter;
}

void Log::trim(const Target& vector, Time now) {
  for (const auto& [stream, number] : vector.needs()) {
    if (number > stream->released) {
      trim_is_urgent_ = trim_is_urgent_ || stream->released == follower_->ledger.streams.start();
      follower_->ledger.retained.release(*stream, number);
      trimmed_.push_back(stream);
    }
  }
  trimmed_at_ = now;
}

/// A segment's first trim names every stream, and later ones only those that have moved. Past lives would otherwise be
/// written five times a second for ever.
void Log::log_trim() {
  if (!std::exchange(has_trim_, true)) {
    for (const Stream& stream : follower_->ledger.streams.all()) {
      if (stream.released > follower_->ledger.streams.start()) {
        trimmed_.push_back(&stream);
      }
    }
  }
  std::vector<Mark> marks;
  for (const Stream* const stream : std::exchange(trimmed_, {})) {
    marks.push_back(stream->at(stream->released));
  }
  std::ranges::sort(marks);
  marks.erase(std::ranges::unique(marks).begin(), marks.end());
  append_record(pending_.last, RecordType::kTrim, serialize(marks));
}

void Log::write(Time now) {
  written_at_ = now;
  if (std::exchange(cluster_logged_, context_->cluster_id) != context_->cluster_id || disk_->segment_bytes() == 0) {
    start_file(pending_.first);
  }
  record_.clear();
  Writer{record_}(Synced{.checkpointed = checkpointed_});
  append_record(pending_.last, RecordType::kSynced, record_);
  disk_->append(std::exchange(pending_, {}));
}

void Log::end_sync(std::vector<Stream*>& synced) {
  const Sync sync = std::exchange(sync_, std::nullopt).value_or(Sync{});
  for (const auto& [stream, number] : marks_) {
    stream->on_disk = number;
    stream->life_on_disk = true;
    synced.push_back(stream);
  }
  marks_.clear();
  lives_on_disk_ = sync.lives;
  cells_->on_synced();
  seal_->on_disk(seal_logged_);
  segment_on_disk_ = true;
  synced_until_ = sync.counts ? sync.began : synced_until_;
  ++context_->metrics.disk_syncs;
}

void Log::begin_segment() {
  segment_ += disk_->segment_bytes() > 0 ? 1 : 0;
  disk_->next_segment();
  segment_on_disk_ = false;
  has_trim_ = false;
}

void Log::start_afresh() {
  sync_.reset();
  marks_.clear();
  lives_on_disk_ = {};
  stage_ = Stage::kIdle;
  begin_segment();
}

void Log::end_checkpoint() {
  stage_ = Stage::kIdle;
  checkpointed_.at(index_of(context_->self)) = true;
  ++context_->metrics.checkpoints;
  if (meets_demand_ && std::exchange(awaits_checkpoint_, false)) {
    rewrites_ = false;
    for (Stream& stream : follower_->ledger.streams.all()) {
      touch(stream);
    }
  }
}

void Log::advance_checkpoint(Time now) {
  SnapshotServer& images = follower_->snapshots;
  const std::size_t usual = context_->cluster.tuning.witness_log_bytes / (seal_->held() ? kShorterWhenSealed : 1);
  // The witnesses' limits differ, so that they seldom do this at the same moment.
  const std::size_t limit = std::max(usual, 2 * image_bytes_) * (7 + (2 * index_of(context_->self))) / 9;
  if (stage_ == Stage::kIdle && !sync_ &&
      (awaits_checkpoint_ || disk_->segment_bytes() > limit * (now - trimmed_at_ > kTrimInterval ? kLongestLog : 1))) {
    begin_segment();
    stage_ = Stage::kWaiting;
  }
  if (stage_ == Stage::kImaging && (!meets_demand_ || (!images.building() && images.image(image_) == nullptr))) {
    stage_ = Stage::kWaiting;
  }
  // The image is captured after the segment began, so it holds all that the earlier segments do.
  // The segment is on disk first, so a checkpoint with no log beside it shows that one was lost.
  if (stage_ == Stage::kWaiting && segment_on_disk_ && !images.building()) {
    image_ = images.build(now);
    image_seal_ = seal_->held();
    meets_demand_ = true;
    stage_ = Stage::kImaging;
  }
  if (std::shared_ptr<const Buffer> image = stage_ == Stage::kImaging ? images.image(image_) : nullptr) {
    Buffer file;
    start_file(file);
    // The image comes last, so a checkpoint that has it is whole.
    cells_->write_all(file);
    append_seal(file, image_seal_);
    image_bytes_ = file.size() + Record::kOverhead + image->size();
    disk_->checkpoint(std::move(file), std::move(image));
    stage_ = Stage::kWriting;
  }
}

}  // namespace tallycast
