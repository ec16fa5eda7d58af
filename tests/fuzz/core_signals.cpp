// Any signals and rates, validly signed, into a meter and a detector.
#include "detector/alerts/detector.hpp"
#include "protocol/fast/lane/lane.hpp"
#include "protocol/fast/signal/target.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Epoch kEpoch{1};
constexpr std::uint64_t kSwitchTime = 10'000'000;

void play(Bytes input) {
  Cluster cluster = rig::small_cluster(1000, 1, 2);
  cluster.aggregators.resize(1);
  Time now = rig::kStart;
  rig::Peer own(cluster, rig::replica(0));
  rig::Peer publisher(cluster, rig::replica(1));
  rig::Peer aggregator(cluster, node_id(Role::kAggregator, 0));
  rig::Peer fabric(cluster, rig::kSwitch);
  detector::DetectorOptions options{.rules = {.fallback = {.limit = {1e6}}}, .started = now, .survey = true};
  const detector::Rule all{.name = "all", .limit = {1e6}};
  options.rules.sums.push_back({all, {Key{1}, Key{2}}});
  options.rules.targets.push_back({all, 1, 2});
  options.on_proof = [](const detector::Alert&) {};
  detector::Detector detector(options);
  own.context.host_clock = [] { return HostClock{.synchronised = true}; };
  FastLane lane(own.context, now);
  lane.add_meter(*detector.meter());
  lane.add_listener([&](const RateReport& report, Time at) { detector.on_rates(report, at); });
  lane.set_open(true);
  lane.poll(now);
  const FastHello hello = parse<FastHello>(own.take().at(0).frame().body()).value();
  const FastWelcome welcome{hello.run, hello.asked, kEpoch, {.term = 1, .line = {Time(1us * kSwitchTime)}}};
  lane.receive(rig::kSwitch, fabric.context.send(own.context.self, welcome).bytes(), now);

  const Moment made{0, kSwitchTime};
  for (Reader reader(input); !reader.rest().empty();) {
    std::uint8_t wait_ms = 0;
    std::uint8_t size = 0;
    reader(wait_ms, size);
    Signal signal{.clock = {made}};
    if (wait_ms % 2 == 0) {
      reader(signal.run, signal.tick, signal.rank, signal.cut_share, signal.sums_digest, signal.totals.bytes);
    }
    const Bytes bytes = reader.take(std::min<std::size_t>(size, reader.rest().size()));
    signal.slices = {{(kSwitchTime / 5000) - wait_ms, bytes, static_cast<std::uint16_t>(signal.run >> 16U),
                      bytes.first(bytes.size() % 8)}};
    if (wait_ms % 4 == 2) {
      signal.variable = kTargetStream;
      signal.slices[0].labels = bytes;
    }
    signal.interval_us = signal.sums_digest;
    signal.lasting = {signal.cut_share, signal.cut_share, signal.slices[0].interval_bins};
    signal.heads.resize(size % 2, {signal.tick, signal.slices});
    lane.receive(
        rig::kSwitch,
        wait_ms % 2 == 0 ? publisher.frame(signal) : aggregator.sign(Kind::kRates, serialize(RatesFrame{made, bytes})),
        now);
    lane.receive(rig::kSwitch, publisher.sign(Kind::kSignal, bytes), now);
    FastWelcome odd = welcome;
    Reader{bytes}(odd.time, odd.host.synchronised);
    odd.host.offset = odd.time.vouched.time_since_epoch();
    if (wait_ms % 8 == 7) {
      lane.receive(rig::kSwitch, fabric.context.send(own.context.self, odd).bytes(), now);
    }
    lane.poll(now += 1ms * wait_ms);
  }
  NodeStatus status = lane.status(now);
  detector.add_status(status, now);
}

}  // namespace
}  // namespace tallycast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tallycast::play({data, size});
  return 0;
}
