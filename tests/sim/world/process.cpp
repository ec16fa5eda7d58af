#include "sim/world/process.hpp"

#include "protocol/switch/switch_machine.hpp"
#include "protocol/witness/witness_machine.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kMostWakeDelay = 60us;
constexpr unsigned kMostSpins = 200;
/// As in the runtime: how much a node receives before it reads its clock again, and before it runs its timers.
constexpr Duration kMostInBatch = 1ms;
constexpr Duration kMostReceiving = 6ms;

std::string describe(const Frame& frame) {
  if (const auto page = frame.kind() == Kind::kRollup ? parse<RollupPage>(frame.body()) : std::nullopt) {
    return fmt::format("page {} of {} of rollup {:04x} of {}{}", page->index, page->pages, page->rollup & 0xFFFFU,
                       name_of(frame.sender()), frame.topic() >= rollup_topic(true, 0) ? ", for catching up" : "");
  }
  const std::optional<Update> update = Update::open(frame);
  return fmt::format("kind {} of {} {}", raw(frame.kind()), name_of(frame.sender()),
                     update ? name_of(update->header.id) : "");
}

class SwitchProcess final : public Process {
 public:
  SwitchProcess(World& world, NodeId node) : Process(world, node, {}) {
    run(std::make_unique<SwitchMachine>(context_, local_now()));
  }

 private:
  void on_sent(const Frame& frame) override {
    if (role_of(node()) == Role::kSwitch && (is_multicast(frame.kind()) || frame.kind() == Kind::kEcho)) {
      world_->history.on_stamped(frame);
    }
  }
};

class WitnessProcess final : public Process {
 public:
  WitnessProcess(World& world, NodeId node, Medium files)
      : Process(world, node, std::move(files)),
        disk_(medium, world.scheduler, world.dice, world.plan, [this] { wake(world_->now()); }) {
    auto machine = std::make_unique<WitnessMachine>(context_, disk_, local_now());
    ledger_ = &machine->ledger();
    audit_ledger(*ledger_);
    run(std::move(machine));
  }

  void kill() override {
    disk_.crash();
    Process::kill();
  }
  SimulatedDisk* disk() override { return &disk_; }
  [[nodiscard]] bool has_on_disk(const UpdateId& id) const override {
    const Stream* const stream = ledger_->streams.find(id);
    return stream != nullptr && stream->on_disk >= id.number;
  }

 private:
  void on_sent(const Frame& frame) override {
    if (frame.kind() == Kind::kProgress || frame.kind() == Kind::kSaved) {
      audit_->require_saved(started_, "P5");
    }
  }

  SimulatedDisk disk_;
  const Ledger* ledger_ = nullptr;
};

}  // namespace

Process::Process(World& world, NodeId node, Medium files)
    : medium(std::move(files)),
      world_(&world),
      started_(world.now()),
      clock_(world.dice),
      context_(world.plan.cluster, node, *this, world.dice.seed()) {}

void Process::run(std::unique_ptr<Machine> machine) {
  machine_ = std::move(machine);
  wake(world_->now());
}

void Process::audit_ledger(const Ledger& ledger) {
  audit_.emplace(world_->history, context_, std::make_unique<LedgerHoldings>(context_.layout, ledger));
}

void Process::kill() {
  audit_.reset();
  machine_.reset();
  inbox_ = {};
}

void Process::check_totals() {
  if (audit_) {
    audit_->check_recent();
  }
}

void Process::pause(bool paused) {
  paused_ = paused;
  turn_due_ = kNever;
  wake(world_->now());
}

void Process::deliver(const Packet& packet) {
  if (!running()) {
    return;
  }
  const Plan& plan = world_->plan;
  if (inbox_.size() >= plan.socket_room || (plan.capacity && inbox_bytes_ > plan.capacity->socket_bytes)) {
    ++context_.metrics.dropped_receive;
    return;
  }
  inbox_bytes_ += packet.bytes.size();
  if (dozing_ && can_wait(packet.frame().kind())) {
    inbox_.emplace_back(packet, local_now());
    return;
  }
  inbox_.emplace_back(packet, std::nullopt);
  wake(world_->now());
}

void Process::wake(Time when) {
  when = std::max(when, rests_until_);
  if (!awake() || turn_due_ <= when + kMostWakeDelay) {
    return;
  }
  turn_due_ = when + world_->dice.between(1us, kMostWakeDelay);
  world_->scheduler.at(turn_due_, [this] {
    if (awake() && turn_due_ == world_->now()) {
      turn();
    }
  });
}

bool Process::receive_batch() {
  const std::optional<Capacity>& capacity = world_->plan.capacity;
  const Time now = local_now();
  Duration work{};
  for (; !inbox_.empty() && work < kMostInBatch; inbox_.pop_front()) {
    const auto& [packet, came] = inbox_.front();
    if (world_->now() >= world_->telling.datagrams_from) {
      world_->tell("  {} gets from {}: {}", name_of(node()), name_of(packet.from),
                   describe(Frame::open(packet.bytes).value_or(packet.frame())));
    }
    inbox_bytes_ -= packet.bytes.size();
    work += capacity ? time_to_receive(*capacity, node(), packet.bytes) : 0ms;
    latest_ = std::max(latest_, came.value_or(now));
    machine_->receive(packet.from, packet.bytes, latest_);
  }
  if (!capacity) {
    return true;
  }
  spend(work);
  receiving_since_ = std::min(receiving_since_, world_->now());
  if (!inbox_.empty() && rests_until_ - receiving_since_ < kMostReceiving) {
    return false;
  }
  receiving_since_ = kNever;
  context_.backlogged = std::exchange(unfinished_, !inbox_.empty()) && !inbox_.empty();
  return true;
}

void Process::turn() {
  turn_due_ = kNever;
  const bool had_input = !inbox_.empty();
  if (!receive_batch()) {
    wake(world_->now());
    return;
  }
  const Time now = local_now();
  const Time polled = machine_->poll(latest_ = now);
  dozing_ = machine_->dozes();
  const Time due = inbox_.empty() ? polled : now;
  spins_ = due <= now && !had_input ? spins_ + 1 : 0;
  if (spins_ > kMostSpins) {
    throw Violation("bounds", "{} spins", name_of(node()));
  }
  rests_until_ = std::max(rests_until_, world_->now() + machine_->rest());
  if (due != kNever) {
    wake(clock_.real(std::max(due, now)));
  }
}

void Process::send(NodeId to, Bytes datagram) {
  on_sent(Frame(datagram));
  spend(world_->send(node(), to, datagram));
}

void Process::multicast(Fanout fanout) {
  for (Train& train : fanout.trains) {
    Packet packet{.from = node(), .owner = std::make_shared<const Buffer>(std::move(train.bytes))};
    for (Bytes rest = *packet.owner; !rest.empty(); rest = rest.subspan(packet.bytes.size())) {
      packet.bytes = rest.first(std::min(rest.size(), train.segment));
      // A trunk has several frames.
      Bytes frames = packet.bytes;
      while (const std::optional<Frame> frame = Frame::open(frames)) {
        on_sent(*frame);
        frames = frames.subspan(frame->bytes().size());
      }
      if (world_->plan.capacity) {
        spend(time_to_send(*world_->plan.capacity, node(), packet.bytes) * std::ssize(*fanout.ports));
      }
      for (const NodeId port : *fanout.ports) {
        packet.to = port;
        world_->fabric.send(packet);
      }
    }
  }
}

std::unique_ptr<Process> make_switch(World& world, NodeId node) { return std::make_unique<SwitchProcess>(world, node); }

std::unique_ptr<Process> make_witness(World& world, NodeId node, Medium medium) {
  return std::make_unique<WitnessProcess>(world, node, std::move(medium));
}

}  // namespace tallycast::sim
