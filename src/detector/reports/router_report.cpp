#include "detector/reports/router_report.hpp"

#include <fmt/format.h>

#include <chrono>
#include <string_view>
#include <utility>

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using Standing = ExporterGate::Standing;
using State = ExporterGate::State;

constexpr std::size_t kMostTroubles = 10;
/// A planned move has ended by then.
constexpr Duration kMoveTakes = 4s;
constexpr Duration kLossShown = 30s;

Json or_null(const auto& value) { return value ? Json(*value) : Json(); }

Json json_of(const Sender& sender) {
  return {{"agent", sender.agent.value_or(sender.from).to_string()}, {"from", sender.from.to_string()}};
}

class RouterReport {
 public:
  RouterReport(std::uint16_t id, const KnownOwners& known, Time now, NodeReport& report)
      : id_(id), known_(&known), now_(now), report_(&report) {}

  void add(const Router& router, const Standing& gate) {
    const auto found = known_->holders.find(router.senders.front());
    const auto* const holder = found == known_->holders.end() ? nullptr : &found->second;
    if (gate.heard) {
      Json& json = report_->exporters.emplace_back(json_of(router.senders.front()));
      json.update({{"name", router.name}, {"owner", or_null(holder)}, {"declared_owner", router.owner}});
    }
    if (gate.lost_sets != 0 && now_ - gate.lost < kLossShown) {
      note(
          fmt::format("Up to {} sets of flow records of the exporter {} are in no total, since they still lacked their "
                      "template or rate when it left its owner. Have it repeat those more often.",
                      gate.lost_sets, router.name));
    }
    if (router.measuring.has_border()) {
      add_state(router, gate, holder);
    }
  }

  void add_state(const Router& router, const Standing& gate, const std::uint16_t* holder) {
    const bool is_silent = now_ - gate.heard.value_or(gate.expected) > router.silent_after;
    if (gate.is_counted_here() && is_silent) {
      weaken(router.protocol() == ExportProtocol::kSflow ? "sflow_silent" : "ipfix_silent",
             fmt::format("The exporter {} {}. Check it, and the path from it. If it now sends to another replica, make "
                         "that its owner. If it is only quiet, raise its silent_after_ms.",
                         router.name, gate.heard ? "has stopped sending" : "has sent nothing here"));
    } else if (gate.is_counted_here() && !gate.is_to_signal(now_)) {
      weaken(
          "exporter_moving",
          fmt::format("The exporter {} raises no alert here, since {}, and two witnesses do not answer.", router.name,
                      gate.is_declared ? "another replica may have taken it over"
                                       : fmt::format("replica {} is to count it", router.owner)));
    } else if (gate.is_counted_here() && !gate.signals(now_)) {
      weaken(
          "exporter_moving",
          fmt::format("The exporter {} raises no alert here until replica {} can have heard that this one counts it.",
                      router.name, router.owner));
    } else if (const auto port = known_->uncounted.find(router.name); port != known_->uncounted.end()) {
      weaken("exporter_divided",
             fmt::format(
                 "The exporter {} sends samples of its port {} here, as {} {}, which its owner, replica {}, does "
                 "not get. They are not counted. Have it send all that it measures to its owner.",
                 router.name, port->second.port, router.protocol() == ExportProtocol::kSflow ? "sub-agent" : "domain",
                 port->second.part, port->second.holder));
    } else if (gate.state == State::kForcing) {
      note(
          fmt::format("The exporter {} is being taken from a replica that does not answer. It raises alerts, but "
                      "enters the totals only a few seconds after every shard's witnesses have recorded that.",
                      router.name));
    } else if (gate.state == State::kUnknown && gate.is_declared && gate.heard && now_ - gate.expected > 1s) {
      note(
          fmt::format("The exporter {} raises alerts, but its counts are held back until two witnesses answer. If "
                      "other replicas have listeners too, it proves no ban until then.",
                      router.name));
    } else if (gate.state == State::kHeir && holder != nullptr && now_ - gate.expected > kMoveTakes) {
      note(fmt::format("The exporter {} is still counted by replica {}. It moves here once {}.", router.name, *holder,
                       is_silent ? "it sends here" : "two witnesses have recorded that"));
    }
  }

  void add_stranger(const Sender& sender, ExportProtocol protocol, const Router* declared) {
    const bool is_sflow = protocol == ExportProtocol::kSflow;
    if (declared != nullptr) {
      note(fmt::format(
          "The exporter {} sends {} too, which is not counted, since its [[exporter]] says sends = \"{}\".",
          declared->name, is_sflow ? "sFlow" : "IPFIX or NetFlow", kSendsNames.at(raw(declared->measuring.sends))));
      return;
    }
    const auto old = known_->old_owners.find(sender);
    const auto* const last_owner = old != known_->old_owners.end() && old->second ? &*old->second : nullptr;
    Json& json = report_->exporters.emplace_back(json_of(sender));
    json.update({{"name", nullptr}, {"owner", nullptr}, {"last_owner", or_null(last_owner)}});
    const bool has_own_agent = sender.agent && sender.agent != sender.from;
    weaken("exporter_undeclared",
           fmt::format(R"(The router {} is not declared, so its traffic is not counted. Add an [[exporter]] with )"
                       R"(from = "{}", {}owner = {}, sends = "{}", its border_ports and its sampling, and apply that. )"
                       "`tallycast exporters draft` writes one.",
                       has_own_agent ? sender.to_string() : sender.from.to_string(), sender.from.to_string(),
                       has_own_agent ? fmt::format(R"(agent = "{}", )", sender.agent->to_string()) : "",
                       last_owner != nullptr ? *last_owner : id_, is_sflow ? "sflow" : "flows"));
  }

  void finish() const {
    for (const auto& [cause, count] : counts_) {
      if (count > kMostTroubles) {
        report_->status.problems.push_back(
            fmt::format("{} more routers have {}.", count - kMostTroubles, cause.empty() ? "such notes" : cause));
      }
    }
  }

 private:
  void weaken(std::string_view cause, const std::string& sentence) {
    if (++counts_[cause] <= kMostTroubles) {
      report_->status.weaken(cause, sentence);
    }
  }
  void note(std::string sentence) {
    if (++counts_[""] <= kMostTroubles) {
      report_->status.problems.push_back(std::move(sentence));
    }
  }

  std::uint16_t id_;
  const KnownOwners* known_;
  Time now_;
  NodeReport* report_;
  std::map<std::string_view, std::size_t> counts_;
};

}  // namespace

void report_routers(std::uint16_t id, const InputSnapshot& inputs, const KnownOwners& known, NodeReport& report) {
  RouterReport routers(id, known, inputs.taken, report);
  for (std::size_t nth = 0; nth < inputs.gates.size(); ++nth) {
    routers.add(inputs.routers->all()[nth], inputs.gates[nth]);
  }
  for (const auto& [sender, stranger] : inputs.strangers) {
    routers.add_stranger(sender, stranger.protocol, inputs.routers->find(sender));
  }
  routers.finish();
  if (inputs.has_unused_listener) {
    report.status.weaken("exporter_undeclared",
                         "It listens for routers, but the cluster file declares none, so it counts nothing. Point them "
                         "at it, and run `tallycast exporters draft`.");
  }
  if (inputs.left_out_lately > 0) {
    report.status.problems.push_back(
        fmt::format("It has left out {} packets that no replica is known to have counted, as a router changed its "
                    "owner, its datagrams were lost, or its rate was in doubt.",
                    inputs.left_out_lately));
  }
  if (!known.error.empty()) {
    report.status.problems.push_back(fmt::format("Routers' counts are held back, because {}.", known.error));
  }
}

}  // namespace tallycast::detector
