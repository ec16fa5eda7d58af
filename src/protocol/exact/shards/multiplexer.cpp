#include "protocol/exact/shards/multiplexer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/base/metrics.hpp"

namespace tallycast {
namespace {

/// A problem that every shard has is the node's. Any other is named with its shard.
std::vector<std::string> join_problems(const std::vector<NodeStatus>& parts) {
  std::vector<std::string> problems;
  for (std::size_t shard = 0; shard < parts.size(); ++shard) {
    for (const std::string& problem : parts[shard].problems) {
      const auto has_it = [&](const NodeStatus& part) { return std::ranges::count(part.problems, problem) > 0; };
      if (!std::ranges::all_of(parts, has_it)) {
        problems.push_back(fmt::format("Shard {}: {}", shard, problem));
      } else if (shard == 0) {
        problems.push_back(problem);
      }
    }
  }
  return problems;
}

/// A key is in one shard, so it can lack only as much as the worst shard allows.
void add_weakness(std::vector<Weakness>& weaknesses, const Weakness& other) {
  const auto same = std::ranges::find(weaknesses, other.cause, &Weakness::cause);
  if (same == weaknesses.end()) {
    weaknesses.push_back(other);
  } else if (same->unseen && other.unseen) {
    same->unseen = {std::max(same->unseen->bytes, other.unseen->bytes),
                    std::max(same->unseen->packets, other.unseen->packets)};
  } else {
    same->unseen.reset();
  }
}

}  // namespace

Time Multiplexer::poll(Time now) {
  Time next = kNever;
  for (Machine* const machine : machines_) {
    next = std::min(next, machine->poll(now));
  }
  return next;
}

NodeStatus Multiplexer::status(Time now) const {
  std::vector<NodeStatus> parts;
  std::ranges::transform(machines_, std::back_inserter(parts),
                         [now](Machine* machine) { return machine->status(now); });
  NodeStatus status = parts.front();
  status.problems = join_problems(parts);
  for (const NodeStatus& part : std::span(parts).subspan(1)) {
    status.ready = status.ready && part.ready;
    status.failed = status.failed || part.failed;
    add_up(status.metrics, part.metrics);
    for (const Weakness& weakness : part.weaknesses) {
      add_weakness(status.weaknesses, weakness);
    }
  }
  return status;
}

}  // namespace tallycast
