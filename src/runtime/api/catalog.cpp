#include "runtime/api/catalog.hpp"

#include <fmt/format.h>

#include <algorithm>

#include <thread>
#include "protocol/exact/shards/shard_map.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/threads/driver.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kLongestText = 255;

struct Catalog {
  static constexpr std::uint8_t kFormat = 1;
  struct Row {
    std::vector<char> name;
    std::uint32_t keys = 0;
    std::uint32_t topics = 0;
    std::vector<char> schema;
    static void fields(auto& io, auto& m) { io(m.name, m.keys, m.topics, m.schema); }
  };

  std::uint8_t format = kFormat;
  std::vector<Row> rows;
  static void fields(auto& io, auto& m) { io(m.format, m.rows); }
};

const Cluster& cluster_of(const Node& node) { return std::as_const(driver_of(node)).context().cluster; }

std::vector<VariableSpec> variables_in(const Cell& cell, const Node& node) {
  if (cell.version == 0) {
    return cluster_of(node).variables;
  }
  const std::optional<Catalog> catalog = parse<Catalog>(Buffer(cell.value.begin(), cell.value.end()));
  if (!catalog || catalog->format != Catalog::kFormat) {
    throw Error("the witnesses' list of variables is from a later release");
  }
  std::vector<VariableSpec> variables;
  variables.reserve(catalog->rows.size());
  for (const auto& [name, keys, topics, schema] : catalog->rows) {
    variables.push_back({{name.begin(), name.end()}, keys, topics, {schema.begin(), schema.end()}});
  }
  return variables;
}

void add_held(std::vector<VariableSpec>& variables, const Node& node, std::uint8_t shard) {
  const ShardMap map(cluster_of(node));
  const std::vector<std::uint32_t> held = keys_held(node, shard);
  for (std::uint32_t index = 0; index < held.size(); ++index) {
    while (held[index] > 0 && variables.size() <= index) {
      variables.push_back({fmt::format("unnamed-{}", variables.size()), 1});
    }
    if (held[index] > 0) {
      variables[index].keys = std::max(variables[index].keys, map.keys_of(shard, index).begin + held[index]);
    }
  }
}

/// A loss or a restore can leave totals whose variable is not in the list. A new one must not inherit them.
/// Returns false if the node has yet to learn its history.
bool name_orphans(std::vector<VariableSpec>& variables, const Node& node, Time deadline) {
  const auto await = [deadline](const auto& holds) {
    while (!holds() && Clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    return holds().has_value();
  };
  if (!await([&node] { return node.status().history; })) {
    return false;
  }
  if (!may_follow_loss(node)) {
    return true;
  }
  if (!await([&node] { return holding_of(node, 0); })) {
    throw Error(
        "after a restore or an accepted loss, only a node that has all totals can add a variable. Wait until this one "
        "has caught up, or use `tallycast variables add`");
  }
  add_held(variables, node, 0);
  return true;
}

}  // namespace

std::string catalog_of(std::span<const VariableSpec> variables) {
  Catalog catalog;
  for (const auto& [name, keys, topics, schema] : variables) {
    catalog.rows.push_back({{name.begin(), name.end()}, keys, topics, {schema.begin(), schema.end()}});
  }
  const Buffer bytes = serialize(catalog);
  return {bytes.begin(), bytes.end()};
}

void grow_here(const Node& node, std::string_view variable, std::uint32_t keys) {
  std::vector<VariableSpec> variables = node.variables();
  variables.at(driver_of(node).variable_named(variable)).keys = keys;
  driver_of(node).take_variables(variables);
}

void grow_to_held(const Node& node) {
  std::vector<VariableSpec> variables = node.variables();
  for (std::uint8_t shard = 0; shard < cluster_of(node).shards; ++shard) {
    add_held(variables, node, shard);
  }
  driver_of(node).take_variables(variables);
}

bool Node::declare(const VariableSpec& variable, Duration limit) {
  if (std::max(variable.name.size(), variable.schema.size()) > kLongestText) {
    throw Error(fmt::format("a variable's name and schema may each have at most {} bytes", kLongestText));
  }
  const Time deadline = Clock::now() + std::min<Duration>(limit, std::chrono::years(1));
  bool knows_history = true;
  const auto change = [&](const Cell& cell) -> std::optional<std::string> {
    std::vector<VariableSpec> all = variables_in(cell, *this);
    if (const auto old = std::ranges::find(all, variable.name, &VariableSpec::name); old != all.end()) {
      if (old->schema != variable.schema) {
        throw Error(fmt::format("{:?} has the schema {:?}, not {:?}", old->name, old->schema, variable.schema));
      }
      if (old->keys >= variable.keys) {
        return std::nullopt;
      }
      old->keys = variable.keys;
    } else if (variable.topics != 1) {
      throw Error("a variable that is added to a running cluster has one topic");
    } else if (knows_history = name_orphans(all, *this, deadline); knows_history) {
      all.push_back(variable);
    } else {
      return std::nullopt;
    }
    validate_variables(all);
    return catalog_of(all);
  };
  const std::optional<Cell> cell = register_of(*this, 0).update(kCatalogName, {}, change, deadline - Clock::now());
  if (cell) {
    driver_->take_variables(variables_in(*cell, *this));
  }
  return cell && knows_history;
}

bool Node::refresh_variables(Duration limit) {
  const std::optional<Cell> cell = register_of(*this, 0).read(kCatalogName, {}, limit);
  if (cell) {
    driver_->take_variables(variables_in(*cell, *this));
  }
  return cell.has_value();
}

std::vector<VariableSpec> Node::variables() const { return driver_->variables(); }

}  // namespace tallycast
