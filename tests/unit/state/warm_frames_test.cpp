// Frames keep their bytes whether they find a slot or not.
#include "state/warm_frames.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

TEST(WarmFrames, KeepsEveryFrameThroughReuseAndOverflow) {
  WarmFrames room(8 * kMaxDatagram);
  rig::Random random(1);
  std::map<std::size_t, std::pair<Buffer, std::pmr::vector<std::uint8_t>>> held;
  for (int step = 0; step < 2000; ++step) {
    const std::size_t place = random.below(24);
    held.erase(place);
    const Buffer frame = random.bytes(random.below(kMaxDatagram + 100));
    held.try_emplace(place, frame, std::pmr::vector<std::uint8_t>(frame.begin(), frame.end(), &room));
    for (const auto& [at, copies] : held) {
      ASSERT_TRUE(std::ranges::equal(copies.first, copies.second)) << step;
    }
  }
}

}  // namespace
}  // namespace tallycast
