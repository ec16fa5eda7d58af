// Any signals and rates, validly signed, into a meter and a detector.
#include "detector/detect/detector.hpp"
#include "protocol/fast/lane.hpp"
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
  detect::DetectorOptions options{.rules = {.fallback = {.limit = {1e6}}}, .started = now, .survey = true};
  options.rules.sums.push_back({{.name = "all", .limit = {1e6}}, {Key{1}, Key{2}}});
  detect::Detector detector(options);
  FastLane lane(own.context, now);
  lane.add_meter(*detector.meter());
  lane.add_listener([&](const RateReport& report, Time at) { detector.on_rates(report, at); });
  lane.set_open(true);
  lane.poll(now);
  const FastHello hello = parse<FastHello>(Frame(own.take().at(0).bytes).body()).value();
  const FastWelcome welcome{hello.run, hello.sent_ns, kEpoch, kSwitchTime};
  lane.receive(rig::kSwitch, fabric.context.send(own.context.self, welcome).bytes(), now);

  const Anchors anchors{Anchor{kEpoch, kSwitchTime}};
  for (Reader reader(input); !reader.rest().empty();) {
    std::uint8_t wait_ms = 0;
    std::uint8_t size = 0;
    reader(wait_ms, size);
    Signal signal{.anchors = anchors};
    if (wait_ms % 2 == 0) {
      reader(signal.run, signal.tick, signal.rank, signal.cut_share, signal.sums_digest, signal.totals.bytes);
    }
    signal.block = reader.take(std::min<std::size_t>(size, reader.rest().size()));
    signal.heads.resize(size % 2, {signal.tick, signal.block});
    lane.receive(rig::kSwitch,
                 wait_ms % 2 == 0 ? publisher.frame(signal)
                                  : aggregator.sign(Kind::kRates, serialize(RatesFrame{anchors, signal.block})),
                 now);
    lane.receive(rig::kSwitch, publisher.sign(Kind::kSignal, signal.block), now);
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
