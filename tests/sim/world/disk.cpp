#include "sim/world/disk.hpp"

#include "protocol/wire/records.hpp"
#include "unit/state/log_records.hpp"

namespace tallycast::sim {

std::size_t Medium::log_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [number, segment] : written) {
    bytes += segment.records;
  }
  return bytes;
}

void Medium::corrupt(Dice& dice) {
  // Damage to an earlier log's tail would be no fault.
  std::vector<std::pair<Buffer*, std::size_t>> files{{&checkpoint, checkpoint.size()}};
  for (auto& [number, segment] : segments) {
    files.emplace_back(&segment, std::min(segment.size(), written.contains(number) ? written[number].end : SIZE_MAX));
  }
  std::erase_if(files, [](const auto& file) { return file.second == 0; });
  if (files.empty()) {
    return;
  }
  const auto [file, used] = files[dice.below(files.size())];
  const std::size_t at = dice.below(used);
  if (dice.chance(0.5)) {
    (*file)[at] ^= 1U << dice.below(8);
  } else {
    file->resize(dice.pick({at, std::size_t{0}}));
  }
}

SimulatedDisk::SimulatedDisk(Medium& medium, Scheduler& scheduler, Dice& dice, const Plan& plan,
                             std::function<void()> wake)
    : medium_(&medium), scheduler_(&scheduler), dice_(&dice), plan_(&plan), wake_(std::move(wake)) {}

bool SimulatedDisk::read(const std::function<void(Bytes file, Ending ending)>& take) {
  take(medium_->checkpoint, Ending::kClean);
  for (const auto& [number, segment] : medium_->segments) {
    read_log(source_of(segment), number, take);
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

void SimulatedDisk::append(LogWrite write) {
  if (std::exchange(syncing_, true)) {
    throw Violation("P6", "a witness appends during a sync");
  }
  const std::size_t bytes = size_of(write);
  if (bytes == 0) {
    // Only a sick disk takes any time over a trial.
    blocks_.clear();
    syncing_ = full || scheduler_->now() < stalled_until;
    if (syncing_) {
      when_written(plan_->longest_sync, [this] { syncing_ = false; });
    }
    return;
  }
  blocks_.resize(framed_size(bytes, kBlock));
  // So little that many writes come in pieces.
  std::array<std::uint8_t, 32 * kBlock> room{};
  frame_write(write, {segment_, end_}, kBlock, room, [this](Bytes blocks, std::uint64_t offset) {
    std::ranges::copy(blocks, std::span(blocks_).subspan(offset - end_).begin());
  });
  end_ += blocks_.size();
  segment_bytes_ += bytes;
  when_written(time_to_write(bytes, plan_->longest_sync / 8, plan_->longest_sync), [this] {
    std::ranges::copy(blocks_, &file_for_write()[end_ - blocks_.size()]);
    syncing_ = false;
  });
}

Buffer& SimulatedDisk::file_for_write() {
  const auto [found, is_new] = medium_->segments.try_emplace(segment_);
  Buffer& file = found->second;
  if (is_new) {
    file.swap(spare_);
  }
  file.resize(std::max(file.size(), end_));
  medium_->written[segment_] = {segment_bytes_, end_};
  return file;
}

void SimulatedDisk::next_segment() {
  if (syncing_ || checkpointing_) {
    throw Violation("P6", "a witness starts a segment during a write");
  }
  ++segment_;
  segment_bytes_ = end_ = 0;
  lost_files_ = false;
}

void SimulatedDisk::checkpoint(Buffer records, std::shared_ptr<const Buffer> image) {
  checkpointing_ = true;
  new_checkpoint_ = std::move(records);
  append_image(new_checkpoint_, *image);
  const Duration takes = time_to_write(new_checkpoint_.size(), plan_->longest_sync, 4 * plan_->longest_sync);
  when_written(takes, [this] {
    medium_->checkpoint = std::move(new_checkpoint_);
    medium_->is_new = false;
    const auto kept = medium_->segments.lower_bound(segment_);
    if (kept != medium_->segments.begin()) {
      spare_ = std::move(std::prev(kept)->second);
    }
    medium_->segments.erase(medium_->segments.begin(), kept);
    medium_->written.erase(medium_->written.begin(), medium_->written.lower_bound(segment_));
    checkpointing_ = false;
  });
}

SimulatedDisk::Tear SimulatedDisk::draw_tear() {
  const std::size_t cut = dice_->below((blocks_.size() / kBlock) + 1);
  if (dice_->chance(0.3)) {
    // The device wrote the blocks in any order.
    return [dice = Dice(cut + end_)](std::size_t, std::size_t) mutable {
      return dice.pick({Block::kOld, Block::kNew, Block::kNew, Block::kZeroed, Block::kGarbled});
    };
  }
  return [cut, ends = !dice_->chance(0.7)](std::size_t nth, std::size_t) {
    return ends || nth < cut ? Block::kNew : Block::kOld;
  };
}

void SimulatedDisk::crash(const Tear& tear) {
  crashed_ = true;
  if (!std::exchange(syncing_, false) || blocks_.empty()) {
    return;
  }
  Buffer& file = file_for_write();
  const std::size_t start = end_ - blocks_.size();
  const std::size_t first = start / kBlock;
  const std::size_t count = ((end_ + kBlock - 1) / kBlock) - first;
  for (std::size_t nth = 0; nth < count; ++nth) {
    const Block block = tear(nth, count);
    for (std::size_t at = (first + nth) * kBlock; at < std::min((first + nth + 1) * kBlock, file.size()); ++at) {
      if (block == Block::kZeroed || block == Block::kGarbled) {
        file[at] = block == Block::kZeroed ? 0 : 0xA5;
      } else if (block == Block::kNew && at >= start && at < end_) {
        file[at] = blocks_[at - start];
      }
    }
  }
}

void SimulatedDisk::empty() {
  *medium_ = {};
  lost_files_ = true;
  wake_();
}

void SimulatedDisk::crash() {
  crashed_ = true;
  if (syncing_ && dice_->chance(0.5)) {
    crash(draw_tear());
  }
  // The rename came before the crash, and the deletion of old segments did not.
  if (checkpointing_ && !failed_ && dice_->chance(0.3)) {
    medium_->checkpoint = std::move(new_checkpoint_);
  }
}

}  // namespace tallycast::sim
