// The register's frames. docs/internals/register.md describes them.
#pragma once

#include <compare>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// A witness's process has both parts, so a frame names its receiver's in place of a topic.
enum class Party : std::uint8_t { kAcceptor, kProposer };

struct Endpoint {
  NodeId node{};
  Party party{};
  [[nodiscard]] Topic topic() const { return Topic{raw(party)}; }
  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

constexpr Endpoint acceptor_at(std::size_t witness) { return {node_id(Role::kWitness, witness), Party::kAcceptor}; }

/// Nothing in the datagram need be valid.
inline bool is_for_proposer(Bytes datagram) {
  const Frame frame(datagram);
  return datagram.size() >= kHeaderBytes && frame.kind() >= Kind::kCellRequest && frame.kind() <= Kind::kValuePage &&
         raw(frame.topic()) == raw(Party::kProposer);
}

/// Names a value by its contents. Messages carry only this, and whoever lacks the value fetches it.
struct ValueId {
  std::uint32_t bytes = 0;
  std::uint64_t checksum = 0;
  friend auto operator<=>(const ValueId&, const ValueId&) = default;
  static void fields(auto& io, auto& m) { io(m.bytes, m.checksum); }
};

/// The lives come first, so the restart of any witness outranks every ballot under way. Promises need no disk
/// therefore.
struct Ballot {
  WitnessLives lives{};
  std::uint64_t round = 0;
  std::uint64_t call = 0;
  friend auto operator<=>(const Ballot&, const Ballot&) = default;
  static void fields(auto& io, auto& m) { io(m.lives, m.round, m.call); }
};

/// A state of a cell, as one ballot proposed it.
struct Proposal {
  Ballot ballot;
  std::uint64_t version = 0;
  /// The call that made this version. It can then tell that another has finished its work.
  std::uint64_t author = 0;
  ValueId value;
  friend auto operator<=>(const Proposal&, const Proposal&) = default;
  static void fields(auto& io, auto& m) { io(m.ballot, m.version, m.author, m.value); }
};

/// Numbers of keys. The reply is full if the acceptor lacks the memory for the first, or a replica for the second.
struct RoomQuestion {
  std::uint32_t in_shard = 0;
  std::uint64_t in_all = 0;
  /// What the sender has the memory for. Zero if it does not say.
  std::uint64_t own_room = 0;

  static RoomQuestion in(const Proposal& read) { return {read.value.bytes, read.version, read.author}; }
  [[nodiscard]] Proposal as_read() const { return {.version = in_all, .author = own_room, .value = {in_shard}}; }
};

struct CellRequest {
  static constexpr Kind kKind = Kind::kCellRequest;
  enum class Step : std::uint8_t {
    /// Its proposal carries a RoomQuestion.
    kRead,
    /// The acceptor puts the lives that it knows into the ballot. The value is the one for which room is wanted.
    kPrepare,
    kAccept,
    /// The reply's value is a list of ListedCell. A proposer lists what it has been told.
    kList,
  };
  std::uint64_t token = 0;
  std::int64_t sent_ns = 0;
  /// How long an answer from the sender may take.
  std::int64_t timeout_ns = 0;
  Party sender{};
  Step step{};
  Bytes name;
  Proposal proposal;
  static void fields(auto& io, auto& m) { io(m.token, m.sent_ns, m.timeout_ns, m.sender, m.step, m.name, m.proposal); }
};

struct CellReply {
  static constexpr Kind kKind = Kind::kCellReply;
  /// Both are copied from the request.
  std::uint64_t token = 0;
  std::int64_t sent_ns = 0;
  WitnessLives lives{};
  /// A higher ballot has come first.
  bool is_refused = false;
  bool is_full = false;
  /// Of the highest ballot.
  std::uint64_t round = 0;
  /// It is on the sender's disk.
  Proposal accepted;
  /// As in StoredCell.
  bool is_copy = false;
  /// Those on the sender's disk, or those that its list holds. With the token 0 it is all that the reply says.
  Votes votes{};
  /// From a proposer, whose `votes` are its mark's: those of its earlier runs, which its list does not stand for.
  Votes inherited{};
  static void fields(auto& io, auto& m) {
    io(m.token, m.sent_ns, m.lives, m.is_refused, m.is_full, m.round, m.accepted, m.is_copy, m.votes, m.inherited);
  }
};

struct ListedCell {
  Bytes name;
  Proposal accepted;
  static void fields(auto& io, auto& m) { io(m.name, m.accepted); }
};

struct ValueRequest {
  static constexpr Kind kKind = Kind::kValueRequest;
  Party sender{};
  ValueId value;
  std::vector<PageRun> runs;
  static void fields(auto& io, auto& m) { io(m.sender, m.value, m.runs); }
};

struct ValuePage {
  static constexpr Kind kKind = Kind::kValuePage;
  static constexpr std::size_t kDataBytes = kLeastMaxBody - 21;
  Party sender{};
  ValueId value;
  std::uint32_t page = 0;
  /// Empty if the sender does not have the value.
  Bytes data;
  static void fields(auto& io, auto& m) { io(m.sender, m.value, m.page, m.data); }
};

}  // namespace tallycast
