#include "protocol/witness/log.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Every sync ends in a receipt to all replicas, so they are spaced.
constexpr Duration kSyncInterval = 2ms;
constexpr Duration kTrimInterval = 200ms;
constexpr std::size_t kLeastBacklog = std::size_t{1} << 20U;

}  // namespace

Log::Log(Context& context, Disk& disk, Follower& follower, KnownLives& lives)
    : context_(&context),
      disk_(&disk),
      follower_(&follower),
      lives_(&lives),
      most_backlog_(std::max(2 * context.cluster.tuning.witness_retain_bytes, kLeastBacklog)) {}

void Log::replay(Time now) {
  replaying_ = true;
  disk_->read([&](Bytes file) {
    while (const std::optional<Record> record = take_record(file)) {
      replay_record(*record, now);
    }
    // A segment may end in zeros that were written ahead of its records.
    context_->metrics.damaged_files += std::ranges::any_of(file, std::identity{}) ? 1 : 0;
  });
  replaying_ = false;
  start_file(pending_);
}

void Log::replay_record(const Record& record, Time now) {
  Ledger& ledger = follower_->ledger;
  switch (record.type) {
    case RecordType::kFormat:
      if (const Format format = parse<Format>(record.payload).value_or(Format{}); format.version != kDiskVersion) {
        throw Error(fmt::format("the data folder is not of disk version {}, which this release reads", kDiskVersion));
      } else if (format.layout != context_->layout.digest()) {
        throw Error("the data folder was written with other variables, topics or prefixes than the cluster has now");
      }
      break;
    case RecordType::kUpdate:
      if (const std::optional<Update> update = Update::open(record.payload)) {
        ledger.accept(*update, now);
      }
      break;
    case RecordType::kPublisherLife:
      if (const std::optional<Mark> mark = parse<Mark>(record.payload); mark && Streams::valid(*mark)) {
        ledger.streams.open(*mark);
      }
      break;
    case RecordType::kWitnessLives:
      lives_->admit(0, parse<WitnessLives>(record.payload).value_or(WitnessLives{}), [](std::size_t) {});
      break;
    case RecordType::kTrim:
      replay_trim(parse<std::vector<Mark>>(record.payload).value_or(std::vector<Mark>{}));
      break;
    case RecordType::kImage:
      context_->metrics.damaged_files += install_image(ledger, record.payload, now) ? 0 : 1;
      break;
  }
}

void Log::replay_trim(const std::vector<Mark>& marks) {
  Ledger& ledger = follower_->ledger;
  // Damage before this record may have taken away part of what allowed the trim.
  if (std::ranges::all_of(marks, [&](const Mark& mark) {
        return Streams::valid(mark) && ledger.streams.open(mark).through >= mark.number;
      })) {
    for (const Mark& mark : marks) {
      ledger.retained.release(ledger.streams.open(mark), mark.number);
    }
  }
}

void Log::start_file(Buffer& file) const {
  append_record(file, RecordType::kFormat, serialize(Format{kDiskVersion, context_->layout.digest()}));
  append_record(file, RecordType::kWitnessLives, serialize(lives_->all()));
}

void Log::touch(Stream& stream) {
  if (!std::exchange(stream.unsynced, true)) {
    unsynced_.push_back(&stream);
  }
}

void Log::on_applied(Stream& stream, Bytes frame) {
  if (!replaying_) {
    append_record(pending_, RecordType::kUpdate, frame);
    touch(stream);
  }
}

void Log::demand_checkpoint() {
  awaits_checkpoint_ = true;
  meets_demand_ = false;
}

bool Log::untrimmed() const { return context_->metrics.pinned_bytes > most_backlog_; }

bool Log::outlasts_ring() const {
  return context_->metrics.pinned_bytes > 0 && context_->metrics.pinned_bytes < most_backlog_ / 4;
}

bool Log::overwhelmed() const {
  return (sync_ || stage_ == Stage::kWriting) && pending_.size() + context_->metrics.pinned_bytes > most_backlog_ &&
         (awaits_checkpoint_ || pending_.size() > most_backlog_ / 4);
}

bool Log::has_work() const {
  return !pending_.empty() || lives_logged_ < follower_->ledger.streams.all().size() ||
         lives_on_disk_ != lives_->all() || (!unsynced_.empty() && !awaits_checkpoint_);
}

Time Log::poll(bool may_checkpoint, std::vector<Stream*>& synced, Time now) {
  if (sync_ && !disk_->syncing()) {
    end_sync(synced);
  }
  if (may_checkpoint) {
    advance_checkpoint(now);
  }
  if (sync_) {
    return kNever;
  }
  if (!has_work()) {
    synced_until_ = awaits_checkpoint_ ? synced_until_ : now;
    return kNever;
  }
  if (now < sync_due_) {
    return sync_due_;
  }
  begin_sync(now);
  return kNever;
}

void Log::begin_sync(Time now) {
  std::deque<Stream>& streams = follower_->ledger.streams.all();
  for (; lives_logged_ < streams.size(); ++lives_logged_) {
    append_record(pending_, RecordType::kPublisherLife, serialize(streams[lives_logged_].at(0)));
    touch(streams[lives_logged_]);
  }
  if (lives_on_disk_ != lives_->all()) {
    append_record(pending_, RecordType::kWitnessLives, serialize(lives_->all()));
  }
  if (trimmed_ && now - trim_logged_ >= kTrimInterval) {
    std::vector<Mark> marks;
    std::ranges::transform(streams, std::back_inserter(marks),
                           [](const Stream& stream) { return stream.at(stream.released); });
    append_record(pending_, RecordType::kTrim, serialize(marks));
    trimmed_ = false;
    trim_logged_ = now;
  }
  Sync& sync = sync_.emplace(Sync{now, lives_->all(), !awaits_checkpoint_});
  if (sync.counts) {
    for (Stream* const stream : unsynced_) {
      sync.marks.emplace_back(stream, stream->through);
      stream->unsynced = false;
    }
    unsynced_.clear();
  }
  segment_bytes_ += pending_.size();
  disk_->append(pending_);
  sync_due_ = now + kSyncInterval;
}

void Log::end_sync(std::vector<Stream*>& synced) {
  const Sync sync = std::exchange(sync_, std::nullopt).value_or(Sync{});
  for (const auto& [stream, number] : sync.marks) {
    stream->on_disk = number;
    stream->life_on_disk = true;
    synced.push_back(stream);
  }
  lives_on_disk_ = sync.lives;
  synced_until_ = sync.counts ? sync.began : synced_until_;
  ++context_->metrics.disk_syncs;
}

void Log::advance_checkpoint(Time now) {
  SnapshotServer& images = follower_->snapshots;
  if (stage_ == Stage::kWriting && !disk_->checkpointing()) {
    stage_ = Stage::kIdle;
    ++context_->metrics.checkpoints;
    if (meets_demand_ && std::exchange(awaits_checkpoint_, false)) {
      for (Stream& stream : follower_->ledger.streams.all()) {
        touch(stream);
      }
    }
  }
  // The witnesses' limits differ, so that they seldom do this at the same moment.
  const std::size_t limit =
      std::max(context_->cluster.tuning.witness_log_bytes, 2 * image_bytes_) * (7 + (2 * index_of(context_->self))) / 9;
  if (stage_ == Stage::kIdle && !sync_ && (awaits_checkpoint_ || segment_bytes_ > limit)) {
    disk_->next_segment();
    segment_bytes_ = 0;
    Buffer start;
    start_file(start);
    pending_.insert(pending_.begin(), start.begin(), start.end());
    stage_ = Stage::kWaiting;
  }
  if (stage_ == Stage::kImaging && (!meets_demand_ || (!images.building() && images.image(image_) == nullptr))) {
    stage_ = Stage::kWaiting;
  }
  // The image is captured after the segment began, so it holds all that the earlier segments do.
  if (stage_ == Stage::kWaiting && !images.building()) {
    image_ = images.build(now);
    meets_demand_ = true;
    stage_ = Stage::kImaging;
  }
  if (const Buffer* const image = stage_ == Stage::kImaging ? images.image(image_) : nullptr) {
    Buffer file;
    start_file(file);
    append_record(file, RecordType::kImage, *image);
    image_bytes_ = image->size();
    disk_->checkpoint(std::move(file));
    stage_ = Stage::kWriting;
  }
}

}  // namespace tallycast
