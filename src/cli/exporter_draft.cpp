#include "cli/exporter_draft.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

#include "cli/drafted_routers.hpp"
#include "cli/output.hpp"
#include "cli/running.hpp"
#include "detector/api/survey_api.hpp"
#include "detector/http/http_client.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::cli {
namespace {

using detector::HttpAnswer;
using detector::Json;
using detector::NodeName;

constexpr auto kSurveyCallLimit = std::chrono::seconds(5);

detector::Address address_in(const Json& text) { return detector::Prefix::parse(text.get<std::string>()).address(); }

std::vector<NodeName> listeners_of(const detector::Settings& settings) {
  std::vector<NodeName> replicas = detector::names_of(settings.cluster, Role::kReplica);
  std::erase_if(replicas, [&](NodeName replica) {
    return std::ranges::none_of(settings.inputs, [&](const detector::InputSpec& input) {
      return input.listener && std::ranges::count(input.replicas, replica.id) != 0;
    });
  });
  if (replicas.empty()) {
    throw Error("no replica listens for routers; first give one an [[input]] with sflow or ipfix");
  }
  return replicas;
}

/// `status` is the replica's answer to /v1/status.
bool has_owned(const Json& status, const Json& sender, NodeName replica) {
  return std::ranges::any_of(status.value("exporters", Json::array()), [&](const Json& one) {
    return one.at("from") == sender.at("from") &&
           (one.value("owner", Json()) == replica.id || one.value("last_owner", Json()) == replica.id);
  });
}

HeardSender hearing_of(const Json& sender, Time answered) {
  HeardSender hearing{.sender = {address_in(sender.at("from"))}, .measurements = sender.at("measurements")};
  if (!sender.at("agent").is_null()) {
    const auto answered_ms = static_cast<std::uint32_t>(answered.time_since_epoch() / std::chrono::milliseconds(1));
    hearing.sender.agent = address_in(sender.at("agent"));
    hearing.started_ms = answered_ms - sender.at("uptime_ms").get<std::uint32_t>();
  }
  sender.at("keys").get_to(hearing.proposal.keys);
  sender.at("notes").get_to(hearing.proposal.notes);
  for (const auto& port : sender.at("flows").items()) {
    port.value().get_to(hearing.proposal.flows[static_cast<std::uint32_t>(std::stoul(port.key()))]);
  }
  return hearing;
}

void add_hearings(const HttpAnswer& survey, const HttpAnswer& status, NodeName replica,
                  const detector::Settings& settings, const DraftOptions& options, std::vector<HeardSender>& hearings) {
  const std::string& name = replica.in(settings.cluster).name;
  for (const Json& sender : survey.body.value("senders", Json::array())) {
    HeardSender& hearing = hearings.emplace_back(hearing_of(sender, survey.midway));
    hearing.replica = name.empty() ? std::to_string(replica.id) : toml_string(name);
    hearing.has_owned = has_owned(status.body, sender, replica);
    const detector::Router* const router = options.all ? nullptr : settings.routers->find(hearing.sender);
    hearing.declared = router != nullptr ? router->name : "";
  }
}

}  // namespace

int draft_exporters(const std::filesystem::path& cluster, const DraftOptions& options) {
  const auto settings = running_settings(detector::Settings::load(cluster));
  settings.require_detector();
  const std::vector<NodeName> replicas = listeners_of(settings);
  const detector::Client client = detector::operator_client(settings);
  const auto begun = client.ask_all(replicas, {.path = std::string(detector::kBeginSurveyPath),
                                               .query = {{"count", std::to_string(options.seconds)}},
                                               .method = detector::Method::kPost,
                                               .timeout = kSurveyCallLimit});
  if (std::ranges::none_of(begun, &HttpAnswer::ok)) {
    throw Error(fmt::format("{} cannot listen: {}", replicas.front().in_full(settings.cluster), begun.front().error()));
  }
  warn("Listening for {} s.\n", options.seconds);
  std::this_thread::sleep_for(std::chrono::seconds(options.seconds));
  const auto found =
      client.ask_all(replicas, {.path = std::string(detector::kSurveyPath), .timeout = kSurveyCallLimit});
  const auto statuses = client.ask_all(replicas, {.path = "/v1/status", .timeout = kSurveyCallLimit});

  std::vector<HeardSender> hearings;
  bool is_whole = true;
  for (std::size_t nth = 0; nth < replicas.size(); ++nth) {
    const HttpAnswer& answer = begun[nth].ok() ? found[nth] : begun[nth];
    if (!answer.ok() || answer.body.at("crowded").get<bool>()) {
      is_whole = false;
      warn(
          "The draft may lack routers of {}: {}.\n", replicas[nth].in_full(settings.cluster),
          answer.ok() ? fmt::format("it hears over {} senders", detector::RouterSurvey::kMostSenders) : answer.error());
    }
    add_hearings(answer, statuses[nth], replicas[nth], settings, options, hearings);
  }
  if (std::ranges::none_of(hearings, [](const HeardSender& one) { return one.declared.empty(); })) {
    const bool has_declared = !hearings.empty();
    warn("{}\n", has_declared ? "Every router that was heard is declared. With --all, those are drafted too."
                              : "No router was heard. Check their collector address and the firewall, or listen for "
                                "longer with --seconds.");
    return has_declared && is_whole ? 0 : 1;
  }
  tell("{}", draft_of(hearings));
  return is_whole ? 0 : 1;
}

}  // namespace tallycast::cli
