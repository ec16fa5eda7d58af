#include "detector/bans/message.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

#include "detector/bans/json_input.hpp"
#include "detector/bans/stored.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

using SortedJson = nlohmann::json;
using std::chrono::microseconds;

/// Version 1 marked with it that the backup had been read.
constexpr unsigned kRetiredKind = 5;
constexpr unsigned kKindOfOldWish = 1;
/// Over 70 years either way, and sums of such times do not overflow.
constexpr std::int64_t kMostMicroseconds = INT64_MAX / 4000;

std::int64_t time_json(Time time) { return std::chrono::floor<microseconds>(time.time_since_epoch()).count(); }

Time time_in(const SortedJson& json) {
  return Time(microseconds(std::clamp(json.get<std::int64_t>(), -kMostMicroseconds, kMostMicroseconds)));
}

SortedJson time_json(std::optional<Time> time) { return time ? SortedJson(time_json(*time)) : SortedJson(); }

std::optional<Time> time_in(const SortedJson& object, const char* key) {
  const auto time = object.find(key);
  return time == object.end() || time->is_null() ? std::nullopt : std::optional(time_in(*time));
}

template <typename Number>
SortedJson number_json(std::optional<Number> number) {
  return number ? SortedJson(*number) : SortedJson();
}

template <typename Number>
std::optional<Number> number_in(const SortedJson& json) {
  return json.is_null() ? std::nullopt : std::optional(json.get<Number>());
}

SortedJson filter_json(const TrafficKind& kind) {
  return {number_json(kind.protocol), number_json(kind.source_port), number_json(kind.tcp_flags), kind.fragment,
          number_json(kind.destination_port)};
}

TrafficKind filter_in(const SortedJson& json) {
  return {number_in<std::uint8_t>(json.at(0)), number_in<std::uint16_t>(json.at(1)),
          number_in<std::uint8_t>(json.at(2)), json.at(3),
          number_in<std::uint16_t>(json.size() > 4 ? json.at(4) : SortedJson())};
}

SortedJson json_of(const auto& prefixes) {
  SortedJson json = SortedJson::array();
  std::ranges::transform(prefixes, std::back_inserter(json), &Prefix::to_string);
  return json;
}

std::set<Prefix> prefixes_in(const SortedJson& json) {
  std::set<Prefix> prefixes;
  for (const SortedJson& prefix : json) {
    prefixes.insert(prefixes.end(), Prefix::parse(prefix.get<std::string>()));
  }
  return prefixes;
}

SortedJson prefix_json(const BanTarget& target) {
  return target.prefix ? SortedJson(target.prefix->to_string()) : SortedJson();
}

BanTarget target_in(const SortedJson& json) {
  const SortedJson& prefix = json.at("prefix");
  return {prefix.is_null() ? std::nullopt : std::optional(Prefix::parse(prefix.get<std::string>())), json.at("group")};
}

Remedy remedy_in(const SortedJson& json) {
  const SortedJson& filter = json.at("filter");
  return {target_in(json),
          filter.is_null() ? std::nullopt : std::optional(filter_in(filter)),
          {json.value("response", ""), json.value("diverts", false)}};
}

std::uint64_t stamp_in(const SortedJson& json) {
  if (json.get<std::uint64_t>() >= kLastStamp) {
    throw Error("a record has an impossible stamp");
  }
  return json;
}

SortedJson lease_json(const Lease& lease) {
  const auto& [target, filter, handling] = lease.remedy;
  const Lease::Flood& flood = lease.flood;
  return {{"prefix", prefix_json(target)},
          {"group", target.group},
          {"filter", filter ? filter_json(*filter) : SortedJson()},
          {"response", handling.response},
          {"diverts", handling.diverts},
          {"number", lease.number},
          {"stamp", lease.stamp},
          {"issuer", lease.issuer},
          {"since", lease.start.stamp},
          {"began", time_json(lease.start.time)},
          {"proved_from", time_json(flood.proved_from)},
          {"last_over", time_json(flood.last_over)},
          {"current_until", time_json(flood.current_until)},
          {"ingresses", flood.carriers.ingresses},
          {"all_but", flood.carriers.are_all_but},
          {"size", std::min(flood.size, std::numeric_limits<double>::max())},
          {"pps", flood.packets_per_s},
          {"alert", flood.alert},
          {"ends", time_json(lease.ends)}};
}

Lease lease_in(const SortedJson& json) {
  return {remedy_in(json),
          stamp_in(json.at("number")),
          stamp_in(json.at("stamp")),
          json.at("issuer"),
          {json.at("since"), time_in(json.at("began"))},
          {time_in(json.at("proved_from")),
           time_in(json.at("last_over")),
           time_in(json.at("current_until")),
           {json.at("ingresses"), json.at("all_but")},
           json.at("size"),
           json.at("pps"),
           json.at("alert")},
          time_in(json.at("ends"))};
}

SortedJson spell_json(const Spell& spell) {
  return {{"number", spell.number},          {"stamp", spell.stamp},     {"from", time_json(spell.from)},
          {"until", time_json(spell.until)}, {"unheard", spell.unheard}, {"kept_until", time_json(spell.kept_until)}};
}

Spell spell_in(const SortedJson& json) {
  return {json.at("number"),         stamp_in(json.at("stamp")), time_in(json.at("from")),
          time_in(json.at("until")), json.at("unheard"),         time_in(json.at("kept_until"))};
}

/// What changes of the rules had taken from a wish holds unless its flood was seen later.
void read_lifts(const SortedJson& proof, OldWish& wish) {
  enum Of : std::uint8_t { kAll, kBans, kDrops, kFilter };
  const Time seen = wish.lease.flood.last_over;
  for (const SortedJson& lift : proof.value("lifts", SortedJson())) {
    const auto prefix = Prefix::parse(lift.at(1).get<std::string>());
    const auto filter = wish.filters.find(filter_in(lift.at(2)));
    if (const Time time = time_in(lift.at(3)); lift.at(0) == kFilter) {
      if (filter != wish.filters.end() && wish.filters.size() > 1 && time >= std::min(filter->second, seen)) {
        wish.filters.erase(filter);
      }
    } else if (time >= seen) {
      wish.is_on = wish.is_on && lift.at(0) != kAll;
      (lift.at(0) == kBans ? wish.unbanned : wish.undropped).insert(prefix);
    }
  }
  // Version 5 named what a proof that had led to a diversion might still drop.
  if (const SortedJson droppable = proof.value("droppable", SortedJson()); droppable.is_array() && droppable.empty()) {
    wish.undropped.insert(wish.lease.remedy.target.prefix.value_or(Prefix()));
  }
}

OldWish old_wish_in(const SortedJson& json) {
  const Time at = time_in(json.at("at"));
  const SortedJson passed = json.value("passed", SortedJson{0.0, 0.0});
  OldWish wish{
      .lease = {.remedy = remedy_in(json),
                .stamp = stamp_in(json.at("stamp")),
                .issuer = json.value("name", std::uint64_t{0}) + json.at("actor").get<std::uint64_t>() * 8,
                .start = {json.at("since"), time_in(json, "began").value_or(at)},
                .flood = {.proved_from = at,
                          .last_over = time_in(json, "last_over").value_or(at),
                          .size = share_of({json.value("bps", 0.0), json.at("pps")}, {passed.at(0), passed.at(1)}),
                          .packets_per_s = json.at("pps"),
                          .alert = json.at("text")},
                .ends = time_in(json.at("until"))},
      .is_on = json.at("on")};
  for (const SortedJson& filter : json.at("filters")) {
    wish.filters[filter_in(filter)] = wish.lease.flood.last_over;
  }
  if (const SortedJson proof = json.value("proof", SortedJson()); !proof.is_null()) {
    for (const SortedJson& seen : proof.value("seen", SortedJson())) {
      if (const auto filter = wish.filters.find(filter_in(seen.at(0))); filter != wish.filters.end()) {
        filter->second = time_in(seen.at(1));
      }
    }
    wish.members = prefixes_in(proof.at("members"));
    read_lifts(proof, wish);
  }
  return wish;
}

SortedJson record_json(const OutputRecord& record) {
  const auto& [kind, target, filter, name] = record.subject;
  return {{"kind", raw(kind)},
          {"prefix", prefix_json(target)},
          {"group", target.group},
          {"filter", filter ? filter_json(*filter) : SortedJson()},
          {"name", name},
          {"stamp", record.stamp},
          {"on", record.on},
          {"since", record.since},
          {"at", time_json(record.at)},
          {"until", time_json(record.until)},
          {"response", record.handling.response},
          {"diverts", record.handling.diverts},
          {"pps", record.packets_per_s},
          {"runner", number_json(record.runner)},
          {"runs", record.runs},
          {"failed", record.failed},
          {"unseen_until", time_json(record.unseen_until)},
          {"history", record.history},
          {"in_doubt", record.in_doubt},
          {"action", record.action},
          {"last_order", record.last_order}};
}

OutputRecord record_in(const SortedJson& json) {
  const auto [target, filter, handling] = remedy_in(json);
  const RecordKind kind = json.at("kind");
  OutputRecord record{
      .subject = {kind, target, filter, json.value("name", std::uint64_t{0})},
      .stamp = stamp_in(json.at("stamp")),
      .on = json.at("on"),
      .since = json.at("since"),
      .at = time_in(json.at("at")),
      .until = time_in(json.at("until")),
      .handling = handling,
      .packets_per_s = json.at("pps"),
      .runner = number_in<std::uint16_t>(json.at("runner")),
      .runs = json.at("runs"),
      // An old request has the cause of its refusal as its text.
      .failed = json.value("failed", false) || (kind == RecordKind::kOldRequest && !json.value("text", "").empty()),
      .unseen_until = time_in(json, "unseen_until"),
      .history = json.at("history"),
      .in_doubt = json.at("in_doubt"),
      .action = json.value("action", std::uint64_t{0}),
      .last_order = json.value("last_order", json.at("stamp"))};
  if (kind > RecordKind::kOldUnbanOfAll || (record.runner && kind != RecordKind::kScript)) {
    throw Error("a record is of no known kind");
  }
  if (!target.prefix && kind != RecordKind::kBanLine && kind < RecordKind::kOldRequest) {
    throw Error("a record has no prefix");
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
  SortedJson records = SortedJson::array();
  std::ranges::transform(message.records, std::back_inserter(records), record_json);
  SortedJson json{{"version", message.version},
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
  for (const Lease& lease : message.leases.leases) {
    json["leases"].push_back(lease_json(lease));
  }
  for (const Spell& spell : message.leases.spells) {
    json["spells"].push_back(spell_json(spell));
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
  const std::string rest = json.dump(-1, ' ', false, SortedJson::error_handler_t::replace).substr(1) + "\n";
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
  const auto json = parse_json<SortedJson>(std::string(brace).append(text));
  if (const SortedJson& version = json.at("version");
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
  for (const SortedJson& record : json.at("records")) {
    if (record.at("kind") == kKindOfOldWish) {
      message.old_wishes.push_back(old_wish_in(record));
    } else if (record.at("kind") != kRetiredKind) {
      message.records.push_back(record_in(record));
    }
  }
  std::ranges::transform(json.value("leases", SortedJson()), std::back_inserter(message.leases.leases), lease_in);
  std::ranges::transform(json.value("spells", SortedJson()), std::back_inserter(message.leases.spells), spell_in);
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
  for (const SortedJson& output : json.value("outputs", SortedJson::array())) {
    message.outputs[output.at(0)] = output.at(1).get<std::string>();
  }
  if (const auto upheld = json.find("upheld"); upheld != json.end()) {
    message.standing.upheld = {prefixes_in(*upheld), prefixes_in(json.value("upheld_diversions", SortedJson::array()))};
  }
  return message;
} catch (const SortedJson::exception& error) {
  throw Error(error.what());
}

void shift(OutputRecord& record, Duration offset) {
  record.at += offset;
  record.until += offset;
  if (record.unseen_until) {
    *record.unseen_until += offset;
  }
}

std::uint64_t name_of(std::string_view text) {
  constexpr std::size_t kDigits = 16;
  return std::stoull(sha256_hex({std::as_bytes(std::span(text))}).substr(0, kDigits), nullptr, 16);
}

}  // namespace tallycast::detector
