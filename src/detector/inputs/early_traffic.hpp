// The destinations of what a replica counts before the witnesses have confirmed its prefixes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <optional>
#include <tuple>
#include <vector>

#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::detector {

/// A starting replica may lack changes that were made long ago. The counts that it holds back cannot be split by their
/// keys alone, so this keeps them by address too, and they can be counted again by the right table.
class EarlyTraffic {
 public:
  /// Untracked addresses are taken only while half of the room is free, since a mirror may show the whole Internet.
  static constexpr std::size_t kMostAddresses = std::size_t{1} << 17U;

  struct Destination {
    Address address;
    /// The key that holds its counts, or kNoKey.
    Key key{};
    Counts counts;
  };

  explicit EarlyTraffic(PrefixTable table) : table_(std::move(table)) {}

  /// Forgets the counts of the keys that `table` confirms, since those are about to be published.
  void follow(PrefixTable table);
  /// A key out of every variable's range that stands for the address. None if its own is confirmed, or there is no
  /// room.
  std::optional<Key> stand_in(const Address& address, Key key);
  /// Of a key that stand_in() gave, and of no other.
  [[nodiscard]] std::optional<Address> address_of(Key key) const;
  /// For all that is added to the variable, or is left out of it as untracked.
  void note(const Address& address, Key key, Counts counts);
  /// What the variable holds of the counts noted.
  [[nodiscard]] std::vector<Entry> held() const;
  /// Before `next` is followed: forgets and returns the counts that found no room, where it has a new prefix that some
  /// may belong to. The variable holds them, unless their key is kNoKey. The others go with their prefixes.
  std::vector<Entry> give_up(const PrefixTable& next);
  /// Returns the counts noted, and forgets them.
  std::vector<Destination> take();

 private:
  [[nodiscard]] bool is_settled(Key key) const;

  PrefixTable table_;
  std::vector<Destination> destinations_;
  /// What found no room, by its key alone.
  absl::flat_hash_map<Key, Counts> overflow_;
  absl::flat_hash_map<std::tuple<Family, std::uint64_t, std::uint64_t>, Key> stand_ins_;
};

}  // namespace tallycast::detector
