// What a starting witness asks, to learn whether its folder and the other two can be trusted.
#pragma once

#include <vector>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// A flag for each witness.
using WitnessSet = std::array<bool, kWitnesses>;

enum class FolderState : std::uint8_t {
  kWhole,
  /// It has no checkpoint, and shows no sign of having had one.
  kEmpty,
  /// Something that was once durable in it cannot be read.
  kDamaged,
};

/// Which history a witness would go on with.
struct Identity {
  static constexpr Kind kKind = Kind::kIdentity;
  static constexpr std::size_t kMaxStreams = 60;
  /// Chosen by the witness that asks.
  std::uint64_t token = 0;
  bool is_answer = false;
  History history;
  /// The sender has data of that history, which must enter no other.
  bool bound = false;
  /// It has a checkpoint of that history.
  bool settled = false;
  /// It was running when a loss was accepted, and has not recovered since.
  bool renewing = false;
  /// A history that its log has and its checkpoint has not, as when a crash cut the acceptance of a loss short.
  ClusterId later{};
  /// The first and the latest streams of which the sender has updates, each as far as it has released the bodies. A
  /// life has 40 random bits, so no other cluster has any.
  std::vector<Mark> streams;
  /// In an answer: the sender has one of the request's streams, and lacks nothing up to any of its marks.
  bool related = false;
  /// In an answer: the sender has recovered, and is sealed with the asker, which therefore need not hear the third.
  bool vouches = false;
  static void fields(auto& io, auto& m) {
    io(m.token, m.is_answer, m.history, m.bound, m.settled, m.renewing, m.later, m.streams, m.related, m.vouches);
  }
};

/// A witness asks a replica what it remembers, with only a token. Question and answer are heard under
/// any history, and under none.
struct Published {
  static constexpr Kind kKind = Kind::kPublished;
  std::uint64_t token = 0;
  ReplicaMark mark;
  /// The last update that this run has sent. Life zero until it has registered.
  Mark made;
  /// It holds all totals of the frame's history, and has not been told that the witnesses have left that.
  bool has_totals = false;
  static void fields(auto& io, auto& m) { io(m.token, m.mark, m.made, m.has_totals); }
};

}  // namespace tallycast
