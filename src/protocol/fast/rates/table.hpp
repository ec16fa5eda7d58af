// A query in the form that the meter looks up.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "protocol/fast/rates/amount.hpp"
#include "protocol/fast/signal/key_names.hpp"
#include "protocol/fast/signal/sum_groups.hpp"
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
  /// Only for a sum: it, and a digest of its keys.
  Subject subject{};
  std::uint32_t members = 0;
};

class Table {
 public:
  /// Throws Error for a bad query. Each key in RateQuery::each stands for a block of 2^`block_bits`.
  explicit Table(const RateQuery& query, unsigned block_bits = 0);

  [[nodiscard]] const Profile& general() const { return profiles_.front(); }
  [[nodiscard]] const Profile& profile(Key key) const {
    const std::uint32_t block = raw(key) >> block_bits_;
    return profiles_[block < profile_of_.size() ? profile_of_[block] : 0];
  }
  void prefetch(Key key) const {
    __builtin_prefetch(profile_of_.data() + std::min<std::size_t>(raw(key), profile_of_.size()));
  }
  /// Null for a sum that the query does not have.
  [[nodiscard]] const Profile* find(Subject subject) const;
  /// Whether all that counted for the subject under the `old` table still counts for it.
  [[nodiscard]] bool continues(const Table& old, Subject subject) const;
  /// In the order of RateQuery::sums.
  [[nodiscard]] const std::vector<Profile>& sums() const { return sums_; }
  [[nodiscard]] const SumGroups& members() const { return members_; }
  /// The different windows in whole bins, the general one first.
  [[nodiscard]] const std::vector<Duration>& windows() const { return windows_; }
  /// Whether every key has the general limit, and there are no sums.
  [[nodiscard]] bool is_plain() const { return profile_of_.empty() && sums_.empty(); }
  /// Whether any limit does.
  [[nodiscard]] bool polices() const { return polices_; }
  [[nodiscard]] const KeyNames& names() const { return names_; }
  [[nodiscard]] unsigned min_samples() const { return min_samples_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

 private:
  Profile make_profile(const RateLimit& limit, std::optional<std::uint32_t> group);

  std::vector<Profile> profiles_;
  std::vector<std::uint32_t> profile_of_;
  std::vector<Profile> sums_;
  std::map<Subject, std::uint32_t> sum_of_;
  SumGroups members_;
  /// Each is in order.
  std::vector<std::vector<Key>> keys_of_sums_;
  std::vector<Duration> windows_;
  KeyNames names_;
  unsigned min_samples_;
  std::uint64_t digest_;
  unsigned block_bits_;
  bool polices_ = false;
};

}  // namespace tallycast::rates
