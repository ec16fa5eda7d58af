#include "sim/world/disk.hpp"

namespace tallycast::sim {

std::size_t Medium::log_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [number, segment] : segments) {
    bytes += segment.size();
  }
  return bytes;
}

void Medium::corrupt(Dice& dice) {
  std::vector<Buffer*> files{&checkpoint};
  for (auto& [number, segment] : segments) {
    files.push_back(&segment);
  }
  std::erase_if(files, [](const Buffer* file) { return file->empty(); });
  if (files.empty()) {
    return;
  }
  Buffer& file = *files[dice.below(files.size())];
  const std::size_t at = dice.below(file.size());
  if (dice.chance(0.5)) {
    file[at] ^= 1U << dice.below(8);
  } else {
    file.resize(dice.pick({at, std::size_t{0}}));
  }
}

SimulatedDisk::SimulatedDisk(Medium& medium, Scheduler& scheduler, Dice& dice, const Plan& plan,
                             std::function<void()> wake)
    : medium_(&medium), scheduler_(&scheduler), dice_(&dice), plan_(&plan), wake_(std::move(wake)) {}

bool SimulatedDisk::read(const std::function<void(Bytes file)>& take) {
  take(medium_->checkpoint);
  for (const auto& [number, segment] : medium_->segments) {
    take(segment);
    segment_ = number + 1;
  }
  return true;
}

void SimulatedDisk::when_written(Duration takes, std::function<void()> finish) {
  scheduler_->after(takes, [this, finish = std::move(finish)] {
    if (crashed_) {
      return;
    }
    if (scheduler_->now() < stalled_until) {
      when_written(1ms, finish);
      return;
    }
    if (full) {
      failed_ = true;
    } else {
      finish();
      // What is written to a deleted file is gone too.
      if (lost_files_) {
        *medium_ = {};
      }
    }
    wake_();
  });
}

Duration SimulatedDisk::time_to_write(std::size_t bytes, Duration least_sync, Duration most_sync) {
  const Duration sync = dice_->between(least_sync, most_sync);
  if (!plan_->capacity) {
    return sync;
  }
  // The log and a checkpoint share the device.
  const double share = checkpointing_ ? 0.5 : 1;
  return sync + bench::from_seconds(static_cast<double>(bytes) / (share * plan_->capacity->disk_bytes_per_s));
}

void SimulatedDisk::append(Buffer& records) {
  if (std::exchange(syncing_, true)) {
    throw Violation("P6", "a witness appends during a sync");
  }
  records_ = std::exchange(records, {});
  when_written(time_to_write(records_.size(), plan_->longest_sync / 8, plan_->longest_sync), [this] {
    Writer(medium_->segments[segment_]).append(records_);
    syncing_ = false;
  });
}

void SimulatedDisk::next_segment() {
  if (syncing_ || checkpointing_) {
    throw Violation("P6", "a witness starts a segment during a write");
  }
  ++segment_;
  lost_files_ = false;
}

void SimulatedDisk::checkpoint(Buffer file) {
  checkpointing_ = true;
  new_checkpoint_ = std::move(file);
  const Duration takes = time_to_write(new_checkpoint_.size(), plan_->longest_sync, 4 * plan_->longest_sync);
  when_written(takes, [this] {
    medium_->checkpoint = std::move(new_checkpoint_);
    medium_->is_new = false;
    medium_->segments.erase(medium_->segments.begin(), medium_->segments.lower_bound(segment_));
    checkpointing_ = false;
  });
}

void SimulatedDisk::tear() {
  const std::size_t cut = dice_->below(records_.size() + 1);
  if (dice_->chance(0.3)) {
    // The device wrote the later blocks first.
    std::fill_n(records_.begin(), cut, 0);
  } else if (dice_->chance(0.7)) {
    records_.resize(cut);
  }
  Writer(medium_->segments[segment_]).append(records_);
}

void SimulatedDisk::empty() {
  *medium_ = {};
  lost_files_ = true;
  wake_();
}

void SimulatedDisk::crash() {
  crashed_ = true;
  if (syncing_ && dice_->chance(0.5)) {
    tear();
  }
  // The rename came before the crash, and the deletion of old segments did not.
  if (checkpointing_ && !failed_ && dice_->chance(0.3)) {
    medium_->checkpoint = std::move(new_checkpoint_);
  }
}

}  // namespace tallycast::sim
