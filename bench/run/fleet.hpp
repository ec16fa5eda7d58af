// This host's nodes, through the phases of a run. Call the methods in the order that they stand in.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/run/member.hpp"

namespace tallycast::bench {

/// How near a host's nodes are to rest, after the traffic has ended.
struct Rest {
  /// Every live node serves, and every live replica has had all its counts saved.
  bool drained = true;
  /// Since the last change to any live subscriber's totals, or the end of the traffic.
  Duration quiet{};
};

class Fleet {
 public:
  /// Draws the replicas' traffic. Throws Error if it would not fit in memory.
  Fleet(const Brief& brief, const std::vector<NodeId>& nodes, const std::filesystem::path& folder);

  /// Returns when every node is ready. Throws Error, with what the nodes say, if one ends or is not ready in time.
  void start();
  /// How long before the start run() must be called.
  [[nodiscard]] Duration lead_time() const;
  /// Makes the faults, and returns when the traffic ends, with how many of the machine's cores were busy meanwhile.
  double run(Time start, std::vector<Time> publisher_starts);
  [[nodiscard]] Rest rest();
  /// The last saved update with counts in each stream of this host's live replicas.
  [[nodiscard]] std::vector<UpdateId> saved_ends();
  /// Whether each live subscriber of all topics has all of these in its totals.
  [[nodiscard]] bool has_applied(std::span<const UpdateId> ends);
  /// Cuts every node off, so that totals stand still and an overloaded machine has time to compare them.
  void silence();
  /// Has the live subscribers record their vectors. No host may call collect() until all have done this.
  void take_positions();
  /// What was recorded. The live subscribers stay up, to be compared.
  RunEvidence collect();
  std::vector<Comparison> compare(std::span<const Counts> truth);

 private:
  void draw_tapes();
  void back_up(std::size_t fault);
  void strike(std::size_t fault);
  void for_own(const Fault& fault, const std::function<void(Member&)>& work);
  /// Returns the live subscribers, once they have done it, ended or run out of time.
  std::vector<Member*> perform(Task task);

  const Brief& brief_;
  Stage stage_;
  std::map<NodeId, Member> members_;
};

}  // namespace tallycast::bench
