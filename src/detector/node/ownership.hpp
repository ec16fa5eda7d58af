// One replica's part in giving each exporter one owner.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "detector/node/owner_records.hpp"
#include "protocol/control/register.hpp"

namespace tallycast::service {

using HeardExporters = std::map<ingest::ExporterName, ingest::ExporterGate::Heard>;

/// The first replica that hears an exporter becomes its owner. It releases the exporter when a command asks, or when
/// another replica hears it and the owner does not, or is stopping. An owner shuts its gates and forgets the exporter
/// before it releases it, so two replicas never count it at once, unless a command has forced it from one that runs.
///
/// For one thread. It has no clock, and waits only for the register.
class Ownership {
 public:
  class Host {
   public:
    /// The gates whose agents belong to this cell.
    [[nodiscard]] virtual HeardExporters heard(std::size_t cell) = 0;
    /// As ExporterGate's. The first two make the gate if there is none.
    virtual void open(const ingest::ExporterName& name, Time asked, const ingest::ExporterGate::Handover& handover) = 0;
    virtual ingest::ExporterGate::Handover release(const ingest::ExporterName& name, Time asked,
                                                   const ingest::ExporterGate::Handover& handover) = 0;
    virtual void shut(const ingest::ExporterName& name) = 0;
    /// Stores what the next run is to be given as `kept`.
    virtual void keep(const OwnerRecords& owned) = 0;
    [[nodiscard]] virtual bool is_retired(std::uint16_t replica) const = 0;
    [[nodiscard]] virtual std::int64_t unix_ms(Time time) const = 0;
    virtual ~Host() = default;
  };

  Ownership(std::uint16_t id, ControlRegister& cells, Host& host, OwnerRecords kept, Time now);

  /// The cell that is to be settled next, and when, unless a gate waits.
  [[nodiscard]] std::pair<std::size_t, Time> next() const;
  /// False for a cell that has nothing of this replica's, and is not read again until it has a gate.
  [[nodiscard]] bool follows(std::size_t cell) const { return known_.at(cell).due != Time::max(); }
  /// Reads a cell, writes what this replica has to say, and sets the gates. False if the witnesses did not answer.
  /// Throws Error for a cell that is full or unreadable.
  bool settle(std::size_t cell, Time now);
  /// From now on it releases what others want, and takes nothing over.
  void begin_to_stop() { is_stopping_ = true; }
  /// A replica that stops before then, which is soon after a restart, may keep exporters that others want.
  [[nodiscard]] Time releases_from() const;
  /// As of the last answer.
  [[nodiscard]] const OwnerRecords& records(std::size_t cell) const { return known_.at(cell).records; }

 private:
  struct Known {
    Cell cell;
    OwnerRecords records;
    Time due;
    /// As of the first read. Nobody knows what this replica's last run counted of those that it owned.
    std::optional<OwnerRecords> first;
  };

  /// Gives what the cell should hold, and stops counting whatever it must before it may write that.
  OwnerRecords prepare(std::size_t cell, const OwnerRecords& before, const HeardExporters& heard, Time now);
  void enter(const ingest::ExporterName& name, const ingest::ExporterGate::Heard& heard, OwnerRecords& records,
             Time now) const;
  /// Shuts the gates of a record that was this replica's, and gives it their cuts.
  void hand_over(OwnerRecord& record, const ingest::ExporterGate::Handover& inherited, const HeardExporters& heard,
                 Time now);
  /// The record as this replica found it, if it owned that before its start.
  [[nodiscard]] const OwnerRecord* resumed(const OwnerRecord& record) const;
  /// False if the record is to be removed.
  [[nodiscard]] bool revise(OwnerRecord& record, const HeardExporters& heard, Time now) const;
  void release_if_due(OwnerRecord& record, const HeardExporters& heard, Duration quiet, Time now) const;
  void describe(OwnerRecord& record, const HeardExporters& heard, Time now) const;
  void keep(std::size_t cell, const OwnerRecords& records);

  std::uint16_t id_;
  ControlRegister* cells_;
  Host* host_;
  OwnerRecords kept_;
  Time started_;
  bool is_stopping_ = false;
  std::array<Known, kOwnerCells> known_;
};

enum class Move : std::uint8_t {
  /// Its owner is to release it.
  kAsk,
  /// The operator says that its owner has stopped.
  kForce,
  /// The operator says that this sender is another router than the record's other senders.
  kSeparate,
};

/// Makes `heir` the next owner of the exporter. False if the outcome is unknown. Throws Error for a sender that is to
/// be separated, and that another replica counts.
[[nodiscard]] bool order_move(ControlRegister& cells, const ingest::ExporterName& name, std::uint16_t heir, Move move);

/// True if the owner is not known to get all that this replica has lately heard of the exporter.
[[nodiscard]] bool owner_lacks_some(const Ownership::Host& host, const OwnerRecord& record,
                                    const ingest::Address& sender, const ingest::ExporterGate::Heard& heard, Time now);

}  // namespace tallycast::service
