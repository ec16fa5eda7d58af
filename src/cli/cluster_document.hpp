// Editing a cluster file as a document, so that it keeps the sections and the relative paths that a Cluster does not.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <string>

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

/// The text itself if it is in UTF-8, and otherwise with escapes such as \xe9. Release 0.9.0 took any name for a
/// variable.
std::string storable(const std::string& text);

std::string document_text(const toml::table& root);

class ClusterDocument {
 public:
  /// `cluster` is what `file` describes.
  ClusterDocument(const std::filesystem::path& file, const Cluster& cluster);

  /// New witnesses are dealt to the hosts of the old ones in turn, each on the next port there.
  void set_shards(std::uint8_t shards);
  /// Replaces the variable of that name, or adds it. One with no keys is removed. Its name and schema are made
  /// storable(), and it says so if that changes them.
  void set_variable(const VariableSpec& variable);
  void set_name(std::string_view name) { root_.insert_or_assign("name", name); }
  void set_lineage(std::string_view text) { root_.insert_or_assign("lineage", text); }
  /// An empty name removes the key.
  void set_service_file(std::string_view key, std::string_view name);
  /// Gives each witness a folder beside its present one, named like "witness-0-of-3" and then `suffix`.
  void rename_witness_folders(std::string_view suffix);

  [[nodiscard]] std::string text() const { return document_text(root_); }

 private:
  void note_port(const std::string& address);
  void resize(toml::array& nodes, std::size_t count);

  toml::table root_;
  std::map<std::string, unsigned> last_port_;
};

}  // namespace tallycast::cli
