// Compares one node's totals in one shard with that shard's history.
#pragma once

#include <memory>

#include "sim/world/holdings.hpp"
#include "sim/world/world.hpp"

namespace tallycast::sim {

/// The node's vector says which updates it claims. The audit adds those up from the history, and compares the sums.
/// Every method throws Violation.
class Audit {
 public:
  Audit(History& history, const Context& context, std::unique_ptr<Holdings> holdings);

  /// P1 and P2, for the keys that have changed since the last call.
  void check_recent();
  /// The same for every key.
  void check_all();
  /// P2, for an update that the node's observer has been told of.
  void on_applied(const AppliedUpdate& update);

  /// Every update of the node's topics that was saved, or first stamped, before that time is applied.
  void require_saved(Time before, std::string_view promise) { require(history_->saved, saved_, before, promise); }
  void require_stamped(Time before, std::string_view promise) { require(history_->stamped, stamped_, before, promise); }
  /// P4, for an answer that is given now. A fresh one owes what was stamped `stamped_bound` ago, in a flawless run.
  void require_age(const World& world, const LocalClock& clock, const Freshness& freshness, Duration stamped_bound);
  [[nodiscard]] bool has(const UpdateId& id) const { return applied(id) >= history_->count_of(id.number); }
  /// Whether it has every update with entries that was saved before that time.
  [[nodiscard]] bool has_all_saved(Time before = kNever);

  /// The vector, with what each stream lacks.
  [[nodiscard]] std::string describe() const;
  /// Whether the two have equal totals for every key that this one subscribes to.
  [[nodiscard]] bool agrees_with(const Audit& full) const;
  /// As of the last check.
  [[nodiscard]] Counts expected(std::uint32_t variable, Key key) const {
    return variable < expected_.size() && raw(key) < expected_[variable].size() ? expected_[variable][raw(key)]
                                                                                : Counts{};
  }
  [[nodiscard]] bool subscribed(std::uint32_t variable, Key key) const { return holdings_->shows(variable, key); }

 private:
  [[nodiscard]] std::string name() const { return context_->name_of_node(context_->self); }
  [[nodiscard]] std::size_t applied(const UpdateId& life) const;
  [[nodiscard]] bool has(const History::Event& event) const;
  void require(const std::vector<History::Event>& events, std::size_t& next, Time before, std::string_view promise);
  /// P4: a fresh answer names those who are silent, and lacks the counts of few.
  void require_publishers(const Freshness& freshness, Time now) const;
  void check_order(const UpdateId& id);
  void compare(std::uint32_t variable, Key key) const;
  [[nodiscard]] bool every_key(const std::function<bool(std::uint32_t variable, Key key)>& holds) const;

  History* history_;
  const Context* context_;
  std::unique_ptr<Holdings> holdings_;
  /// By variable and key.
  std::vector<std::vector<Counts>> expected_;
  /// How many updates of each life are in `expected_`.
  absl::flat_hash_map<std::pair<std::uint16_t, Life>, std::size_t> counted_;
  /// The latest number reported for each life.
  absl::flat_hash_map<std::pair<std::uint16_t, Life>, std::uint64_t> reported_;
  /// The first events that are still to be checked.
  std::size_t saved_ = 0;
  std::size_t stamped_ = 0;
  std::size_t awaited_ = 0;
};

}  // namespace tallycast::sim
