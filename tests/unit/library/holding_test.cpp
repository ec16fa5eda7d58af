// What a node claims of the totals that it gives to a backup.
#include "runtime/api/holding.hpp"

#include <thread>

#include "protocol/exact/ledger/image.hpp"
#include "runtime/os/test_hooks.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST_F(Library, AWitnessThatHearsLateGivesABackupAllThatItClaims) {
  constexpr Duration kDelay = 2s;
  const auto replica = join(0);
  ASSERT_TRUE(eventually([&] { return witness(2)->status().ready; }));
  TestHooks::impair(*witness(2), {.delay = kDelay});
  std::this_thread::sleep_for(kDelay);
  const Entry entry{Key{7}, {1500, 1}};
  save(*replica, raw(entry.key), entry.counts);
  const Time saved = Clock::now();
  ASSERT_TRUE(eventually([&] {
    const Time asked = Clock::now();
    return asked - holding_of(*witness(2), 0).value_or(Holding{}).age.value_or(1h) > saved;
  }));
  Buffer expected;
  append_totals(expected, 0, std::array{entry});
  EXPECT_EQ(cut_of(*witness(2), 0).totals, expected);
}

}  // namespace
}  // namespace tallycast
