// A witness's second thread, which may lag or stall while the first runs on.
#pragma once

#include "protocol/exact/serving/sums_machine.hpp"
#include "sim/world/process.hpp"

namespace tallycast::sim {

/// Scheduled events point at it, so it stays in place after it is killed.
class SumsThread final : public FeedSink, private Network {
 public:
  /// The process must outlive it.
  SumsThread(World& world, const Process& process, const LocalClock& clock);

  void take(Feed feed) override;
  [[nodiscard]] std::size_t backlog() const override;
  [[nodiscard]] bool is_cutting() const override { return machine_->is_cutting(); }
  std::optional<Feed::Image> take_image() override { return machine_->take_image(); }

  /// With `clogged`, the first thread is told meanwhile that the backlog is too large to add to.
  void stall_until(Time end, bool clogged);
  /// Call when its process stops being paused.
  void resume() { wake(world_->now()); }
  void kill();
  /// Valid until it is killed.
  [[nodiscard]] std::unique_ptr<Audit> make_audit() const;
  void prepare_to_read_all();
  [[nodiscard]] const Metrics& metrics() const { return context_.metrics; }

 private:
  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override;
  void wake(Time when);
  void turn();

  World* world_;
  const Process* process_;
  const LocalClock* clock_;
  Context context_;
  std::optional<SumsMachine> machine_;
  std::vector<Feed> feeds_;
  /// The most that it takes to wake.
  Duration lag_;
  Time busy_until_;
  Time stalled_until_;
  bool clogged_ = false;
  Time turn_due_ = kNever;
  unsigned spins_ = 0;
  /// The version of the totals that was last checked to be saved.
  std::uint64_t checked_ = 0;
};

}  // namespace tallycast::sim
