// Which queries a witness answers without waking its second thread.
#include <gtest/gtest.h>

#include "protocol/exact/serving/sums_machine.hpp"
#include "protocol/exact/sums/timing.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using rig::kStart;

constexpr NodeId kWitness = node_id(Role::kWitness, 0);
constexpr Entry kEntry{Key{7}, {1500, 1}};

Cluster with_aggregator() {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(1);
  return cluster;
}

class QuickAnswers : public testing::Test {
 protected:
  /// Gives the machine one more update of kEntry, which it has yet to add.
  void feed_update() {
    const Mark id{{0, Life{1}, ++updates}};
    Feed feed{.situation = Feed::Situation{.proven = kStart, .current = kStart}};
    feed.updates.copy(asker.plain(asker.update({.id = id}, Topic{}, std::span(&kEntry, 1))));
    machine.take(std::move(feed));
  }

  /// As the first thread does. Returns whether the second may sleep on.
  bool ask(const Query& query) {
    send_in_fragments(asker.context, kWitness, query);
    Feed feed;
    for (rig::Datagram& datagram : asker.take()) {
      feed.datagrams.emplace_back(rig::replica(0), std::move(datagram.bytes));
    }
    const bool is_done = machine.answer_at_once(feed, kStart);
    machine.take(std::move(feed));
    return is_done;
  }

  /// The bytes of the first key in each reply since the last call.
  std::vector<std::uint64_t> answers() {
    std::vector<std::uint64_t> bytes;
    Reassembler<Reply> replies;
    for (const rig::Datagram& datagram : witness.take()) {
      if (const Frame frame = datagram.frame(); frame.kind() == Kind::kReply) {
        if (const std::optional<Reply> reply = replies.add(frame)) {
          bytes.push_back(reply->totals.at(0).bytes);
        }
      }
    }
    return bytes;
  }

  rig::Peer witness{with_aggregator(), kWitness};
  rig::Peer asker{with_aggregator(), rig::replica(0)};
  SumsMachine machine{witness.context};
  std::uint64_t updates = 0;
};

TEST_F(QuickAnswers, AShortQueryWakesNobodyUnlessUpdatesWait) {
  EXPECT_FALSE(ask({.keys = {kEntry.key}}));
  machine.poll(kStart);
  feed_update();
  machine.poll(kStart);
  EXPECT_TRUE(answers().empty());

  EXPECT_TRUE(ask({.keys = {kEntry.key}}));
  EXPECT_EQ(answers(), std::vector<std::uint64_t>{1500});

  feed_update();
  EXPECT_FALSE(ask({.keys = {kEntry.key}}));
  machine.poll(kStart);
  EXPECT_EQ(answers(), std::vector<std::uint64_t>{3000});
}

TEST_F(QuickAnswers, AnyOtherQueryIsLeftToTheSecondThread) {
  feed_update();
  machine.poll(kStart);
  for (const Query& query : {Query{.keys = std::vector(9, kEntry.key)}, Query{.stuck_us = 1, .keys = {kEntry.key}},
                             Query{.wants_proof = true, .keys = {kEntry.key}}}) {
    EXPECT_FALSE(ask(query));
    EXPECT_TRUE(answers().empty());
    machine.poll(kStart + sums::kProofPatience);
    EXPECT_EQ(answers(), std::vector<std::uint64_t>{1500});
  }
}

TEST_F(QuickAnswers, NobodyIsServedWhileManyUpdatesWait) {
  feed_update();
  machine.poll(kStart);
  Feed many;
  while (many.updates.bytes() < std::size_t{10} << 20U) {
    many.updates.copy(asker.plain(asker.update({.id = {{0, Life{1}, ++updates}}}, Topic{}, std::span(&kEntry, 1))));
  }
  machine.take(std::move(many));
  EXPECT_FALSE(ask({.keys = {kEntry.key}}));
  while (machine.backlog() > 0) {
    machine.poll(kStart);
  }
  EXPECT_TRUE(answers().empty());
  EXPECT_TRUE(ask({.keys = {kEntry.key}}));
  EXPECT_EQ(answers(), std::vector<std::uint64_t>{1500 * updates});
}

TEST_F(QuickAnswers, QueriesPassALongFeedOnlyWhileTheTotalsAreYoungAndNeverTwiceRunning) {
  const auto answer_behind = [&](int more_updates, Time now) {
    for (int update = 0; update < more_updates; ++update) {
      feed_update();
    }
    EXPECT_FALSE(ask({.keys = {kEntry.key}}));
    machine.poll(now);
    return answers().at(0) / 1500;
  };
  feed_update();
  machine.poll(kStart);
  EXPECT_EQ(answer_behind(1000, kStart), 1);
  EXPECT_EQ(answer_behind(0, kStart), 1001);
  EXPECT_EQ(answer_behind(1000, kStart + (Tuning{}.freshness_bound * 3 / 4)), 2001);
}

TEST_F(QuickAnswers, LongQueriesTakeTurnsWithAnotherAskersAndARepeatIsAnsweredOnce) {
  feed_update();
  machine.poll(kStart);
  Feed feed;
  const auto queue = [&](rig::Peer& peer, const Query& query) {
    send_in_fragments(peer.context, kWitness, query);
    for (rig::Datagram& datagram : peer.take()) {
      feed.datagrams.emplace_back(peer.context.self, std::move(datagram.bytes));
    }
  };
  for (const std::uint64_t read : {1, 2, 2}) {
    queue(asker, {.ticket = {.run = 1, .read = read}, .keys = std::vector(16'384, Key{0})});
  }
  rig::Peer other{with_aggregator(), rig::replica(1)};
  queue(other, {.ticket = {.run = 2, .read = 1}, .keys = {kEntry.key}});
  machine.take(std::move(feed));
  for (int turn = 0; turn < 5; ++turn) {
    machine.poll(kStart);
  }
  EXPECT_EQ(answers(), (std::vector<std::uint64_t>{1500, 0, 0}));
}

TEST_F(QuickAnswers, OnlyTheLostFragmentsOfAQueryAndItsReplyAreSentAgain) {
  feed_update();
  machine.poll(kStart);
  Conversation<Query, Reply> talk(asker.context);
  talk.send(kWitness, {.keys = std::vector(16'384, kEntry.key)});
  std::size_t sent = 0;
  const auto is_lost = [&] { return ++sent % 17 == 0; };
  std::optional<Reply> reply;
  for (int turn = 0; turn < 6; ++turn) {
    Feed feed;
    for (rig::Datagram& datagram : asker.take()) {
      if (!is_lost()) {
        feed.datagrams.emplace_back(rig::replica(0), std::move(datagram.bytes));
      }
    }
    machine.take(std::move(feed));
    machine.poll(kStart);
    for (const rig::Datagram& datagram : witness.take()) {
      if (const Frame frame = datagram.frame(); frame.kind() == Kind::kReply && !is_lost() && !reply) {
        reply = talk.receive(kWitness, frame);
      }
    }
  }
  EXPECT_EQ(reply.value().totals.back().bytes, 1500);
  EXPECT_LT(sent * kFragmentRoom, 16'384 * (sizeof(Key) + sizeof(Counts)) * 11 / 10);
}

}  // namespace
}  // namespace tallycast
