// What the commands that begin a history ask of a node first.
#pragma once

#include <vector>

#include "protocol/wire/history.hpp"
#include "protocol/wire/messages.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

struct WitnessStanding {
  enum class Wait : std::uint8_t {
    kNothing,
    /// No loss is known, and too few replicas have shown their marks.
    kReplicas,
    /// Saved updates may be on no witness.
    kUpdates,
    /// No witness has any.
    kFolders,
  };

  /// That of its folder, whether or not the other two agree.
  History history;
  /// Its own folder is empty, damaged or old.
  bool is_lost = false;
  Wait waits_for{};
  /// It is lost because it is a copy, which adopt_folder() would mend.
  bool is_copy = false;
};

/// These four are only for a witness.
WitnessStanding standing_of(const Node& witness);
/// As Node::accept_loss(). The new history follows that generation, whatever this host's clock says.
bool accept_loss_after(const Node& witness, std::uint64_t generation);
/// As Node::accept_loss(), but it never gives anything up.
bool excuse_replicas(const Node& witness);
/// How far it has each stream, saved or not.
std::vector<Mark> streams_of(const Node& witness);

/// Of the histories that the node is in, remembers, or has seen in a mark.
std::uint64_t highest_generation(const Node& node);

}  // namespace tallycast
