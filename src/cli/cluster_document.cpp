#include "cli/cluster_document.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cli/output.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::cli {

std::string storable(const std::string& text) try {
  std::ignore = toml_string(text);
  return text;
} catch (const Error&) {
  return absl::CHexEscape(text);
}

ClusterDocument::ClusterDocument(const std::filesystem::path& file, const Cluster& cluster)
    : root_(toml::parse(read_text_file(file))) {
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      note_port(node.address);
      note_port(node.http);
    }
  }
}

void ClusterDocument::set_shards(std::uint8_t shards) {
  root_.insert_or_assign("shards", shards);
  resize(*root_["witness"].as_array(), kWitnesses * shards);
}

void ClusterDocument::set_variable(const VariableSpec& variable) {
  const std::string name = storable(variable.name);
  const std::string schema = storable(variable.schema);
  if (name != variable.name || schema != variable.schema) {
    tell("A variable's name or schema is not in UTF-8. They become '{}' and '{}'.\n", name, schema);
  }
  toml::array& variables = *root_["variable"].as_array();
  auto place = variables.cbegin();
  while (place != variables.cend() && place->at_path("name") != name) {
    ++place;
  }
  if (place != variables.cend()) {
    place = variables.erase(place);
  }
  if (variable.keys != 0) {
    variables.insert(
        place, toml::table{{"name", name}, {"keys", variable.keys}, {"topics", variable.topics}, {"schema", schema}});
  }
}

void ClusterDocument::set_service_file(std::string_view key, std::string_view name) {
  toml::table& service = *root_["service"].as_table();
  service.erase(key);
  if (!name.empty()) {
    service.insert(key, name);
  }
}

void ClusterDocument::rename_witness_folders(std::string_view suffix) {
  toml::array& witnesses = *root_["witness"].as_array();
  for (std::size_t id = 0; id < witnesses.size(); ++id) {
    toml::table& witness = *witnesses[id].as_table();
    const std::filesystem::path old = std::filesystem::path(witness["data_dir"].value_or(std::string())) / "";
    const std::string name = fmt::format("witness-{}-of-{}{}", id, witnesses.size(), suffix);
    witness.insert_or_assign("data_dir", (old.parent_path().parent_path() / name).string());
  }
}

std::string document_text(const toml::table& root) {
  std::ostringstream out;
  out << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings) << '\n';
  return out.str();
}

void ClusterDocument::note_port(const std::string& address) {
  if (const std::optional<HostPort> parts = HostPort::split(address)) {
    last_port_[parts->host] = std::max<unsigned>(last_port_[parts->host], parts->port);
  }
}

void ClusterDocument::resize(toml::array& nodes, std::size_t count) {
  const std::size_t before = nodes.size();
  nodes.truncate(count);
  while (nodes.size() < count) {
    toml::table node = *nodes[nodes.size() % before].as_table();
    const unsigned port = ++last_port_[HostPort::parse(node["address"].value_or(std::string())).host];
    for (const char* const key : {"address", "http"}) {
      if (const std::optional<HostPort> old = HostPort::split(node[key].value_or(std::string()))) {
        node.insert_or_assign(key, fmt::format("{}:{}", old->host, port));
      }
    }
    nodes.push_back(std::move(node));
  }
}

}  // namespace tallycast::cli
