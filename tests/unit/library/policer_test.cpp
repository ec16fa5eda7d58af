// A Policer and tallycast_admit, as an application uses them. policing_test.cpp checks the shares and their timing.
#include "tallycast/policer.hpp"

#include "runtime/config/cluster_file.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/tallycast.h"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Admitting : public Unstarted {
 protected:
  /// Floods key 7 until a packet is refused, and then waits until that has ended. Key 8 must never be refused.
  static void expect_policed(const std::function<bool(std::uint32_t key, std::uint64_t packets)>& admit) {
    EXPECT_TRUE(eventually([&] {
      EXPECT_TRUE(admit(8, 1));
      return !admit(7, 1'000'000);
    }));
    unsigned in_a_row = 0;
    EXPECT_TRUE(eventually([&] { return (in_a_row = admit(7, 0) ? in_a_row + 1 : 0) == 20; }));
  }
  void expect_policed(Replica& replica) const {
    const Policer policer(cluster, replica, "traffic", query);
    Adder& adder = replica.variable("traffic").make_adder();
    replica.start();
    expect_policed([&](std::uint32_t key, std::uint64_t packets) {
      adder.mark(Clock::now());
      return policer.admit(adder, Key{key}, {0, packets});
    });
  }

  const RateQuery query{.limit = {.rate = {.packets_per_s = 50'000}, .window = 50ms, .polices = true}};
};

TEST_F(Admitting, WithAMeterOfItsOwn) {
  start_nodes();
  Replica replica(cluster, 0);
  EXPECT_THROW(Policer(cluster, replica, "traffic", {}), Error);
  expect_policed(replica);
}

TEST_F(Admitting, ByAnAggregatorsRates) {
  cluster.aggregators.resize(1);
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  cluster.replicas[0].takes = Takes::kSums;
  start_nodes();
  Aggregator aggregator(cluster, 0);
  RateMeter meter(RatePlan(query), {.on_report = std::bind_front(&Aggregator::send_rates, &aggregator)});
  aggregator.observe(meter);
  aggregator.start();
  Replica replica(cluster, 0);
  expect_policed(replica);
  aggregator.stop();
}

TEST_F(Admitting, InCByTheLimitsOfTheFile) {
  start_nodes();
  const std::filesystem::path file = scratch.path / "cluster.toml";
  save_cluster(cluster, file,
               "[[limit]]\nvariable = 'traffic'\npackets_per_s = 50000\nwindow_ms = 50\nresponse = 'police'\n");
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  ASSERT_NE(replica, nullptr) << tallycast_last_error();
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  tallycast_adder* const adder = tallycast_make_adder(traffic);
  expect_policed([&](std::uint32_t key, std::uint64_t packets) {
    tallycast_mark(adder, 0);
    return tallycast_admit(traffic, adder, key, 0, packets);
  });
  tallycast_close(replica, 0);
}

}  // namespace
}  // namespace tallycast
