// Matching calls of Variable::publish with the acknowledgments of the updates that carried their counts.
#pragma once

#include <absl/functional/function_ref.h>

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

/// For one shard.
class Waiters {
 public:
  struct Taken {
    /// That of the call, as PublishedUpdate has it.
    std::uint64_t number = 0;
    bool in_rates = false;
  };

  /// Takes all the memory for a call before it calls `commit`, so nothing throws once that has returned. If the call is
  /// taken, it takes the promise too, and returns true.
  [[nodiscard]] bool add(std::uint32_t variable, std::span<const Entry> entries, std::promise<PublishResult>& promise,
                         absl::FunctionRef<std::optional<Taken>()> commit);
  void on_published(const PublishedUpdate& update);
  /// Call once all of a tick's updates are published.
  void end_turn();
  void on_saved(const Ack& ack);
  /// No acknowledgment will come for what has been published, or with `all`, for anything.
  void abandon(bool all);
  /// The same for a replica that cannot tell what it has published. It takes no memory.
  void doubt_all();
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
    bool in_rates = false;
    std::promise<PublishResult> promise;
    /// Only the parent will learn the outcome.
    OnFork on_fork{[this] { promise.set_value({Outcome::kUnknown}); }};

    void end(Outcome outcome);
  };

  void end_unpublished(Outcome outcome);

  /// The life whose numbers they await.
  Life life_{};
  /// By number.
  std::vector<std::shared_ptr<Waiter>> unpublished_;
  /// Each update's number with each call that awaits it, rising. An acknowledgment touches only its own.
  std::deque<std::pair<std::uint64_t, std::shared_ptr<Waiter>>> awaited_;
};

}  // namespace tallycast
