#include "detector/bans/message.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

#include "detector/bans/json_input.hpp"
#include "detector/bans/stored.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::act {
namespace {

using Json = nlohmann::json;
using std::chrono::microseconds;

/// Version 1 marked with it that the backup had been read.
constexpr unsigned kRetiredKind = 5;
/// Over 70 years either way, and sums of such times do not overflow.
constexpr std::int64_t kMostMicroseconds = INT64_MAX / 4000;

std::int64_t time_json(Time time) { return std::chrono::floor<microseconds>(time.time_since_epoch()).count(); }

Time time_in(const Json& json) {
  return Time(microseconds(std::clamp(json.get<std::int64_t>(), -kMostMicroseconds, kMostMicroseconds)));
}

Json time_json(std::optional<Time> time) { return time ? Json(time_json(*time)) : Json(); }

std::optional<Time> time_in(const Json& object, const char* key) {
  const auto time = object.find(key);
  return time == object.end() || time->is_null() ? std::nullopt : std::optional(time_in(*time));
}

template <typename Number>
Json number_json(std::optional<Number> number) {
  return number ? Json(*number) : Json();
}

template <typename Number>
std::optional<Number> number_in(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(json.get<Number>());
}

Json filter_json(const TrafficKind& kind) {
  return {number_json(kind.protocol), number_json(kind.source_port), number_json(kind.tcp_flags), kind.fragment,
          number_json(kind.destination_port)};
}

TrafficKind filter_in(const Json& json) {
  return {number_in<std::uint8_t>(json.at(0)), number_in<std::uint16_t>(json.at(1)),
          number_in<std::uint8_t>(json.at(2)), json.at(3),
          number_in<std::uint16_t>(json.size() > 4 ? json.at(4) : Json())};
}

Json json_of(const auto& prefixes) {
  Json json = Json::array();
  std::ranges::transform(prefixes, std::back_inserter(json), &ingest::Prefix::to_string);
  return json;
}

template <typename Prefixes = std::set<ingest::Prefix>>
Prefixes prefixes_in(const Json& json) {
  Prefixes prefixes;
  for (const Json& prefix : json) {
    prefixes.insert(prefixes.end(), ingest::Prefix::parse(prefix.get<std::string>()));
  }
  return prefixes;
}

Json proof_json(const Record& wish) {
  const auto& [volume, members, match, is_sifted, filter_rates] = wish.grounds;
  Json json{{"volume", time_json(Time(volume))},
            {"members", json_of(members)},
            {"sifted", is_sifted},
            {"first", time_json(wish.first_proved)},
            {"due", time_json(wish.report_due)}};
  if (!match.is_all()) {
    json["match"] = {number_json(match.protocol), match.source_ports, match.destination_ports,
                     number_json(match.tcp_flags), number_json(match.fragment)};
  }
  for (const auto& [filter, time] : wish.filters_seen) {
    json["seen"].push_back({filter_json(filter), time_json(time)});
  }
  for (const auto& [filter, rate] : filter_rates) {
    json["rates"].push_back({filter_json(filter), rate.bits_per_s, rate.packets_per_s});
  }
  for (const auto& [lift, time] : wish.lifts) {
    json["lifts"].push_back({raw(lift.of), lift.prefix.to_string(), filter_json(lift.filter), time_json(time)});
  }
  return json;
}

/// Version 5 named what a proof that had led to a diversion might still drop.
void read_droppable(const Json& json, Record& wish) {
  std::vector<Measure> measures;
  for (const ingest::Prefix& prefix : prefixes_in(json)) {
    measures.push_back({prefix});
  }
  const std::vector victim{wish.subject.target.prefix.value_or(ingest::Prefix())};
  for (const Lift& spared : spared_by(measures, victim)) {
    wish.lifts[{Lift::Of::kDrops, spared.prefix}] = wish.seen();
  }
}

void read_proof(const Json& json, Record& wish) {
  wish.grounds = {.volume = time_in(json.at("volume")).time_since_epoch(),
                  .members = prefixes_in<std::vector<ingest::Prefix>>(json.at("members")),
                  .is_sifted = json.at("sifted")};
  if (const auto match = json.find("match"); match != json.end()) {
    wish.grounds.match = {number_in<std::uint8_t>(match->at(0)), match->at(1), match->at(2),
                          number_in<std::uint8_t>(match->at(3)), number_in<bool>(match->at(4))};
  }
  for (const Json& seen : json.value("seen", Json())) {
    wish.filters_seen[filter_in(seen.at(0))] = time_in(seen.at(1));
  }
  for (const Json& rate : json.value("rates", Json())) {
    wish.grounds.filter_rates[filter_in(rate.at(0))] = {rate.at(1), rate.at(2)};
  }
  for (const Json& lift : json.value("lifts", Json())) {
    wish.lifts[{lift.at(0), ingest::Prefix::parse(lift.at(1).get<std::string>()), filter_in(lift.at(2))}] =
        time_in(lift.at(3));
  }
  if (const Json droppable = json.value("droppable", Json()); !droppable.is_null()) {
    read_droppable(droppable, wish);
  }
  wish.first_proved = time_in(json, "first").value_or(wish.began);
  wish.report_due = time_in(json, "due");
}

Json record_json(const Record& record) {
  const auto& [kind, target, filter, actor, name] = record.subject;
  Json filters = Json::array();
  std::ranges::transform(record.filters, std::back_inserter(filters), filter_json);
  return {{"kind", raw(kind)},
          {"prefix", target.prefix ? Json(target.prefix->to_string()) : Json()},
          {"group", target.group},
          {"filter", filter ? filter_json(*filter) : Json()},
          {"actor", actor},
          {"name", name},
          {"stamp", record.stamp},
          {"on", record.on},
          {"since", record.since},
          {"at", time_json(record.at)},
          {"began", time_json(record.began)},
          {"until", time_json(record.until)},
          {"last_over", time_json(record.last_over)},
          {"filters", std::move(filters)},
          {"response", record.handling.response},
          {"diverts", record.handling.diverts},
          {"pps", record.packets_per_s},
          {"bps", record.bits_per_s},
          {"passed",
           {record.passed.limit.bits_per_s, record.passed.limit.packets_per_s, record.passed.period.count(),
            record.passed.kind}},
          {"proved", {record.proved.bits_per_s, record.proved.packets_per_s}},
          {"lingers", record.lingers},
          {"proof", kind == RecordKind::kWish ? proof_json(record) : Json()},
          {"text", record.text},
          {"runner", number_json(record.runner)},
          {"runs", record.runs},
          {"failed", record.failed},
          {"unseen_until", time_json(record.unseen_until)},
          {"history", record.history},
          {"in_doubt", record.in_doubt},
          {"action", record.action},
          {"last_order", record.last_order}};
}

Record record_in(const Json& json) {
  Record record{.subject = {.kind = json.at("kind"),
                            .target = {.group = json.at("group")},
                            .actor = json.at("actor"),
                            .name = json.value("name", std::uint64_t{0})},
                .stamp = json.at("stamp"),
                .on = json.at("on"),
                .since = json.at("since"),
                .at = time_in(json.at("at")),
                .began = time_in(json.value("began", json.at("at"))),
                .until = time_in(json.at("until")),
                .last_over = time_in(json, "last_over"),
                .handling = {json.value("response", ""), json.value("diverts", false)},
                .packets_per_s = json.at("pps"),
                .bits_per_s = json.value("bps", 0.0),
                .lingers = json.value("lingers", false),
                .text = json.at("text"),
                .runner = number_in<std::uint16_t>(json.at("runner")),
                .runs = json.at("runs"),
                .failed = json.value("failed", false),
                .unseen_until = time_in(json, "unseen_until"),
                .history = json.at("history"),
                .in_doubt = json.at("in_doubt"),
                .action = json.value("action", std::uint64_t{0}),
                .last_order = json.value("last_order", json.at("stamp"))};
  if (const auto passed = json.find("passed"); passed != json.end()) {
    record.passed = {{passed->at(0), passed->at(1)}, Duration(passed->at(2).get<std::int64_t>())};
    record.passed.kind = passed->size() > 3 ? passed->at(3).get<std::uint32_t>() : 0;
  }
  if (const auto proved = json.find("proved"); proved != json.end()) {
    record.proved = {proved->at(0), proved->at(1)};
  }
  const RecordKind kind = record.subject.kind;
  if (kind > RecordKind::kOldUnbanOfAll || record.stamp >= kLastStamp ||
      (record.runner && kind != RecordKind::kScript)) {
    throw Error("a record is of no known kind, or has an impossible stamp");
  }
  if (!json.at("prefix").is_null()) {
    record.subject.target.prefix = ingest::Prefix::parse(json.at("prefix").get<std::string>());
  } else if (kind != RecordKind::kWish && kind != RecordKind::kBanLine && kind < RecordKind::kOldRequest) {
    throw Error("a record has no prefix");
  }
  if (!json.at("filter").is_null()) {
    record.subject.filter = filter_in(json.at("filter"));
  }
  std::ranges::transform(json.at("filters"), std::back_inserter(record.filters), filter_in);
  record.grounds.is_sifted = !record.filters.empty();
  if (const auto proof = json.find("proof"); proof != json.end() && !proof->is_null()) {
    read_proof(*proof, record);
  }
  return record;
}

struct StoredRoutes {
  static constexpr std::uint8_t kVersion = 1;
  std::vector<std::uint64_t> ids;
  static void fields(auto& io, auto& self) { io(self.ids); }
};

// The fields that grow with the bans are in Base64 and come first, where they are written and read without the JSON
// library. That works a byte at a time, and would take most of the time of an order.
void add_packed_field(std::string_view name, const std::string& bytes, std::size_t room_after, std::string& text) {
  const std::string packed = absl::Base64Escape(bytes);
  fmt::format_to(std::back_inserter(text), R"("{}":")", name);
  text.reserve(text.size() + packed.size() + 2 + room_after);
  text.append(packed).append("\",");
}

std::string unpacked(std::string_view text) {
  std::string bytes;
  return absl::Base64Unescape({text.data(), text.size()}, &bytes) ? bytes : "";
}

/// Removes the field if it is the first of `fields`, and returns its bytes.
std::optional<std::string> take_packed_field(std::string_view name, std::string_view& fields) {
  const std::string head = fmt::format(R"("{}":")", name);
  const std::size_t end = fields.starts_with(head) ? fields.find('"', head.size()) : std::string_view::npos;
  if (end == std::string_view::npos || !fields.substr(end).starts_with("\",")) {
    return std::nullopt;
  }
  return unpacked(std::exchange(fields, fields.substr(end + 2)).substr(head.size(), end - head.size()));
}

}  // namespace

std::string encode(const Message& message) {
  Json records = Json::array();
  std::ranges::transform(message.records, std::back_inserter(records), record_json);
  Json json{{"version", message.version},
            {"from", message.from},
            {"life", message.life},
            {"sent", time_json(message.sent)},
            {"wall", time_json(Time(message.wall))},
            {"willing", message.standing.willing},
            {"leads", message.standing.leads},
            {"speaks", message.standing.speaks},
            {"rules", message.standing.rules},
            {"your_life", message.your_life},
            {"your_serial", message.your_serial},
            {"your_judged", message.your_judged},
            {"heeds_you", message.heeds_you},
            {"after", message.after},
            {"up_to", message.up_to},
            {"caught_up", message.is_caught_up},
            {"more", message.more},
            {"records", std::move(records)}};
  if (message.your_sent) {
    json["your_sent"] = time_json(*message.your_sent);
  }
  if (message.boot) {
    json["boot"] = *message.boot;
  }
  for (const auto& [name, path] : message.outputs) {
    json["outputs"].push_back({name, path.string()});
  }
  if (!message.standing.has_read_prefixes) {
    json["has_read_prefixes"] = false;
  }
  if (message.standing.upheld) {
    json["upheld"] = json_of(message.standing.upheld->drops);
    json["upheld_diversions"] = json_of(message.standing.upheld->diversions);
  }
  const std::string rest = json.dump(-1, ' ', false, Json::error_handler_t::replace).substr(1) + "\n";
  std::string text = "{";
  if (const std::set<std::uint64_t>& ids = message.standing.accepted; !ids.empty()) {
    add_packed_field("routes", encode_stored(StoredRoutes{{ids.begin(), ids.end()}}), rest.size(), text);
  }
  if (message.orders) {
    add_packed_field("orders", message.orders->encode(), rest.size(), text);
  }
  text += rest;
  return text;
}

Message decode(std::string_view text) try {
  const std::string_view brace = text.substr(0, 1);
  text.remove_prefix(brace.size());
  const std::optional<std::string> routes = take_packed_field("routes", text);
  std::optional<std::string> orders = take_packed_field("orders", text);
  const Json json = parse_json<Json>(std::string(brace).append(text));
  if (const Json& version = json.at("version");
      !version.is_number_unsigned() || version == 0 || version > Message::kVersion) {
    throw UnknownVersion(fmt::format("it has version {}, and this release reads up to {}", json.at("version").dump(),
                                     Message::kVersion));
  }
  Message message{.from = json.at("from"),
                  .life = json.at("life"),
                  .sent = time_in(json.at("sent")),
                  .wall = time_in(json, "wall").value_or(Time()).time_since_epoch(),
                  .standing = {json.at("willing"), json.at("leads"), json.at("speaks"),
                               json.value("accepted", std::set<std::uint64_t>()), json.value("rules", ""),
                               json.value("has_read_prefixes", true)},
                  .your_life = json.at("your_life"),
                  .your_serial = json.at("your_serial"),
                  .your_judged = json.value("your_judged", std::uint64_t{0}),
                  .your_sent = time_in(json, "your_sent"),
                  .heeds_you = json.value("heeds_you", true),
                  .after = json.at("after"),
                  .up_to = json.at("up_to"),
                  .more = json.at("more"),
                  .is_caught_up = json.value("caught_up", false),
                  .version = json.at("version")};
  for (const Json& record : json.at("records")) {
    if (record.at("kind") != kRetiredKind) {
      message.records.push_back(record_in(record));
    }
  }
  if (routes) {
    const std::vector<std::uint64_t> ids = decode_stored<StoredRoutes>(*routes, "the routes").ids;
    message.standing.accepted.insert(ids.begin(), ids.end());
  }
  // A tool may have put the fields of a file in another order.
  if (json.contains("orders")) {
    orders = unpacked(json.at("orders").get<std::string>());
  }
  if (orders) {
    message.orders = OrderSet::decode(*orders);
  }
  if (json.contains("boot")) {
    message.boot = json.at("boot");
  }
  for (const Json& output : json.value("outputs", Json::array())) {
    message.outputs[output.at(0)] = output.at(1).get<std::string>();
  }
  if (const auto upheld = json.find("upheld"); upheld != json.end()) {
    message.standing.upheld = {prefixes_in(*upheld), prefixes_in(json.value("upheld_diversions", Json::array()))};
  }
  return message;
} catch (const Json::exception& error) {
  throw Error(error.what());
}

void shift(Record& record, Duration offset) {
  record.at += offset;
  record.began += offset;
  record.until += offset;
  record.first_proved += offset;
  for (auto& [lift, time] : record.lifts) {
    time += offset;
  }
  for (auto& [filter, time] : record.filters_seen) {
    time += offset;
  }
  for (std::optional<Time>* time : {&record.last_over, &record.unseen_until, &record.report_due}) {
    if (*time) {
      **time += offset;
    }
  }
}

std::uint64_t name_of(std::string_view text) {
  constexpr std::size_t kDigits = 16;
  return std::stoull(ingest::sha256_hex({std::as_bytes(std::span(text))}).substr(0, kDigits), nullptr, 16);
}

}  // namespace tallycast::act
