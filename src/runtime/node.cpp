#include "tallycast/node.hpp"

#include <utility>

#include "protocol/shards/multiplexer.hpp"
#include "protocol/switch/switch_machine.hpp"
#include "protocol/witness/witness_machine.hpp"
#include "runtime/driver.hpp"
#include "runtime/file_disk.hpp"
#include "runtime/founding.hpp"

namespace tallycast {
namespace {

class SwitchDriver final : public Driver {
 public:
  SwitchDriver(const Cluster& cluster, Role role, std::uint16_t id) : Driver(cluster, role, id) {
    for (Context& context : contexts()) {
      machine_.add(shards_.emplace_back(context, Clock::now()));
    }
  }

 private:
  Machine& machine() override { return machine_; }

  std::deque<SwitchMachine> shards_;
  Multiplexer machine_;
};

class WitnessDriver final : public Driver {
 public:
  WitnessDriver(const Cluster& cluster, std::uint16_t id)
      : Driver(cluster, Role::kWitness, id),
        disk_(spec().data_dir, [this] { wake(); }),
        machine_(context(), disk_, take_founding(cluster, id), Clock::now()) {}

  bool accept_loss() {
    const auto held = lock();
    const auto unix_s = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
    return machine_.accept_loss(static_cast<std::uint64_t>(unix_s), Clock::now());
  }

 private:
  Machine& machine() override { return machine_; }

  FileDisk disk_;
  WitnessMachine machine_;
};

std::unique_ptr<Driver> make_driver(const Cluster& cluster, Role role, std::uint16_t id) {
  if (role == Role::kAggregator) {
    throw Error("an aggregator is started with the class Aggregator");
  }
  if (role == Role::kReplica) {
    throw Error("a replica is started with the class Replica");
  }
  if (role == Role::kWitness) {
    return std::make_unique<WitnessDriver>(cluster, id);
  }
  return std::make_unique<SwitchDriver>(cluster, role, id);
}

}  // namespace

Node::Node(const Cluster& cluster, Role role, std::uint16_t id) : driver_(make_driver(cluster, role, id)) {
  driver_->start();
}

Node::Node(std::unique_ptr<Driver> driver) : driver_(std::move(driver)) {}

Node::~Node() {
  if (!driver_.abandon_if_inherited()) {
    driver_->halt();
  }
}

NodeStatus Node::status() const { return driver_->status(); }

bool Node::accept_loss() {
  auto* const witness = dynamic_cast<WitnessDriver*>(&driver());
  return witness != nullptr && witness->accept_loss();
}

void Node::set_replicas(const std::vector<NodeSpec>& replicas) { driver_->set_replicas(replicas); }

void TestHooks::impair(Node& node, const Impairment& impairment) { node.driver().impair(impairment); }

void TestHooks::cut(Node& node, bool deaf, bool mute) { node.driver().cut(deaf, mute); }

void TestHooks::throttle(Node& node, double datagrams_per_s) { node.driver().throttle(datagrams_per_s); }

}  // namespace tallycast
