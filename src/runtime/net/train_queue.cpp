#include "runtime/net/train_queue.hpp"

#include <cstring>

namespace tallycast {
namespace {

constexpr std::size_t kAlignment = 64;
constexpr std::size_t kFillingPart = 4;

}  // namespace

void TrainQueue::touch() {
  memory_.emplace(kUsualBytes, Touch::kNow).grow(kBytes, Touch::kLater);
  bytes_ = memory_->all();
}

std::span<std::uint8_t> TrainQueue::room() {
  const std::size_t taken = taken_.load(std::memory_order_acquire);
  const std::size_t waiting = given_.load(std::memory_order_relaxed) - taken;
  const std::size_t oldest = waiting == 0 ? kBytes : items_[taken % kTrains].begin;
  // It starts afresh whenever it can, so that only the memory of the longest backlog is ever touched.
  if (waiting == 0 || (oldest < end_ && end_ + Inbox::kLargestTrain > kBytes)) {
    end_ = 0;
  }
  const bool is_full = waiting == kTrains || (oldest >= end_ && end_ + Inbox::kLargestTrain > oldest);
  return bytes_.subspan(end_, is_full ? 0 : Inbox::kLargestTrain);
}

bool TrainQueue::push(const Delivery& delivery, Time now) {
  if (delivery.bytes.data() != bytes_.subspan(end_).data()) {
    const std::span<std::uint8_t> place = room();
    if (place.size() < delivery.bytes.size()) {
      return false;
    }
    std::memcpy(place.data(), delivery.bytes.data(), delivery.bytes.size());
  }
  const std::size_t given = given_.load(std::memory_order_relaxed);
  items_[given % kTrains] = {now - delivery.waited, static_cast<std::uint32_t>(end_),
                             static_cast<std::uint32_t>(delivery.bytes.size()),
                             static_cast<std::uint32_t>(delivery.segment), delivery.from.value_or(NodeId{})};
  end_ += (delivery.bytes.size() + kAlignment - 1) / kAlignment * kAlignment;
  given_.store(given + 1, std::memory_order_release);
  return true;
}

bool TrainQueue::is_filling() const { return size() > kTrains / kFillingPart || end_ > kUsualBytes / kFillingPart; }

}  // namespace tallycast
