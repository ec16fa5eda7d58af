// Which replica counts each exporter, as the witnesses' register and a replica's folder record it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/inputs/exporter_gate.hpp"

namespace tallycast::service {

/// One router, by whichever of its addresses or relays it sends.
struct OwnerRecord {
  ingest::Address agent;
  std::set<ingest::Address> senders;
  /// When its sub-agents started, in Unix milliseconds. A new sender with one of these is the same router.
  std::vector<std::int64_t> boots_ms;
  /// Its uptime shows no start, so any new sender with its agent is taken for the same router.
  bool lacks_uptime = false;
  /// A replica writes only its own id here, and only where there is none.
  std::optional<std::uint16_t> owner;
  /// The owner is to release it, and only this replica may then take it.
  std::optional<std::uint16_t> heir;
  /// The other replicas that hear it.
  std::set<std::uint16_t> wanted_by;
  /// While there are such: the data sources that the owner hears from each sender.
  std::map<ingest::Address, std::set<std::uint64_t>> counted;
  /// Set by the owner that last released it. The next keeps only its time once the handover is past.
  ingest::ExporterGate::Handover handover;

  [[nodiscard]] bool has(const ingest::ExporterName& name) const {
    return agent == name.agent && senders.contains(name.sender);
  }
  void release(std::optional<std::uint64_t> unheard_from_ms = {}) {
    owner.reset();
    counted.clear();
    handover = {.unheard_from_ms = unheard_from_ms};
  }
  friend bool operator==(const OwnerRecord&, const OwnerRecord&) = default;
};

using OwnerRecords = std::vector<OwnerRecord>;

/// Records are shared among this many cells of shard 0, by their agents. Anyone who can send as an exporter can invent
/// agents, so the number of cells and the size of each are fixed.
inline constexpr std::size_t kOwnerCells = 64;
inline constexpr std::size_t kMostOwnerBytes = std::size_t{256} << 10U;
inline std::size_t owner_cell_of(const ingest::Address& agent) { return agent.hash() % kOwnerCells; }
std::string owner_cell_name(std::size_t cell);

std::string encode(const OwnerRecords& records);
/// Empty text has none. Throws Error for damage, or a later version.
OwnerRecords decode_owners(std::string_view text);

}  // namespace tallycast::service
