// Matching calls of Variable::publish with the acknowledgments of the updates that carried their counts.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tallycast/replica.hpp"

namespace tallycast {

/// One call, which has a part in each shard of its keys.
class PublishCall {
 public:
  explicit PublishCall(std::size_t parts) : parts_left_(parts) {}

  std::future<PublishResult> result() { return promise_.get_future(); }
  /// The call is saved if every part is, and refused if every part is. Otherwise its outcome is unknown.
  void end_part(Outcome outcome, std::span<const Ack> acks = {});

 private:
  std::size_t parts_left_;
  std::optional<Outcome> outcome_;
  std::vector<Ack> acks_;
  std::promise<PublishResult> promise_;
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
  [[nodiscard]] bool empty() const { return unpublished_.empty() && published_.empty(); }

 private:
  struct Waiter {
    std::uint32_t variable = 0;
    std::uint64_t number = 0;
    /// Sorted.
    std::vector<Key> keys;
    /// The updates that it awaits, rising.
    std::vector<std::uint64_t> numbers;
    std::vector<Ack> acks;
    std::shared_ptr<PublishCall> call;
  };

  /// The life whose numbers they await.
  Life life_{};
  /// By number.
  std::vector<Waiter> unpublished_;
  /// In the order of their ticks.
  std::deque<Waiter> published_;
};

}  // namespace tallycast
