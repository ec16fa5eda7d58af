#include "detector/node/owner_records.hpp"

#include "detector/bans/json_input.hpp"
#include "detector/config/json.hpp"

template <>
struct nlohmann::adl_serializer<tallycast::ingest::Address> {
  static void to_json(ordered_json& json, const tallycast::ingest::Address& address) { json = address.to_string(); }
  static void from_json(const ordered_json& json, tallycast::ingest::Address& address) {
    address = tallycast::ingest::Prefix::parse(json.get<std::string>()).address();
  }
};

template <>
struct nlohmann::adl_serializer<tallycast::ingest::NumberSpan> {
  static void to_json(ordered_json& json, const tallycast::ingest::NumberSpan& span) {
    json = {span.first, span.last - span.first, span.hash};
  }
  static void from_json(const ordered_json& json, tallycast::ingest::NumberSpan& span) {
    span = {json.at(0), json.at(1), json.at(2)};
    span.last += span.first;
  }
};

template <>
struct nlohmann::adl_serializer<tallycast::ingest::RunCut> {
  static void to_json(ordered_json& json, const tallycast::ingest::RunCut& cut) {
    json = {cut.mark.sub_agent, cut.mark.sequence, cut.mark.uptime_ms, cut.mark.hash, cut.counted, cut.earlier};
  }
  static void from_json(const ordered_json& json, tallycast::ingest::RunCut& cut) {
    cut = {.mark = {json.at(0), json.at(1), json.at(2), json.at(3)}};
    if (json.size() > 4) {
      json.at(4).get_to(cut.counted);
      json.at(5).get_to(cut.earlier);
    }
  }
};

namespace tallycast::service {
namespace {

/// The cuts of version 1 list no numbers.
constexpr unsigned kVersion = 2;

template <typename Value>
Json or_null(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

template <typename Value>
std::optional<Value> unless_null(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(json.get<Value>());
}

}  // namespace

std::string owner_cell_name(std::size_t cell) { return fmt::format("exporters/{}", cell); }

std::string encode(const OwnerRecords& records) {
  Json list = Json::array();
  for (const OwnerRecord& record : records) {
    list.push_back({{"agent", record.agent},
                    {"senders", record.senders},
                    {"boots_ms", record.boots_ms},
                    {"lacks_uptime", record.lacks_uptime},
                    {"owner", or_null(record.owner)},
                    {"heir", or_null(record.heir)},
                    {"wanted_by", record.wanted_by},
                    {"counted", record.counted},
                    {"unheard_from_ms", or_null(record.handover.unheard_from_ms)},
                    {"cut", record.handover.cut},
                    {"complete_from_ms", or_null(record.handover.complete_from_ms)}});
  }
  return to_text({{"version", kVersion}, {"exporters", std::move(list)}});
}

OwnerRecords decode_owners(std::string_view text) try {
  if (text.empty()) {
    return {};
  }
  const Json json = act::parse_json<Json>(text);
  if (json.at("version") != 1 && json.at("version") != kVersion) {
    throw Error("the record of exporters' owners is of another version");
  }
  OwnerRecords records;
  for (const Json& entry : json.at("exporters")) {
    OwnerRecord& record = records.emplace_back();
    entry.at("agent").get_to(record.agent);
    entry.at("senders").get_to(record.senders);
    entry.at("boots_ms").get_to(record.boots_ms);
    entry.at("lacks_uptime").get_to(record.lacks_uptime);
    record.owner = unless_null<std::uint16_t>(entry.at("owner"));
    record.heir = unless_null<std::uint16_t>(entry.at("heir"));
    entry.at("wanted_by").get_to(record.wanted_by);
    entry.at("counted").get_to(record.counted);
    record.handover.unheard_from_ms = unless_null<std::uint64_t>(entry.at("unheard_from_ms"));
    entry.at("cut").get_to(record.handover.cut);
    record.handover.complete_from_ms = unless_null<std::int64_t>(entry.value("complete_from_ms", Json()));
  }
  return records;
} catch (const Json::exception& error) {
  throw Error(fmt::format("the record of exporters' owners is damaged: {}", error.what()));
}

}  // namespace tallycast::service
