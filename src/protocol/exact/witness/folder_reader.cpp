#include "protocol/exact/witness/folder_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "migrations/ledger/old_formats.hpp"
#include "protocol/exact/ledger/image.hpp"

namespace tallycast {
namespace {

/// The first disk version with today's coding of entries.
constexpr std::uint32_t kFirstCodedVersion = 5;

/// Version 1 did not mark the ends of its writes. A whole record right behind a bad one is the best sign it gives.
bool has_record_after_next(Bytes rest) {
  Reader reader(rest);
  std::uint32_t checksum = 0;
  Record bad;
  reader(checksum, bad.type, bad.payload);
  Bytes after = reader.rest();
  return reader.ok() && take_record(after).has_value();
}

[[noreturn]] void refuse_start(const Cluster& cluster, std::size_t witness, const std::string& written_with) {
  throw Error(fmt::format(
      "the data folder {} was written with {}, and the cluster now has {}. That cannot change once a cluster has run. "
      "Put the earlier value back, and the folder opens with all its totals",
      cluster.witnesses.at(witness).data_dir.string(), written_with, cluster.tuning.counters_start));
}

class FolderReader {
 public:
  FolderReader(Context& context, Ledger& ledger, KnownLives& lives, CellStore& cells, Time now)
      : context_(&context), ledger_(&ledger), lives_(&lives), cells_(&cells), now_(now) {}

  void read(Bytes piece, Ending ending) {
    if (!std::exchange(has_more_, ending == Ending::kMore)) {
      begin_file(piece);
    }
    Bytes rest = piece;
    while (const std::optional<Record> record = skips_file_ ? std::nullopt : take_record(rest)) {
      skips_file_ = !take(*record);
      context_->metrics.damaged_files += skips_file_ ? 1 : 0;
    }
    // A segment may end in zeros that were written ahead of its records.
    if (!skips_file_ && ((ending != Ending::kClean && !has_more_) || std::ranges::any_of(rest, std::identity{}))) {
      lost_records_ = lost_records_ || ending == Ending::kDamaged || has_more_;
      skips_file_ = true;
      ++context_->metrics.damaged_files;
      judge_damage(piece.size() - rest.size(), rest);
    }
  }

  [[nodiscard]] FolderContents result(bool all_read) const {
    const bool lacks_file = !all_read || has_gap_ || (expects_log_ && !has_log_);
    context_->metrics.damaged_files += lacks_file && context_->metrics.damaged_files == 0 ? 1 : 0;
    if (lacks_file || lost_records_ || (expects_image_ && !has_image_)) {
      return {FolderState::kDamaged, cluster_, last_log_ + 2, later_cluster_, history_};
    }
    if (!has_image_) {
      return {FolderState::kEmpty, cluster_, last_log_ + 1, later_cluster_, history_};
    }
    return {FolderState::kWhole, cluster_, last_log_ + 1, later_cluster_, history_, seal_};
  }

 private:
  void begin_file(Bytes start) {
    is_checkpoint_ = files_++ == 0;
    expects_image_ = expects_image_ || (is_checkpoint_ && !start.empty());
    version_ = 0;
    trims_hold_ = true;
    // A restore that was cut short leaves the logs of the history before it.
    skips_file_ = is_installed_ &&
                  parse<Format>(take_record(start).value_or(Record{}).payload).value_or(Format{}).cluster != cluster_;
  }

  void judge_damage(std::size_t at, Bytes rest) {
    if (const std::optional<Synced> synced = find_last_synced(rest)) {
      lost_records_ = lost_records_ || synced->bytes > at;
      take_synced(*synced);
    } else if (version_ <= 1) {
      lost_records_ = lost_records_ || has_record_after_next(rest);
    }
  }

  /// Returns whether the rest of the file may be read.
  bool take(const Record& record) {
    switch (record.type) {
      case RecordType::kFormat:
        return take_format(parse<Format>(record.payload).value_or(Format{}));
      case RecordType::kUpdate:
        take_update(version_ < kFirstCodedVersion ? Bytes(old_formats::convert_update(record.payload))
                                                  : record.payload);
        break;
      case RecordType::kPublisherLife:
        if (const std::optional<Mark> mark = parse<Mark>(record.payload); mark && Streams::valid(*mark)) {
          ledger_->streams.open(*mark);
        }
        break;
      case RecordType::kWitnessLives:
        lives_->admit(0, parse<WitnessLives>(record.payload).value_or(WitnessLives{}), [](std::size_t) {});
        break;
      case RecordType::kTrim:
        take_trim(parse<std::vector<Mark>>(record.payload).value_or(std::vector<Mark>{}));
        break;
      case RecordType::kImagePart:
        Writer(image_).append(record.payload);
        break;
      case RecordType::kImage:
        Writer(image_).append(record.payload);
        take_image(version_ < kFirstCodedVersion ? old_formats::convert_image(image_) : std::move(image_));
        image_ = {};
        return has_image_;
      case RecordType::kCell:
        lost_records_ = !cells_->load(record.payload) || lost_records_;
        break;
      case RecordType::kSynced:
        take_synced(parse<Synced>(record.payload).value_or(Synced{}));
        break;
      case RecordType::kSeal:
        if (const std::optional<Fence> fence = parse<Fence>(record.payload); fence && fence->witness < kWitnesses) {
          seal_ = fence;
        }
        break;
      case RecordType::kWrite:
        break;
    }
    return true;
  }

  bool take_format(const Format& format) {
    require_fit(format, context_->cluster, index_of(context_->self));
    // A log of another cluster than its checkpoint's has no part in that checkpoint's history.
    if (has_image_ && cluster_ != ClusterId{} && format.cluster != ClusterId{} && format.cluster != cluster_) {
      later_cluster_ = format.cluster;
      return false;
    }
    version_ = format.version;
    if (format.cluster != ClusterId{}) {
      cluster_ = format.cluster;
      history_ = format.history;
    }
    is_installed_ = is_checkpoint_ ? version_ > 4 && format.log == 0 : is_installed_;
    expects_log_ = expects_log_ || (is_checkpoint_ && version_ > 1 && !is_installed_);
    first_log_ = is_checkpoint_ ? format.log : first_log_;
    has_log_ = has_log_ || (!is_checkpoint_ && format.log == first_log_);
    has_gap_ = has_gap_ || (has_image_ && format.log > last_log_ + 1);
    last_log_ = std::max(last_log_, format.log);
    return true;
  }

  void take_synced(const Synced& synced) {
    expects_image_ = expects_image_ || synced.checkpointed.at(index_of(context_->self));
  }

  /// This is all that a folder from before version 8 tells of where its streams began.
  void require_start_by(std::uint64_t number) const {
    if (number < ledger_->streams.start()) {
      refuse_start(context_->cluster, index_of(context_->self), "a lower counters_start");
    }
  }

  void take_image(Bytes image) {
    for (const Mark& mark : vector_of(image).value_or(std::vector<Mark>{})) {
      require_start_by(mark.number);
    }
    has_image_ = install_image(*ledger_, image, now_);
  }

  void take_update(Bytes frame) {
    if (const std::optional<Update> update = Update::open(frame)) {
      require_start_by(update->header.id.number - 1);
      ledger_->accept(*update, now_);
    }
  }

  void take_trim(const std::vector<Mark>& marks) {
    // Damage to an earlier file may have taken away part of what allowed this trim, on which the file's later ones
    // build.
    trims_hold_ = trims_hold_ && std::ranges::all_of(marks, [&](const Mark& mark) {
                    return Streams::valid(mark) && ledger_->streams.open(mark).through >= mark.number;
                  });
    if (trims_hold_) {
      for (const Mark& mark : marks) {
        ledger_->retained.release(ledger_->streams.open(mark), mark.number);
      }
    }
  }

  Context* context_;
  Ledger* ledger_;
  KnownLives* lives_;
  CellStore* cells_;
  Time now_;
  std::size_t files_ = 0;
  bool is_checkpoint_ = false;
  bool has_more_ = false;
  bool skips_file_ = false;
  std::uint32_t version_ = 0;
  bool trims_hold_ = true;
  Buffer image_;
  ClusterId cluster_{};
  ClusterId later_cluster_{};
  History history_;
  std::optional<Fence> seal_;
  /// A restore wrote the checkpoint, and no log need follow it.
  bool is_installed_ = false;
  bool expects_image_ = false;
  bool has_image_ = false;
  bool expects_log_ = false;
  /// The number of the log that follows the checkpoint, whether that is there, and the highest number so far.
  std::uint64_t first_log_ = 0;
  bool has_log_ = false;
  std::uint64_t last_log_ = 0;
  bool has_gap_ = false;
  bool lost_records_ = false;
};

}  // namespace

void require_fit(const Format& format, const Cluster& cluster, std::size_t witness) {
  const std::string folder = cluster.witnesses.at(witness).data_dir;
  if (format.version == 0 || format.version > kDiskVersion) {
    throw Error(fmt::format("the data folder {} is not of a disk version from 1 to {}, which this release reads",
                            folder, kDiskVersion));
  }
  if (format.layout != Layout(cluster.variables, cluster.only_shard.value_or(0), cluster.shards).digest()) {
    throw Error(fmt::format(
        "the data folder {} was written with other variables, topics, prefixes or shards than the cluster has. Once a "
        "cluster has run, only `reshard` and `prefixes renumber` can change those. Put the earlier ones back, and the "
        "folder opens with all its totals",
        folder));
  }
  if (const std::string found(format.name.begin(), format.name.end()); found != cluster.name) {
    const auto told = [](const std::string& name) {
      return name.empty() ? std::string("no name") : fmt::format("name = {:?}", name);
    };
    throw Error(fmt::format(
        "the data folder {} belongs to another cluster, or to an earlier `reshard` or `renumber`: it was written with "
        "{}, and this cluster has {}. Put this witness's own folder in its place, or an empty one. If the name was "
        "edited by hand, put it back",
        folder, told(found), told(cluster.name)));
  }
  if (format.has_start() && format.counters_start != cluster.tuning.counters_start) {
    refuse_start(cluster, witness, fmt::format("counters_start = {}", format.counters_start));
  }
}

FolderContents read_folder(Context& context, Disk& disk, Ledger& ledger, KnownLives& lives, CellStore& cells,
                           Time now) {
  FolderReader reader(context, ledger, lives, cells, now);
  FolderContents found = reader.result(disk.read([&reader](Bytes file, Ending ending) { reader.read(file, ending); }));
  if (found.state != FolderState::kWhole) {
    cells.forget_votes();
  }
  return found;
}

}  // namespace tallycast
