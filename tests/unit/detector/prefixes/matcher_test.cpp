#include "detector/prefixes/matcher.hpp"

#include <random>
#include <set>

#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

/// Made of runs of zeros and ones, so that prefixes nest deeply and touch both ends of the address space.
Address edgy_address(std::mt19937_64& random, Family family) {
  std::array<std::uint64_t, 2> bits{};
  for (std::uint64_t& word : bits) {
    for (std::uint64_t flips = random() % 3; flips > 0; --flips) {
      word ^= ~std::uint64_t{0} >> (random() % 2 == 0 ? 0 : random() % 64);
    }
  }
  const Address wide{family, bits[0], bits[1]};
  return Prefix(wide, wide.width()).address();
}

Key by_scanning(const PrefixTable& table, const Address& target) {
  Key best = kNoKey;
  for (std::uint32_t key = 0; key < table.keys() - table.room(); ++key) {
    const Prefix prefix = *table.prefix_of(Key{key});
    if (!table.retired(Key{key}) && prefix.contains(target) &&
        (best == kNoKey || prefix.length() > table.prefix_of(best)->length())) {
      best = Key{key};
    }
  }
  return best;
}

/// A third of the prefixes are added later, and a quarter are retired.
PrefixTable random_table(std::mt19937_64& random) {
  std::vector<Prefix> base;
  std::vector<PrefixChange> history;
  std::set<Prefix> seen;
  for (std::uint64_t left = random() % 200; left > 0; --left) {
    const Address start = edgy_address(random, random() % 2 == 0 ? Family::kIpv4 : Family::kIpv6);
    const Prefix prefix(start, static_cast<unsigned>(random() % (start.width() + 1)));
    if (!seen.insert(prefix).second) {
      continue;
    }
    if (random() % 3 == 0) {
      history.push_back({PrefixChange::Kind::kAdd, prefix});
    } else {
      base.push_back(prefix);
    }
    if (random() % 4 == 0) {
      history.push_back({PrefixChange::Kind::kRetire, prefix});
    }
  }
  return PrefixTable(PrefixList(base), 200).with_changes(history);
}

void check_batch(const PrefixTable& table, const Matcher& matcher, const std::vector<Address>& targets) {
  std::vector<Key> keys(targets.size());
  matcher.match(targets, keys);
  for (std::size_t i = 0; i < targets.size(); ++i) {
    const Key expected = by_scanning(table, targets[i]);
    ASSERT_EQ(keys[i], expected) << targets[i].to_string();
    ASSERT_EQ(matcher.match(targets[i]), expected);
    ASSERT_EQ(table.longest_match(targets[i]).value_or(kNoKey), expected);
  }
}

TEST(Matcher, AgreesWithAScanOfEveryPrefix) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const PrefixTable table = random_table(random);
    const Matcher matcher(table);
    for (unsigned batch = 0; batch < 10; ++batch) {
      std::vector<Address> targets(random() % (Matcher::kBatch + 1));
      std::ranges::generate(targets,
                            [&] { return edgy_address(random, batch % 2 == 0 ? Family::kIpv4 : Family::kIpv6); });
      ASSERT_NO_FATAL_FAILURE(check_batch(table, matcher, targets));
    }
  }
}

TEST(Matcher, SparesWhatIsAllowedInsideAPrefixThatIsNot) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const PrefixTable table = random_table(random);
    const auto any_address = [&] { return edgy_address(random, random() % 2 == 0 ? Family::kIpv4 : Family::kIpv6); };
    std::set<Prefix> allowed;
    while (allowed.size() < 20) {
      const Address start = any_address();
      allowed.emplace(start, static_cast<unsigned>(random() % (start.width() + 1)));
    }
    const Matcher matcher(table, allowed);
    for (int probe = 0; probe < 200; ++probe) {
      const Address target = any_address();
      const Key key = by_scanning(table, target);
      const auto allows = [&](const auto& what) {
        return std::ranges::any_of(allowed, [&](const Prefix& prefix) { return prefix.contains(what); });
      };
      const bool is_spared = key != kNoKey && allows(target) && !allows(*table.prefix_of(key));
      Key found{};
      matcher.match({&target, 1}, {&found, 1});
      ASSERT_EQ(raw(found), raw(key) | (is_spared ? Matcher::kSpared : 0)) << seed << " " << target.to_string();
      ASSERT_EQ(matcher.match(target), key);
    }
  }
}

}  // namespace
}  // namespace tallycast::detector
