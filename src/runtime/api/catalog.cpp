#include "runtime/api/catalog.hpp"

#include <fmt/format.h>

#include <algorithm>

#include <thread>
#include "protocol/exact/shards/shard_map.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/config/cluster_file_section.hpp"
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
  return cell.value.empty() ? cluster_of(node).variables : tallycast::variables_in(cell.value);
}

bool is_aggregator(const Node& node) {
  return role_of(std::as_const(driver_of(node)).context().self) == Role::kAggregator;
}

/// Returns whether any of `variables` had fewer keys.
bool take_growth(std::span<VariableSpec> variables, std::span<const VariableSpec> grown) {
  bool has_grown = false;
  for (std::size_t index = 0; index < std::min(variables.size(), grown.size()); ++index) {
    if (grown[index].keys > variables[index].keys) {
      variables[index] = grown[index];
      has_grown = true;
    }
  }
  return has_grown;
}

/// A witness has no callers to hide it from.
void note(const Node& node, const Cell& cell) {
  CatalogCopy* const copy = driver_of(node).catalog();
  copy != nullptr ? copy->note(cell) : driver_of(node).take_variables(variables_in(cell, node));
}

std::uint32_t keys_in(std::uint8_t shard, std::span<const VariableSpec> variables, const Cluster& cluster) {
  const Layout layout(cluster.variables, shard, cluster.shards);
  std::uint32_t keys = 0;
  for (std::uint32_t index = 0; index < variables.size(); ++index) {
    const KeyRange range = layout.range_of(index);
    keys += std::clamp(variables[index].keys, range.begin, range.end) - range.begin;
  }
  return keys;
}

/// One count to the last key makes a node take the memory for all, and by then that count is saved. So the room must be
/// there first. False if the witnesses of a shard that gains keys do not answer.
bool require_room(const Node& node, std::span<const VariableSpec> before, std::span<const VariableSpec> after,
                  Time deadline) {
  require_room_here(node, after);
  const Cluster& cluster = cluster_of(node);
  std::uint64_t in_all = 0;
  std::ranges::for_each(after, [&in_all](const VariableSpec& variable) { in_all += variable.keys; });
  return std::ranges::all_of(driver_of(node).exact_lane().contexts(), [&](const Context& context) {
    const std::uint32_t keys = keys_in(context.shard(), after, cluster);
    const bool gains_keys = keys != keys_in(context.shard(), before, cluster);
    // The first shard's witnesses answer for the replicas too.
    if (context.shard() != 0 && !gains_keys) {
      return true;
    }
    const auto fits = driver_of(node)
                          .register_client(context.shard())
                          .has_room(kCatalogName, {gains_keys ? keys : 0, in_all}, deadline - Clock::now());
    if (!fits.value_or(true)) {
      throw Error(fmt::format(
          "a witness lacks the memory for {} keys, or a replica for {}. One that is down counts until it is retired",
          keys, in_all));
    }
    return fits.has_value();
  });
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

/// Grows the variables of the cluster file to these sizes.
ControlRegister::Change giving_back(std::vector<VariableSpec> grown, const Cluster& cluster) {
  grown.resize(cluster.variables.size());
  return [founded = cluster.variables, grown = std::move(grown)](const Cell& cell) -> std::optional<std::string> {
    std::vector<VariableSpec> all = cell.value.empty() ? founded : tallycast::variables_in(cell.value);
    if (!take_growth(all, grown)) {
      return std::nullopt;
    }
    validate_variables(all);
    return catalog_of(all);
  };
}

/// The list is lost or goes back with the first shard, but the keys that variables have gained lie in the last.
/// So once in each history of the first, a replica gives back those that its stored list or its totals show.
std::optional<Cell> read_list(const Node& node, Duration limit) {
  CatalogCopy* const copy = driver_of(node).catalog();
  const auto last = static_cast<std::uint8_t>(cluster_of(node).shards - 1);
  if (copy == nullptr || last == 0 || !may_follow_loss(node) || copy->mended_in == histories_of(node).front()) {
    return register_of(node, 0).read(kCatalogName, {}, limit);
  }
  const ClusterId history = histories_of(node).front();
  const bool has_totals = holding_of(node, last).has_value();
  std::vector<VariableSpec> grown = variables_in(Cell{.value = copy->presumed()}, node);
  if (has_totals) {
    add_held(grown, node, last);
  }
  copy->owe(giving_back(std::move(grown), cluster_of(node)));
  std::optional<Cell> cell = copy->fetch({}, limit);
  if (cell && has_totals) {
    copy->mended_in = history;
  }
  return cell;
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

std::vector<VariableSpec> variables_in(std::string_view catalog) {
  const std::optional<Catalog> parsed = parse<Catalog>(name_bytes(catalog));
  if (!parsed || parsed->format != Catalog::kFormat) {
    throw Error("the witnesses' list of variables is from a later release");
  }
  std::vector<VariableSpec> variables;
  variables.reserve(parsed->rows.size());
  for (const auto& [name, keys, topics, schema] : parsed->rows) {
    variables.push_back({{name.begin(), name.end()}, keys, topics, {schema.begin(), schema.end()}});
  }
  return variables;
}

std::vector<VariableSpec> followed_variables(const Node& node) {
  const CatalogCopy* const copy = driver_of(node).catalog();
  std::vector<VariableSpec> own = node.variables();
  if (copy == nullptr) {
    return own;
  }
  const std::optional<Cell> confirmed = copy->confirmed();
  std::vector<VariableSpec> followed = variables_in(confirmed.value_or(Cell{.value = copy->presumed()}), node);
  if (is_aggregator(node)) {
    return followed;
  }
  // After a restore an added variable's place may be another's, and a replica could not take its counts back.
  own.resize(std::max(own.size(), confirmed ? followed.size() : 0));
  take_growth(own, followed);
  return own;
}

void take_followed_variables(const Node& node) {
  CatalogCopy* const copy = driver_of(node).catalog();
  if (copy == nullptr) {
    return;
  }
  // A replica may now save counts at keys that a restore has taken from the list, so it gives those back.
  if (!copy->confirmed() && !copy->presumed().empty() && !is_aggregator(node)) {
    copy->owe(giving_back(variables_in(copy->presumed()), cluster_of(node)));
  }
  driver_of(node).take_variables(followed_variables(node));
}

bool follow_variables(const Node& node, Duration limit) {
  const std::optional<Cell> cell = read_list(node, limit);
  if (cell) {
    note(node, *cell);
  }
  return cell.has_value();
}

void require_room_here(const Node& node, std::span<const VariableSpec> variables) {
  std::uint64_t keys = 0;
  for (const Context& shard : driver_of(node).exact_lane().contexts()) {
    keys += keys_in(shard.shard(), variables, cluster_of(node));
  }
  if (const Context& context = std::as_const(driver_of(node)).context(); keys > context.key_room) {
    throw Error(fmt::format("{} has the memory for {} keys in all, not {}", context.name_of_node(context.self),
                            context.key_room, keys));
  }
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

// NOLINTNEXTLINE(readability-make-member-function-const): the node learns of variables.
bool Node::declare(const VariableSpec& variable, Duration limit) {
  if (std::max(variable.name.size(), variable.schema.size()) > kLongestText) {
    throw Error(fmt::format("a variable's name and schema may each have at most {} bytes", kLongestText));
  }
  const Time deadline = Clock::now() + std::min<Duration>(limit, std::chrono::years(1));
  ControlRegister& witnesses = register_of(*this, 0);
  // A program's limit holds at any distance.
  const Duration travel = witnesses.travel();
  bool was_answered = true;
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
    } else if (was_answered = name_orphans(all, *this, deadline); was_answered) {
      // This refuses what a reshard could not write into the cluster file.
      std::ignore = toml_string(variable.name) + toml_string(variable.schema);
      all.push_back(variable);
    } else {
      return std::nullopt;
    }
    validate_variables(all);
    was_answered = require_room(*this, variables_in(cell, *this), all, deadline - travel);
    return was_answered ? std::optional(catalog_of(all)) : std::nullopt;
  };
  const std::optional<Cell> cell = witnesses.update(kCatalogName, {}, change, deadline - travel - Clock::now());
  if (cell) {
    note(*this, *cell);
  }
  take_followed_variables(*this);
  return cell && was_answered;
}

// NOLINTNEXTLINE(readability-make-member-function-const): the node learns of variables.
bool Node::refresh_variables(Duration limit) {
  const bool was_answered = follow_variables(*this, limit - register_of(*this, 0).travel());
  take_followed_variables(*this);
  return was_answered;
}

std::vector<VariableSpec> Node::variables() const { return driver_->variables(); }

}  // namespace tallycast
