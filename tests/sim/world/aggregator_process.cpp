#include "sim/world/aggregator_process.hpp"

#include "protocol/exact/shards/multiplexer.hpp"
#include "protocol/nodes/aggregator_machine.hpp"

namespace tallycast::sim {
namespace {

class ShardedAggregator final : public Multiplexer {
 public:
  explicit ShardedAggregator(std::deque<Context>& contexts) {
    for (Context& context : contexts) {
      add(shards_.emplace_back(context));
    }
  }

 private:
  std::deque<AggregatorMachine> shards_;
};

}  // namespace

AggregatorProcess::AggregatorProcess(World& world, NodeId node) : Process(world, node, {}), flags_(world, node) {
  main_.run(std::make_unique<ShardedAggregator>(main_.contexts));
  FastLane& lane = run_fast_lane();
  detector::DetectorOptions options = flags_.options(local_now());
  options.on_report = std::bind_front(&FastLane::send_rates, &lane);
  lane.add_meter(*detector_.emplace(std::move(options)).meter());
}

void AggregatorProcess::kill() {
  Process::kill();
  detector_.reset();
}

}  // namespace tallycast::sim
