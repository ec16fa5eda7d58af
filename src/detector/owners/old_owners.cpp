#include "detector/owners/old_owners.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "detector/bans/json_input.hpp"
#include "detector/config/json.hpp"

namespace tallycast::detector {
namespace {

Time time_in(const Json& json) { return Time(std::chrono::microseconds(json.get<std::int64_t>())); }
Address address_in(const Json& json) { return Prefix::parse(json.get<std::string>()).address(); }

OwnerCut cut_in(const Json& json) {
  OwnerCut cut{time_in(json.at("since_us")), time_in(json.at("made_us"))};
  for (const Json& end : json.at("ends")) {
    cut.ends.push_back({{end.at(0), end.at(1), end.at(2), end.at(3)}, time_in(end.at(4))});
  }
  return cut;
}

Will will_in(const Json& json) { return {json.at(0), {time_in(json.at(1)), json.at(2), json.at(3)}}; }

}  // namespace

OwnerTable decode_json_owners(const Cell& cell) try {
  const Json json = parse_json<Json>(cell.value);
  if (json.at("version") != 1) {
    throw Error("the table of routers' owners is of a later release");
  }
  OwnerTable table{.forcings = json.at("forcings")};
  if (json.at("history") == raw(cell.history)) {
    table.revision = {json.at("revision").at(0), json.at("revision").at(1)};
  }
  for (const Json& one : json.at("routers")) {
    const auto agent = one.contains("agent") ? std::optional(address_in(one["agent"])) : std::nullopt;
    table.holdings.push_back({
        .senders = {{address_in(one.at("from")), agent}},
        .holder = one.at("holder"),
        .heir = one.contains("heir") ? std::optional(one["heir"].get<std::uint16_t>()) : std::nullopt,
        .is_lent = one.value("lent", false),
        .is_forced = one.value("forced", false),
        .cut = one.contains("cut") ? std::optional(cut_in(one["cut"])) : std::nullopt,
        .will = one.contains("will") ? std::optional(will_in(one["will"])) : std::nullopt,
    });
  }
  return table;
} catch (const Json::exception& error) {
  throw Error(fmt::format("the table of routers' owners is damaged: {}", error.what()));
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
