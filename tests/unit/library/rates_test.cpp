// A RateMeter, as an application uses it.
#include <atomic>
#include <thread>

#include "tallycast/aggregator.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Key kBusy{7};

/// Adds far more than the limit at every tick.
class Flood final : public Observer {
 public:
  explicit Flood(Replica& replica) : adder_(&replica.variable("traffic").make_adder()) { replica.observe(*this); }
  void on_tick(Time /*due*/, Time /*now*/) override {
    thread = std::this_thread::get_id();
    EXPECT_TRUE(adder_->add(kBusy, {0, is_on ? 100'000U : 1U}));
  }
  [[nodiscard]] bool works_with_sums() const override { return true; }

  std::atomic<bool> is_on = false;
  std::atomic<std::thread::id> thread;

 private:
  Adder* adder_;
};

bool names_the_flood(const RateReport& report) {
  return std::ranges::any_of(report.peaks, [](const RatePeak& peak) {
    return key_of(peak.subject) == kBusy && exceeds(peak.proven, peak.limit.rate);
  });
}

class Rates : public Unstarted {
 protected:
  void stop_witnesses() { nodes.resize(cluster.switches.size()); }

  const RatePlan plan{{.limit = {.rate = {.packets_per_s = 50'000}, .window = 100ms}}};
  std::atomic<bool> flagged = false;
};

TEST_F(Rates, AMeterReportsOnTheObserversThreadWhileNothingCanBeSaved) {
  start_nodes();
  std::atomic<std::thread::id> reported_on;
  Replica replica(cluster, 0);
  Flood flood(replica);
  RateMeter meter(replica.variable("traffic").watch(), [&] { return replica.freshness(); }, plan,
                  {.on_report = [&](const RateReport& report, Time) {
                    reported_on = std::this_thread::get_id();
                    flagged = flagged || (names_the_flood(report) && replica.caught_up());
                  }});
  replica.observe(meter);
  replica.start();
  EXPECT_TRUE(eventually([&] { return replica.status().ready; }));
  stop_witnesses();
  EXPECT_FALSE(flagged);
  flood.is_on = true;
  EXPECT_TRUE(eventually([&] { return flagged.load(); }));
  EXPECT_EQ(reported_on, flood.thread);
  EXPECT_THROW(replica.observe(meter), Error);
  replica.stop({});
}

TEST_F(Rates, AnIngressWhoseApplicationStandsStillIsReportedAsUnseen) {
  cluster.replicas.resize(2);
  start_nodes();
  const auto ingress = join(1);
  std::atomic<int> unseen = -1;
  Replica replica(cluster, 0);
  RateMeter meter(replica.variable("traffic").watch(), [&] { return replica.freshness(); }, plan,
                  {.on_report = [&](const RateReport& report, Time) {
                    if (report.coverage) {
                      unseen = report.coverage->health.silent.count;
                    }
                  }});
  replica.observe(meter);
  replica.start();
  EXPECT_TRUE(eventually([&] { return unseen == 0; }));
  ingress->note_added_until(Clock::now());
  EXPECT_TRUE(eventually([&] { return unseen == 1; }));
  ingress->note_added_until(Time::max());
  EXPECT_TRUE(eventually([&] { return unseen == 0; }));
  replica.stop({});
}

TEST_F(Rates, AnAggregatorsReportsReachReplicasThatTakeSumsOrUpdates) {
  struct Taker final : Observer {
    void on_rates(const RateReport& report, Time /*now*/) override { told = told || names_the_flood(report); }
    [[nodiscard]] bool works_with_sums() const override { return true; }
    std::atomic<bool> told = false;
  } taker;
  cluster.aggregators.resize(1);
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  cluster.replicas[0].takes = Takes::kSums;
  start_nodes();
  Aggregator aggregator(cluster, 0);
  RateMeter meter(plan, {.on_report = [&](const RateReport& report, Time now) { aggregator.send_rates(report, now); }});
  aggregator.observe(meter);
  aggregator.start();
  Replica with_sums(cluster, 0);
  with_sums.observe(taker);
  with_sums.start();
  Replica with_updates(cluster, 1);
  Flood flood(with_updates);
  with_updates.listen([&](const RateReport& report, Time) { flagged = flagged || names_the_flood(report); });
  with_updates.start();
  EXPECT_TRUE(eventually([&] { return with_sums.status().ready && with_updates.status().ready; }));
  stop_witnesses();
  flood.is_on = true;
  EXPECT_TRUE(eventually([&] { return flagged && taker.told; }));
  with_updates.stop({});
  with_sums.stop({});
  aggregator.stop();
}

}  // namespace
}  // namespace tallycast
