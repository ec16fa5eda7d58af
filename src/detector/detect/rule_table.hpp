// Rules in the form that the detector looks up.
#pragma once

#include <cstdint>
#include <vector>

#include "detector/detect/rules.hpp"
#include "detector/detect/timeline.hpp"

namespace tallycast::detect {

/// All that the rules say about one key.
struct Profile {
  const Rule* rule = nullptr;
  Scale scale;
  /// Positions in Rules::sums.
  std::vector<std::uint32_t> sums;
  /// The key stays marked, so that none of its entries goes unseen.
  bool pinned = false;
};

class RuleTable {
 public:
  /// Throws Error for a bad rule.
  RuleTable(Rules rules, Duration window);
  RuleTable(const RuleTable&) = delete;
  RuleTable& operator=(const RuleTable&) = delete;
  RuleTable(RuleTable&&) = delete;
  RuleTable& operator=(RuleTable&&) = delete;
  ~RuleTable() = default;

  [[nodiscard]] const Rules& rules() const { return rules_; }
  [[nodiscard]] const Profile& profile(Key key) const {
    return profiles_[raw(key) < profile_of_.size() ? profile_of_[raw(key)] : 0];
  }
  [[nodiscard]] const std::vector<Key>& pinned_keys() const { return pinned_keys_; }
  /// For Watch::set_step: fine enough for the lowest limit on a key that is not pinned.
  [[nodiscard]] Counts step() const { return step_; }

 private:
  std::uint32_t& slot(Key key);
  void add_each(const GroupRule& group, Duration window);
  void add_sum(std::uint32_t position);

  Rules rules_;
  std::vector<Profile> profiles_;
  std::vector<std::uint32_t> profile_of_;
  std::vector<Key> pinned_keys_;
  Counts step_;
};

/// The largest step that Watch::set_step keeps as it is, and that is no more than `bytes` and `packets`.
Counts step_within(double bytes, double packets);

}  // namespace tallycast::detect
