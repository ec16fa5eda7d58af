#include "detector/config/places.hpp"

#include <toml++/toml.h>

#include <sstream>

#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {

std::string with_places(std::string cluster_text, const NodePlaces& places) try {
  toml::table root = places.empty() ? toml::table() : toml::parse(cluster_text);
  bool has_changed = false;
  for (const auto& [node, place] : places) {
    if (toml::table* const table = root[name_of(node.role)][node.id].as_table()) {
      const std::string address = (*table)["address"].value_or(std::string());
      has_changed = has_changed || NodePlace{address, (*table)["http"].value_or(address)} != place;
      table->insert_or_assign("address", place.address);
      table->insert_or_assign("http", place.http);
    }
  }
  std::ostringstream out;
  out << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings) << '\n';
  return has_changed ? std::move(out).str() : std::move(cluster_text);
} catch (const toml::parse_error& error) {
  throw Error(error.what());
}

}  // namespace tallycast::detector
