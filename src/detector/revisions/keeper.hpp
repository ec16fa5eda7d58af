// Gives a node's RevisionFollower its folder, its thread and its way to the other nodes.
#pragma once

#include <thread>

#include "detector/config/settings.hpp"
#include "detector/revisions/follower.hpp"
#include "runtime/disk/file_keeper.hpp"

namespace tallycast::detector {

class RevisionKeeper {
 public:
  /// Begins from the node's own copy, its host's files, and what a few running nodes lend. Throws Error if the folder
  /// is from a rehearsal.
  RevisionKeeper(const Settings& files, NodeName self);

  [[nodiscard]] RevisionFollower& follower() { return follower_; }
  /// Of the copy in the node's folder. A revision is in use before it is there.
  [[nodiscard]] const FileKeeper& copy() const { return copy_; }

  /// What the node starts with. See as_guest().
  [[nodiscard]] Settings starting_settings(const Settings& files) const;
  /// Starts the follower, once the node has made and locked its folder. All arguments must outlive the thread.
  [[nodiscard]] std::jthread start(const Roster& roster, ControlRegister* witnesses,
                                   std::function<void(const RevisionFollower::Shared&)> use);

 private:
  struct Start;

  RevisionKeeper(const Settings& files, NodeName self, Start start);

  NodeName self_;
  std::string cluster_name_;
  /// Whether the node's folder had applied texts when it started.
  bool had_texts_;
  FileKeeper copy_;
  RevisionFollower follower_;
};

/// A node that replaces a lost host has to run before a restore can move it there. So with an empty folder it goes by
/// its own file's addresses, as a *guest*, while the revision has it elsewhere. Returns `applied` with the addresses of
/// `files`, and with `is_guest` set.
Settings as_guest(Settings applied, const Cluster& files);

}  // namespace tallycast::detector
