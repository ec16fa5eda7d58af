// One replica's part in bringing the witnesses' table of owners in line with the declared routers.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "detector/inputs/exporter_gate.hpp"
#include "detector/owners/grant_fence.hpp"
#include "detector/owners/owner_table.hpp"
#include "detector/owners/rivals.hpp"

namespace tallycast::detector {

/// Replicas get a revision at different times, so a router passes from its *holder* to its declared owner in steps:
///
/// 1. The declared owner keeps the router's datagrams, and after a while names itself as the heir.
/// 2. The holder counts until it sees that. It then stops, and leaves its cut with the heir as the new holder.
/// 3. That one counts what follows the cut.
///
/// An owner that stops cleanly lends the router to its standby by the same steps, and takes it back when it starts.
/// Where no heir has asked by then, it leaves the router *vacant*, for whichever of the two comes first.
/// If the holder does not answer, the heir takes the router, raises the fences, and waits until the old grant has run
/// out. It leaves out what came until then. This has no clock, and no I/O but the registers. For one thread.
class Ownership {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    /// Runs `work` while no datagram is heard, with the revision that declared the gates' routers, and the time.
    virtual void with_gates(const std::function<void(ExporterGates&, RevisionId, Time)>& work) = 0;
    /// What makes a Unix time of one of this replica's.
    [[nodiscard]] virtual Duration unix_offset() const = 0;
  };

  /// The registers and the host must outlive it.
  Ownership(std::uint16_t id, std::vector<ControlRegister*> shards, Host& host)
      : id_(id), shards_(std::move(shards)), host_(&host) {}

  /// Reads the table, makes the changes that are this replica's to make, and renews its grants. False if the witnesses
  /// did not answer. Throws Error if the table cannot be read or written.
  bool step(Time now);
  /// The replica is about to stop, so it lends its routers to their standbys.
  void begin_to_lend() { is_lending_ = true; }
  /// The inputs have stopped. What is declared elsewhere is now passed on without waiting to be asked.
  void begin_to_stop() { is_stopping_ = true; }

  /// Only within with_gates(), which other threads may call too. Empty until it holds a router.
  [[nodiscard]] std::optional<GrantBasis> basis() const { return basis_; }
  /// Also within with_gates(), once a fence has allowed that basis.
  void renew(ExporterGates& gates, const GrantBasis& basis, Time asked) const;
  /// Also within with_gates().
  [[nodiscard]] Rivals& rivals() { return rivals_; }
  /// How long the next step may wait.
  [[nodiscard]] Duration rest() const { return rest_; }
  /// As of the last step that was answered.
  [[nodiscard]] const OwnerTable& table() const { return table_; }
  /// Whether a stop should wait to pass some routers on, or records that it could not read.
  [[nodiscard]] bool owes_routers(ExporterGates& gates) const;

 private:
  using Places = OwnerTable::Places;
  using Holdings = std::vector<const RouterHolding*>;

  /// Runs `work` within with_gates(), and `prepare` just before it, for the same routers. The inputs wait only for the
  /// second, which must take little time for each router.
  void with_routers(const std::function<void(const Routers&, RevisionId, const std::set<std::uint16_t>&)>& prepare,
                    const std::function<void(ExporterGates&, RevisionId, Time)>& work);
  [[nodiscard]] OwnerTable planned(const OwnerTable& before);
  void plan(OwnerTable& table, const Places& places, ExporterGates& gates, Time now) const;
  /// Shortens the cuts that are least needed, and gives the room for further ends.
  std::size_t make_room(OwnerTable& table, const Places& places, ExporterGates& gates, Time now) const;
  [[nodiscard]] bool is_to_be_lent(const Router& router, const RouterHolding& holding) const;
  void plan_as_holder(RouterHolding& holding, std::uint16_t wanted, const ExporterGate& gate, std::size_t& room,
                      Time now) const;
  void plan_as_heir(OwnerTable& table, RouterHolding& holding, const Router& router, const ExporterGate& gate,
                    Time now) const;
  /// Takes the new table, and notes who has passed routers on.
  void take(const Cell& cell);
  void follow(const Router& router, ExporterGate& gate, std::span<const std::size_t> places, bool is_current,
              Period step);
  void hold(const Router& router, const Holdings& own, ExporterGate& gate, bool is_current, Period step);
  [[nodiscard]] Duration holder_answers() const;
  void raise_fences();

  std::uint16_t id_;
  std::vector<ControlRegister*> shards_;
  Host* host_;
  Rivals rivals_{id_};
  Cell cell_;
  OwnerTable table_;
  std::optional<GrantBasis> basis_;
  Time answered_;
  /// By first sender: since when the table has shown this replica as the heir, with the witnesses answering
  /// throughout, and the holder passing nothing on.
  std::map<Sender, Time> heir_since_;
  /// For the ends of the gates that begin to leave in this step.
  std::size_t room_ = 0;
  /// The forcings that all fences have, and since when.
  std::optional<std::pair<Forcings, Time>> fenced_;
  /// The latest version of the cell on which a release may have been tried.
  std::uint64_t left_at_ = 0;
  bool is_forcing_ = false;
  /// owes_routers() reads it from another thread.
  std::atomic<bool> is_lending_ = false;
  bool is_stopping_ = false;
  Duration rest_{};
};

}  // namespace tallycast::detector
