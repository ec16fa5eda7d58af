// What the totals prove of counts that come with no packets. It runs in real time, and a slow machine only proves less.
#include "detector/service/canvass.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr double kLimit = 100'000;

/// A publisher adds `share` of the limit, and what it adds during the cut arrives over `drain` after it.
/// The meters have seen `volume_s` over the limit.
bool is_convicted(double share, Duration cut, Duration drain, Duration length, double volume_s = 1000) {
  const Time start = Clock::now();
  const Time cut_at = start + 200ms;
  const auto read = [&](std::span<const Key>) {
    const Time now = Clock::now();
    Time arrived = std::min(now, cut_at);
    if (now >= cut_at + cut) {
      arrived += (now - cut_at) * (std::min(now - cut_at - cut, drain) / 1ms) / (drain / 1ms);
    }
    Freshness freshness{.fresh = true, .age = 1ms};
    if (now > cut_at + 300ms && now < cut_at + cut) {
      freshness.silent_publishers = {1};
    }
    const double packets = share * kLimit * std::chrono::duration<double>(arrived - start).count();
    return std::optional(Reading(freshness, {{0, static_cast<std::uint64_t>(packets)}}, now));
  };
  const Roster roster{Cluster{}};
  Canvass canvass({{.roster = &roster, .silent_publishers = [] { return std::vector<std::uint16_t>(); }},
                   [](auto) { return false; },
                   read});
  const detect::Alert alert{.key = Key{0}, .volume_s = volume_s, .started = start};
  act::Inquiry inquiry(ingest::Prefix::parse("192.0.2.7"), {{{.packets_per_s = kLimit}, 1s}, 20ms, true}, alert);
  Canvass::Notes notes;
  const std::array files{Canvass::File{1, &alert, &inquiry, &notes}};
  for (; Clock::now() < start + length; std::this_thread::sleep_for(50ms)) {
    canvass.look(files, [](std::uint64_t) { return std::nullopt; });
    if (const Time now = Clock::now(); !inquiry.judge({now, now, 128}).empty()) {
      return true;
    }
  }
  return false;
}

TEST(Canvass, TheBacklogOfAPublisherThatWasNeverCalledSilentIsNoFlood) {
  EXPECT_FALSE(is_convicted(0.9, 280ms, 1ms, 2s));
}

TEST(Canvass, NorIsOneThatTakesSeveralLooksToArrive) { EXPECT_FALSE(is_convicted(0.9, 1500ms, 200ms, 3s)); }

TEST(Canvass, CountsThatTheMetersHaveNotSeenAreOldOnes) { EXPECT_FALSE(is_convicted(5, 0ms, 1ms, 1s, 0.9)); }

TEST(Canvass, CountsOverTheLimitAreProvedAllTheSame) { EXPECT_TRUE(is_convicted(2, 280ms, 1ms, 60s)); }

}  // namespace
}  // namespace tallycast::service
