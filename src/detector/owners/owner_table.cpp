#include "detector/owners/owner_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "detector/bans/json_input.hpp"
#include "detector/config/json.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::microseconds;

constexpr unsigned kVersion = 1;

std::int64_t in_us(Time time) { return std::chrono::floor<microseconds>(time).time_since_epoch().count(); }
Time time_in(const Json& json) { return Time(microseconds(json.get<std::int64_t>())); }
Address address_in(const Json& json) { return Prefix::parse(json.get<std::string>()).address(); }

Json json_of(const OwnerCut& cut, bool has_room) {
  Json json{
      {"since_us", in_us(has_room ? cut.since : cut.made)}, {"made_us", in_us(cut.made)}, {"ends", Json::array()}};
  for (const auto& [stream, end] : has_room ? cut.ends : decltype(cut.ends)()) {
    json["ends"].push_back({stream, end.mark.number, end.mark.clock_ms, end.mark.print, in_us(end.time)});
  }
  return json;
}

OwnerCut cut_in(const Json& json) {
  OwnerCut cut{time_in(json.at("since_us")), time_in(json.at("made_us"))};
  for (const Json& end : json.at("ends")) {
    cut.ends[end.at(0)] = {{end.at(0), end.at(1), end.at(2), end.at(3)}, time_in(end.at(4))};
  }
  return cut;
}

Json json_of(const Sender& sender, const RouterHolding& holding, bool has_room) {
  Json json{{"from", sender.from.to_string()}, {"holder", holding.holder}};
  if (sender.agent) {
    json["agent"] = sender.agent->to_string();
  }
  if (holding.heir) {
    json["heir"] = *holding.heir;
  }
  if (holding.is_lent) {
    json["lent"] = true;
  }
  if (holding.is_forced) {
    json["forced"] = true;
  }
  if (holding.cut) {
    json["cut"] = json_of(*holding.cut, has_room);
  }
  if (holding.will) {
    const auto& [heir, bequest] = *holding.will;
    json["will"] = {heir, in_us(bequest.made), bequest.sets, has_room ? Json(bequest.names) : Json::array()};
  }
  return json;
}

Will will_in(const Json& json) { return {json.at(0), {time_in(json.at(1)), json.at(2), json.at(3)}}; }

}  // namespace

OwnerTable OwnerTable::decode(const Cell& cell) try {
  if (cell.value.empty()) {
    return {};
  }
  const Json json = parse_json<Json>(cell.value);
  if (json.at("version") != kVersion) {
    throw Error("the table of routers' owners is of a later release");
  }
  OwnerTable table{.forcings = json.at("forcings")};
  // A restore may have taken that revision away.
  if (json.at("history") == raw(cell.history)) {
    table.revision = {json.at("revision").at(0), json.at("revision").at(1)};
  }
  for (const Json& one : json.at("routers")) {
    const auto agent = one.contains("agent") ? std::optional(address_in(one["agent"])) : std::nullopt;
    table.holdings[{address_in(one.at("from")), agent}] = {
        one.at("holder"),
        one.contains("heir") ? std::optional(one["heir"].get<std::uint16_t>()) : std::nullopt,
        one.value("lent", false),
        one.value("forced", false),
        one.contains("cut") ? std::optional(cut_in(one["cut"])) : std::nullopt,
        one.contains("will") ? std::optional(will_in(one["will"])) : std::nullopt};
  }
  return table;
} catch (const Json::exception& error) {
  throw Error(fmt::format("the table of routers' owners is damaged: {}", error.what()));
}

std::string OwnerTable::encode(const Cell& cell) const {
  const auto text = [&](bool has_room) {
    Json routers = Json::array();
    for (const auto& [sender, holding] : holdings) {
      routers.push_back(json_of(sender, holding, has_room));
    }
    return to_text({{"version", kVersion},
                    {"history", raw(cell.history)},
                    {"revision", {revision.generation, revision.number}},
                    {"forcings", forcings},
                    {"routers", std::move(routers)}});
  };
  const std::string whole = text(true);
  return whole.size() <= kMaxCellBytes ? whole : text(false);
}

std::string old_owners_cell(const Sender& sender) {
  constexpr std::size_t kCells = 64;
  return fmt::format("exporters/{}", sender.agent.value_or(sender.from).hash() % kCells);
}

std::optional<std::uint16_t> old_owner_in(std::string_view value, const Sender& sender) try {
  const Json json = parse_json<Json>(value.empty() ? R"({"exporters":[]})" : value);
  for (const Json& record : json.at("exporters")) {
    if (address_in(record.at("agent")) != sender.agent.value_or(sender.from) ||
        std::ranges::count(record.value("senders", Json::array()), sender.from, address_in) == 0) {
      continue;
    }
    if (!record.value("owner", Json()).is_null()) {
      return record["owner"].get<std::uint16_t>();
    }
    // An owner that stopped cleanly left only the list of what it had counted.
    const Json shares = record.value("shares", Json::array());
    const auto last = std::ranges::max_element(shares, {}, [](const Json& share) {
      return std::pair(share.contains("stretches"), share.value("written_ms", std::int64_t{0}));
    });
    return last == shares.end() ? std::nullopt : std::optional(last->value("replica", std::uint16_t{0}));
  }
  return std::nullopt;
} catch (const std::exception&) {
  // It is only advice.
  return std::nullopt;
}

}  // namespace tallycast::detector
