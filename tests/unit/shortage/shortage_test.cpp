// Each call runs out of memory or threads at every point in turn, and what it says is compared with the totals.
#include "unit/shortage/shortage.hpp"

#include <map>
#include <thread>

#include "runtime/config/cluster_file.hpp"
#include "tallycast/tallycast.h"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using rig::Shortage;

constexpr std::uint32_t kLimitMs = 30'000;
constexpr std::array kOfCaller{Shortage{}, Shortage{.lasts = true}};
constexpr Shortage kOfAllThreads{.lasts = true, .spreads = true};

/// Replica 0 is short of things, and replica 1 reads the totals. Each try counts in keys of its own.
class Short : public Unstarted, public testing::WithParamInterface<Takes> {
 protected:
  void SetUp() override {
    cluster.replicas[0].takes = GetParam();
    if (GetParam() == Takes::kSums) {
      cluster.aggregators = {{.address = ports.take_address()}};
    }
    start_nodes();
    save_cluster(cluster, file);
    reader = join(1);
    open();
  }
  void TearDown() override {
    close();
    open();
    // All that the earlier runs will ever save comes before this.
    const tallycast_entry last{next_key, {1, 1}};
    ASSERT_TRUE(eventually([&] { return tallycast_publish(traffic, &last, 1, kLimitMs) == TALLYCAST_OK; }));
    close();
    ASSERT_TRUE(eventually([&] { return total(*reader, last.key).packets == 1; }));
    for (const auto& [key, outcome] : outcomes) {
      const auto& [said, packets] = outcome;
      const std::uint64_t counted = total(*reader, key).packets;
      EXPECT_TRUE(counted == (said == TALLYCAST_OK ? packets : 0) || (said == TALLYCAST_UNKNOWN && counted == packets))
          << "key " << key << " has " << counted << " of " << packets << " after the result " << said;
    }
  }

  void open() {
    rig::expose([this] { replica = tallycast_open(file.c_str(), 0, nullptr, 0); });
    ASSERT_NE(replica, nullptr) << tallycast_last_error();
    traffic = tallycast_find_variable(replica, "traffic");
    ASSERT_TRUE(eventually([this] { return tallycast_ready(replica); }));
  }
  tallycast_result close() { return tallycast_close(std::exchange(replica, nullptr), kLimitMs); }
  [[nodiscard]] bool has_stopped() const {
    std::array<char, 100> text{};
    tallycast_problems(replica, text.data(), text.size());
    return std::string_view(text.data()).starts_with("This node has run out of memory");
  }
  /// Calls `attempt` with 0, 1, 2 and so on, until it says that the shortage did not strike.
  void for_every_point(const std::function<bool(std::int64_t granted)>& attempt) {
    std::int64_t granted = 0;
    for (bool has_struck = true; has_struck && !HasFailure(); ++granted) {
      has_struck = attempt(granted);
      if (has_stopped()) {
        EXPECT_EQ(close(), TALLYCAST_UNKNOWN);
        open();
      }
    }
  }
  /// `call` is given an entry, and its result is that of the entry.
  void check_publish(const Shortage& shortage, const std::function<tallycast_result(const tallycast_entry&)>& call,
                     const std::function<tallycast_result(tallycast_result)>& settle = std::identity()) {
    for_every_point([&](std::int64_t granted) {
      const tallycast_entry entry{next_key++, {100, 1}};
      tallycast_result said{};
      const bool has_struck = shortage.strikes(granted, [&] { said = call(entry); });
      outcomes[entry.key] = {settle(said), 1};
      return has_struck;
    });
  }

  std::filesystem::path file = scratch.path / "cluster.toml";
  std::unique_ptr<Replica> reader;
  tallycast_replica* replica = nullptr;
  tallycast_variable* traffic = nullptr;
  std::uint32_t next_key = 0;
  /// By key: the result of the call that had its counts, and their packets.
  std::map<std::uint32_t, std::pair<tallycast_result, std::uint64_t>> outcomes;
};

TEST_P(Short, APublishSaysWhatBecameOfIt) {
  for (const Shortage& shortage : {kOfCaller[0], kOfCaller[1], kOfAllThreads}) {
    check_publish(shortage, [this](const tallycast_entry& entry) {
      return tallycast_publish_dated(traffic, &entry, 1, 0, 0, kLimitMs);
    });
  }
}

TEST_P(Short, ASubmissionThatIsTakenGetsItsEvent) {
  const auto submit = [this](const tallycast_entry& entry) { return tallycast_submit(traffic, &entry, 1, nullptr, 0); };
  for (const Shortage& shortage : kOfCaller) {
    check_publish(shortage, submit, [this](tallycast_result said) {
      tallycast_event event{.result = said};
      EXPECT_TRUE(said != TALLYCAST_OK || eventually([&] { return tallycast_take_events(replica, &event, 1) == 1; }));
      return event.result;
    });
  }
}

TEST_P(Short, APublishInPartsFailsAsAWholeOrGivesEachOutcome) {
  for (const Shortage& shortage : kOfCaller) {
    for_every_point([&](std::int64_t granted) {
      std::vector<tallycast_entry> entries(kMaxPublishEntries, {next_key++, {100, 1}});
      entries.push_back({next_key++, {100, 1}});
      std::vector<tallycast_result> each(entries.size(), TALLYCAST_ERROR);
      const tallycast_period passed{tallycast_now(), tallycast_now()};
      tallycast_result said{};
      const bool has_struck = shortage.strikes(granted, [&] {
        said = tallycast_publish_in_parts(traffic, entries.data(), entries.size(), &passed, kLimitMs, each.data());
      });
      EXPECT_EQ(said, each.front() == each.back() ? each.front() : TALLYCAST_UNKNOWN);
      EXPECT_TRUE(!tallycast_last_in_rates() || std::ranges::count(each, TALLYCAST_REFUSED) == 0);
      outcomes[entries.front().key] = {each.front(), kMaxPublishEntries};
      outcomes[entries.back().key] = {each.back(), 1};
      return has_struck;
    });
  }
}

TEST_P(Short, ADeclareThatFailsHasChangedNothingOrGivesTheKeysWhenRepeated) {
  std::uint32_t keys = kKeys;
  for (const Shortage& shortage : {kOfCaller[0], Shortage{.spreads = true}}) {
    for_every_point([&](std::int64_t granted) {
      tallycast_adder* const adder = tallycast_make_sized_adder(traffic, 16);
      tallycast_result said{};
      ++keys;
      const bool has_struck =
          shortage.strikes(granted, [&] { said = tallycast_declare(replica, "traffic", keys, nullptr, 200); });
      EXPECT_NE(said, TALLYCAST_ERROR) << tallycast_last_error();
      EXPECT_TRUE(eventually([&] {
        return said == TALLYCAST_OK || has_stopped() ||
               (said = tallycast_declare(replica, "traffic", keys, nullptr, 200)) == TALLYCAST_OK;
      }));
      EXPECT_TRUE(said != TALLYCAST_OK || (tallycast_keys(traffic) == keys && tallycast_add(adder, keys - 1, 0, 0)));
      EXPECT_EQ(tallycast_free_adder(traffic, adder), TALLYCAST_OK);
      return has_struck;
    });
  }
}

TEST_P(Short, AReadGivesTheTotalOrNone) {
  const tallycast_entry entry{next_key++, {100, 1}};
  ASSERT_TRUE(eventually([&] { return tallycast_publish(traffic, &entry, 1, kLimitMs) == TALLYCAST_OK; }));
  close();
  open();
  for (const auto read : {&tallycast_read, &tallycast_read_local}) {
    for_every_point([&](std::int64_t granted) {
      tallycast_counts counts{};
      tallycast_result said{};
      const bool has_struck =
          kOfCaller[1].strikes(granted, [&] { said = read(traffic, &entry.key, 1, &counts, nullptr); });
      EXPECT_TRUE(said == TALLYCAST_ERROR || said == TALLYCAST_NOT_READY || counts.packets == 1);
      return has_struck;
    });
  }
}

TEST_P(Short, TheOtherCallsLeaveTheReplicaAtWork) {
  for_every_point([&](std::int64_t granted) {
    const std::uint32_t key = next_key++;
    bool is_added = false;
    const bool has_struck = kOfCaller[0].strikes(granted, [&] {
      tallycast_adder* const adder = tallycast_make_sized_adder(traffic, 16);
      is_added = adder != nullptr && tallycast_add(adder, key, 100, 1);
      tallycast_free_adder(traffic, adder);
      tallycast_set_limit(traffic, 0, 1000);
      tallycast_refresh_variables(replica, 200);
      tallycast_problems(replica, nullptr, 0);
      tallycast_unfollow(traffic, tallycast_follow(traffic, &key, 1, 1000));
    });
    EXPECT_FALSE(has_stopped());
    outcomes[key] = {is_added ? TALLYCAST_OK : TALLYCAST_ERROR, 1};
    return has_struck;
  });
}

TEST_P(Short, ACloseSaysWhetherAllWasSaved) {
  for_every_point([&](std::int64_t granted) {
    const std::uint32_t key = next_key++;
    EXPECT_TRUE(tallycast_add(tallycast_make_sized_adder(traffic, 16), key, 100, 1));
    tallycast_result said{};
    const bool has_struck = kOfAllThreads.strikes(granted, [&] { said = close(); });
    outcomes[key] = {said, 1};
    open();
    return has_struck;
  });
}

TEST_P(Short, AReplicaThatCannotBeMadeOrStartedLeavesNothingBehind) {
  close();
  std::optional<Replica> own;
  const auto fails = [&own](std::int64_t granted, const std::function<void()>& work) {
    const bool has_struck = kOfCaller[0].strikes(granted, [&] {
      try {
        work();
      } catch (const std::exception& error) {
        EXPECT_STRNE(error.what(), "");
      }
    });
    if (own) {
      // A meter's destructor does this.
      own->exclusively([] {});
      own->stop({});
    }
    own.reset();
    return has_struck;
  };
  for (std::int64_t granted = 0; fails(granted, [&] { own.emplace(cluster, 0); }); ++granted) {
  }
  for (std::int64_t granted = 0; own.emplace(cluster, 0), fails(granted, [&] { own->start(); }); ++granted) {
  }
}

INSTANTIATE_TEST_SUITE_P(, Short, testing::Values(Takes::kUpdates, Takes::kSums),
                         [](const auto& test) { return test.param == Takes::kSums ? "Sums" : "Updates"; });

}  // namespace
}  // namespace tallycast
