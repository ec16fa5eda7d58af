// Seeded worlds from datagrams of sFlow or IPFIX to routes, in simulated time. The exporters' dating, the adders, the
// meter, the alerts, the proofs and the actors are the real ones. This file stands in for the sockets, the ticks and
// the tracker.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "detector/inputs/ipfix/ipfix_exporter.hpp"
#include "detector/inputs/sflow/sflow_exporter.hpp"
#include "detector/proof/ban_rules.hpp"
#include "unit/detector/alerts/rig.hpp"
#include "unit/detector/attacks/sent_samples.hpp"
#include "unit/detector/bans/actors.hpp"
#include "unit/detector/inputs/flow_router.hpp"

namespace tallycast::detector {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kLimit = 100'000;
constexpr Duration kTick = 10ms;
constexpr Duration kLook = 100ms;
constexpr unsigned kHosts = 6;
constexpr std::uint16_t kClientPort = 443;
constexpr std::uint16_t kFloodPort = 123;
constexpr Duration kFloodsEnd = 12s;
/// The proof of a flood's end takes its exporters' hold and batch, and longer beside clients near the limit.
constexpr Duration kWorldEnds = kFloodsEnd + kLinger + 13s;

/// UDP to one host of 10.0.0.0/24.
struct Flow {
  unsigned host = 0;
  std::uint16_t port = 0;
  double times_limit = 0;
  Duration from{};
  Duration to{};
};

/// A router, the path from it, and the replica that counts its samples.
class Ingress {
 public:
  struct Habits {
    std::uint32_t sampling = 0;
    /// It sends this often, and a sample may wait for as long as `hold` before that.
    Duration batch{};
    Duration hold{};
    Duration most_delay{};
    double loss = 0;
    double repeats = 0;
    /// With a timeout it sends flow records. Where sources are forged, each sample is a flow of its own.
    Duration timeout{};
    bool has_forged_sources = false;
  };

  Ingress(std::uint16_t id, const Habits& habits, const PrefixTable& table, std::mt19937& random)
      : id_(id),
        habits_(habits),
        random_(&random),
        declared_{.measuring = {.sends = habits.timeout > 0s ? Sends::kFlows : Sends::kSflow,
                                .sampling = {habits.sampling, habits.sampling},
                                .timeout = habits.timeout > 0s ? habits.timeout : habits.hold}},
        tally_(Matcher(table), adder_) {}

  /// Carries a share of each flow for one tick.
  Tick tick(std::span<const Flow> flows, double share, Time now) {
    for (const Flow& flow : flows) {
      const double mean = share * flow.times_limit * kLimit * Seconds(kTick).count() / habits_.sampling;
      const bool is_on = now - kStart > flow.from && now - kStart <= flow.to;
      for (int left = is_on ? std::poisson_distribution(mean)(*random_) : 0; left > 0; --left) {
        // Half of a second's samples come out together, as late as the first of them may.
        const bool is_held = habits_.hold > 0s && chance(0.5);
        held_.emplace(is_held ? now + habits_.hold - (now - kStart) % habits_.hold - kTick : now, flow);
      }
    }
    if ((now - kStart) % habits_.batch == 0s) {
      habits_.timeout > 0s ? send_flows(now) : send(now);
    }
    for (; !path_.empty() && path_.begin()->first <= now; path_.erase(path_.begin())) {
      receive(path_.begin()->second, now);
    }
    tally_.flush();
    tally_.sampler().end_tick(now, now);
    Tick tick{.ingress = id_,
              .begin = now - kTick,
              .end = now,
              .arrival = now,
              .sampling = habits_.sampling,
              .coarse_from = {}};
    adder_.collect([&](std::span<const Entry> entries, std::optional<Period> period) {
      for (const Entry& entry : period && period->from != Time{} ? entries : std::span<const Entry>()) {
        tick.entries.push_back(entry);
        tick.passed.emplace_back(period->from, std::min(period->to, now));
      }
    });
    return tick;
  }

  [[nodiscard]] const PacketSampler& sampler() const { return tally_.sampler(); }

 private:
  bool chance(double share) { return std::bernoulli_distribution(share)(*random_); }

  void send(Time now) {
    constexpr std::ptrdiff_t kSamplesInDatagram = 8;
    while (const auto count = static_cast<std::uint32_t>(
               std::min(std::distance(held_.begin(), held_.upper_bound(now)), kSamplesInDatagram))) {
      std::vector<std::uint8_t> bytes;
      const auto put = [&bytes](std::initializer_list<std::uint32_t> words) {
        for (const std::uint32_t word : words) {
          for (const unsigned shift : {24, 16, 8, 0}) {
            bytes.push_back(static_cast<std::uint8_t>(word >> shift));
          }
        }
      };
      put({5, 1, 0xC000'0201U + id_, 0, ++datagrams_, static_cast<std::uint32_t>((now - kStart + 3600s) / 1ms), count});
      for (std::uint32_t i = 0; i < count; ++i) {
        const Flow flow = held_.extract(held_.begin()).mapped();
        ++samples_;
        // A flow sample, and its one record of an IPv4 packet's fields.
        put({1, 72, samples_, 1, habits_.sampling, samples_ * habits_.sampling, 0, 1, 2, 1});
        put({3, 32, 100, 17, 0xC612'0000U + samples_, 0x0A00'0000U + flow.host, flow.port, 9, 0, 0});
      }
      post(bytes, now);
    }
  }

  void send_flows(Time now) {
    for (; !held_.empty(); held_.erase(held_.begin())) {
      const auto& [time, flow] = *held_.begin();
      const RouterFlow first{
          .destination = 0x0A00'0000U + flow.host, .port = flow.port, .packets = 0, .first = time - kTick};
      const std::tuple name(flow.host, flow.port, habits_.has_forged_sources ? ++samples_ : 0);
      const auto [cached, is_new] = cache_.try_emplace(name, first);
      ++cached->second.packets;
      cached->second.last = time;
      if (is_new) {
        expiries_.push_back(cached);
      }
    }
    constexpr std::size_t kFlowsInDatagram = 24;
    std::vector<std::vector<RouterFlow>> ended(1);
    for (; !expiries_.empty() && expiries_.front()->second.first + habits_.timeout <= now; expiries_.pop_front()) {
      (ended.back().size() < kFlowsInDatagram ? ended.back() : ended.emplace_back())
          .push_back(cache_.extract(expiries_.front()).mapped());
    }
    for (const std::vector<RouterFlow>& some : ended) {
      post(router_.datagram(now, {router_.templates(), router_.options(habits_.sampling), router_.records(some)}), now);
    }
  }

  void post(const std::vector<std::uint8_t>& bytes, Time now) {
    for (int copies = (chance(habits_.loss) ? 0 : 1) + (chance(habits_.repeats) ? 1 : 0); copies > 0; --copies) {
      path_.emplace(now + habits_.most_delay * static_cast<int>((*random_)() % 101) / 100, bytes);
    }
  }

  void receive(Bytes bytes, Time now) {
    const std::uint64_t hash = hash_of(bytes);
    if (habits_.timeout > 0s) {
      flow_exporter_.count(parse_ipfix(bytes).value(), {bytes, {}, now, declared_, {}}, now, tally_);
    } else if (RouterCopies& copies = tally_.gates().copies_of(declared_); !copies.datagrams.exchange(hash, {}, now)) {
      SflowArrival arrival{.datagram = parse_sflow(bytes).value(), .hash = hash, .time = now};
      exporter_.count(arrival, {}, copies, now, unwrapper_, tally_);
    }
  }

  std::uint16_t id_;
  Habits habits_;
  std::mt19937* random_;
  std::multimap<Time, Flow> held_;
  std::multimap<Time, std::vector<std::uint8_t>> path_;
  std::uint32_t datagrams_ = 0;
  std::uint32_t samples_ = 0;
  Router declared_;
  RouterCounter counter_{declared_.measuring};
  SflowExporter exporter_{counter_, 0};
  Unwrapper unwrapper_{{}};
  FlowRouter router_;
  std::map<std::tuple<unsigned, std::uint16_t, std::uint32_t>, RouterFlow> cache_;
  std::deque<decltype(cache_)::iterator> expiries_;
  FlowMemory memory_;
  FlowExporter flow_exporter_{declared_, counter_, memory_, unwrapper_};
  Adder adder_{1, 1U << 14U};
  TrafficTally tally_;
};

/// What one actor makes of the prefix's alert.
class Study {
 public:
  Study(const BanRules& ban_rules, const Alert& alert)
      : inquiry_(ban_rules.table->prefix_of(Key{0}), ban_rules.terms_for(*ban_rules.table->prefix_of(Key{0})), alert) {}

  std::vector<Conviction> look(const std::deque<Ingress>& ingresses, Time now) {
    const Configuration configuration;
    for (std::uint16_t i = 0; i < static_cast<std::uint16_t>(ingresses.size()); ++i) {
      SampleSender& sender = senders_.try_emplace(i, i, 1).first->second;
      sender.flag({.since = now}, true, now);
      sender.cut({&ingresses[i].sampler(), &configuration, kExactTime, ingresses.size()}, now);
      const SampleSender::Parcel parcel = sender.parcel_for(0);
      sender.delivered(0, parcel);
      for (const std::vector batches = read_batches(parcel.bytes, kExactTime);
           const SamplePiece& piece : batches.at(0).pieces) {
        inquiry_.hear(piece.traffic);
      }
    }
    const Inquiry::Look look{now, now, 2048};
    std::vector<Conviction> floods = inquiry_.judge(look);
    floods.insert(floods.end(), inquiry_.readings().begin(), inquiry_.readings().end());
    inquiry_.make_room(look);
    return floods;
  }

 private:
  Inquiry inquiry_;
  std::map<std::uint16_t, SampleSender> senders_;
};

class Site {
 public:
  /// Routers with a `timeout` send flow records.
  explicit Site(unsigned seed, Duration timeout = {})
      : random_(seed), floods_end_(kFloodsEnd + (5 * timeout)), world_ends_(kWorldEnds + (8 * timeout)) {
    actors_.config.exabgp.flowspec = one_of(false, true);
    actors_.limit = kLimit;
    actors_.allowed = policy_.allow = {victim(0)};
    actors_.reload();
    actors_.detector = [this](std::uint16_t id) { study(id); };
    for (std::uint16_t id = 0, count = one_of(1, 2, 4); id < count; ++id) {
      Ingress::Habits habits{one_of(512U, 2048U), one_of(10ms, 50ms, 500ms), one_of(0s, 1s),
                             one_of(0ms, 30ms),   one_of(0.0, 0.05),         one_of(0.0, 0.2)};
      if (timeout > 0s) {
        habits.hold = 0s;
        habits.timeout = one_of(timeout, timeout / 2);
        habits.has_forged_sources = one_of(false, true);
      }
      ingresses_.emplace_back(id, habits, table_, random_);
    }
    for (unsigned host = 0; host < kHosts; ++host) {
      flows_.push_back({host, kClientPort, one_of(0.05, 0.5, 0.9), 0s, world_ends_});
      if (one_of(false, true)) {
        flows_.push_back({host, kFloodPort, one_of(2.0, 10.0), kTick * (100 + random_() % 300), floods_end_});
        floods_.emplace(victim(host), flows_.back());
      }
    }
  }

  void run() {
    const auto faulty = static_cast<std::uint16_t>(random_() % 3);
    const Duration killed = kLook * (random_() % 100);
    for (; now_ < kStart + world_ends_ && !testing::Test::HasFailure(); now_ += kTick) {
      for (Ingress& ingress : ingresses_) {
        meter_.apply(ingress.tick(flows_, 1.0 / static_cast<double>(ingresses_.size()), now_));
      }
      if (now_ - kStart == killed) {
        actors_.kill(faulty);
        studies_.at(faulty).reset();
      } else if (now_ - kStart == killed + 3s) {
        actors_.heal();
      }
      if ((now_ - kStart) % kActorStep == 0s) {
        actors_.run(kActorStep);
        check_routes();
      }
    }
  }

 private:
  template <typename Choice, typename... More>
  Choice one_of(Choice first, More... more) {
    return std::array<Choice, 1 + sizeof...(more)>{first, more...}.at(random_() % (1 + sizeof...(more)));
  }

  void study(std::uint16_t id) {
    if (meter_.started.empty() || (now_ - kStart) % kLook != 0s) {
      return;
    }
    std::optional<Study>& study = studies_.at(id);
    if (!study) {
      study.emplace(BanRules{&policy_, &actors_.config, &table_, 20ms}, meter_.started.back());
    }
    for (Conviction& flood : study->look(ingresses_, now_)) {
      const Duration offset = actors_.clock(id) - now_;
      for (Time* time : {&flood.proved_from, &flood.last_over, &flood.report_due.value()}) {
        *time += offset;
      }
      std::ranges::for_each(flood.filters_seen, [offset](auto& seen) { seen.second += offset; });
      actors_.at(id).take({{{flood}}}, actors_.clock(id));
    }
  }

  void check_routes() {
    const Duration elapsed = now_ - kStart;
    for (std::uint16_t id = 0; id < 3; ++id) {
      if (!actors_.actors.at(id).running) {
        continue;
      }
      SCOPED_TRACE(fmt::format("actor {} after {} ms", id, elapsed / 1ms));
      std::size_t banned = 0;
      for (const auto& [route, name] : actors_.at(id).plan(actors_.clock(id)).routes) {
        const auto flood = floods_.find(route.prefix);
        ASSERT_TRUE(flood != floods_.end() && elapsed > flood->second.from)
            << route.prefix.to_string() << " has no flood";
        EXPECT_FALSE(policy_.allow.contains(route.prefix));
        EXPECT_EQ(route.filter,
                  actors_.config.exabgp.flowspec ? std::optional(TrafficKind{17, kFloodPort}) : std::nullopt);
        EXPECT_LT(elapsed, world_ends_ - 1s) << "the ban outlasts its flood";
        ++banned;
      }
      if (elapsed == floods_end_) {
        EXPECT_EQ(banned, floods_.size() - floods_.count(victim(0)));
      }
    }
  }

  std::mt19937 random_;
  Duration floods_end_;
  Duration world_ends_;
  Time now_ = kStart + kTick;
  Policy policy_{.limit = {.packets_per_s = kLimit}};
  PrefixTable table_{PrefixList(std::vector{Prefix::parse("10.0.0.0/24")})};
  std::vector<Flow> flows_;
  std::map<Prefix, Flow> floods_;
  std::deque<Ingress> ingresses_;
  Rig meter_{{.rules = rules_with(policy_.limit)}};
  std::array<std::optional<Study>, 3> studies_;
  World actors_;
};

void run_sites(unsigned seeds, Duration timeout) {
  const auto first = static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) * seeds;
  for (unsigned seed = first; seed < first + seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site(seed, timeout).run();
  }
}

TEST(SflowToRoutes, EachFloodedHostIsBannedWhileItsFloodLastsAndNoOtherEver) { run_sites(seeds_or(8), 0s); }

TEST(FlowsToRoutes, ThatHoldsWithShortTimeouts) { run_sites(seeds_or(3), 2s); }

TEST(FlowsToRoutes, ThatHoldsWithLongTimeouts) { run_sites(seeds_or(2), 15s); }

// The prompt router's samples once made the flood seem over between the batches of the others.
TEST(SflowToRoutes, ThatHoldsWhereOnlyOneRouterIsPrompt) {
  Site(162).run();
  Site(11'351).run();
}

TEST(SflowToRoutes, ThatHoldsForASmallFloodInTheBatchesOfLargeOnes) {
  Site(733).run();
  Site(911).run();
}

}  // namespace
}  // namespace tallycast::detector
