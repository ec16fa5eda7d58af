// What a starting witness asks, to learn whether its folder and the other two can be trusted.
#pragma once

#include <vector>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// A flag for each witness.
using WitnessSet = std::array<bool, kWitnesses>;

enum class FolderState : std::uint8_t {
  kWhole,
  /// It has never had a checkpoint, so it has never acknowledged anything.
  kEmpty,
  /// Something that was once durable in it cannot be read.
  kDamaged,
};

struct Identity {
  static constexpr Kind kKind = Kind::kIdentity;
  static constexpr std::size_t kMaxStreams = 64;
  /// Chosen by the witness that asks.
  std::uint64_t token = 0;
  bool is_answer = false;
  ClusterId cluster{};
  /// The identity in the sender's files when it started, even if they are damaged.
  ClusterId on_disk{};
  /// The sender has passed its check, so `cluster` will not change while it runs.
  bool confirmed = false;
  FolderState folder{};
  /// The witnesses that the sender knows to have had a checkpoint. If one of them is empty now, it has lost its disk.
  WitnessSet founded{};
  /// The first and the latest streams of which the sender has updates, each as far as it has released the bodies. A
  /// life has 40 random bits, so no other cluster has any.
  std::vector<Mark> streams;
  /// In an answer: the sender has one of the request's streams, and lacks nothing up to any of its marks.
  bool related = false;
  /// The sender has a checkpoint of `cluster`.
  bool settled = false;
  static void fields(auto& io, auto& m) {
    io(m.token, m.is_answer, m.cluster, m.on_disk, m.confirmed, m.folder, m.founded, m.streams, m.related, m.settled);
  }
};

/// A witness asks a replica how far it has published, with only a token. A replica that has a life answers.
/// The question is heard under any identity, so that an answer, which an aggregator gives too, shows the sender's.
struct Published {
  static constexpr Kind kKind = Kind::kPublished;
  std::uint64_t token = 0;
  /// The last update of the life, and the number up to which the replica has seen the life saved.
  Mark made;
  std::uint64_t saved = 0;
  static void fields(auto& io, auto& m) { io(m.token, m.made, U48(m.saved)); }
};

/// What a witness with no identity has found among the running nodes. It tells the other two in a Published's token.
struct Finding {
  /// None if no node answers.
  ClusterId history{};
  /// There are several.
  bool is_torn = false;
  /// An operator has accepted the loss, and the sender would fetch `history`.
  bool is_accepted = false;

  static constexpr std::uint64_t kTorn = std::uint64_t{1} << 32U;
  static constexpr std::uint64_t kAccepted = kTorn << 1U;
  static Finding of(std::uint64_t token) {
    return {static_cast<ClusterId>(token), (token & kTorn) != 0, (token & kAccepted) != 0};
  }
  [[nodiscard]] std::uint64_t token() const {
    return raw(history) | (is_torn ? kTorn : 0) | (is_accepted ? kAccepted : 0);
  }
  bool operator==(const Finding&) const = default;
};

}  // namespace tallycast
