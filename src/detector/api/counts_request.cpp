#include "detector/api/counts_request.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "detector/bans/json_input.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

using Body = nlohmann::json;

/// Twice what a publish can hold, so that one which is a little too long is told why.
constexpr std::size_t kMostValues = 8 * kMaxCountsInPublish;

[[noreturn]] void malformed(const std::string& cause) { throw HttpError(http_status::kMalformed, cause); }

Prefix parse_prefix(std::string_view text) {
  try {
    return Prefix::parse(text);
  } catch (const Error& error) {
    malformed(error.what());
  }
}

Body parse_body(std::string_view text) {
  try {
    return parse_json<Body>(text, kMostValues);
  } catch (const BadJson& error) {
    malformed(fmt::format("the body is not JSON that this call takes: {}", error.what()));
  }
}

void expect_fields(const Body& object, std::initializer_list<std::string_view> names, std::string_view where) {
  if (!object.is_object() || object.size() != names.size() ||
      !std::ranges::all_of(names, [&](std::string_view name) { return object.contains(name); })) {
    malformed(fmt::format("{} must be an object with exactly these fields: {}", where, fmt::join(names, ", ")));
  }
}

std::uint64_t whole_number(const Body& item, std::string_view name, std::string_view where) {
  const Body& value = item.at(name);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > INT64_MAX) {
    malformed(fmt::format("{}.{} must be a whole number from 0 to 2^63 - 1, with no point or exponent", where, name));
  }
  return value.get<std::uint64_t>();
}

PrefixCounts parse_item(const Body& item, std::string_view where) {
  expect_fields(item, {"prefix", "bytes", "packets"}, where);
  if (!item.at("prefix").is_string()) {
    malformed(fmt::format("{}.prefix must be a string", where));
  }
  return {parse_prefix(item.at("prefix").get_ref<const std::string&>()),
          {whole_number(item, "bytes", where), whole_number(item, "packets", where)}};
}

Entry parse_entry(const Body& item, std::string_view where) {
  expect_fields(item, {"key", "bytes", "packets"}, where);
  const std::uint64_t key = whole_number(item, "key", where);
  if (key >= kMaxKeys) {
    malformed(fmt::format("{}.key must be below {}", where, kMaxKeys));
  }
  return {static_cast<Key>(key), {whole_number(item, "bytes", where), whole_number(item, "packets", where)}};
}

auto parse_items(std::string_view body, const auto& parse) {
  const Body top = parse_body(body);
  expect_fields(top, {"counts"}, "the body");
  const Body& items = top.at("counts");
  if (!items.is_array() || items.empty() || items.size() > kMaxCountsInPublish) {
    malformed(fmt::format("counts must be a list of 1 to {} items", kMaxCountsInPublish));
  }
  std::vector<decltype(parse(top, ""))> counts;
  counts.reserve(items.size());
  for (const Body& item : items) {
    counts.push_back(parse(item, fmt::format("counts[{}]", counts.size())));
  }
  return counts;
}

/// For a parameter that has one possible value.
bool is_set(const Request& request, std::string_view name, std::string_view only) {
  const std::vector<std::string_view> values = request.values(name);
  for (const std::string_view value : values) {
    if (value != only) {
      malformed(fmt::format("{} takes only \"{}\", not {}", name, only, quote(value)));
    }
  }
  return !values.empty();
}

Duration unix_time_of(const Request& request, std::string_view name) {
  const std::vector<std::string_view> values = request.values(name);
  const std::string_view text = values.size() == 1 ? values.front() : "";
  const char* const end = std::to_address(text.end());
  double seconds = -1;
  if (std::from_chars(std::to_address(text.begin()), end, seconds).ptr != end || std::isnan(seconds) || seconds < 0 ||
      seconds > UINT32_MAX) {
    malformed(fmt::format(
        "{} must be one Unix time in seconds, such as 1800000000.25; give both from and to, or neither", name));
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace

std::vector<PrefixCounts> parse_publish(std::string_view body) { return parse_items(body, parse_item); }

std::vector<Entry> parse_entries(std::string_view body) { return parse_items(body, parse_entry); }

std::optional<std::string_view> single_value(const Request& request, std::string_view name) {
  const std::vector<std::string_view> values = request.values(name);
  if (values.size() > 1) {
    malformed(fmt::format("give {} only once", name));
  }
  return values.empty() ? std::nullopt : std::optional(values.front());
}

std::optional<Period> parse_passed(const Request& request, Time now, std::chrono::system_clock::time_point wall_now) {
  request.allow_only({"from", "to", "variable", "split"});
  if (request.values("from").empty() && request.values("to").empty()) {
    return std::nullopt;
  }
  const Time epoch = now - wall_now.time_since_epoch();
  const Period passed{epoch + unix_time_of(request, "from"), epoch + unix_time_of(request, "to")};
  if (passed.from > passed.to) {
    malformed("from must not be later than to");
  }
  // One of the two clocks is wrong, which must not keep the counts from the totals.
  return passed.to > now + std::chrono::seconds(1) ? std::nullopt : std::optional(passed);
}

bool may_split(const Request& request) { return is_set(request, "split", "true"); }

std::vector<Key> parse_keys(std::optional<std::string_view> list) {
  std::vector<Key> keys;
  for (const auto part : std::views::split(list.value_or(""), ',')) {
    const std::string_view text(part.begin(), part.end());
    const std::size_t dash = text.find('-');
    const std::optional<unsigned> first = parse_number(text.substr(0, dash));
    const std::optional<unsigned> last = dash == std::string_view::npos ? first : parse_number(text.substr(dash + 1));
    if (!first || !last || *first > *last || *last >= kMaxKeys || keys.size() + *last - *first >= kMaxKeysInRead) {
      keys.clear();
      break;
    }
    for (std::uint32_t key = *first; key <= *last; ++key) {
      keys.push_back(Key{key});
    }
  }
  if (keys.empty() && list != "") {
    malformed(fmt::format("name up to {} keys, as 3,7,100-199", kMaxKeysInRead));
  }
  return keys;
}

TotalsRequest parse_totals(const Request& request, bool keys_are_in_body) {
  TotalsRequest totals{.require_fresh = is_set(request, "require", "fresh"),
                       .local = is_set(request, "source", "local")};
  if (const std::optional<std::string_view> text = single_value(request, "max_age_ms")) {
    totals.max_age = std::chrono::milliseconds(parse_number(*text).value_or(0));
    if (totals.max_age == Duration{}) {
      malformed("max_age_ms must be a whole number above zero");
    }
  }
  if (keys_are_in_body) {
    request.allow_only({"variable", "after", "require", "source", "max_age_ms"});
    totals.keys = parse_keys(std::string_view(request.body).substr(0, request.body.find_last_not_of("\r\n") + 1));
    return totals;
  }
  if (single_value(request, "variable")) {
    request.allow_only({"variable", "keys", "after", "require", "source", "max_age_ms"});
    totals.keys = parse_keys(single_value(request, "keys"));
    return totals;
  }
  request.allow_only({"prefix", "require", "source", "max_age_ms"});
  const std::vector<std::string_view> texts = request.values("prefix");
  if (texts.empty() || texts.size() > kMaxPrefixesInRead) {
    malformed(fmt::format("name 1 to {} prefixes, each as prefix=CIDR", kMaxPrefixesInRead));
  }
  std::ranges::transform(texts, std::back_inserter(totals.prefixes), parse_prefix);
  return totals;
}

void require_no_body(const Request& request) {
  if (request.body.find_first_not_of("{} \t\r\n") != std::string::npos) {
    malformed("this call takes no body, and only the parameters in its URL");
  }
}

VariableSpec parse_declaration(const Request& request) {
  request.allow_only({"variable", "keys", "schema"});
  require_no_body(request);
  const std::optional<std::string_view> name = single_value(request, "variable");
  const std::optional<unsigned> keys = parse_number(single_value(request, "keys").value_or(""));
  if (!name || !keys) {
    malformed("give a name and a number, as variable=errors&keys=64");
  }
  return {std::string(*name), *keys, 1, std::string(single_value(request, "schema").value_or(""))};
}

}  // namespace tallycast::detector
