// Records follow from the traffic's own times: at any distance, with any clocks, and while nodes stand still.
#include <gmock/gmock.h>

#include "unit/detector/attacks/scene.hpp"

namespace tallycast::detector {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kHold = 1s;

/// Pulses of exact packets to one host, from a port of their own.
struct Attack {
  unsigned host = 0;
  double per_s = 0;
  struct Pulse {
    Duration begin{};
    Duration end{};
    /// By ingress.
    std::array<double, 3> shares{};
  };
  std::vector<Pulse> pulses;

  [[nodiscard]] Duration begin() const { return pulses.front().begin; }
  [[nodiscard]] Duration end() const { return pulses.back().end; }
  [[nodiscard]] std::uint16_t port() const { return 1000 + host; }
};

/// All times but those of the machines are true ones, since the start.
struct Place {
  /// By how much its clock is ahead.
  Duration lead{};
  /// To the actors, if it is an ingress, and from the meters and the ingresses otherwise.
  Duration distance{};
  std::vector<std::pair<Duration, Duration>> stalls;

  [[nodiscard]] Time clock(Duration time) const { return kZero + time + lead; }
  [[nodiscard]] CommonTime common() const { return {.offset = -lead, .basis = ClockBasis::kHosts, .era = 7}; }
  [[nodiscard]] bool runs(Duration time) const {
    return std::ranges::none_of(stalls, [&](const auto& it) { return time >= it.first && time < it.second; });
  }
};

class World {
 public:
  struct Ingress : Place {
    PacketSampler sampler;
    SampleSender sender{0, 0};
    Duration read_until{};
    std::size_t flags_seen = 0;
    bool misses_flags = false;
    /// Nothing passes between it and the actors meanwhile.
    std::pair<Duration, Duration> cut;
  };
  struct Actor : Place {
    Books books;
    std::size_t flags_seen = 0;
    Duration metered_until{};
    /// Meanwhile it takes batches, and other records have all the turns.
    std::pair<Duration, Duration> crowded;
    /// The share of its calls that are lost, half of them only on the way back.
    double loss = 0;
    struct Call {
      Duration arrives{};
      Duration ends{};
      SampleSender::Parcel parcel;
    };
    std::array<std::optional<Call>, 3> calls;

    [[nodiscard]] bool is_crowded(Duration time) const { return time >= crowded.first && time < crowded.second; }
  };

  explicit World(unsigned seed) : random(seed) {
    configuration_.rules.actions.exabgp.pipe = "/pipe";
    for (std::uint16_t id = 0; id < 3; ++id) {
      ingresses[id].sender = {id, 1};
    }
  }

  Duration up_to(Duration most) { return kTick * (random() % (1 + (most / kTick))); }
  /// Up to 340 ms of round trip, a clock that is minutes off, and stalls of up to `longest`.
  void trouble(Place& place, Duration longest) {
    place.lead = up_to(10min) + (random() % 100 * 1ms);
    place.distance = up_to(170ms);
    for (Duration time = up_to(3s); longest > 0s && time < attacks.back().end() + 5s; time += up_to(3s)) {
      place.stalls.emplace_back(time, time + up_to(longest));
      time = place.stalls.back().second + kTick;
    }
  }

  void run() {
    for (Duration time{}; time < attacks.back().end() + length; time += kTick) {
      for (std::uint16_t id = 0; id < 3; ++id) {
        run_ingress(id, time);
      }
      for (std::uint16_t id = 0; id < 2; ++id) {
        run_actor(id, time);
      }
    }
  }

  /// Each attack has one record, with its own figures, and its alert names its own victim.
  void expect_right_records(const Actor& actor) const {
    const std::vector<Json> records = actor.books.listed();
    ASSERT_EQ(records.size(), attacks.size()) << Json(records).dump(1);
    const auto second_of = [](const Json& time) {
      return Seconds(wall_time_in(time).time_since_epoch() - kZero.time_since_epoch()).count();
    };
    for (std::size_t i = 0; const Attack& attack : attacks) {
      const Json& record = records[i++];
      SCOPED_TRACE(record.dump());
      const std::string victim = fmt::format("192.0.2.{}", attack.host);
      EXPECT_EQ(record.at("victim"), victim);
      EXPECT_EQ(record.at("kinds").at(0).at("source_port"), attack.port());
      EXPECT_NEAR(second_of(record.at("started")), Seconds(attack.begin()).count(), 0.02);
      EXPECT_NEAR(second_of(record.at("ended")), Seconds(attack.end()).count(), 0.02);
      EXPECT_NEAR(record.at("peak").value("packets_per_s", 0.0), attack.per_s, 0.03 * attack.per_s);
      EXPECT_FALSE(record.contains(kMissing));
      const auto told = actor.books.recorder.described(subject_of(Key{0}), actor.clock(attack.begin() + 20ms),
                                                       actor.clock(attack.end()));
      ASSERT_EQ(told.findings->victims.size(), 1U);
      EXPECT_EQ(told.findings->victims[0].address.to_string(), victim);
      EXPECT_EQ(told.findings->kinds.at(0).kind.source_port, attack.port());
    }
  }

  std::mt19937 random;
  std::vector<Attack> attacks;
  /// To a neighbour, through each ingress.
  double usual_per_s = 100;
  /// To another prefix.
  double elsewhere_per_s = 0;
  double limit = 3000;
  Duration flags_after = 20ms;
  Duration hold = kHold;
  Duration length = 25s;
  Prefix tracked = Prefix::parse("192.0.2.0/24");
  std::array<Ingress, 3> ingresses;
  std::array<Actor, 2> actors;

 private:
  /// The next start or end of an alert that has reached the place.
  std::optional<Alert> next_flag(const Place& place, std::size_t& seen, Duration time) const {
    if (seen == 2 * attacks.size()) {
      return std::nullopt;
    }
    const Attack& attack = attacks[seen / 2];
    const Duration raised = attack.begin() + flags_after;
    if (time < (seen % 2 == 0 ? raised : attack.end() + hold) + place.distance) {
      return std::nullopt;
    }
    Alert alert{.id = 1 + (seen / 2), .key = Key{0}, .rule = "default", .limit = {.packets_per_s = limit}};
    Duration started = raised + place.distance;
    for (; !place.runs(started); started += kTick) {
    }
    alert.started = place.clock(started);
    alert.age = started - raised;
    if (seen++ % 2 == 1) {
      alert.ended = place.clock(time);
      alert.last_over = place.clock(attack.end());
    }
    return alert;
  }

  /// How many packets of an even stream have passed by then.
  static int count_by(double per_s, Duration begin, Duration end, Duration time) {
    return static_cast<int>(per_s * Seconds(std::clamp(time, begin, end) - begin).count());
  }

  static void offer(Ingress& ingress, unsigned host, std::uint16_t port, double per_s, const Attack::Pulse& pulse) {
    const Duration from = ingress.read_until;
    const int end = count_by(per_s, pulse.begin, pulse.end, from + kTick);
    for (int i = count_by(per_s, pulse.begin, pulse.end, from); i < end; ++i) {
      const Time passed = ingress.clock(pulse.begin + std::chrono::duration_cast<Duration>(Seconds((i + 0.5) / per_s)));
      ingress.sampler.backdate(passed, passed);
      Sample* const sample = ingress.sampler.offer({.kind = Packet::Kind::kIp,
                                                    .ip_bytes = 100,
                                                    .destination = Address::ipv4(0xC000'0200 + host),
                                                    .fields = ParsedFields{17, 0, port, 9}},
                                                   1);
      if (sample != nullptr) {
        sample->key = Key{host / 256};
      }
    }
  }

  // After a stall it reads its backlog, whose packets the kernel has dated.
  void run_ingress(std::uint16_t id, Duration time) {
    Ingress& ingress = ingresses[id];
    if (!ingress.runs(time)) {
      return;
    }
    const Time now = ingress.clock(time);
    for (; ingress.read_until < time; ingress.read_until += kTick) {
      offer(ingress, 200, 443, usual_per_s, {0s, 1h});
      offer(ingress, 300, 443, elsewhere_per_s, {0s, 1h});
      for (const Attack& attack : attacks) {
        for (const Attack::Pulse& pulse : attack.pulses) {
          offer(ingress, attack.host, attack.port(), attack.per_s * pulse.shares[id], pulse);
        }
      }
      // A sampler skips packets where a turn has very many, and these tests want all.
      ingress.sampler.end_tick(ingress.clock(ingress.read_until + kTick), now);
    }
    while (const auto alert = ingress.misses_flags ? std::nullopt : next_flag(ingress, ingress.flags_seen, time)) {
      ingress.sender.flag(SampleInterest::of(*alert, id), alert->active(), now);
    }
    if (now >= ingress.sender.due()) {
      ingress.sender.cut({&ingress.sampler, &configuration_, ingress.common(), 3, 96}, now);
    }
    ingress.sender.forget(std::array<std::uint16_t, 2>{0, 1}, now);
    for (std::uint16_t to = 0; to < 2; ++to) {
      Actor& actor = actors[to];
      std::optional<Actor::Call>& call = actor.calls[id];
      if (call && call->parcel.bytes.empty() && time >= call->ends) {
        if (!is_lost(actor)) {
          ingress.sender.delivered(to, call->parcel);
        }
        call.reset();
      }
      if (auto parcel = ingress.sender.parcel_for(to); !call && !parcel.bytes.empty() && !is_cut(ingress, time)) {
        call = {time + std::max(ingress.distance, actor.distance), {}, std::move(parcel)};
      }
    }
  }

  static bool is_cut(const Ingress& ingress, Duration time) {
    return time >= ingress.cut.first && time < ingress.cut.second;
  }
  bool is_lost(const Actor& actor) { return std::bernoulli_distribution(actor.loss / 2)(random); }

  void run_actor(std::uint16_t id, Duration time) {
    Actor& actor = actors[id];
    if (!actor.runs(time)) {
      return;
    }
    const Time now = actor.clock(time);
    Books& books = actor.books;
    books.follow(std::array<std::uint16_t, 3>{0, 1, 2}, {}, now);
    for (std::optional<Actor::Call>& call : actor.calls) {
      if (call && !call->parcel.bytes.empty() && time >= call->arrives && is_lost(actor)) {
        call.reset();
      } else if (call && !call->parcel.bytes.empty() && time >= call->arrives) {
        for (Batch& batch : read_batches(std::exchange(call->parcel.bytes, {}), actor.common())) {
          books.feed.take(std::move(batch), now);
        }
        call->ends = time + actor.distance;
      }
    }
    const Terms terms{.allowance = {{.packets_per_s = limit}, 1s}, .window = 20ms, .hold = hold};
    while (const auto alert = next_flag(actor, actor.flags_seen, time)) {
      books.recorder.flag(*alert, tracked, terms, now);
    }
    // The meters have all the traffic, however late its samples are.
    for (Duration& from = actor.metered_until; from + 100ms + actor.distance <= time; from += 100ms) {
      double packets = 0;
      for (const Attack& attack : attacks) {
        for (const auto& [begin, end, shares] : attack.pulses) {
          packets += count_by(attack.per_s, begin, end, from + 100ms) - count_by(attack.per_s, begin, end, from);
        }
      }
      if (packets > 0 && actor.flags_seen % 2 == 1 && from + 100ms > attacks[actor.flags_seen / 2].begin()) {
        books.recorder.count(subject_of(Key{0}), {actor.clock(from), actor.clock(from + 100ms),
                                                  SampledLoad::exactly(packets + (0.3 * usual_per_s), 0)});
      }
    }
    if (!actor.is_crowded(time)) {
      books.turn(table_, now, -actor.lead);
    }
    for (const auto& [to, wishes] : books.feed.take_wishes()) {
      if (Ingress& ingress = ingresses.at(to); ingress.runs(time) && !is_cut(ingress, time)) {
        const std::string text = write_wishes(wishes, actor.common());
        ingress.sender.wish(read_wishes(text, ingress.common(), ingress.clock(time)).at(0), ingress.clock(time));
      }
    }
  }

  PrefixTable table_{PrefixList(std::vector{tracked})};
  Configuration configuration_;
};

/// Runs `test` with so many seeds, which --gtest_random_seed moves on.
void for_seeds(unsigned count, const std::function<void(World&)>& test) {
  const auto first = static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) * count;
  for (unsigned seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    World world(seed);
    test(world);
  }
}

/// Each is large enough for a proof, and may pause for less than the hold.
void draw_attacks(World& world) {
  Duration time = 2s;
  for (unsigned host = 1; host <= 4; ++host) {
    Attack& attack = world.attacks.emplace_back(Attack{host, world.random() % 2 == 0 ? 5000.0 : 10'000.0});
    for (unsigned left = 1 + (world.random() % 3); left > 0; --left) {
      std::array shares = world.random() % 2 == 0 ? std::array{0.6, 0.3, 0.1} : std::array{1.0, 0.0, 0.0};
      std::ranges::shuffle(shares, world.random);
      attack.pulses.push_back({time, time + 800ms + world.up_to(1500ms), shares});
      time = attack.end() + world.up_to(world.hold - 100ms);
    }
    time = attack.end() + world.hold + 150ms + world.up_to(world.random() % 2 == 0 ? 200ms : 6s);
  }
}

TEST(SeededRecords, AreRightAtAnyDistanceAndOnStarvedCores) {
  for_seeds(12, [](World& world) {
    world.hold = world.random() % 2 == 0 ? 200ms : 2s;
    draw_attacks(world);
    for (World::Ingress& ingress : world.ingresses) {
      world.trouble(ingress, world.random() % 2 == 0 ? 900ms : 2500ms);
      ingress.misses_flags = world.random() % 4 == 0;
    }
    for (World::Actor& actor : world.actors) {
      world.trouble(actor, 900ms);
      actor.loss = 0.2;
    }
    world.run();
    world.expect_right_records(world.actors[0]);
    world.expect_right_records(world.actors[1]);
  });
}

TEST(SeededRecords, ANearActorAndAFarStarvedOneWriteTheSame) {
  for_seeds(6, [](World& world) {
    draw_attacks(world);
    World::Actor& far = world.actors[1];
    world.trouble(far, 4s);
    // The steps of a plot are counted on its actor's clock.
    far.lead -= far.lead % (8 * kStep);
    far.loss = 0.3;
    world.run();
    const auto figures_at = [](const World::Actor& actor) {
      std::vector<Json> records = actor.books.listed();
      for (Json& record : records) {
        for (const char* of_its_alert : {"id", "age_ms", "updated", "sample"}) {
          record.erase(of_its_alert);
        }
      }
      return records;
    };
    EXPECT_EQ(figures_at(far), figures_at(world.actors[0]));
    world.expect_right_records(far);
  });
}

TEST(SeededRecords, FloodsThroughUnequalIngressesHaveNoRecordBesideTheirOwn) {
  for_seeds(2, [](World& world) {
    for (unsigned host = 1; host <= 14; ++host) {
      world.attacks.push_back({host, 5000, {{11s * host, (11s * host) + 4s, {0.6, 0.3, 0.1}}}});
    }
    world.trouble(world.ingresses[0], 900ms);
    world.run();
    world.expect_right_records(world.actors[0]);
  });
}

TEST(SeededRecords, PulsesThroughDifferentIngressesHaveTheirTruePeak) {
  for_seeds(4, [](World& world) {
    world.hold = 2s;
    world.attacks = {{7, 10'000, {{2s, 2500ms, {1, 0, 0}}, {4s, 4500ms, {0, 1, 0}}, {6s, 6500ms, {0, 0, 1}}}}};
    for (World::Ingress& ingress : world.ingresses) {
      world.trouble(ingress, 0s);
    }
    world.run();
    world.expect_right_records(world.actors[0]);
  });
}

TEST(SeededRecords, SamplesThatComeSecondsLateLoseNothing) {
  for_seeds(6, [](World& world) {
    world.attacks = {{7, 5000, {{2s, 3500ms, {1, 0, 0}}}}, {8, 5000, {{5s, 6500ms, {1, 0, 0}}}}};
    world.ingresses[0].cut = {0s, 3800ms + world.up_to(7s)};
    world.ingresses[0].misses_flags = world.random() % 2 == 0;
    world.run();
    world.expect_right_records(world.actors[0]);
  });
}

TEST(SeededRecords, OnlyTheRecordsThatLackAnIngressSaySo) {
  World world(1);
  world.attacks = {{7, 10'000, {{2s, 5s, {0.6, 0.3, 0.1}}}}, {8, 10'000, {{40s, 43s, {0.6, 0.3, 0.1}}}}};
  world.ingresses[2].cut = {0s, 30s};
  world.run();
  const std::vector<Json> records = world.actors[0].books.listed();
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].at(kMissing), Json({{{"replica", 2}, {"name", nullptr}}}));
  EXPECT_NEAR(records[0].at("peak").value("packets_per_s", 0.0), 9000, 200);
  EXPECT_FALSE(records[1].contains(kMissing));
}

TEST(SeededRecords, AnActorsOwnLongStallIsNotHeldAgainstTheIngresses) {
  World world(1);
  world.attacks = {{7, 10'000, {{2s, 9s, {0.6, 0.3, 0.1}}}}};
  world.actors[0].stalls = {{4s, 16s}};
  world.actors[0].distance = 170ms;
  world.run();
  world.expect_right_records(world.actors[0]);
}

TEST(SeededRecords, SamplesWaitForARecordWhoseTurnComesLate) {
  World world(1);
  world.attacks = {{7, 10'000, {{2s, 9s, {0.6, 0.3, 0.1}}}}};
  world.actors[0].crowded = {4s, 16s};
  world.run();
  world.expect_right_records(world.actors[0]);
}

TEST(SeededRecords, ARecordWhoseSamplesWaitedTooLongSaysSo) {
  World world(1);
  world.attacks = {{7, 10'000, {{2s, 9s, {0.6, 0.3, 0.1}}}}};
  world.actors[0].crowded = {4s, 40s};
  world.length = 50s;
  world.run();
  const std::vector<Json> records = world.actors[0].books.listed();
  ASSERT_FALSE(records.empty());
  for (const Json& record : records) {
    EXPECT_TRUE(record.contains(kMissing)) << record;
  }
}

TEST(SeededRecords, OneHostsFloodHasOneWholeRecordThoughItsSamplesAreLost) {
  World world(1);
  world.tracked = Prefix::parse("192.0.2.7/32");
  world.usual_per_s = 0;
  world.attacks = {{7, 10'000, {{2s, 12s, {0.6, 0.3, 0.1}}}}};
  world.actors[0].crowded = {5s, 40s};
  world.length = 50s;
  world.run();
  const std::vector<Json> records = world.actors[0].books.listed();
  ASSERT_EQ(records.size(), 1U) << Json(records);
  EXPECT_EQ(records[0].at("victim"), "192.0.2.7");
  EXPECT_NEAR(records[0].value("duration_ms", 0), 10'000, 500);
  EXPECT_NEAR(records[0].at("peak").value("packets_per_s", 0.0), 10'000, 500);
}

TEST(SeededRecords, ARecordSaysSoIfABusyIngressNoLongerHadTheStartOfItsFlood) {
  World world(1);
  world.usual_per_s = 0;
  world.elsewhere_per_s = 20'000;
  world.tracked = Prefix::parse("192.0.2.7/32");
  world.attacks = {{7, 40, {{2s, 9s, {1, 0, 0}}}}};
  world.limit = 10;
  world.flags_after = 3s;
  world.run();
  const std::vector<Json> records = world.actors[0].books.listed();
  ASSERT_EQ(records.size(), 1U) << Json(records);
  EXPECT_TRUE(records[0].contains(kMissing)) << records[0];
}

TEST(SampleFeed, OneWhoseTurnsAreAllSlowStillForgets) {
  SampleFeed feed;
  const std::array<std::uint16_t, 1> ingresses{0};
  const auto subject_at = [](std::uint32_t turn) { return subject_of(Key{turn}); };
  for (std::uint32_t turn = 1; turn <= 100; ++turn) {
    const Time now = kZero + (turn * 5s);
    feed.follow(ingresses, {}, [](const WholeSubject&) { return false; }, now);
    feed.take({{0, 1, turn, now}, {}, {{subject_at(turn), now}}}, now);
  }
  EXPECT_EQ(feed.heard_until(subject_at(90), 0), Time{});
  EXPECT_NE(feed.heard_until(subject_at(98), 0), Time{});
}

TEST(SampleBatch, HostsThatShareADigestHaveStreamsOfTheirOwn) {
  const auto host = [](std::uint64_t low) { return WholeSubject(kFirstTarget, {0, low, 1, 128, true}); };
  const std::vector<SampleInterest> wishes{{.subject = host(1), .since = kZero}, {.subject = host(2), .since = kZero}};
  SampleSender sender(0, 1);
  for (const SampleInterest& wish : read_wishes(write_wishes(wishes, kExactTime), kExactTime, kZero)) {
    sender.wish(wish, kZero);
  }
  const Configuration configuration;
  sender.cut({nullptr, &configuration, kExactTime}, kZero);
  SampleFeed feed;
  feed.take(read_batches(sender.parcel_for(0).bytes, kExactTime).at(0), kZero);
  EXPECT_EQ(feed.heard_until(host(1), 0), kZero);
  EXPECT_EQ(feed.heard_until(host(2), 0), kZero);
  EXPECT_EQ(feed.heard_until(host(3), 0), Time{});
}

TEST(SampleBatch, OneThatIsCutShortIsRefusedAndOneOfAnotherEraIsLeftOut) {
  BatchWriter writer({3, 1, 1, kZero}, kExactTime);
  writer.add({subject_of(Key{0}), kZero - 1s}, flow_record(100, -1s, 0s).samples, {100ms, 8, 8});
  const std::string& bytes = writer.bytes();
  EXPECT_EQ(read_batches(bytes + bytes, kExactTime).size(), 2U);
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_THROW(read_batches(bytes.substr(0, size), kExactTime), Error) << size;
  }
  EXPECT_THROW(read_batches('\6' + bytes.substr(1), kExactTime), Error);
  EXPECT_THAT(read_batches(bytes, {.basis = ClockBasis::kHosts, .era = 1}), testing::IsEmpty());
  for (const char* text : {"", "[]", R"({"version": 6})", R"({"version": 9, "era": 0, "wishes": [["x"]]})"}) {
    EXPECT_THROW(read_wishes(text, kExactTime, kZero), Error) << text;
  }
}

}  // namespace
}  // namespace tallycast::detector
