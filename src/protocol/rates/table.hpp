// A query in the form that the meter looks up.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "protocol/fast/sum_groups.hpp"
#include "protocol/rates/timeline.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// All that the query says about one subject.
struct Profile {
  RateLimit limit;
  Scale scale;
  /// A position in Table::windows.
  std::uint32_t window = 0;
  /// A position in RateQuery::each, or for a sum in RateQuery::sums.
  std::optional<std::uint32_t> group;
  /// The key stays marked, so that none of its entries goes unseen.
  bool pinned = false;
};

class Table {
 public:
  /// Throws Error for a bad query.
  explicit Table(const RateQuery& query);

  [[nodiscard]] const Profile& general() const { return profiles_.front(); }
  [[nodiscard]] const Profile& profile(Key key) const {
    return profiles_[raw(key) < profile_of_.size() ? profile_of_[raw(key)] : 0];
  }
  /// Null for a sum that the query does not have.
  [[nodiscard]] const Profile* find(Subject subject) const;
  [[nodiscard]] const std::map<Subject, Profile>& sums() const { return sums_; }
  [[nodiscard]] const SumGroups& members() const { return members_; }
  /// The different windows, the general one first.
  [[nodiscard]] const std::vector<Duration>& windows() const { return windows_; }
  [[nodiscard]] const std::vector<Key>& pinned_keys() const { return pinned_keys_; }
  /// For the sampler: fine enough for the lowest limit on a key that is not pinned.
  [[nodiscard]] Counts step() const { return step_; }
  [[nodiscard]] unsigned min_samples() const { return min_samples_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

 private:
  Profile make_profile(const RateLimit& limit, std::optional<std::uint32_t> group);
  std::uint32_t& slot(Key key);
  void add_each(const RateGroup& group, std::uint32_t position);

  std::vector<Profile> profiles_;
  std::vector<std::uint32_t> profile_of_;
  std::map<Subject, Profile> sums_;
  SumGroups members_;
  std::vector<Duration> windows_;
  std::vector<Key> pinned_keys_;
  Counts step_;
  unsigned min_samples_;
  std::uint64_t digest_;
};

/// The largest step that is no more than `bytes` and `packets`.
Counts step_within(double bytes, double packets);

}  // namespace tallycast::rates
