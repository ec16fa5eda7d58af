// The ledger and its images.
#include "protocol/exact/ledger/ledger.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using rig::Holder;
using rig::kStart;

constexpr std::uint16_t kPublishers = 3;

struct Made {
  UpdateId id;
  Topic topic{};
  std::vector<Entry> entries;
  Buffer frame;
};

/// The updates of a few publishers with a few lives each, in each publisher's order.
class History {
 public:
  explicit History(std::uint64_t seed) : random(seed) {
    cluster.tuning.counters_start = seed % 3 == 0 ? (std::uint64_t{1} << 32U) - 5 : 0;
    rig::Peer author(cluster, rig::replica(0));
    for (std::uint16_t publisher = 0; publisher < kPublishers; ++publisher) {
      Mark last;
      for (std::uint64_t life = 1; life <= 3; ++life) {
        for (std::uint64_t nth = 1, count = 1 + random.below(20); nth <= count; ++nth) {
          const Mark id{{publisher, Life{life}, cluster.tuning.counters_start + nth}};
          Made& made = updates.emplace_back(Made{id, static_cast<Topic>(random.below(4))});
          made.entries = random.entries(random.below(20), author.context.layout.keys_of(made.topic));
          made.frame = author.update({.id = id,
                                      .unsaved = static_cast<std::uint32_t>(nth),
                                      .flags = nth == 1 && life > 1 ? UpdateHeader::kHasPredecessor : std::uint8_t{0},
                                      .predecessor = last},
                                     made.topic, made.entries);
          last = id;
        }
      }
    }
  }

  /// Every update, some of them more than once, in any order.
  std::vector<Made> scrambled() {
    std::vector<Made> all;
    for (const Made& made : updates) {
      all.insert(all.end(), 1 + random.below(3), made);
    }
    std::ranges::shuffle(all, random.engine);
    return all;
  }
  /// Gives the holder some first part of each publisher's updates.
  void feed_some(Holder& holder) {
    std::array<bool, kPublishers> stopped{};
    for (const Made& made : updates) {
      stopped[made.id.publisher] = stopped[made.id.publisher] || random.below(20) == 0;
      if (!stopped[made.id.publisher]) {
        holder.accept(made.frame);
      }
    }
  }
  [[nodiscard]] rig::Sums sums(const auto& counts) const {
    rig::Sums total;
    for (const Made& made : updates) {
      rig::add_to(total, counts(made) ? made.entries : std::vector<Entry>{});
    }
    return total;
  }
  [[nodiscard]] rig::Sums sums() const {
    return sums([](const Made&) { return true; });
  }

  rig::Random random;
  Cluster cluster = rig::small_cluster();
  std::vector<Made> updates;
};

bool has(const Holder& holder, const UpdateId& id) {
  const Stream* const stream = holder.ledger.streams.find(id);
  return stream != nullptr && stream->through >= id.number;
}

bool has_summed(const Holder& holder, const UpdateId& id) {
  const Stream* const stream = holder.ledger.streams.find(id);
  return stream != nullptr && stream->summed >= id.number;
}

void save_all(Holder& holder) {
  for (Stream& stream : holder.ledger.streams.all()) {
    holder.ledger.save(stream, stream.through, kStart);
  }
}

TEST(Ledger, AppliesEachUpdateOnceInItsPublishersOrderAcrossLives) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    History history(seed);
    Holder holder(history.cluster);
    const std::vector<Made> arrivals = history.scrambled();
    for (const Made& made : arrivals) {
      holder.accept(made.frame);
    }
    std::ranges::stable_sort(holder.applied, {}, &UpdateId::publisher);
    ASSERT_TRUE(std::ranges::equal(holder.applied, history.updates, {}, {}, &Made::id)) << seed;
    // A life's first update shows that the life before it is saved, and nothing shows that of the last.
    ASSERT_EQ(holder.sums(), history.sums([](const Made& made) { return made.id.life < Life{3}; })) << seed;
    save_all(holder);
    ASSERT_EQ(holder.sums(), history.sums()) << seed;
    ASSERT_EQ(holder.metrics().dropped_duplicate, arrivals.size() - history.updates.size());
    ASSERT_EQ(holder.metrics().held_bytes, 0U);
  }
}

TEST(Ledger, HoldsABoundedAmountAndRecoversWhenTheRestIsSentAgain) {
  const Cluster cluster = rig::small_cluster();
  Holder holder(cluster);
  constexpr std::uint64_t kUpdates = 5000;
  const auto feed = [&](std::uint64_t first) {
    for (std::uint64_t number = first; number <= kUpdates; ++number) {
      holder.accept(holder.peer.update({{{1, Life{1}, number}}}, {}, std::array{Entry{Key{0}, {1, 1}}}));
      ASSERT_LE(holder.metrics().held_bytes, (2 * cluster.tuning.replica_retain_bytes) + kMaxDatagram);
    }
  };
  feed(2);
  EXPECT_TRUE(holder.applied.empty());
  EXPECT_GT(holder.metrics().dropped_early, 0U);
  feed(1);
  EXPECT_EQ(holder.sums(), (rig::Sums{{Key{0}, {kUpdates, kUpdates}}}));
}

TEST(Ledger, AFullRoomTakesTheUpdatesThatAreNextInTurnInAnyOrder) {
  Holder holder(rig::small_cluster());
  const auto feed = [&](std::uint64_t number) {
    holder.accept(holder.peer.update({{{1, Life{1}, number}}}, {}, std::array{Entry{Key{0}, {1, 1}}}));
  };
  for (std::uint64_t number = 1000; holder.metrics().dropped_early == 0; ++number) {
    feed(number);
  }
  const std::uint64_t full = holder.metrics().held_bytes;
  feed(1000);
  EXPECT_EQ(holder.metrics().held_bytes, full) << "a copy displaces nothing";
  for (std::uint64_t number = 50; number > 0; --number) {
    feed(number);
    EXPECT_LE(holder.metrics().held_bytes, full + kMaxDatagram);
  }
  EXPECT_EQ(holder.sums(), (rig::Sums{{Key{0}, {50, 50}}}));
}

TEST(Ledger, CountsUpdatesWithABadIdentityTopicOrBlockAsMalformed) {
  Holder holder(rig::small_cluster());
  const std::array entries{Entry{Key{0}, {1, 1}}};
  holder.accept(holder.peer.update({{{kMaxReplicas, Life{1}, 1}}}, {}, entries));
  holder.accept(holder.peer.update({{{0, Life{}, 1}}}, {}, entries));
  holder.accept(holder.peer.update({{{0, Life{1}, 1}}}, Topic{holder.peer.context.layout.all_topics()}, entries));
  EXPECT_TRUE(holder.applied.empty());
  // Its key lies in another topic. It takes its place in the stream, and adds nothing.
  holder.accept(holder.peer.update({{{0, Life{1}, 1}}}, Topic{3}, entries));
  EXPECT_EQ(holder.applied.size(), 1U);
  EXPECT_EQ(holder.metrics().dropped_malformed, 4U);
  EXPECT_TRUE(holder.sums().empty());
}

TEST(Ledger, APartialSubscriberPassesAnotherTopicsUpdateOnlyOnceItIsSaved) {
  Holder holder(rig::small_cluster(), {true, false, false, false});
  const auto feed = [&](std::uint32_t number) {
    holder.accept(holder.peer.update({{{1, Life{1}, number}}, number}, {}, std::array{Entry{Key{0}, {number, 1}}}));
  };
  const Mark first{{1, Life{1}, 1}};
  holder.ledger.accept(Manifest{first, {Topic{0}, Topic{2}, Topic{0}}}, kStart);
  feed(1);
  feed(3);
  holder.ledger.save(holder.ledger.streams.open(first), 1, kStart);
  EXPECT_EQ(holder.applied.size(), 1U);
  holder.ledger.save(holder.ledger.streams.open(first), 2, kStart);
  EXPECT_EQ(holder.applied.size(), 2U);
  EXPECT_EQ(holder.sums(), (rig::Sums{{Key{0}, {1, 1}}}));
  holder.ledger.save(holder.ledger.streams.open(first), 3, kStart);
  EXPECT_EQ(holder.sums(), (rig::Sums{{Key{0}, {4, 2}}}));
}

TEST(Images, InstallingGivesTheUnionOrIsRefusedAndChangesNothing) {
  std::array<int, 2> outcomes{};
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    history.cluster.tuning.replica_retain_bytes = 4096;
    Holder giver(history.cluster);
    Holder taker(history.cluster);
    for (Holder* const holder : {&giver, &taker}) {
      history.feed_some(*holder);
      if (history.random.below(2) == 0) {
        save_all(*holder);
      }
    }
    const bool would_lose = std::ranges::any_of(history.updates, [&](const Made& made) {
      return has(taker, made.id) && !has(giver, made.id) &&
             taker.ledger.retained.find(*taker.ledger.streams.find(made.id), made.id.number, made.id.number).empty();
    });
    const rig::Sums expected =
        history.sums([&](const Made& made) { return has(taker, made.id) || (!would_lose && has(giver, made.id)); });
    const rig::Sums saved = history.sums(
        [&](const Made& made) { return has_summed(taker, made.id) || (!would_lose && has_summed(giver, made.id)); });
    ASSERT_EQ(taker.install(giver.image()), !would_lose);
    ASSERT_EQ(taker.sums(), saved);
    save_all(taker);
    ASSERT_EQ(taker.sums(), expected);
    ++outcomes[would_lose ? 1 : 0];
    for (const Made& made : history.updates) {
      taker.accept(made.frame);
    }
    save_all(taker);
    ASSERT_EQ(taker.sums(), history.sums());
  }
  EXPECT_GT(std::ranges::min(outcomes), 20);
}

TEST(Images, CarryTheBodiesThatMayExistNowhereElse) {
  History history(1);
  Holder giver(history.cluster);
  Holder taker(history.cluster);
  for (const Made& made : history.updates) {
    giver.accept(made.frame);
  }
  ASSERT_TRUE(taker.install(giver.image()));
  for (const Made& made : history.updates) {
    if (has_summed(giver, made.id)) {
      continue;
    }
    const auto found = taker.ledger.retained.find(taker.ledger.streams.open(made.id), made.id.number, made.id.number);
    ASSERT_TRUE(found.size() == 1 && std::ranges::equal(found[0].second, giver.peer.plain(made.frame)));
  }
}

TEST(Images, AreOfOneInstantThoughMergingGoesOn) {
  Cluster cluster = rig::small_cluster(100'000, 1);
  cluster.variables.push_back({"second", 40'000, 1, ""});
  Holder giver(cluster);
  rig::Random random(1);
  std::uint64_t number = 0;
  const auto feed = [&] {
    for (int count = 0; count < 50; ++count) {
      const auto topic = static_cast<Topic>(++number % 2);
      giver.accept(giver.peer.update({{{1, Life{1}, number}}}, topic,
                                     random.entries(40, giver.peer.context.layout.keys_of(topic))));
    }
  };
  feed();
  const std::array at_capture{giver.sums(), rig::sums_of(giver.ledger.totals[1])};
  const std::unique_ptr<ImageWork> work = begin_image(giver.ledger);
  do {
    feed();
  } while (!work->step());
  Holder taker(cluster);
  ASSERT_TRUE(taker.install(work->take()));
  EXPECT_EQ((std::array{taker.sums(), rig::sums_of(taker.ledger.totals[1])}), at_capture);
  EXPECT_EQ(taker.ledger.streams.all().at(0).through, 50U);
}

TEST(Images, OneThatIsCutShortOrOfTooManyKeysIsRefusedAndChangesNothing) {
  History history(2);
  Holder giver(history.cluster);
  history.feed_some(giver);
  const Buffer image = giver.image();
  Holder taker(history.cluster);
  history.feed_some(taker);
  const rig::Sums before = taker.sums();
  for (const std::size_t size : {std::size_t{0}, std::size_t{3}, std::size_t{20}, image.size() - 1}) {
    EXPECT_FALSE(taker.install(Bytes(image).first(size))) << size;
  }
  EXPECT_EQ(taker.sums(), before);
  Cluster smaller = rig::small_cluster(10);
  Holder grown(smaller);
  save_all(giver);
  EXPECT_TRUE(grown.install(giver.image()));
  EXPECT_EQ(grown.sums(), giver.sums());
  smaller.tuning.most_keys = 10;
  EXPECT_FALSE(Holder(smaller).install(image));
}

}  // namespace
}  // namespace tallycast
