// Writes the seeds of core_frames and core_signals in today's wire format, into the folder that it is given.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <iostream>

#include "fuzz/core_cluster.hpp"
#include "protocol/fast/rates/frames.hpp"
#include "protocol/fast/signal/signal.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using Seeds = std::map<std::string, Buffer>;

/// Positions in Machines::members.
constexpr std::uint8_t kWitness = 2;
constexpr std::uint8_t kReplica = 5;
constexpr std::uint8_t kTurns = 40;
constexpr std::size_t kMostOfKind = 5;

void add_step(Buffer& seed, rig::Step step, Bytes body) {
  step.size = static_cast<std::uint16_t>(body.size());
  Writer{seed}(step);
  Writer(seed).append(body);
}

std::string name_of_seed(Kind kind) { return fmt::format("kind-{:02}", raw(kind)); }

/// The first frames of each kind that a cluster sends as it starts, and the kinds that only a fault would bring.
Seeds frame_seeds() {
  Seeds seeds;
  rig::Machines machines;
  // By kind: how many it has, and the turn of the last.
  std::map<Kind, std::pair<std::size_t, std::uint8_t>> taken;
  Mark mark;
  Epoch epoch{};
  std::uint8_t turn = 0;
  const auto record = [&](std::size_t from, std::size_t to, Bytes datagram) {
    const Buffer plain = machines.members[to].peer.plain(datagram);
    const Frame frame(plain);
    epoch = std::max(epoch, frame.stamp().epoch);
    auto& [count, last_turn] = taken[frame.kind()];
    if (++count > kMostOfKind) {
      return;
    }
    const auto signer =
        std::ranges::find(machines.members, frame.sender(), [](const auto& one) { return one.peer.context.self; });
    rig::Step step{static_cast<std::uint8_t>(turn - std::exchange(last_turn, turn)),
                   static_cast<std::uint8_t>(from),
                   static_cast<std::uint8_t>(to),
                   static_cast<std::uint8_t>(signer - machines.members.begin()),
                   frame.kind(),
                   frame.topic(),
                   frame.stamp()};
    if (frame.kind() == Kind::kEcho) {
      add_step(seeds["echo"], {step.turns, step.from, step.to}, datagram);
      return;
    }
    add_step(seeds[name_of_seed(frame.kind())], step, frame.body());
    if (const std::optional<Update> update = Update::open(frame); update) {
      mark = update->header.id;
      add_step(seeds["raw"], {step.turns, step.from, step.to}, datagram);
      step = {step.turns, kWitness, kReplica, kWitness, Kind::kRepair, step.topic, step.stamp};
      add_step(seeds[name_of_seed(Kind::kRepair)], step, frame.body());
    }
  };
  for (; turn < kTurns; ++turn) {
    machines.run(1, [&](std::size_t from, std::size_t to, Bytes datagram) {
      split_trunk(datagram, [&](Bytes frame) { record(from, to, frame); });
    });
  }
  rig::require(epoch != Epoch{});

  const auto add = [&]<typename Message>(const Message& message, const std::string& name = {}) {
    Buffer& seed = seeds[name.empty() ? name_of_seed(Message::kKind) : name];
    add_step(seed, {kTurns, kReplica, kWitness, kReplica, Message::kKind}, serialize(message));
    add_step(seed, {0, kWitness, kReplica, kWitness, Message::kKind}, serialize(message));
  };
  add(RangeRequest{epoch, Sequence{1}, 2});
  add(RepairRequest{{{mark, 2}}});
  add(RepairRequest{{{mark, 0}, {{{mark.publisher, mark.life, 0}}, 0}}}, "run-of-no-updates");
  add(Gone{{mark}});
  add(Offer{{mark}});
  add(Answered{1, 1});
  add(SnapshotRequest{.runs = {{0, 2}}});
  add(SnapshotWait{true, 1});
  add(Detour{});
  add(Manifest{mark, {Topic{0}, Topic{1}}});
  const Buffer image = rig::Holder(machines.cluster).image();
  add(SnapshotPage{1, image.size(), 0, image});
  return seeds;
}

/// An even wait makes a step a signal, and an odd one makes it rates.
Seeds signal_seeds() {
  Seeds seeds;
  const auto add_signal = [](Buffer& seed, std::uint64_t number, std::uint32_t sampling) {
    const Buffer records = serialize(DatedCounts(Key{1}, 1e6F, 1e3F, 20, 40).word());
    Writer{seed}(std::uint8_t{2}, static_cast<std::uint8_t>(records.size()), std::uint32_t{1},
                 TickLabel{number, 1, sampling}, std::uint8_t{0}, Single{}, std::uint32_t{0}, std::uint64_t{1'000'000});
    Writer(seed).append(records);
  };
  for (std::uint64_t number = 1; number <= 4; ++number) {
    add_signal(seeds["flood"], number, 1);
    add_signal(seeds["sampled"], number, 100);
  }
  add_signal(seeds["huge_gap"], 1, 1);
  add_signal(seeds["huge_gap"], std::uint64_t{1} << 47U, 1);

  RateReport report;
  report.peaks.emplace_back().at = rig::kStart;
  for (const char* const name : {"rise", "list"}) {
    const Buffer part = rates::encode(report, rig::kStart).at(0);
    rig::require(part.size() <= UINT8_MAX && rates::decode(part, rig::kStart).has_value());
    Writer{seeds[name]}(std::uint8_t{1}, static_cast<std::uint8_t>(part.size()));
    Writer(seeds[name]).append(part);
    report.coverage = {.since = rig::kStart, .made = rig::kStart, .peaks_since = rig::kStart};
  }

  const Buffer time = serialize(Reckoning{.term = 2, .line = {Time(10s), 20ms}});
  Writer{seeds["new_keeper"]}(std::uint8_t{7}, static_cast<std::uint8_t>(time.size()));
  Writer(seeds["new_keeper"]).append(time);
  add_signal(seeds["new_keeper"], 1, 1);
  return seeds;
}

void write(const std::filesystem::path& folder, const Seeds& seeds) {
  std::filesystem::create_directories(folder);
  for (const auto& [name, seed] : seeds) {
    std::ofstream file(folder / name, std::ios::binary);
    file << std::string(seed.begin(), seed.end()) << std::flush;
    rig::require(file.good());
  }
}

}  // namespace
}  // namespace tallycast

int main(int count, char** arguments) try {
  if (count != 2) {
    throw tallycast::Error("usage: fuzz_seeds FOLDER");
  }
  const std::filesystem::path folder = arguments[1];
  tallycast::write(folder / "core_frames", tallycast::frame_seeds());
  tallycast::write(folder / "core_signals", tallycast::signal_seeds());
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
