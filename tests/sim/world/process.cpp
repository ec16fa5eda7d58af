#include "sim/world/process.hpp"

#include <bit>

#include "protocol/exact/shards/shard_map.hpp"
#include "protocol/fast/signal/view.hpp"
#include "protocol/nodes/switch_pipeline.hpp"

namespace tallycast::sim {
namespace {

class SwitchProcess final : public Process {
 public:
  SwitchProcess(World& world, NodeId node) : Process(world, node, {}) {
    main_.send_through(fast_);
    main_.run(std::make_unique<SwitchPipeline>(main_.contexts, local_now()));
  }

 private:
  void on_sent(const Frame& frame) override {
    // A page that a replica has fetched may never have passed a switch before, and is copied as it is.
    const bool is_fetched =
        !world_->plan.cluster.paths.empty() && frame.kind() == Kind::kRollup && frame.stamp().epoch == Epoch{};
    if (role_of(node()) == Role::kSwitch && !is_fetched &&
        (is_multicast(frame.kind()) || frame.kind() == Kind::kEcho)) {
      world_->histories[Frame::shard_of(frame.bytes())].on_stamped(Frame(world_->tap.read(frame.bytes())));
    }
  }
};

}  // namespace

Process::Process(World& world, NodeId node, Medium files)
    : medium(std::move(files)),
      world_(&world),
      node_(node),
      started_(world.now()),
      clock_(world.dice),
      main_(world, node, Thread::Lane::kExact, clock_, [this](const Frame& frame) { on_sent(frame); }),
      fast_(world, node, Thread::Lane::kFast, clock_, [](const Frame&) {}),
      audits_(world.plan.cluster.shards) {
  const Place place = place_of(world.plan.cluster, role_of(node), index_of(node));
  for (const std::uint8_t own : place.shards) {
    main_.contexts.emplace_back(view_of_shard(world.plan.cluster, own), place.node, main_, world.dice.seed());
  }
  if (role_of(node) != Role::kWitness) {
    Thread& thread = is_fabric(node) ? main_ : fast_;
    thread.contexts.emplace_back(fast_view(world.plan.cluster), node, thread, world.dice.seed());
  }
}

FastLane& Process::run_fast_lane() {
  auto machine = std::make_unique<FastLane>(fast_.contexts.front(), local_now());
  FastLane& lane = *machine;
  fast_.run(std::move(machine));
  return lane;
}

void Process::deliver(const Packet& packet) {
  const Kind kind = packet.kind();
  const bool waits_for_tick = fast_.publishes() && can_wait(kind) && is_fabric(packet.from);
  ((is_fast(kind) || waits_for_tick) && !is_fabric(node_) ? fast_ : main_).deliver(packet);
}

void Process::set_backlogged(bool backlogged) {
  main_.set_backlogged(backlogged);
  for (std::size_t index = 1; fast_.publishes() && index < fast_.contexts.size(); ++index) {
    fast_.contexts[index].backlogged = backlogged;
  }
}

Metrics Process::metrics() const {
  using Words = std::array<std::uint64_t, sizeof(Metrics) / sizeof(std::uint64_t)>;
  auto sum = std::bit_cast<Words>(main_.contexts.front().metrics);
  if (fast_.publishes()) {
    std::ranges::transform(sum, std::bit_cast<Words>(fast_.contexts.at(1).metrics), sum.begin(), std::plus<>());
  }
  return std::bit_cast<Metrics>(sum);
}

void Process::pause(bool paused) {
  main_.pause(paused);
  fast_.pause(paused);
}

NodeStatus Process::status() const {
  NodeStatus whole = main_.machine().status(local_now());
  if (fast_.running()) {
    NodeStatus other = fast_.machine().status(local_now());
    if (fast_.publishes()) {
      std::swap(whole, other);
    }
    add_fast_status(whole, other);
  }
  return whole;
}

void Process::audit_ledger(const Context& of_context, const Ledger& ledger) {
  audits_[of_context.shard()] = std::make_unique<Audit>(world_->histories[of_context.shard()], of_context,
                                                        std::make_unique<LedgerHoldings>(of_context.layout, ledger));
}

void Process::kill() {
  std::ranges::fill(audits_, nullptr);
  main_.stop();
  fast_.stop();
}

std::vector<const Metrics*> Process::all_metrics() const {
  std::vector<const Metrics*> all;
  for (const Thread* const one : {&main_, &fast_}) {
    std::ranges::transform(one->contexts, std::back_inserter(all), [](const Context& own) { return &own.metrics; });
  }
  return all;
}

void Process::check_totals() {
  for (const std::unique_ptr<Audit>& kept : audits_) {
    if (kept) {
      kept->check_recent();
    }
  }
}

void Process::check_all_totals() {
  for (const std::unique_ptr<Audit>& kept : audits_) {
    if (kept) {
      kept->check_all();
    }
  }
}

std::string Process::describe_totals() const {
  std::string text;
  for (const std::unique_ptr<Audit>& kept : audits_) {
    text += kept ? fmt::format("{}{}", text.empty() ? "" : ";", kept->describe()) : "";
  }
  return text.empty() ? " no totals" : text;
}

std::unique_ptr<Process> make_switch(World& world, NodeId node) { return std::make_unique<SwitchProcess>(world, node); }

}  // namespace tallycast::sim
