// What a replica remembers of one shard's history, from one run to the next.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/base/timers.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// Everything in a mark was once on the witnesses' disks, and stays there. So a mark of any age is safe to show, and
/// storing it need hold nothing up.
class MarkKeeper {
 public:
  /// Must not block.
  using Store = std::function<void(const ReplicaMark&)>;

  /// Before the machine runs. A replica with no folder never calls it.
  void resume(const ReplicaMark& kept, Store store) {
    mark_ = kept;
    is_in_doubt_ = kept.history != ClusterId{};
    store_ = std::move(store);
  }

  [[nodiscard]] const ReplicaMark& mark() const { return mark_; }
  /// The mark is an earlier run's, and the witnesses have yet to show that they cover it.
  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }

  /// Two witnesses have taken a new life, which they do only if they cover the mark or have voided it.
  void on_registered(const History& history) {
    if (mark_.history != history.id) {
      mark_ = {.history = history.id, .generation = history.generation};
    }
    is_in_doubt_ = false;
  }

  /// After on_registered(). `saved` is the last update of the present life that is saved, and that life of the witness
  /// has said that its disk has them up to `on_disk`. Both must be updates, and not the start of a life.
  void on_disk(std::size_t witness, Life life, std::uint64_t on_disk, const Mark& saved, Time now) {
    Mark& acknowledged = mark_.acknowledged[witness];
    const bool is_news = life != mark_.lives[witness] || acknowledged.life != saved.life;
    mark_.lives[witness] = life;
    mark_.saved = acknowledged = saved;
    acknowledged.number = std::min(on_disk, saved.number);
    if (is_news || now >= store_due_) {
      store();
      store_due_ = now + kStoreInterval;
    }
  }

  /// For each answer of the register, with the votes of the two witnesses that gave it.
  void on_votes(ClusterId history, Votes votes) {
    std::ranges::transform(votes, mark_.votes, votes.begin(), std::ranges::max);
    if (history == mark_.history && !is_in_doubt_ && std::exchange(mark_.votes, votes) != votes) {
      store();
    }
  }

  void store() const {
    if (store_ && !is_in_doubt_ && mark_.history != ClusterId{}) {
      store_(mark_);
    }
  }

 private:
  static constexpr Duration kStoreInterval = std::chrono::seconds(1);

  ReplicaMark mark_;
  bool is_in_doubt_ = false;
  Store store_;
  Time store_due_ = kLongAgo;
};

}  // namespace tallycast
