#include "cli/copy_totals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "cli/cluster_document.hpp"
#include "cli/output.hpp"
#include "detector/bans/order_store.hpp"
#include "detector/prefix_map/prefix_map.hpp"
#include "process/ports.hpp"
#include "runtime/api/catalog.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/api/recovery.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeysAtOnce = 16'384;
constexpr Duration kCopyPause = 2ms;

Cluster on_loopback(const Cluster& of, process::Ports& ports) {
  Cluster cluster{.key = make_cluster_key(),
                  .switches = {{.address = ports.take_address()}},
                  .replicas = {{.address = ports.take_address()}},
                  .variables = of.variables,
                  .shards = of.shards,
                  .name = of.name,
                  .identity = of.identity};
  cluster.tuning.counters_start = of.tuning.counters_start;
  // The one replica here has no mark, and may start long after the first witness.
  cluster.tuning.max_silent_share = 1;
  cluster.tuning.witness_retain_bytes = cluster.tuning.replica_retain_bytes;
  for (const NodeSpec& witness : of.witnesses) {
    cluster.witnesses.push_back({.address = ports.take_address(), .data_dir = witness.data_dir});
  }
  return cluster;
}

/// Runs the real protocol on loopback over some witnesses' folders, so that they are judged and merged as at any start.
class Workshop {
 public:
  explicit Workshop(const Cluster& of) : ends_(of.shards) {
    const Cluster cluster = on_loopback(of, ports_);
    nodes_.push_back(std::make_unique<Node>(cluster, Role::kSwitch, 0));
    for (std::size_t id = 0; id < cluster.witnesses.size(); ++id) {
      nodes_.push_back(std::make_unique<Node>(cluster, Role::kWitness, id));
      for (const Mark& stream : streams_of(*nodes_.back())) {
        Mark& end = ends_[id / kWitnesses][stream.publisher];
        end = std::max(end, stream);
      }
    }
    // The witnesses wait to hear the replica.
    replica_ = std::make_unique<Replica>(cluster, 0);
    replica_->start();
    await([this] { return std::ranges::all_of(nodes_, [](const auto& node) { return node->status().ready; }); });
    await([this] { return replica_->status().ready; });
    await([this] { return replica_->refresh_variables(kCopyPatience); });
  }

  [[nodiscard]] const Replica& replica() const { return *replica_; }

  [[nodiscard]] Ancestor as_ancestor(const Cluster& of) const {
    const Cut blank = Cut::of(of, 0);
    Ancestor ancestor{blank.cluster, blank.layout};
    for (std::size_t shard = 0; shard < ends_.size(); ++shard) {
      const History history = standing_of(*nodes_[1 + (shard * kWitnesses)]).history;
      Ancestor::Shard& part = ancestor.shards.emplace_back(Ancestor::Shard{history.id, history.generation});
      for (const auto& [publisher, end] : ends_[shard]) {
        part.ends.push_back(end);
      }
    }
    return ancestor;
  }

  [[nodiscard]] Cut cut(std::uint8_t shard) const {
    Cut whole = cut_of(*replica_, shard);
    await([&] { return add_register(whole, *replica_, shard, kCopyPatience); });
    return whole;
  }

  /// Calls `visit(variable, entries)` with the totals that are not zero, a few thousand at a time.
  void for_each_run(const auto& visit) const {
    for (const VariableSpec& variable : replica_->variables()) {
      for (std::uint32_t first = 0; first < variable.keys; first += kKeysAtOnce) {
        std::vector<Entry> entries;
        for (std::uint32_t key = first; key < std::min(variable.keys, first + kKeysAtOnce); ++key) {
          entries.push_back({Key{key}});
        }
        entries = read(variable, std::move(entries));
        std::erase_if(entries, [](const Entry& entry) { return entry.counts == Counts{}; });
        visit(variable, entries);
      }
    }
  }

  /// `entries`, with their keys' totals.
  [[nodiscard]] std::vector<Entry> read(const VariableSpec& variable, std::vector<Entry> entries) const {
    std::vector<Key> keys(entries.size());
    std::ranges::transform(entries, keys.begin(), &Entry::key);
    const std::optional<Reading> reading = replica_->variable(variable.name).read_local(keys);
    if (!reading) {
      throw Error("the totals could not be read");
    }
    for (std::size_t index = 0; index < keys.size(); ++index) {
      entries[index].counts = reading->even_if_stale()[index];
    }
    return entries;
  }

  void save(const VariableSpec& variable, std::span<const Entry> totals) const {
    std::vector<Entry> unsaved;
    for (const auto& [key, total] : totals) {
      // A total may be too large for one entry.
      const Counts half = total.negative() ? Counts{total.bytes / 2, total.packets / 2} : Counts{};
      unsaved.insert(unsaved.end(), total.negative() ? 2 : 0, {key, half});
      unsaved.push_back({key, {total.bytes - (2 * half.bytes), total.packets - (2 * half.packets)}});
    }
    await([&] {
      const std::vector<Entry> sent = std::exchange(unsaved, {});
      for (PublishPart& part : replica_->variable(variable.name).publish_in_parts(sent)) {
        await([&] { return part.result.wait_for(kCopyPause) == std::future_status::ready; });
        const Outcome outcome = part.result.get().outcome;
        if (outcome == Outcome::kUnknown) {
          throw Error("the totals could not be saved");
        }
        if (outcome == Outcome::kRefused) {
          std::ranges::transform(part.entries, std::back_inserter(unsaved), [&](std::size_t nth) { return sent[nth]; });
        }
      }
      return unsaved.empty();
    });
  }

  void copy_cell(std::string_view name, const Workshop& source) const {
    std::optional<Cell> cell;
    source.await([&] { return (cell = register_of(*source.replica_, 0).read(name, {}, kCopyPatience)).has_value(); });
    const auto set = [&](const Cell& now) {
      const std::string value =
          name == detector::kOrdersCell ? detector::moved_orders(*cell, now.history) : cell->value;
      return now.value == value ? std::nullopt : std::optional(value);
    };
    await([&] { return register_of(*replica_, 0).update(name, {}, set, kCopyPatience).has_value(); });
  }

 private:
  void await(const auto& done) const {
    for (const Time limit = Clock::now() + kCopyPatience; !done(); std::this_thread::sleep_for(kCopyPause)) {
      const bool overdue = Clock::now() > limit;
      for (const std::unique_ptr<Node>& node : nodes_) {
        const NodeStatus status = node->status();
        if (status.failed || status.needs_operator || (overdue && !status.problems.empty())) {
          throw Error(fmt::format("{} {}: {}", name_of(status.role), status.id, status.problems.at(0)));
        }
      }
      if (overdue) {
        throw Error(fmt::format("the witnesses made no progress for {} s", kCopyPatience / 1s));
      }
    }
  }

  process::Ports ports_;
  /// By shard and publisher, from before the replica here added a life of its own.
  std::vector<std::map<std::uint16_t, Mark>> ends_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::unique_ptr<Replica> replica_;
};

}  // namespace

std::uint64_t copy_totals(const Cluster& from, const MovePlan& plan, const MakeTarget& make_target, const Fill& fill) {
  const Workshop source(from);
  grow_to_held(source.replica());
  const Move move = plan(source.replica());
  const Cluster to = make_target(source.as_ancestor(from));
  const auto for_each_moved_run = [&](const auto& visit) {
    source.for_each_run([&](const VariableSpec& variable, std::span<const Entry> entries) {
      std::vector<Entry> moved;
      for (const Entry& entry : entries) {
        if (const std::optional<Entry> next = move(variable, entry); next && next->counts != Counts{}) {
          moved.push_back(*next);
        }
      }
      if (!moved.empty()) {
        visit(VariableSpec{.name = storable(variable.name)}, moved);
      }
    });
  };
  {
    const Workshop target(to);
    // The prefixes' cells describe keys, so `fill` writes those anew, and the new cluster file has all the variables.
    // The other cells are in shard 0.
    for (const Cut::NamedCell& cell : source.cut(0).cells) {
      if (const std::string name(cell.name.begin(), cell.name.end());
          !name.starts_with(detector::kPrefixesName) && name != kCatalogName) {
        target.copy_cell(name, source);
      }
    }
    fill(target.replica());
    for_each_moved_run(
        [&](const VariableSpec& variable, std::span<const Entry> moved) { target.save(variable, moved); });
  }
  // This start also leaves every total in a checkpoint of all three witnesses.
  const Workshop reopened(to);
  std::uint64_t matching = 0;
  for_each_moved_run([&](const VariableSpec& variable, const std::vector<Entry>& moved) {
    if (reopened.read(variable, moved) != moved) {
      throw Error(fmt::format("the new folders do not hold the totals of \"{}\"", variable.name));
    }
    matching += moved.size();
  });
  std::uint64_t held = 0;
  reopened.for_each_run([&](const VariableSpec&, std::span<const Entry> entries) { held += entries.size(); });
  if (held != matching) {
    throw Error("the new folders hold totals that the old ones do not");
  }
  return held;
}

WitnessStanding open_alone(const Cluster& cluster, std::uint16_t witness) {
  process::Ports ports;
  const Cluster local = on_loopback(cluster, ports);
  try {
    return standing_of(Node(local, Role::kWitness, witness));
  } catch (const Error& refusal) {
    tell("The folder of witness {} counts as lost: {}.\n", witness, refusal.what());
    return {.is_lost = true};
  }
}

Backup read_folders(const Cluster& cluster) {
  const Workshop source(cluster);
  Backup backup;
  for (std::uint8_t shard = 0; shard < cluster.shards; ++shard) {
    backup.push_back(source.cut(shard));
  }
  return backup;
}

}  // namespace tallycast::cli
