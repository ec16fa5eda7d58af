// A node's copy of the latest revision, and the rule by which it takes tokens. Time and all I/O are passed in.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "detector/config/node_name.hpp"
#include "detector/config/revision.hpp"
#include "detector/config/roster.hpp"
#include "protocol/control/register.hpp"

namespace tallycast::detector {

/// Of the cell in the first shard's register, and of the copy in a node's folder.
inline constexpr const char* kAppliedName = "applied";

/// What a node has in its folder.
struct KeptRevision {
  Revision revision;
  /// All that it has ever listed. The next `apply` or `reload` revokes those that its files lack.
  Grants known;
};

struct LoanRequest {
  /// Of the revision that the caller has.
  std::string variant;
  /// Asks the lender to read the witnesses before it answers.
  bool needs_witnesses = false;
};

struct Loan {
  /// Empty if the lender has the caller's.
  std::optional<Revision> revision;
  /// It covers what two witnesses had at some moment after the request came.
  bool is_witnessed = false;
  /// The lender has read the witnesses lately.
  bool is_current = false;
  /// Of the lender's start, until it has caught up.
  std::string nonce;
  Grants known;
};

/// A node merges every revision that it meets into its own, so it never goes back, and forgets no revocation while it
/// runs. But its folder and all its peers may be old. So it takes no token until it has *caught up*: it has what two
/// witnesses had at some moment since its start, or an operator's command has answered the nonce of this start.
/// Usable from any thread.
class RevisionFollower {
 public:
  using Shared = std::shared_ptr<const Revision>;

  struct Host {
    std::function<Time()> now;
    const Roster* roster = nullptr;
    /// The first shard's register. Null at a node that cannot read it, which has another read it instead.
    ControlRegister* witnesses = nullptr;
    /// One for each node, which is empty if it did not answer.
    std::function<std::vector<std::optional<Loan>>(std::span<const NodeName>, const LoanRequest&)> borrow;
    std::function<void(std::span<const NodeName>, const Revision&)> give;
    /// Gets other texts before latest() gives them, one call at a time. It must call list().
    std::function<void(const Shared&)> use;
    /// Must not block.
    std::function<void(const KeptRevision&)> store;
  };

  /// `nonce` must be one that no other start of any node has.
  RevisionFollower(NodeName self, KeptRevision kept, std::string nonce);

  /// Call list() first.
  void start(Host host);
  /// Waits for a call of `use`, and makes no other. Revocations still take effect.
  void stop();
  /// Asks the witnesses or other nodes, if that is due, and returns how long to rest. For one thread, after start().
  /// Throws Error as follow() does.
  Duration turn();

  /// Takes the witnesses' revision, and gives them what they lack. False if they do not answer, or if nobody would use
  /// it. But a replica holds its counts until the first success, which it therefore gets even after stop(). Throws
  /// Error for a revision that it cannot decode.
  bool follow(ControlRegister& witnesses, Duration limit);
  /// Does nothing unless it has news. False if it has, and there is nobody to use it.
  bool take(const Revision& revision);
  /// As take(), from a command that has heard these nonces.
  bool take_vouched(const Revision& revision, std::span<const std::string> nonces);
  /// Whether two witnesses now have all that it had. False at a node that cannot read them.
  bool save();
  [[nodiscard]] Loan lend(const LoanRequest& request);

  /// Sets the tokens of the settings in force. A guest runs where its revision does not have it, and no command would
  /// tell it of a revocation. So it takes no token, and keeps no texts.
  void list(const std::vector<TokenSpec>& tokens, bool is_guest);

  [[nodiscard]] Shared latest() const;
  [[nodiscard]] const Tokens& tokens() const { return tokens_; }

 private:
  /// Opens the tokens if the node now has that revision.
  void catch_up_with(const Revision& revision);
  [[nodiscard]] bool has_caught_up() const;
  [[nodiscard]] bool has_followed_within(Duration span) const;
  /// Each ends with the other's news. Returns whether any of them is in touch with the witnesses.
  bool exchange(std::span<const NodeName> nodes, bool needs_witnesses);
  /// Call it under `mutex_`.
  void store() const;

  const NodeName self_;
  const std::string nonce_;
  Tokens tokens_{{}, false};
  /// start() sets it once, under both locks.
  Host host_;
  std::atomic<Time> followed_at_ = Time::min();
  /// Only turn() uses these.
  std::size_t lender_;
  std::size_t offers_;
  Duration rest_;
  Time offer_at_ = Time::min();

  /// Taken in this order. Each guards the members after it.
  mutable std::mutex taking_;
  enum class Phase : std::uint8_t { kStarting, kRunning, kStopped };
  std::atomic<Phase> phase_ = Phase::kStarting;
  mutable std::mutex mutex_;
  Shared latest_;
  Grants known_;
  bool has_caught_up_ = false;
  bool is_guest_ = false;
};

/// Whether a node of this kind reads the first shard's register itself.
bool reads_witnesses(NodeName node);

/// A few nodes that serve HTTP, and the next few in each turn. The first of each role come first, since a role's nodes
/// may all be down.
std::vector<NodeName> some_others(const Cluster& cluster, NodeName self, std::size_t turn);

/// Whether the revision comes from a restore that left this cluster behind, as a rehearsal does.
bool has_left(const Revision& revision, const Cluster& cluster);

/// What a node of `cluster` makes of another's revision. Nothing if that has no news, or is a rehearsal's.
std::optional<Revision> advanced(const Revision& own, const Revision& other, const Cluster& cluster);

}  // namespace tallycast::detector
