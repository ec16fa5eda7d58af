// Those who follow a replica's work: its observers, and the callers that wait on publish.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "protocol/base/handoff.hpp"
#include "runtime/os/waiters.hpp"

namespace tallycast {

/// The Observer of the first thread's machine. Unless it says otherwise, each method needs that thread's lock.
class Audience : public Observer {
 public:
  /// The Observer of a ShardedReplica on the fast thread. It calls prompt observers itself, at once or as soon as the
  /// first thread is calling none. It leaves all else to that thread. Calls keep their order.
  class Relay final : public Observer {
   public:
    explicit Relay(Audience& audience) : audience_(&audience) {}

    void on_published(const PublishedUpdate& update) override;
    void on_saved(const Ack& ack, Time now) override;
    void on_turn(Time now) override;

   private:
    /// Returns false if it has not called them.
    bool try_to_tell(const auto& call);
    void leave(std::function<void()> event);

    Audience* audience_;
    bool has_left_events_ = false;
  };

  /// `wake` has the first thread call take_events. Unless it `is_relayed`, no Relay may be used.
  Audience(std::size_t shards, bool is_relayed, std::function<void()> wake)
      : is_relayed_(is_relayed), waiters_(shards), wake_(std::move(wake)) {}

  void add(Observer& observer);
  [[nodiscard]] bool are_prompt() const { return are_prompt_; }
  /// Call the first before a call is given to the machine, and the last when its shares, if any, have been added.
  void expect_call() { is_awaited_ = true; }
  [[nodiscard]] Waiters& waiters(std::uint8_t shard) { return waiters_[shard]; }
  void recount_calls();
  /// For a replica that will publish no more: ends every call.
  void abandon_calls();
  /// The same for one that has run out of memory, and so may have published without telling.
  void doubt_calls() { std::ranges::for_each(waiters_, &Waiters::doubt_all); }
  /// Makes the calls that the Relay has left.
  void take_events();
  /// Runs `work` while the fast thread calls no observer.
  void alone(const auto& work) {
    // The fast thread has it only for one call of the prompt observers.
    while (is_calling_.test_and_set(std::memory_order_acquire)) {
      std::this_thread::yield();
    }
    const absl::Cleanup end = [this] { is_calling_.clear(std::memory_order_release); };
    work();
  }

  /// These two are for any thread.
  [[nodiscard]] bool is_awaited() const { return is_awaited_.load(std::memory_order_relaxed); }
  /// So many calls are waiting that nothing more should be published.
  [[nodiscard]] bool is_behind() const { return calls_.size() + events_.size() > kMostEvents; }

  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  void on_applied(const AppliedUpdate& update, Time now) override { tell(&Observer::on_applied, update, now); }
  void on_snapshot(Time now) override { tell(&Observer::on_snapshot, now); }
  void on_rollup(const AppliedRollup& rollup, Time now) override { tell(&Observer::on_rollup, rollup, now); }
  /// Only inside alone().
  void on_rates(const RateReport& report, Time now) override { call(&Observer::on_rates, report, now); }
  void on_turn(Time now) override { tell(&Observer::on_turn, now); }

 protected:
  void tell(auto method, const auto&... arguments) {
    if (!is_relayed_) {
      call(method, arguments...);
    } else if (!observers_.empty()) {
      alone([&] { call(method, arguments...); });
    }
  }
  /// Once all of a tick's updates are published.
  void end_publishing();

 private:
  static constexpr std::size_t kMostEvents = 2048;

  /// Only inside alone().
  void call(auto method, const auto&... arguments) {
    std::ranges::for_each(observers_, [&](Observer* observer) { (observer->*method)(arguments...); });
  }
  void make_calls();

  std::atomic_flag is_calling_;
  std::atomic<bool> is_awaited_{false};
  bool is_relayed_;
  bool are_prompt_ = true;
  std::vector<Observer*> observers_;
  /// What the Relay has left for the observers, which whoever has `is_calling_` may run, and for the waiters.
  Handoff calls_;
  Handoff events_;
  /// By shard.
  std::deque<Waiters> waiters_;
  std::function<void()> wake_;
};

}  // namespace tallycast
