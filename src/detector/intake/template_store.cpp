#include "detector/intake/template_store.hpp"

#include <chrono>
#include <utility>

#include "detector/config/json.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

constexpr unsigned kMemosVersion = 1;
constexpr Duration kStoredEvery = std::chrono::seconds(5);

Json json_of_memo(const Address& from, const FlowMemo& memo) {
  Json templates = Json::array();
  for (const auto& [is_options, bytes, lasts_ms] : memo.templates) {
    templates.push_back({{"options", is_options}, {"bytes", Json::binary(bytes)}, {"lasts_ms", lasts_ms}});
  }
  const FlowHeader& last = memo.last;
  return {{"from", from.to_string()},
          {"port", memo.port},
          {"protocol", last.version},
          {"domain", last.domain},
          {"number", last.sequence},
          {"unix_ms", last.unix_ms},
          {"uptime_ms", last.uptime_ms.value_or(0)},
          {"templates", templates}};
}

FlowMemo memo_of(const Json& json) {
  FlowMemo memo{json.at("port"), {json.at("protocol"), json.at("domain"), json.at("number"), json.at("unix_ms")}};
  if (memo.last.version == kNetflow9) {
    memo.last.uptime_ms = json.at("uptime_ms").get<std::uint32_t>();
  }
  for (const Json& one : json.at("templates")) {
    memo.templates.push_back({one.at("options"), one.at("bytes").get_binary(), one.at("lasts_ms")});
  }
  return memo;
}

FlowMemos load(const std::filesystem::path& file) try {
  return decode_memos(read_text_file(file));
} catch (const Error&) {
  return {};
}

}  // namespace

// A damaged template could still be read, and would give wrong counts. So the text begins with a digest of the rest.
std::string encode_memos(const FlowMemos& memos) {
  Json sessions = Json::array();
  for (const auto& [from, own] : memos) {
    for (const FlowMemo& memo : own) {
      sessions.push_back(json_of_memo(from, memo));
    }
  }
  std::string body;
  Json::to_cbor({{"version", kMemosVersion}, {"sessions", sessions}}, body);
  return sha256_hex({std::as_bytes(std::span(body))}) + body;
}

FlowMemos decode_memos(std::string_view text) try {
  constexpr std::size_t kDigestSize = 64;
  const std::string_view body = text.substr(std::min(kDigestSize, text.size()));
  if (!text.starts_with(sha256_hex({std::as_bytes(std::span(body))}))) {
    return {};
  }
  const Json json = Json::from_cbor(body);
  FlowMemos memos;
  for (const Json& session : json.at("version") == kMemosVersion ? json.at("sessions") : Json::array()) {
    memos[Prefix::parse(session.at("from").get<std::string>()).address()].push_back(memo_of(session));
  }
  return memos;
} catch (const Json::exception&) {
  return {};
}

TemplateStore::TemplateStore(const std::filesystem::path& folder)
    : file_(folder, "flow-templates", "after a restart this replica must wait for its routers' templates"),
      loaded_(load(file_.file())) {}

void TemplateStore::store(const FlowMemos& memos, Time now) {
  next_ = now + kStoredEvery;
  if (std::string text = encode_memos(memos); text != stored_) {
    stored_ = text;
    file_.store(std::move(text));
  }
}

}  // namespace tallycast::detector
