// The cluster file as the program reads it: the library's Cluster, and the sections [service] and [[input]].
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/ingest/prefix_table.hpp"
#include "detector/ingest/source.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::service {

using ingest::kTrafficVariable;

/// One source of traffic: an interface, a listener for sFlow or IPFIX, or a capture file.
struct InputSpec {
  /// The replicas that read it. They split a capture file between them.
  std::vector<std::uint32_t> replicas;
  std::string interface;
  std::optional<ingest::ExporterOptions> listener;
  std::filesystem::path pcap;
  /// The capture plays from the time in this file, once that appears. See write_start_file().
  std::filesystem::path start_file;
  ingest::Mirror inside;
};

struct Settings {
  std::filesystem::path file;
  Cluster cluster;
  std::string token;
  std::filesystem::path prefix_file;
  /// Only in a cluster that a release before 0.7.0 made.
  std::filesystem::path changes_file;
  std::filesystem::path rules_file;
  std::vector<InputSpec> inputs;

  /// Reads the cluster file, the key and the token. Throws Error with the file, line and cause.
  static Settings load(const std::filesystem::path& file);

  /// A copy for a running node whose replicas have changed since it read the file.
  [[nodiscard]] Settings with(const Cluster& running) const {
    Settings copy = *this;
    copy.cluster = running;
    return copy;
  }
  /// False for a cluster whose replicas are other programs, which embed the library. It has no prefixes or rules.
  [[nodiscard]] bool detects() const { return !prefix_file.empty(); }
  /// The interfaces that are read on the host of this replica.
  [[nodiscard]] std::vector<std::string> interfaces_beside(std::uint16_t id) const;
  /// Throws Error unless it detects.
  void require_detector() const;
  [[nodiscard]] const VariableSpec& traffic() const;
  /// Reads the prefix file, without later changes. Throws Error if it is not the list that the cluster was made with.
  [[nodiscard]] ingest::PrefixTable load_base_prefixes() const;
  /// As above, for a list that was read from `source`.
  [[nodiscard]] ingest::PrefixTable table_of(ingest::PrefixList list, const std::filesystem::path& source) const;
};

}  // namespace tallycast::service
