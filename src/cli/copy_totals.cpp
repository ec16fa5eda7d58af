#include "cli/copy_totals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "process/ports.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeysAtOnce = 16'384;
/// For any one step. The longest is a witness's recovery, which writes a whole checkpoint.
constexpr Duration kPatience = 120s;
constexpr Duration kPause = 2ms;

/// Runs the real protocol on loopback over some witnesses' folders, so that they are judged and merged as at any start.
class Workshop {
 public:
  explicit Workshop(const Cluster& of) {
    Cluster cluster{.key = make_cluster_key(),
                    .switches = {{.address = ports_.take_address()}},
                    .replicas = {{.address = ports_.take_address()}},
                    .variables = of.variables,
                    .shards = of.shards};
    cluster.tuning.counters_start = of.tuning.counters_start;
    cluster.tuning.witness_retain_bytes = cluster.tuning.replica_retain_bytes;
    for (const NodeSpec& witness : of.witnesses) {
      cluster.witnesses.push_back({.address = ports_.take_address(), .data_dir = witness.data_dir});
    }
    nodes_.push_back(std::make_unique<Node>(cluster, Role::kSwitch, 0));
    for (std::size_t id = 0; id < cluster.witnesses.size(); ++id) {
      nodes_.push_back(std::make_unique<Node>(cluster, Role::kWitness, id));
    }
    await([this] { return std::ranges::all_of(nodes_, [](const auto& node) { return node->status().ready; }); });
    replica_ = std::make_unique<Replica>(cluster, 0);
    replica_->start();
    await([this] { return replica_->status().ready; });
  }

  /// The totals that are not zero, among the next kKeysAtOnce.
  [[nodiscard]] std::vector<Entry> read(const VariableSpec& variable, std::uint32_t first) const {
    std::vector<Key> keys;
    for (std::uint32_t key = first; key < std::min(variable.keys, first + kKeysAtOnce); ++key) {
      keys.push_back(Key{key});
    }
    const std::optional<Reading> reading = replica_->variable(variable.name).read_local(keys);
    if (!reading) {
      throw Error("the totals could not be read");
    }
    std::vector<Entry> entries;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      if (const Counts total = reading->even_if_stale()[index]; total != Counts{}) {
        entries.push_back({keys[index], total});
      }
    }
    return entries;
  }

  void save(const VariableSpec& variable, std::span<const Entry> entries) const {
    await([&] {
      std::future<PublishResult> result = replica_->variable(variable.name).publish(entries);
      await([&] { return result.wait_for(kPause) == std::future_status::ready; });
      const Outcome outcome = result.get().outcome;
      if (outcome == Outcome::kUnknown) {
        throw Error("the totals could not be saved");
      }
      return outcome == Outcome::kSaved;
    });
  }

 private:
  void await(const auto& done) const {
    for (const Time limit = Clock::now() + kPatience; !done(); std::this_thread::sleep_for(kPause)) {
      const bool overdue = Clock::now() > limit;
      for (const std::unique_ptr<Node>& node : nodes_) {
        const NodeStatus status = node->status();
        if (status.failed || status.needs_operator || (overdue && !status.problems.empty())) {
          throw Error(fmt::format("{} {}: {}", name_of(status.role), status.id, status.problems.at(0)));
        }
      }
      if (overdue) {
        throw Error(fmt::format("the witnesses made no progress for {} s", kPatience / 1s));
      }
    }
  }

  process::Ports ports_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::unique_ptr<Replica> replica_;
};

void for_each_run_of_keys(const Cluster& cluster, const auto& visit) {
  for (const VariableSpec& variable : cluster.variables) {
    for (std::uint32_t first = 0; first < variable.keys; first += kKeysAtOnce) {
      visit(variable, first);
    }
  }
}

}  // namespace

std::uint64_t copy_totals(const Cluster& from, const Cluster& to) {
  const Workshop source(from);
  std::uint64_t keys = 0;
  {
    const Workshop target(to);
    for_each_run_of_keys(from, [&](const VariableSpec& variable, std::uint32_t first) {
      if (const std::vector<Entry> entries = source.read(variable, first); !entries.empty()) {
        target.save(variable, entries);
        keys += entries.size();
      }
    });
  }
  // This start also leaves every total in a checkpoint of all three witnesses.
  const Workshop reopened(to);
  for_each_run_of_keys(from, [&](const VariableSpec& variable, std::uint32_t first) {
    if (reopened.read(variable, first) != source.read(variable, first)) {
      throw Error(fmt::format("the new folders do not hold the totals of \"{}\"", variable.name));
    }
  });
  return keys;
}

}  // namespace tallycast::cli
