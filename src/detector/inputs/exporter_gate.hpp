// Whether this replica counts an exporter, which may send to others too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "detector/inputs/exporter_trail.hpp"
#include "detector/inputs/record_prints.hpp"
#include "detector/inputs/sflow.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// An exporter that has been silent for longer must have been retired.
inline constexpr Duration kExporterRemembered = std::chrono::hours(24);

/// A shorter silence is no pause.
inline constexpr Duration kExporterPause = std::chrono::seconds(2);

/// Two replicas' clocks, and their paths from a router, may differ by this much together.
inline constexpr Duration kReplicasDiffer = std::chrono::seconds(3);

/// Routers that were configured from one template may all write the same agent address.
struct ExporterName {
  Address agent;
  Address sender;
  friend auto operator<=>(const ExporterName&, const ExporterName&) = default;
};

/// Lets an exporter's samples count, or sets their counts aside, as its owner is found. It has no I/O and no clock.
class ExporterGate {
 public:
  enum class State : std::uint8_t {
    /// The owner is not known.
    kWaiting,
    kOpen,
    /// Another replica owns it, or has until now.
    kShut,
  };
  using Aside = KeyCounts;

  /// What is known of a datagram's run.
  struct Run {
    const void* identity = nullptr;
    /// None of its samples has come before.
    bool is_new = false;
    bool lacks_uptime = false;
    /// As ExporterClock's.
    std::optional<Time> settled_boot;
    /// As ExporterTrail's.
    std::uint32_t unused_numbers = 0;
  };

  /// What the previous owner has said of its end.
  struct Handover {
    /// If it released the exporter for its silence: it heard no uptime from this one on.
    std::optional<std::uint64_t> unheard_from_ms;
    Cut cut;
    /// The cut lists all that any owner has counted after this Unix time. Without one it proves no datagram uncounted.
    std::optional<std::int64_t> complete_from_ms;
    friend bool operator==(const Handover&, const Handover&) = default;
  };

  /// What has come to the gate.
  struct Heard {
    State state = State::kWaiting;
    /// The latest wait, up to its last datagram. Once the gate opens, that includes the time for which it was shut.
    Period waited;
    /// When it first opened, or did after it was shut.
    std::optional<Time> opened;
    std::optional<Time> last;
    /// The first arrival after the last pause.
    Time resumed;
    std::uint32_t highest_uptime_ms = 0;
    /// When its sub-agents started. These are the same at any replica, by whatever way the datagrams go.
    std::vector<Time> boots;
    /// The latest that comes from an uptime which has kept time.
    std::optional<Time> settled_boot;
    /// That of a run which was first heard shortly before all the counts that are set aside.
    std::optional<Time> aside_boot;
    bool lacks_uptime = false;
    /// As ExporterTrail's.
    std::optional<Time> left_out;
    /// For each data source, its latest spell of samples.
    absl::flat_hash_map<std::uint64_t, Period> ports;
    /// Of the flow records that were counted here.
    RecordPrints prints;
  };

  ExporterGate(State state, Time now) : heard_{.state = state, .waited = {now, now}} {}

  /// For each datagram with flow samples or records. True if it is the first since an unknown start.
  bool hear(DatagramMark mark, Time arrival, const Run& run);
  /// For each data source that it names.
  void note_port(std::uint64_t port, Time arrival);
  [[nodiscard]] RecordPrints& prints() { return heard_.prints; }
  /// An earlier owner has counted that datagram.
  [[nodiscard]] bool lags() const { return counted_ == ExporterTrail::Counted::kYes; }
  /// It counts here at once.
  [[nodiscard]] bool passes() const { return state() == State::kOpen && counted_ == ExporterTrail::Counted::kNo; }
  /// It counts here if the gate stops waiting with the same tenure().
  [[nodiscard]] bool may_pass_later() const {
    return state() == State::kWaiting && counted_ == ExporterTrail::Counted::kNo;
  }
  /// It grows whenever another replica proves to have owned the exporter.
  [[nodiscard]] std::uint64_t tenure() const { return tenure_; }
  [[nodiscard]] const Heard& heard() const { return heard_; }
  [[nodiscard]] State state() const { return heard_.state; }
  /// For each sample, unless it lags or passes.
  void set_aside(Key key, Counts counts);
  [[nodiscard]] bool holds_counts() const { return state() == State::kWaiting && !aside_.empty(); }
  /// Gives the counts that are set aside other keys, or none to drop them.
  void move_keys(const std::function<std::optional<Key>(Key)>& move);

  /// The exporter may have been taken from this replica before `now`, so an open gate waits again.
  void doubt(Time now);
  /// Another replica owns the exporter, or none.
  void shut();
  /// This replica owned the exporter at `asked`, which is `asked_ms` in Unix time. Returns the counts set aside that no
  /// other can have counted.
  Aside open(Time asked, std::int64_t asked_ms, const Handover& handover);
  /// Opens for a last time and shuts. Also gives the cut, which stays the same until the gate is opened or shut.
  std::pair<Aside, Handover> release(Time asked, std::int64_t asked_ms, const Handover& handover);

 private:
  Heard heard_;
  Aside aside_;
  /// When the first of those came, and the lowest uptime among them.
  Time aside_since_;
  std::uint32_t aside_from_ms_ = 0;
  Time run_began_;
  std::uint64_t tenure_ = 0;
  ExporterTrail trail_;
  std::optional<Handover> released_;
  ExporterTrail::Counted counted_ = ExporterTrail::Counted::kNo;
};

struct ExporterGates : std::map<ExporterName, ExporterGate> {
  /// A gate is new, or has begun to wait. Whoever finds the owners clears it.
  bool has_question = false;
  /// When any listener was last seen to be read.
  std::optional<Time> ran;

  [[nodiscard]] bool hold_counts() const;
};

}  // namespace tallycast::ingest
