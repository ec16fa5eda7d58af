// The client of a replica that takes sums, in one shard. It reads through the witnesses, and checks every answer.
#pragma once

#include "protocol/exact/replica/sums_taker.hpp"
#include "sim/world/audit.hpp"
#include "sim/world/world.hpp"

namespace tallycast::sim {

/// A fresh answer has all that was stamped this long ago, where nothing is lost or down.
inline constexpr Duration kStampedBoundWithSums = 100ms;

/// Every method throws Violation.
class SumsClient {
 public:
  /// All four must outlive it.
  /// `wake` has the taker polled, which a read needs only once it is overdue.
  SumsClient(World& world, const Context& context, const LocalClock& clock, SumsTaker& taker,
             std::function<void()> wake);

  /// An audit of the replica's own totals, which is valid while this lives.
  [[nodiscard]] std::unique_ptr<Audit> audit_own() const;
  void on_rollup();

  /// Starts a read of these keys. Only once the replica has caught up. `given` is not called if it is refused.
  void read(std::uint32_t variable, const std::vector<Key>& keys, const std::function<void(const Answer&)>& given = {});
  [[nodiscard]] std::optional<std::vector<Counts>> read_local(std::uint32_t variable, const std::vector<Key>& keys) {
    return taker_->show_own(variable, keys);
  }
  void read_without_waiting(std::uint32_t variable, const std::vector<Key>& keys);
  /// One or the other, of keys drawn from those that the replica takes.
  void read_at_random();

  /// Of the last answer that it waited for, unless that was long ago.
  [[nodiscard]] Freshness freshness() const;
  [[nodiscard]] Freshness own_freshness() const { return taker_->freshness(local_now()); }
  /// How long the last read of some keys took.
  [[nodiscard]] Duration last_wait() const { return last_wait_; }
  /// The totals in the last answer.
  [[nodiscard]] const std::vector<Counts>& totals() const { return totals_; }

 private:
  [[nodiscard]] bool takes(std::uint32_t variable, Key key) const;
  [[nodiscard]] Time local_now() const { return clock_->local(world_->now()); }
  Freshness check(std::uint32_t variable, const std::vector<Key>& keys, const std::optional<Answer>& answer);

  World* world_;
  const Context* context_;
  const LocalClock* clock_;
  SumsTaker* taker_;
  std::function<void()> wake_;
  Time started_;
  Dice dice_;
  SavedVector own_;
  /// The vector of the last answer that had totals.
  SavedVector shown_;
  Audit answers_;
  std::vector<Counts> totals_;
  Freshness freshness_;
  Time answered_ = kLongAgo;
  Duration last_wait_{};
};

}  // namespace tallycast::sim
