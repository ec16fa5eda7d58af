// Matching calls of Variable::publish with the acknowledgments of the updates that carried their counts.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "runtime/os/fork.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {

/// One call, which has a part in each shard of its keys.
class PublishCall {
 public:
  explicit PublishCall(std::size_t parts, bool in_rates = false) : parts_left_(parts), in_rates_(in_rates) {}

  std::future<PublishResult> result() { return promise_.get_future(); }
  /// The call is saved if every part is, and refused if every part is. Otherwise its outcome is unknown.
  void end_part(Outcome outcome, std::span<const Ack> acks = {});

 private:
  std::size_t parts_left_;
  bool in_rates_;
  std::optional<Outcome> outcome_;
  std::vector<Ack> acks_;
  std::promise<PublishResult> promise_;
  /// Only the parent will learn the outcome.
  OnFork on_fork_{[this] { promise_.set_value({Outcome::kUnknown}); }};
};

/// For one shard.
class Waiters {
 public:
  /// `number` is that of the call, as PublishedUpdate has it.
  void add(std::uint32_t variable, std::span<const Entry> entries, std::uint64_t number,
           std::shared_ptr<PublishCall> call);
  void on_published(const PublishedUpdate& update);
  /// Call once all of a tick's updates are published.
  void end_turn();
  void on_saved(const Ack& ack);
  /// No acknowledgment will come for what has been published, or with `all`, for anything.
  void abandon(bool all);
  [[nodiscard]] bool empty() const { return unpublished_.empty() && awaited_.empty(); }

 private:
  struct Waiter {
    std::uint32_t variable = 0;
    std::uint64_t number = 0;
    /// Sorted.
    std::vector<Key> keys;
    /// The number of the last update that has some of its counts.
    std::optional<std::uint64_t> last_update;
    std::vector<Ack> acks;
    std::shared_ptr<PublishCall> call;
  };

  /// The life whose numbers they await.
  Life life_{};
  /// By number.
  std::vector<std::shared_ptr<Waiter>> unpublished_;
  /// Each update's number with each call that awaits it, rising. An acknowledgment touches only its own.
  std::deque<std::pair<std::uint64_t, std::shared_ptr<Waiter>>> awaited_;
};

}  // namespace tallycast
