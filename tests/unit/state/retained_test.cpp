// The ring of recent bodies.
#include "protocol/exact/ledger/retained.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

/// `all` has every frame that the stream was given, from number 1.
void expect_all_after_dropped(const Retained& retained, const Stream& stream, const std::vector<Buffer>& all) {
  ASSERT_LE(stream.dropped, stream.released);
  std::uint64_t next = stream.dropped + 1;
  for (const auto& [number, frame] : retained.find(stream, 1, UINT64_MAX)) {
    ASSERT_EQ(number, next++);
    ASSERT_TRUE(std::ranges::equal(frame, all.at(number - 1)));
  }
  ASSERT_EQ(next, all.size() + 1);
}

TEST(Retained, NeverLosesAnUnreleasedBodyAndFreesTheRest) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    rig::Random random(seed);
    Metrics metrics;
    Retained retained(4096 + random.below(30'000), metrics);
    std::array<Stream, 3> streams;
    std::array<std::vector<Buffer>, 3> given;
    for (int turn = 0; turn < 600; ++turn) {
      const std::size_t which = random.below(streams.size());
      const std::size_t size = 56 + (seed % 2 == 0 ? random.wide(7) : random.below(kMaxDatagram - 55));
      const Frame frame(given[which].emplace_back(random.bytes(size)));
      retained.keep(streams[which], given[which].size(), frame);
      if (random.below(10) == 0) {
        streams[which].summed = std::max<std::uint64_t>(streams[which].summed, random.below(given[which].size() + 1));
        retained.release(streams[which], random.below(given[which].size() + 1));
      }
      ASSERT_LE(streams[which].dropped, streams[which].summed);
      ASSERT_NO_FATAL_FAILURE(expect_all_after_dropped(retained, streams[which], given[which]));
    }
    for (Stream& stream : streams) {
      stream.summed = UINT64_MAX;
      retained.release(stream, UINT64_MAX);
    }
    EXPECT_EQ(metrics.pinned_bytes, 0U);
  }
}

TEST(Retained, ALargeRingWrapsEarlyUntilAnotherThreadHasGrownIt) {
  constexpr std::size_t kBytes = std::size_t{96} << 20U;
  constexpr std::size_t kFrameBytes = 32'768;
  for (const bool leaves_growth : {false, true}) {
    Metrics metrics;
    Retained retained(kBytes, metrics);
    const std::function<bool()> grow = leaves_growth ? retained.leave_growth() : [] { return false; };
    Stream stream;
    std::vector<Buffer> given;
    const auto nearly_fill = [&] {
      retained.release(stream, stream.summed = given.size());
      for (std::size_t frame = 0; frame < kBytes / kFrameBytes * 7 / 8; ++frame) {
        given.emplace_back(kFrameBytes, given.size() % 251);
        retained.keep(stream, given.size(), Frame(given.back()));
      }
      expect_all_after_dropped(retained, stream, given);
      return retained.pinned_bytes();
    };
    EXPECT_EQ(nearly_fill() > 0, leaves_growth);
    std::jthread grower([&grow] {
      while (grow()) {
      }
    });
    nearly_fill();
    grower.join();
    EXPECT_EQ(nearly_fill(), 0);
  }
}

TEST(Retained, WhatIsLentOutlastsManyLapsAndTheRingItself) {
  for (const std::size_t bytes : {20'000, 9'000'000}) {
    rig::Random random(bytes);
    std::vector<std::pair<Frames, Buffer>> loans;
    Metrics metrics;
    std::optional<Retained> retained(std::in_place, bytes, metrics);
    Stream stream;
    stream.summed = stream.released = UINT64_MAX;
    const auto frame_of = [](std::uint64_t number) { return Buffer(900 + (number % 499), number % 251); };
    const std::uint64_t lap = bytes / 1000;
    for (std::uint64_t number = 1; number < 4 * lap; ++number) {
      const Buffer frame = frame_of(number);
      retained->keep(stream, number, Frame(frame));
      if (random.below(lap / 20) == 0) {
        const Retained::Found found = retained->find(stream, 1, UINT64_MAX);
        const auto& [lent, body] = found.at(random.below(found.size()));
        retained->lend(body, loans.emplace_back(Frames(), frame_of(lent)).first);
      }
    }
    Frames newest;
    retained->lend(retained->newest(), newest);
    EXPECT_EQ(newest.read(0).data(), retained->newest().data());
    retained.reset();
    ASSERT_GT(loans.size(), 40U);
    for (const auto& [frames, expected] : loans) {
      ASSERT_TRUE(std::ranges::equal(frames.read(0), expected));
    }
  }
}

TEST(Retained, FindsARangeOfStampsInOneTopicAndEpochAcrossThe32BitBoundary) {
  constexpr std::uint64_t kFirst = (std::uint64_t{1} << 32U) - 5;
  rig::Peer author(rig::small_cluster(), rig::replica(0));
  Retained retained(1U << 16U, author.context.metrics);
  Stream stream;
  std::uint64_t number = 0;
  std::vector<Buffer> expected;
  for (std::uint64_t sequence = kFirst; sequence < kFirst + 10; ++sequence) {
    for (const auto& [epoch, topic] : {std::pair{1U, 1U}, std::pair{1U, 2U}, std::pair{2U, 1U}}) {
      Buffer frame = author.update({}, Topic{topic}, {});
      Frame::set_stamp(frame.data(), {Epoch{epoch}, Sequence{sequence}});
      retained.keep(stream, ++number, Frame(frame));
      if (epoch == 1 && topic == 1 && sequence >= kFirst + 3 && sequence < kFirst + 7) {
        expected.push_back(frame);
      }
    }
  }
  EXPECT_TRUE(
      std::ranges::equal(retained.find(Topic{1}, {Epoch{1}, Sequence{kFirst + 3}, 4}), expected, std::ranges::equal));
  EXPECT_TRUE(retained.find(Topic{1}, {Epoch{3}, Sequence{kFirst}, 10}).empty());
}

}  // namespace
}  // namespace tallycast
