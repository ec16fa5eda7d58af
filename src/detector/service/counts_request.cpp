#include "detector/service/counts_request.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <semaphore>

#include "detector/act/json_input.hpp"
#include "detector/ingest/text.hpp"

namespace tallycast::service {
namespace {

using Body = nlohmann::json;

/// Twice what a publish can hold, so that one which is a little too long is told why.
constexpr std::size_t kMostValues = 8 * kMaxCountsInPublish;
/// A tree takes several times the memory of its text.
constexpr std::ptrdiff_t kTreesAtOnce = 4;

[[noreturn]] void malformed(const std::string& cause) { throw HttpError(http_status::kMalformed, cause); }

ingest::Prefix parse_prefix(std::string_view text) {
  try {
    return ingest::Prefix::parse(text);
  } catch (const Error& error) {
    malformed(error.what());
  }
}

Body parse_body(std::string_view text) {
  try {
    return act::parse_json<Body>(text, kMostValues);
  } catch (const act::BadJson& error) {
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
  if (!value.is_number_unsigned()) {
    malformed(fmt::format("{}.{} must be a whole number from 0 to 2^64 - 1, with no point or exponent", where, name));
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

/// For a parameter that has one possible value.
bool is_set(const Request& request, std::string_view name, std::string_view only) {
  const std::vector<std::string_view> values = request.values(name);
  for (const std::string_view value : values) {
    if (value != only) {
      malformed(fmt::format("{} takes only \"{}\", not {}", name, only, ingest::quote(value)));
    }
  }
  return !values.empty();
}

Duration milliseconds_of(const Request& request, std::string_view name) {
  const std::vector<std::string_view> values = request.values(name);
  std::uint32_t ms = 0;
  for (const std::string_view text : values) {
    const char* const end = std::to_address(text.end());
    if (const auto read = std::from_chars(std::to_address(text.begin()), end, ms);
        read.ec != std::errc() || read.ptr != end || values.size() > 1) {
      malformed(fmt::format("{} must be one whole number from 0 to 2^32 - 1", name));
    }
  }
  return std::chrono::milliseconds(ms);
}

}  // namespace

std::vector<PrefixCounts> parse_publish(std::string_view body) {
  static std::counting_semaphore<kTreesAtOnce> places(kTreesAtOnce);
  places.acquire();
  const absl::Cleanup leave = [] { places.release(); };
  const Body top = parse_body(body);
  expect_fields(top, {"counts"}, "the body");
  const Body& items = top.at("counts");
  if (!items.is_array() || items.empty() || items.size() > kMaxCountsInPublish) {
    malformed(fmt::format("counts must be a list of 1 to {} items", kMaxCountsInPublish));
  }
  std::vector<PrefixCounts> counts;
  counts.reserve(items.size());
  for (const Body& item : items) {
    counts.push_back(parse_item(item, fmt::format("counts[{}]", counts.size())));
  }
  return counts;
}

std::optional<std::pair<Time, Time>> parse_passed(const Request& request, Time now) {
  request.allow_only({"age_ms", "span_ms"});
  if (request.query.empty()) {
    return std::nullopt;
  }
  const Time to = now - milliseconds_of(request, "age_ms");
  return std::pair(to - milliseconds_of(request, "span_ms"), to);
}

TotalsRequest parse_totals(const Request& request) {
  request.allow_only({"prefix", "require", "source"});
  TotalsRequest totals{.require_fresh = is_set(request, "require", "fresh"),
                       .local = is_set(request, "source", "local")};
  const std::vector<std::string_view> texts = request.values("prefix");
  if (texts.empty() || texts.size() > kMaxPrefixesInRead) {
    malformed(fmt::format("name 1 to {} prefixes, each as prefix=CIDR", kMaxPrefixesInRead));
  }
  std::ranges::transform(texts, std::back_inserter(totals.prefixes), parse_prefix);
  return totals;
}

}  // namespace tallycast::service
