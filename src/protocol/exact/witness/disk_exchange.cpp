#include "protocol/exact/witness/disk_exchange.hpp"

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Two clocks may run apart by one part in this many.
constexpr int kDriftDivisor = 1000;

}  // namespace

std::uint64_t DiskExchange::Reading::reached_us(Time now) const {
  return shown_us + static_cast<std::uint64_t>((now - at - ((now - at) / kDriftDivisor)) / 1us);
}

void DiskExchange::receive(std::size_t witness, const DiskVector& vector, Time now) {
  const Progress& receipt = vector.progress;
  Reading& clock = clocks_.at(witness);
  if (clock.life != receipt.lives[witness] || vector.sent_us > clock.reached_us(now)) {
    clock = {receipt.lives[witness], vector.sent_us, now};
  }
  const std::size_t self = index_of(context_->self);
  const bool is_dated = receipt.tau_us != 0 && receipt.lives[self] == lives_->all()[self];
  const Time after = began_ + std::chrono::microseconds(receipt.tau_us);
  // Digests pass its word on, and must not do so for a life that it knows to be superseded.
  if (vector.newest != streams_->newest_digest() ||
      !proof_->on_receipt(witness, receipt, is_dated ? std::optional(after) : std::nullopt, now)) {
    ++context_->metrics.receipts_unreadable;
  }
}

Time DiskExchange::poll(bool has_synced, bool is_crowded, Time now) {
  if (now < due_ && !has_synced) {
    return due_;
  }
  DiskVector vector{static_cast<std::uint64_t>((now - began_) / 1us), {.lives = lives_->all()}};
  vector.newest = streams_->newest_digest();
  vector.is_crowded = is_crowded;
  streams_->describe(vector.progress, low_bits_, max_body(context_->cluster.tuning));
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    const Reading& clock = clocks_[witness];
    if (witness == index_of(context_->self)) {
      // Its own disk counts only once the others have been told, so that they know all that it knows if it dies.
      proof_->on_receipt(witness, vector.progress, now, now);
    } else {
      vector.progress.tau_us = clock.life != Life{} && clock.life == lives_->all()[witness] ? clock.reached_us(now) : 0;
      context_->send(node_id(Role::kWitness, witness), vector);
    }
  }
  // With no aggregators no witness serves sums, and so none needs a proof.
  return due_ = now + (context_->cluster.aggregators.empty() ? timers::kUnreadProgress : sums::kDiskPoll);
}

}  // namespace tallycast
