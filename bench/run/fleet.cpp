#include "bench/run/fleet.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "bench/node/tape.hpp"
#include "bench/run/interrupt.hpp"
#include "bench/run/machine_load.hpp"
#include "bench/workload/parallel.hpp"

namespace tallycast::bench {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kPoll = milliseconds(20);
constexpr Duration kReadyLimit = seconds(30);
constexpr Duration kTaskLimit = seconds(30);
constexpr Duration kSettleBeforeStart = milliseconds(500);
/// A copy begun this long before a kill shows the folder as it was at least 1 s earlier.
constexpr Duration kBackupLead = milliseconds(1500);

bool needs_backup(const Fault& fault) { return fault.harm == Harm::kKill && fault.disk == Disk::kOld; }

}  // namespace

Fleet::Fleet(const Brief& brief, const std::vector<NodeId>& nodes, const std::filesystem::path& folder)
    : brief_(brief), stage_{.brief = &brief, .folder = folder} {
  for (const NodeId node : nodes) {
    members_.try_emplace(node, node, stage_);
  }
  draw_tapes();
}

void Fleet::draw_tapes() {
  const Traffic traffic(brief_.scenario);
  const std::uint32_t ticks = brief_.scenario.ticks();
  std::vector<Member*> replicas;
  double mib = 0;
  for (auto& [node, member] : members_) {
    if (node.role == Role::kReplica) {
      replicas.push_back(&member);
      mib += (((traffic.mean_prefixes(node.id) + 1) * ticks) + static_cast<double>(traffic.sprayed_entries(node.id))) *
             kTapeEntryBytes / (1U << 20U);
    }
  }
  if (const std::uint64_t free_mib = read_kib("/proc/meminfo", "MemAvailable:") / 1024;
      mib > 0.75 * static_cast<double>(free_mib)) {
    throw Error(
        fmt::format("the traffic needs {:.0f} MiB, more than three quarters of the {} MiB available; "
                    "shorten the run with --seconds, or use more hosts",
                    mib, free_mib));
  }
  in_parallel(usable_cores(), replicas.size(), [&](std::size_t i) {
    check_interrupt();
    Traffic own = traffic;
    record_tape(replicas[i]->tape(), own, brief_.attacks, replicas[i]->node().id, ticks);
  });
}

void Fleet::start() {
  for (Member& member : std::views::values(members_)) {
    check_interrupt();
    member.start();
  }
  const Time deadline = Clock::now() + kReadyLimit + (30 * longest_hop(brief_.scenario));
  for (std::vector<std::string> waiting{""}; !waiting.empty(); sleep_until(Clock::now() + kPoll)) {
    if (Clock::now() > deadline) {
      const std::size_t count = waiting.size();
      waiting.resize(std::min<std::size_t>(count, 6));
      throw Error(fmt::format("{} nodes were not ready in time:\n  {}", count, fmt::join(waiting, "\n  ")));
    }
    waiting.clear();
    for (auto& [node, member] : members_) {
      if (const std::optional<std::string> cause = member.crash()) {
        throw Error(*cause);
      }
      if (!member.serving()) {
        waiting.push_back(fmt::format("{} {}", name_of(node), member.record().complaints.str()));
      }
    }
  }
}

Duration Fleet::lead_time() const {
  const auto first = std::ranges::find_if(brief_.faults, needs_backup);
  return kSettleBeforeStart +
         std::max(Duration{}, first != brief_.faults.end() ? kBackupLead - first->begin : Duration{});
}

double Fleet::run(Time start, std::vector<Time> publisher_starts) {
  stage_.start = start;
  stage_.publisher_starts = std::move(publisher_starts);
  std::ranges::for_each(std::views::values(members_), &Member::give_orders);

  std::multimap<Duration, std::function<void()>> events;
  for (std::size_t i = 0; i < brief_.faults.size(); ++i) {
    const Fault& fault = brief_.faults[i];
    if (needs_backup(fault)) {
      events.emplace(fault.begin - kBackupLead, [this, i] { back_up(i); });
    }
    events.emplace(fault.begin, [this, i] { strike(i); });
    if (fault.end) {
      events.emplace(*fault.end, [this, &fault] { for_own(fault, [&](Member& member) { member.lift(fault); }); });
    }
  }
  MachineLoad load;
  events.emplace(Duration{}, [&load] { load = {}; });
  for (const auto& [time, event] : events) {
    sleep_until(start + time);
    event();
  }
  sleep_until(start + brief_.scenario.length);
  return load.busy_cores();
}

void Fleet::back_up(std::size_t fault) {
  for_own(brief_.faults[fault], [&](Member& member) { member.folder().back_up(fault); });
}

// All get their signal before any is waited for, so that they die together.
void Fleet::strike(std::size_t fault) {
  const Fault& it = brief_.faults[fault];
  for_own(it, [&](Member& member) { member.strike(it); });
  if (it.harm == Harm::kKill) {
    for_own(it, [&](Member& member) {
      member.bury();
      member.folder().damage(it.disk, fault);
    });
  }
}

void Fleet::for_own(const Fault& fault, const std::function<void(Member&)>& work) {
  for (const NodeId node : fault.nodes) {
    if (const auto found = members_.find(node); found != members_.end()) {
      work(found->second);
    }
  }
}

Rest Fleet::rest() {
  Rest rest;
  Duration last_change = brief_.scenario.length;
  for (auto& [node, member] : members_) {
    if (member.live()) {
      rest.drained &= member.serving() && (node.role != Role::kReplica || member.record().drained());
      last_change = std::max(last_change, member.record().last_change.load());
    }
  }
  rest.quiet = stage_.now() - last_change;
  return rest;
}

std::vector<UpdateId> Fleet::saved_ends() {
  std::vector<UpdateId> ends;
  for (auto& [node, member] : members_) {
    for (std::uint8_t shard = 0; member.live() && shard < brief_.scenario.cluster.shards; ++shard) {
      StreamRecord& stream = member.record().streams.at(shard);
      const std::span<const Published> updates = stream.updates.items();
      const auto saved = std::ranges::partition_point(updates, [](const Published& it) { return it.saved != kNever; });
      if (const std::uint64_t entries = saved == updates.begin() ? 0 : saved[-1].entries_so_far; entries != 0) {
        const auto last = std::ranges::lower_bound(updates, entries, {}, &Published::entries_so_far);
        ends.push_back({.publisher = node.id,
                        .life = stream.life,
                        .number = stream.first_number + static_cast<std::uint64_t>(last - updates.begin()),
                        .shard = shard});
      }
    }
  }
  return ends;
}

bool Fleet::has_applied(std::span<const UpdateId> ends) {
  const auto stream_of = [](const UpdateId& it) { return std::tuple(it.publisher, it.shard, it.life); };
  take_positions();
  return std::ranges::all_of(std::views::values(members_), [&](Member& member) {
    if (!member.subscribes() || !member.live() ||
        subscription_of(brief_.scenario.cluster, member.node().id) != Subscription::kAll) {
      return true;
    }
    const std::span<const UpdateId> vector = member.record().positions.items();
    return std::ranges::all_of(ends, [&](const UpdateId& end) {
      const auto found = std::ranges::find(vector, stream_of(end), stream_of);
      return found != vector.end() && found->number >= end.number;
    });
  });
}

void Fleet::take_positions() {
  // A task is done only if it differs from the last.
  perform(Task::kNone);
  perform(Task::kGivePositions);
}

void Fleet::silence() {
  std::ranges::for_each(std::views::values(members_), &Member::silence);
  sleep_until(Clock::now() + kSettleBeforeStart);
}

std::vector<Member*> Fleet::perform(Task task) {
  std::vector<Member*> asked;
  for (Member& member : std::views::values(members_)) {
    if (member.subscribes() && member.live()) {
      member.ask(task);
      asked.push_back(&member);
    }
  }
  const Time deadline = Clock::now() + kTaskLimit;
  for (Member* member : asked) {
    while (member->record().done != task && member->live() && Clock::now() < deadline) {
      sleep_until(Clock::now() + kPoll);
    }
  }
  return asked;
}

RunEvidence Fleet::collect() {
  for (auto& [node, member] : members_) {
    member.testify();
    if (const std::string output = member.output(); !output.empty()) {
      stage_.evidence.output.push_back(fmt::format("{}: {}", name_of(node), output));
    }
  }
  return std::move(stage_.evidence);
}

std::vector<Comparison> Fleet::compare(std::span<const Counts> truth) {
  stage_.truth.write(0, truth);
  std::vector<Comparison> comparisons;
  for (Member* member : perform(Task::kCompare)) {
    comparisons.push_back(member->record().comparison);
    comparisons.back().replica = member->node().id;
  }
  std::ranges::for_each(std::views::values(members_), &Member::finish);
  return comparisons;
}

}  // namespace tallycast::bench
