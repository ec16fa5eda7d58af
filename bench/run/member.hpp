// One node of this host, through all its lives.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/node/record.hpp"
#include "bench/run/folders.hpp"
#include "process/child.hpp"

namespace tallycast::bench {

/// What the members of one host share.
struct Stage {
  const Brief* brief = nullptr;
  std::filesystem::path folder;
  Atlas atlas{brief->scenario};
  Time start = Clock::now() + std::chrono::hours(24 * 365);
  /// The start on each replica's own clock.
  std::vector<Time> publisher_starts;
  MemoryFile truth;
  /// Of the lives that have ended, and of the faults.
  RunEvidence evidence;

  [[nodiscard]] Duration now() const { return Clock::now() - start; }
};

class Member {
 public:
  Member(NodeId node, Stage& stage);

  [[nodiscard]] NodeId node() const { return node_; }
  [[nodiscard]] MemoryFile& tape() { return tape_; }
  [[nodiscard]] NodeFolder& folder() { return folder_; }
  /// Whether it runs, under no fault, and is not cut off from the witnesses for good.
  [[nodiscard]] bool live();
  [[nodiscard]] bool subscribes() const;
  /// Only while it has a process.
  [[nodiscard]] Record& record() { return *life_->record; }

  void start();
  /// Passes on the stage's start and the cuts that are in force.
  void give_orders();
  /// Cuts it off for the rest of the run. This is no fault.
  void silence();
  void ask(Task task);

  /// Faults may overlap: each kind lasts until its last one is lifted, and the tightest throttle holds. After a kill,
  /// call bury().
  void strike(const Fault& fault);
  void lift(const Fault& fault);
  /// Waits for a killed process to end, and moves its record to the evidence.
  void bury();

  /// Whether it has served since its start or its last fault.
  [[nodiscard]] bool serving();
  /// Why it ended, if it did so by itself.
  std::optional<std::string> crash();
  /// Copies the record of its present life, if it has one, to the evidence.
  void testify();
  /// The end of what its lives have printed. A healthy node prints nothing.
  [[nodiscard]] std::string output() const;
  /// Kills it without waiting.
  void finish();

 private:
  struct Process {
    MemoryFile file;
    Record* record = &Record::in(file);
    std::optional<MemoryFile> journal;
    std::optional<process::Child> child;
    Duration born{};
    Duration died = kNever;
  };

  [[nodiscard]] bool under(Harm harm) const { return harms_.at(raw(harm)) > 0; }
  [[nodiscard]] bool faulted() const { return harms_ != decltype(harms_){}; }
  [[nodiscard]] std::filesystem::path log_path() const;
  /// Whether it is a replica that a fault will kill, or may keep from ever saving all its counts.
  [[nodiscard]] bool may_be_cut_short() const;
  void note_crash();

  NodeId node_;
  Stage* stage_;
  MemoryFile tape_;
  NodeFolder folder_;
  std::unique_ptr<Process> life_;
  std::array<unsigned, raw(Harm::kMute) + 1> harms_{};
  /// The rates of the throttles in force. Under those alone a node counts as up.
  std::multiset<double> throttles_;
  /// The position of its last spell in the evidence.
  std::size_t spell_ = 0;
  bool silenced_ = false;
};

}  // namespace tallycast::bench
