// The cluster file as the program reads it: the library's Cluster, and the sections [service] and [[input]].
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/config/revision.hpp"
#include "detector/config/tokens.hpp"
#include "detector/inputs/source.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {

inline constexpr std::string_view kTokenFileName = "api-token";

/// Throws Error unless the file holds one word that is long enough.
std::string load_token(const std::filesystem::path& file);

/// A text at the top level of a cluster file, such as its name.
std::string top_value(std::string_view cluster_text, std::string_view key);

/// One source of traffic: an interface, a listener for sFlow or IPFIX, or a capture file.
struct InputSpec {
  /// The replicas that read it. They split a capture file between them.
  std::vector<std::uint32_t> replicas;
  std::string interface;
  CaptureWay capture = CaptureWay::kAuto;
  /// Of an interface.
  Duration silent_after = Pulse::kLeastPatience;
  std::optional<ExporterOptions> listener;
  std::filesystem::path pcap;
  /// The capture plays from the time in this file, once that appears. See write_start_file().
  std::filesystem::path start_file;
  Mirror inside;
  /// All its keys but `replicas`, in a form that does not depend on layout or comments.
  std::string text;
  /// Why `check` and `apply` refuse it, if it has keys of release 0.9.2.
  std::string outdated;
};

/// A host's files as they were read.
struct HostTexts {
  std::string cluster;
  /// Empty if the file could not be read.
  std::optional<std::string> rules;
};

struct Settings {
  std::filesystem::path file;
  Cluster cluster;
  /// That of `token_file`, which hosts keep in clear. Empty if there is none.
  std::string token;
  std::vector<TokenSpec> tokens;
  std::filesystem::path prefix_file;
  /// Only in a cluster that a release before 0.7.0 made.
  std::filesystem::path changes_file;
  std::filesystem::path rules_file;
  std::vector<InputSpec> inputs;
  std::shared_ptr<const Routers> routers = std::make_shared<const Routers>();
  HostTexts host;
  /// The revision whose texts are in force. Null until something has been applied, and then the host's files are.
  std::shared_ptr<const Revision> applied;
  /// The node runs where that revision does not have it. See as_guest().
  bool is_guest = false;
  /// As the text of with_text() has it. A node keeps its own, but `join` gives this one to new hosts.
  std::string identity_in_text;

  /// Reads the cluster file, the key and the token. Throws Error with the file, line and cause.
  static Settings load(const std::filesystem::path& file);

  /// What a host with these files runs by. If the revision has been applied, the files give only keys, paths and
  /// captures. But a resharding or renumbering gives the cluster another name, and a revision of another name gives
  /// only its tokens and rules. Throws Error as with_text() does.
  [[nodiscard]] Settings with(std::shared_ptr<const Revision> revision) const;
  /// With the nodes, tuning and inputs of another host's cluster file. Secrets and paths stay as they are. Throws Error
  /// if it is bad, or has another name, other variables or other shards.
  [[nodiscard]] Settings with_text(Section top) const;
  /// The texts of the two files as they were read, with the id zero.
  [[nodiscard]] Revision as_revision() const;
  /// A copy for a running node whose replicas have changed since it read the file.
  [[nodiscard]] Settings with(const Cluster& running) const {
    Settings copy = *this;
    copy.cluster = running;
    return copy;
  }
  /// All that a node takes.
  [[nodiscard]] std::vector<TokenSpec> accepted_tokens() const;
  /// What a command sends: the token in the environment, or else that of this folder. Empty if there is none.
  [[nodiscard]] std::string own_token() const;
  /// False for a cluster whose replicas are other programs, which embed the library. It has no prefixes or rules.
  [[nodiscard]] bool detects() const { return !prefix_file.empty(); }
  /// The interfaces that are read on the host of this replica.
  [[nodiscard]] HostInterfaces interfaces_beside(std::uint16_t id) const;
  /// For each replica, by id, a digest of the inputs that it reads.
  [[nodiscard]] std::vector<std::string> input_digests() const;
  /// Throws Error unless it detects.
  void require_detector() const;
  [[nodiscard]] const VariableSpec& traffic() const;
  /// Reads the prefix file, without later changes. Throws Error if it is not the list that the cluster was made with.
  [[nodiscard]] PrefixTable load_base_prefixes() const;
  /// As above, for a list that was read from `source`.
  [[nodiscard]] PrefixTable table_of(PrefixList list, const std::filesystem::path& source) const;
};

}  // namespace tallycast::detector
