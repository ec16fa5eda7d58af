#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <random>

#include "detector/config/cell_log.hpp"
#include "detector/revisions/follower.hpp"
#include "migrations/config/old_revisions.hpp"
#include "unit/control/memory_register.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kLimit = std::chrono::seconds(60);

Revision after(const Revision& base, const std::string& rules, const Grants& revoked = {}) {
  Revision::Parts next = base.successor("", rules);
  next.revoked.insert(revoked.begin(), revoked.end());
  return Revision(std::move(next));
}

TEST(Revision, ReadsBackAndRefusesEveryTruncationAndAnyOtherFormat) {
  const Revision made = after(Revision({7, 2}, "name = 'c'", ""), "version = 1", {"hash"});
  const Revision read = Revision::decode(made.bytes());
  EXPECT_EQ(read.id(), (RevisionId{7, 3}));
  EXPECT_EQ(read.rules(), "version = 1");
  EXPECT_THAT(read.revoked(), ElementsAre("hash"));
  EXPECT_EQ(read.variant(), made.variant());
  for (std::size_t size = 1; size < made.bytes().size(); ++size) {
    EXPECT_THROW(Revision::decode(made.bytes().substr(0, size)), Error) << size;
  }
  EXPECT_THROW(Revision::decode("\1" + made.bytes().substr(1)), Error);
  EXPECT_THROW(Revision::decode("\5" + made.bytes().substr(1)), Error);
}

std::vector<TokenSpec> operators(std::size_t first, std::size_t count) {
  std::vector<TokenSpec> tokens(count);
  std::ranges::generate(tokens, [&] { return TokenSpec::of({"t", TokenRole::kOperate}, std::to_string(first++)); });
  return tokens;
}

TEST(Revision, KeepsEachRevokedRoleAndReadsThoseOfFormat3) {
  const std::string hash = operators(0, 1).front().sha256;
  const Grants revoked{hash + "/operate", operators(1, 1).front().sha256, hash + "/other", "AB"};
  EXPECT_EQ(Revision::decode(Revision::revoking(revoked).bytes()).revoked(), revoked);

  const Buffer no_texts{0x78, 0x9c, 3, 0, 0, 0, 0, 1};
  const std::string rest = to_text({{"replaced", Json::array()}, {"lost", Json::array()}, {"revoked", revoked}});
  Buffer old;
  Writer{old}(std::uint8_t{3}, std::uint64_t{0}, std::uint64_t{0}, std::uint32_t{0}, std::uint32_t{0}, Bytes(no_texts),
              bytes_of(rest));
  EXPECT_EQ(Revision::decode(text_of(old)).revoked(), revoked);
  EXPECT_EQ(Revision::decode(text_of(old)).variant(), Revision::revoking(revoked).variant());
}

TEST(Revision, HoldsOverAHundredThousandRevokedTokensAndDoesNotGrowWhenListedOnesJoinThem) {
  std::string text;
  for (const TokenSpec& token : operators(120'000, 400)) {
    text += token.text();
  }
  const Revision listing({.id = {7, 1}, .cluster = text, .revoked = grants_of(operators(0, 120'000))});
  const Revision revoking = after(listing, "", grants_of(operators(120'000, 400)));
  EXPECT_LT(revoking.bytes().size(), listing.bytes().size());
  EXPECT_TRUE(Revision::decode(revoking.bytes()).revoked() == revoking.revoked());
}

TEST(Revision, MustFitACell) {
  std::string noise(kMaxCellBytes, ' ');
  std::ranges::generate(
      noise, [random = std::mt19937(std::random_device()())]() mutable { return static_cast<char>(random()); });
  EXPECT_THROW(Revision({}, "", noise), Error);
}

TEST(Revision, OfTwoWithOneNumberTheHashDecidesAndBothRevocationsHold) {
  const Revision base({7, 1}, "", "");
  const Revision one = after(base, "one", {"a"});
  const Revision other = after(base, "other", {"b"});
  const Revision both = one.merged(other);
  EXPECT_EQ(both.bytes(), other.merged(one).bytes());
  EXPECT_EQ(both.digest(), std::max(one.digest(), other.digest()));
  EXPECT_THAT(both.revoked(), ElementsAre("a", "b"));
  EXPECT_THAT(both.parts().lost, ElementsAre(std::min(one.mark(), other.mark())));
  EXPECT_TRUE(both.covers(one) && both.covers(other) && both.covers(base));
}

TEST(Revision, TheLoserIsReportedUntilARevisionIsMadeInTheKnowledgeOfIt) {
  const Revision base({7, 1}, "", "");
  const Revision loser = after(base, "apart");
  const Revision winner = after(after(base, "one"), "two");
  EXPECT_THAT(winner.merged(base).parts().lost, IsEmpty());
  EXPECT_THAT(winner.merged(loser).parts().lost, ElementsAre(loser.mark()));
  EXPECT_THAT(after(winner.merged(loser), "three").merged(loser).parts().lost, IsEmpty());
  // A restore's generation outranks a higher number.
  Revision::Parts restored = base.successor("", "moved");
  restored.id.generation = 8;
  EXPECT_THAT(winner.merged(Revision(restored)).parts().lost, ElementsAre(winner.mark()));
}

/// With one witness, at that port.
std::string witness_at(int port, std::string_view name = "c") {
  return fmt::format("name = '{}'\n[[witness]]\naddress = '127.0.0.1:{}'\n", name, port);
}

Revision restored_at(const Revision& known, int port, std::uint64_t unix_s) {
  const std::string address = fmt::format("127.0.0.1:{}", port);
  return Revision::decode(Revision(known.moving({{{Role::kWitness, 0}, {address, address}}}, unix_s)).bytes());
}

TEST(Revision, ARestoresAddressesJoinTheLatestTextsInAnyOrder) {
  const Revision base({7, 1}, witness_at(1001), "base");
  const Revision later(base.successor(witness_at(1001), "later"));
  const Revision latest(later.successor(witness_at(1002), "latest"));
  const Revision moved = restored_at(base, 1003, 100);
  const std::array all{base, later, latest, moved, restored_at(moved, 1004, 200), moved.merged(later)};
  std::array<std::size_t, all.size()> order{0, 1, 2, 3, 4, 5};
  std::set<RevisionMark> ends;
  do {
    Revision end;
    std::ranges::for_each(order, [&](std::size_t place) { end = end.merged(all.at(place)); });
    ASSERT_EQ(end.rules(), "latest");
    ASSERT_THAT(end.cluster(), testing::HasSubstr(":1004"));
    ASSERT_TRUE(std::ranges::all_of(all, [&end](const Revision& one) { return end.covers(one); }));
    ASSERT_THAT(end.parts().lost, IsEmpty());
    ends.insert(end.mark());
  } while (std::ranges::next_permutation(order).found);
  EXPECT_EQ(ends.size(), 1U);
}

TEST(Revision, ARestoresAddressesEndWithTheNextApplyAndJoinNoReshardedCluster) {
  const Revision base({7, 1}, witness_at(1001), "base");
  const Revision moved = restored_at(base, 1003, 100);
  const Revision applied(moved.successor(witness_at(1001), "applied"));
  EXPECT_EQ(moved.merged(applied).bytes(), applied.bytes());
  const Revision resharded(base.successor(witness_at(1002, "resharded"), "resharded"));
  EXPECT_EQ(moved.merged(resharded).mark(), moved.mark());
  EXPECT_THAT(moved.merged(resharded).parts().lost, ElementsAre(resharded.mark()));
}

TEST(Revision, ARestoreOfFormat2KeepsTheTextsThatItMissed) {
  const Revision base({7, 1}, witness_at(1001), "base");
  Revision::Parts moved = base.parts();
  const Json move{Role::kWitness, 0, "127.0.0.1:1001", "127.0.0.1:1001", "127.0.0.1:1003", "127.0.0.1:1003"};
  migrate_revision(moved, {{"unix_s", 100}, {"moves", Json::array({move})}});
  EXPECT_TRUE(Revision(moved).covers(base));
  const Revision both = Revision(moved).merged({{7, 2}, witness_at(1001), "later"});
  EXPECT_EQ(both.rules(), "later");
  EXPECT_THAT(both.cluster(), testing::HasSubstr(":1003"));
  EXPECT_THAT(both.parts().lost, IsEmpty());
}

TEST(Revision, AnAncestorFromLongAgoIsNoFork) {
  const Revision first({7, 1}, "", "");
  Revision last = first;
  for (int number = 0; number < 300; ++number) {
    last = after(last, std::to_string(number));
  }
  EXPECT_TRUE(last.covers(first));
  EXPECT_LT(last.bytes().size(), 8000U);
}

TEST(Tokens, ARevocationOutlastsAnyList) {
  const std::vector operates{TokenSpec::of({"a", TokenRole::kOperate}, "secret")};
  Tokens tokens(operates);
  tokens.revoke(grants_beyond(grants_of(operates), {TokenSpec::of({"a", TokenRole::kPublish}, "secret")}));
  tokens.list(operates);
  EXPECT_EQ(tokens.find("secret"), (Caller{"a", TokenRole::kPublish}));
  EXPECT_THAT(tokens.refused(), ElementsAre("a"));
  tokens.revoke(noted_removals(fmt::format("a = 1\r\n{}\r\n", removal_note(operates[0]))));
  EXPECT_FALSE(tokens.find("secret"));
}

/// One replica, which no other node answers.
class Following : public testing::Test {
 protected:
  Following() {
    follower.list({TokenSpec::of({"a"}, "secret")}, false);
    follower.start({.now = [] { return Time(); },
                    .roster = &roster,
                    .use = [this](const auto& revision) { used.push_back(revision->id()); },
                    .store = [this](const KeptRevision& kept) { stored = kept.revision; }});
  }
  void record(RevisionId id) {
    const auto set = [id](const Cell&) { return Revision(id, "", "").bytes(); };
    ASSERT_TRUE(witnesses.update(kAppliedName, {}, set, kLimit));
  }
  RevisionId recorded() { return Revision::decode(witnesses.back_up()[kAppliedName].value).id(); }
  [[nodiscard]] bool takes_token() const { return follower.tokens().find("secret").has_value(); }

  Roster roster{{.replicas = {{}}}};
  MemoryRegister witnesses;
  std::vector<RevisionId> used;
  Revision stored;
  RevisionFollower follower{{Role::kReplica, 0}, {}, "this start"};
};

TEST_F(Following, UsesEachRevisionOnceAndNeverAnEarlierOne) {
  record({1, 2});
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_TRUE(follower.take({{1, 1}, "", ""}));
  EXPECT_THAT(used, ElementsAre(RevisionId{1, 2}));
}

TEST_F(Following, GivesBackWhatARestoreTookUnlessSomethingWasAppliedSince) {
  record({1, 7});
  ASSERT_TRUE(follower.follow(witnesses, kLimit));
  witnesses.restore({});
  ASSERT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_EQ(recorded(), (RevisionId{1, 7}));

  record({2, 1});
  ASSERT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_EQ(recorded(), (RevisionId{2, 1}));
  EXPECT_THAT(used, ElementsAre(RevisionId{1, 7}, RevisionId{2, 1}));
}

TEST_F(Following, HasNotFollowedUntilTheRevisionIsInUse) {
  record({1, 1});
  witnesses.set_link(MemoryRegister::Link::kDown);
  EXPECT_FALSE(follower.follow(witnesses, kLimit));
  witnesses.set_link(MemoryRegister::Link::kUp);
  EXPECT_FALSE(RevisionFollower({Role::kReplica, 0}, {}, "another").follow(witnesses, kLimit));
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  record({1, 2});
  follower.stop();
  EXPECT_FALSE(follower.follow(witnesses, kLimit));
  EXPECT_THAT(used, ElementsAre(RevisionId{1, 1}));
}

TEST_F(Following, AMissedRevisionHoldsNoCountsOfAStoppingReplicaBack) {
  record({1, 1});
  follower.stop();
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_FALSE(takes_token());
  EXPECT_THAT(used, IsEmpty());
}

TEST_F(Following, OnlyTheNonceOfThisStartStandsInForTheWitnesses) {
  const Revision revision({1, 1}, "", "");
  EXPECT_TRUE(follower.take(revision));
  EXPECT_TRUE(follower.take_vouched(revision, std::vector<std::string>{"an earlier start"}));
  EXPECT_FALSE(takes_token());
  EXPECT_TRUE(follower.take_vouched(revision, std::vector{follower.lend({}).nonce}));
  EXPECT_TRUE(takes_token());
}

TEST_F(Following, AGuestTakesNoTokenAndKeepsOnlyRevocations) {
  follower.list({TokenSpec::of({"a"}, "secret")}, true);
  EXPECT_TRUE(follower.take(after({}, "rules", {"hash"})));
  EXPECT_TRUE(follower.follow(witnesses, kLimit));
  EXPECT_FALSE(takes_token());
  EXPECT_EQ(stored.bytes(), Revision::revoking({"hash"}).bytes());
}

TEST_F(Following, ARehearsalsRevisionIsNotTaken) {
  roster.set({.witnesses = {{"192.0.2.1:1"}}});
  EXPECT_TRUE(follower.take(Revision(Revision::Parts{.id = {9, 9}, .left = {"192.0.2.1:1"}})));
  EXPECT_THAT(used, IsEmpty());
}

// NOLINTBEGIN(misc-no-recursion): a step may take one more step in its midst.
/// Real followers in simulated time. Faults, and other nodes' steps, also come between a call and its answer.
class World {
 public:
  /// In a library's cluster no texts are applied, and a host's file may be of any age.
  World(unsigned seed, bool is_library) : random_(seed), is_library_(is_library) {
    for (const NodeName name : names_of(roster_.get()->cluster)) {
      members_.push_back({name});
    }
  }

  void run() {
    for (int step = 0; step < kSteps && !testing::Test::HasFailure(); ++step) {
      act();
      check();
    }
    heal();
  }

  /// How often the moments came that the test is about.
  struct Probes {
    int refusals_by_a_stale_node = 0;
    int forks = 0;
    int confirmed = 0;
  } probes;

 private:
  static constexpr int kSteps = 400;

  struct Member {
    NodeName name;
    std::shared_ptr<RevisionFollower> follower;
    /// Its folder is the last. Any other may come back.
    std::vector<KeptRevision> folders{{}};
    /// The tokens that it lists, as a text of one letter for each.
    std::string listed;
    bool is_cut_off = false;
    /// What it must refuse.
    std::set<char> revoked;
  };

  /// The witnesses as one node reaches them.
  struct Way final : ControlRegister {
    Way(World& whole, const Member& own) : world(&whole), member(&own) {}
    std::optional<Cell> read(std::string_view name, const Cell& cached, Duration limit) override {
      return world->reaches_witnesses(*member) ? world->witnesses_.read(name, cached, limit) : std::nullopt;
    }
    Swap swap(std::string_view name, const Cell& expected, std::string value, Duration limit) override {
      return world->reaches_witnesses(*member) ? world->witnesses_.swap(name, expected, std::move(value), limit)
                                               : Swap{};
    }
    World* world;
    const Member* member;
  };

  static std::vector<TokenSpec> tokens_in(const std::string& letters) {
    std::vector<TokenSpec> specs;
    for (const char letter : letters) {
      specs.push_back(TokenSpec::of({{letter}}, {&letter, 1}));
    }
    return specs;
  }
  static bool takes(const Member& member, char letter) {
    return member.follower && member.follower->tokens().find({&letter, 1});
  }

  std::size_t below(std::size_t limit) { return random_() % limit; }
  Member& any() { return members_[below(members_.size())]; }
  Member& named(NodeName name) { return *std::ranges::find(members_, name, &Member::name); }
  [[nodiscard]] static bool answers(const Member& member) { return member.follower && !member.is_cut_off; }
  [[nodiscard]] bool reaches_witnesses(const Member& member) const {
    const auto serves = [](const Member& one) { return one.name.role == Role::kWitness && answers(one); };
    return answers(member) && std::ranges::count_if(members_, serves) >= 2;
  }

  void meanwhile() {
    if (!is_healed_ && depth_ == 0 && below(3) == 0) {
      ++depth_;
      act();
      --depth_;
    }
  }

  std::vector<std::optional<Loan>> borrow(const Member& from, std::span<const NodeName> nodes,
                                          const LoanRequest& request) {
    std::vector<std::optional<Loan>> loans;
    for (const NodeName node : nodes) {
      const Member& lender = named(node);
      loans.push_back(answers(from) && answers(lender) ? std::optional(lender.follower->lend(request)) : std::nullopt);
    }
    meanwhile();
    return loans;
  }

  void start(Member& member) {
    const auto follower =
        std::make_shared<RevisionFollower>(member.name, member.folders.back(), std::to_string(++starts_));
    const auto list = [&member, own = follower.get()](const std::string& letters) {
      member.listed = letters;
      own->list(tokens_in(letters), false);
    };
    // An earlier start may still be in the middle of its turn, and has no effect any more.
    const auto lives = [&member, own = follower.get()] { return member.follower.get() == own; };
    member.follower = follower;
    member.revoked = saved_;
    list(follower->latest()->is_applied() ? follower->latest()->cluster() : files_[below(files_.size())]);
    const auto give = [this, &member, lives](std::span<const NodeName> nodes, const Revision& revision) {
      for (const NodeName node : nodes) {
        if (lives() && answers(member) && answers(named(node))) {
          named(node).follower->take(revision);
        }
      }
    };
    follower->start(
        {.now = [this] { return now_; },
         .roster = &roster_,
         .witnesses = reads_witnesses(member.name) ? &ways_.emplace_back(*this, member) : nullptr,
         .borrow = [this, &member](auto nodes, const auto& request) { return borrow(member, nodes, request); },
         .give = give,
         .use = [=](const auto& revision) { lives() ? list(revision->cluster()) : void(); },
         .store = [&member, lives](const KeptRevision& kept) { lives() ? member.folders.push_back(kept) : void(); }});
  }

  /// Adds a token or revokes one, as the command would from a folder that knows what has been confirmed.
  void operate() {
    Revision present = desks_[below(desks_.size())].merged(Revision::decode(witnesses_.back_up()[kAppliedName].value));
    std::vector<std::string> nonces;
    for (const Member& member : members_) {
      if (answers(member)) {
        const Loan loan = member.follower->lend({});
        present = present.merged(loan.revision.value());
        nonces.push_back(loan.nonce);
      }
    }
    meanwhile();
    std::string letters = present.is_applied() ? present.cluster() : files_.back();
    std::string gone;
    if (letters.size() > 1 && below(2) == 0) {
      gone = letters.substr(0, 1);
      letters.erase(0, 1);
    } else if (next_letter_ < '~') {
      letters += next_letter_++;
    }
    files_.push_back(letters);
    const Revision next = (is_library_ ? present : Revision(present.successor(letters, "")))
                              .merged(Revision::revoking(grants_of(tokens_in(gone))));
    desks_[below(desks_.size())] = next;
    made_ = made_.merged(next);
    deliver(next, gone, below(2) == 0 ? nonces : std::vector<std::string>());
    sent_.emplace_back(next, nonces);
  }

  void deliver(const Revision& next, const std::string& gone, const std::vector<std::string>& nonces) {
    bool is_saved = false;
    for (Member& member : members_) {
      if (answers(member) && member.follower->take_vouched(next, nonces)) {
        member.revoked.insert(gone.begin(), gone.end());
        is_saved = is_saved || member.follower->save();
      }
    }
    if (is_saved) {
      saved_.insert(gone.begin(), gone.end());
      probes.confirmed += gone.empty() ? 0 : 1;
    }
  }

  void act() {
    now_ += std::chrono::milliseconds(below(700));
    Member& member = any();
    const std::size_t draw = below(100);
    if (draw < 8) {
      member.follower = nullptr;
    } else if (draw < 12) {
      member.follower = nullptr;
      KeptRevision old = member.folders[below(member.folders.size())];
      member.folders.push_back(std::move(old));
    } else if (draw < 24) {
      member.is_cut_off = below(3) == 0;
    } else if (draw < 32) {
      operate();
    } else if (!member.follower) {
      start(member);
    } else if (draw < 38 && !sent_.empty()) {
      const auto& [revision, nonces] = sent_[below(sent_.size())];
      member.follower->take_vouched(revision, nonces);
    } else {
      std::shared_ptr(member.follower)->turn();
    }
  }

  /// A node refuses a token if the revocation has reached it, or the witnesses had that before the node started.
  void check() {
    for (const Member& member : members_) {
      for (const char letter : member.revoked) {
        EXPECT_FALSE(takes(member, letter)) << member.name.to_string() << " takes " << letter;
        const bool is_stale = member.follower && member.listed.find(letter) != std::string::npos &&
                              !member.follower->latest()->revoked().contains(tokens_in({letter}).front().sha256);
        probes.refusals_by_a_stale_node += is_stale ? 1 : 0;
      }
    }
  }

  void heal() {
    is_healed_ = true;
    for (Member& member : members_) {
      member.is_cut_off = false;
      if (!member.follower) {
        start(member);
      }
    }
    // Only this node is told of what every folder may have lost.
    members_.front().follower->take(made_);
    for (int round = 0; round < 6; ++round) {
      now_ += std::chrono::seconds(2);
      std::ranges::for_each(members_, [](const Member& member) { member.follower->turn(); });
    }
    const Revision held = Revision::decode(witnesses_.back_up()[kAppliedName].value);
    EXPECT_EQ(held.mark(), made_.mark());
    EXPECT_EQ(held.revoked(), made_.revoked());
    probes.forks += static_cast<int>(held.parts().lost.size() + held.parts().replaced.size() + 1 > held.id().number);
    for (const Member& member : members_) {
      EXPECT_EQ(member.follower->latest()->variant(), held.variant()) << member.name.to_string();
      EXPECT_TRUE(is_library_ || !held.is_applied() || member.listed == held.cluster());
      for (const TokenSpec& token : tokens_in(member.listed)) {
        EXPECT_EQ(takes(member, token.caller.name.front()), !held.revoked().contains(token.sha256));
      }
    }
  }

  static std::vector<NodeSpec> serving(std::size_t count) { return {count, NodeSpec{.http = "somewhere"}}; }

  std::mt19937 random_;
  bool is_library_;
  Time now_;
  Roster roster_{{.switches = serving(2), .witnesses = serving(kWitnesses), .replicas = serving(2)}};
  MemoryRegister witnesses_;
  std::vector<Member> members_;
  std::deque<Way> ways_;
  /// Every cluster file that there has been.
  std::vector<std::string> files_{"!"};
  std::array<Revision, 2> desks_;
  Revision made_;
  /// What commands have sent. It may arrive again at any later time.
  std::vector<std::pair<Revision, std::vector<std::string>>> sent_;
  /// The tokens whose revocation the witnesses have.
  std::set<char> saved_;
  char next_letter_ = '"';
  unsigned starts_ = 0;
  int depth_ = 0;
  bool is_healed_ = false;
};
// NOLINTEND(misc-no-recursion)

class SeededRevisions : public testing::TestWithParam<bool> {};

TEST_P(SeededRevisions, NoStartCutOrOldFolderBringsARevokedTokenBack) {
  World::Probes all;
  for (unsigned seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, GetParam());
    world.run();
    all.refusals_by_a_stale_node += world.probes.refusals_by_a_stale_node;
    all.forks += world.probes.forks;
    all.confirmed += world.probes.confirmed;
  }
  EXPECT_GT(all.refusals_by_a_stale_node, 0);
  EXPECT_GT(all.confirmed, 0);
  EXPECT_TRUE(GetParam() || all.forks > 0);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTheLibrary, SeededRevisions, testing::Bool());

}  // namespace
}  // namespace tallycast::detector
