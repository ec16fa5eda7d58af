#include "cli/variables.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "cli/output.hpp"
#include "cli/running.hpp"
#include "detector/api/counts_request.hpp"
#include "detector/api/variables_api.hpp"
#include "detector/http/url_client.hpp"

namespace tallycast::cli {
namespace {

using detector::Call;
using detector::HttpAnswer;
using detector::Json;
namespace http_status = detector::http_status;

constexpr Duration kVariablesPatience = 3 * detector::kVariablesLimit;

HttpAnswer ask(const ThinOptions& options, Call call) {
  call.timeout = kVariablesPatience;
  return detector::ask_url(options.url, options.ca_file, options.token, call);
}

Json body_of(HttpAnswer answer) { return answer.ok() ? std::move(answer.body) : throw Error(answer.error()); }

/// For a call that changes something.
int exit_status_of(const HttpAnswer& answer) {
  if (answer.is_lost || answer.status == http_status::kTimedOut || answer.status == http_status::kInternal) {
    warn("tallycast: the outcome is unknown: {}\n", answer.error());
    return kOutcomeUnknown;
  }
  body_of(answer);
  return 0;
}

/// A list on standard input may have white space between its parts.
Call totals_call(const ThinOptions& options) {
  Call call{"/v1/read", {{"variable", options.variable}}, detector::Method::kPost, options.keys};
  if (options.keys == "-") {
    std::ostringstream input;
    input << std::ifstream("/dev/stdin").rdbuf();
    call.body = absl::StrJoin(absl::StrSplit(input.str(), absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty()), ",");
  }
  options.freshness.add_to(call.query);
  return call;
}

/// Leaves out those that `earlier` has too.
void print_totals(const Call& call, const Json& answer, const Json& earlier) {
  const std::vector<Key> keys = detector::parse_keys(call.body);
  const Json& bytes = answer.at("totals").at("bytes");
  const Json& packets = answer.at("totals").at("packets");
  const char* const freshness = answer.at("fresh") ? "fresh" : "stale";
  fmt::memory_buffer text;
  for (std::size_t nth = 0; nth < keys.size(); ++nth) {
    if (earlier.is_null() || earlier.at("totals").at("bytes").at(nth) != bytes.at(nth) ||
        earlier.at("totals").at("packets").at(nth) != packets.at(nth)) {
      fmt::format_to(fmt::appender(text), "{} {} {} {}\n", raw(keys[nth]), bytes.at(nth).get<std::uint64_t>(),
                     packets.at(nth).get<std::uint64_t>(), freshness);
    }
  }
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw Error("cannot write the totals");
  }
}

}  // namespace

int declare_variable(const std::filesystem::path& cluster_file, VariableChange change, const VariableOptions& options) {
  const auto settings = running_settings(detector::Settings::load(cluster_file));
  const detector::Client client = detector::operator_client(settings);
  const std::vector<detector::NodeName> witnesses = detector::names_of(settings.cluster, Role::kWitness);
  const std::vector<HttpAnswer> answers = client.ask_all(std::span(witnesses).first(kWitnesses), {.path = "/readyz"});
  if (std::ranges::all_of(answers, [](const HttpAnswer& one) { return one.status == 0; }) || !options.folders.empty()) {
    return change_variable(cluster_file, change, options);
  }
  if (options.topics) {
    throw Error("--topics needs a stopped cluster");
  }
  // One that is ready may still be cut off from the others.
  detector::NodeName witness;
  HttpAnswer listed;
  for (std::size_t id = 0; id < kWitnesses && !listed.ok(); ++id) {
    if (answers[id].status != 0) {
      witness = witnesses[id];
      listed = client.ask(witness, {.path = detector::kVariablesPath, .timeout = kVariablesPatience});
    }
  }
  VariableSpec old;
  const Json list = body_of(std::move(listed));
  for (const Json& one : list.at("variables")) {
    old = one.at("name") == options.name ? VariableSpec{options.name, one.at("keys"), 1, one.at("schema")} : old;
  }
  // A command whose outcome was unknown can be repeated.
  if (old.keys != options.keys) {
    require_possible(change, options, old.keys);
  }
  const detector::HttpQuery query{{"variable", options.name},
                                  {"keys", fmt::to_string(options.keys)},
                                  {"schema", change == VariableChange::kAdd ? options.schema : old.schema}};
  const int status = exit_status_of(
      client.ask(witness, {detector::kDeclarePath, query, detector::Method::kPost, "", kVariablesPatience}));
  if (status == 0) {
    tell("{:?} has {} keys. Leave the cluster file as it is.\n", options.name, options.keys);
  }
  return status;
}

int list_variables(const ThinOptions& options) {
  const Json list = body_of(ask(options, {detector::kVariablesPath}));
  for (const Json& one : list.at("variables")) {
    tell("{} {}\n", one.at("name").get<std::string>(), one.at("keys").dump());
  }
  return 0;
}

int read_variable(const ThinOptions& options) {
  const Call call = totals_call(options);
  print_totals(call, body_of(ask(options, call)), nullptr);
  return 0;
}

int follow_variable(const ThinOptions& options) {
  Call call = totals_call(options);
  call.query.emplace_back("after", "");
  Json last = body_of(ask(options, call));
  print_totals(call, last, nullptr);
  for (std::string trouble;;) {
    call.query.back().second = last.at("version");
    const HttpAnswer answer = ask(options, call);
    if (answer.status != 0 && answer.status != http_status::kUnavailable) {
      print_totals(call, body_of(answer), last);
      last = answer.body;
    } else {
      warn("{}", trouble == answer.error() ? "" : fmt::format("tallycast: waiting: {}\n", answer.error()));
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
    trouble = answer.error();
  }
}

int publish_to_variable(const ThinOptions& options) {
  Json counts = Json::array();
  for (const std::string& text : options.counts) {
    const std::vector<std::string> parts = absl::StrSplit(text, ':');
    const auto number = [&](std::size_t nth) {
      std::uint64_t value = 0;
      return parts.size() == 3 && absl::SimpleAtoi(parts[nth], &value)
                 ? value
                 : throw Error(fmt::format("{:?} is not KEY:BYTES:PACKETS, such as 7:1500:1", text));
    };
    counts.push_back({{"key", number(0)}, {"bytes", number(1)}, {"packets", number(2)}});
  }
  Call call{"/v1/publish", {{"variable", options.variable}}, detector::Method::kPost, Json{{"counts", counts}}.dump()};
  if (options.split) {
    call.query.emplace_back("split", "true");
  }
  const HttpAnswer answer = ask(options, call);
  const int listed = after_commit([&] {
    for (const Json& part : answer.body.is_object() ? answer.body.value("parts", Json::array()) : Json::array()) {
      for (const Json& item : part.at("items")) {
        tell("{} {}\n", options.counts.at(item), part.at("outcome").get<std::string>());
      }
    }
    return 0;
  });
  return std::max(listed, exit_status_of(answer));
}

}  // namespace tallycast::cli
