// Actors in simulated time that go by a real rules file.
#pragma once

#include "detector/actor/rules_of.hpp"
#include "detector/config/rules_file.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {

class RuledWorld : public World {
 public:
  struct Flood {
    Prefix victim;
    double packets_per_s = 3000;
    std::uint16_t port = 123;
    /// For a flood on a group's sum, in place of a victim.
    std::string group;
    std::uint16_t ingress = 3;
    /// Otherwise it is too short for a proof.
    bool is_proof = true;
    bool is_spared = false;
  };

  RuledWorld() {
    detector = [this](std::uint16_t id) { detect(id); };
    load("");
  }

  /// `groups` and `detect` are parts of the file. Its response "scrub" diverts a prefix of `length`.
  void load(std::string_view groups, std::string_view detect = "pps = 1000") {
    Settings node{.rules_file = "rules.toml", .routers = routers};
    node.cluster.replicas.resize(3);
    const std::string text = fmt::format(
        "version = 1\n[detect]\n{}\n[actions]\n{}linger_ms = {}\nconfirm_ms = {}\nactors = [{}]\n[actions.exabgp]\n{}\n"
        "[[response]]\nname = 'scrub'\nannounce_length_v4 = {}\nnext_hop_v4 = '192.0.2.9'\n{}",
        detect, states_linger ? "" : "#", linger / 1ms, confirm / 1ms, fmt::join(chosen, ", "),
        acts ? "pipe = '/pipe'" : "", length, groups);
    const RulesFile file = RulesFile::parse(node, text);
    settings_ = std::make_shared<const ActionSettings>(
        ActionSettings{file.actions, file.policy, table, node.cluster, text, 20ms});
    rules = rules_of(settings_);
    rules->describe = [](const Verdict&) { return "{}"; };
    for (std::uint16_t id = 0; id < 3; ++id) {
      if (actors.at(id).running && actors.at(id).link == MemoryRegister::Link::kUp && id != unreloaded) {
        take_rules(id);
      }
    }
  }
  /// It hears no actor, witness or flood, and so keeps its rules.
  void isolate(std::uint16_t id) {
    actors.at(id).cut_off = actors.at(id).blind = actors.at(id).is_silent = true;
    actors.at(id).link = MemoryRegister::Link::kDown;
  }
  void bring_back() {
    for (std::uint16_t id = 0; id < 3; ++id) {
      if (!actors.at(id).running) {
        restart(id);
      } else if (held_.at(id) != settings_) {
        take_rules(id);
      }
    }
    heal();
  }
  void restart(std::uint16_t id) {
    start(id);
    take_rules(id);
    run(1s);
  }
  void restart_all() {
    for (std::uint16_t id = 0; id < 3; ++id) {
      restart(id);
    }
  }
  void flood(const Flood& one, Duration span = 1s) {
    lasting.push_back(one);
    run(span);
    for (std::uint16_t id = 0; id < 3; ++id) {
      convict(id, one, false);
    }
    lasting.pop_back();
  }
  /// A flood on the host that only actor 0 proves, and that ends now. `fill` may add to its conviction.
  void prove(const Prefix& host, const std::function<void(Conviction&)>& fill) {
    Conviction conviction{.prefix = host,
                          .passed = terms_for({host}).front().allowance,
                          .proved = {.packets_per_s = 9000},
                          .proved_from = clock(0),
                          .last_over = clock(0),
                          .lasting = false};
    fill(conviction);
    at(0).take({{{conviction}}}, clock(0));
  }

  /// Each as "10.0.0.7/32", with "scrub", "port 123" or "udp" after it unless it is a blackhole.
  std::set<std::string> announced(std::uint16_t id = 1) {
    std::set<std::string> texts;
    const Plan& plan = at(id).plan(clock(id));
    for (const auto& [route, key] : plan.routes) {
      std::string how = plan.bans.at({route.prefix}).handling.response;
      if (route.filter) {
        how = route.filter->source_port ? fmt::format("port {}", *route.filter->source_port) : "udp";
      }
      texts.insert(route.prefix.to_string() + (how.empty() ? "" : " " + how));
    }
    return texts;
  }
  std::set<std::string> announced_after(Duration span) {
    run(span);
    return announced();
  }

  Duration linger = 600s;
  bool states_linger = true;
  std::shared_ptr<const Routers> routers = std::make_shared<const Routers>();
  Duration confirm = 1s;
  unsigned length = 24;
  std::shared_ptr<const PrefixTable> table = table_of({"10.0.0.0/24", "10.0.1.0/24", "10.0.2.0/24"});
  bool acts = true;
  /// load() passes this actor over.
  std::optional<std::uint16_t> unreloaded;
  std::vector<Flood> lasting;

 private:
  [[nodiscard]] BanRules ban_rules() const {
    return {&settings_->policy, &settings_->config, settings_->table.get(), settings_->window};
  }

  void take_rules(std::uint16_t id) {
    configure(id);
    held_.at(id) = settings_;
  }

  /// Those of each limit that counts the flood, which is UDP.
  [[nodiscard]] std::vector<OwnTerms> terms_for(const Flood& one) const {
    if (!one.group.empty()) {
      const Group* const group = settings_->policy.groups.named(one.group);
      return {{{group == nullptr ? Rate{} : group->sum_limit, confirm}}};
    }
    std::vector all{ban_rules().own_terms(one.victim, ban_rules().terms_for(one.victim).allowance)};
    for (const TargetPolicy* const rule : settings_->policy.targets.applying_to(one.victim)) {
      if (rule->kind != 0 &&
          (rule->match.source_ports.empty() || std::ranges::count(rule->match.source_ports, one.port) != 0)) {
        all.push_back(ban_rules().own_terms(one.victim, ban_rules().terms_for(*rule, one.victim).allowance));
      }
    }
    return all;
  }

  void convict(std::uint16_t id, const Flood& one, bool lasts) {
    const Rate rate{.packets_per_s = one.packets_per_s};
    for (const OwnTerms& terms : terms_for(one)) {
      if (exceeds(rate, terms.allowance.limit) && std::ranges::count(chosen, id) != 0 && actors.at(id).running &&
          !actors.at(id).blind && !unheard.contains(one.ingress)) {
        const Conviction conviction{.prefix = one.victim,
                                    .filters = std::vector(terms.flowspec ? 1 : 0, TrafficKind{17, one.port}),
                                    .rate = rate,
                                    .passed = terms.allowance,
                                    .proved = rate,
                                    .proved_from = one.is_proof ? clock(id) : Time(),
                                    .last_over = clock(id),
                                    .lasting = lasts,
                                    .ingresses = {{one.ingress, 1}},
                                    .is_proof = one.is_proof,
                                    .is_spared = one.is_spared};
        at(id).take({{{conviction, {.rule = one.group}}}}, clock(id));
      }
    }
  }

  void detect(std::uint16_t id) {
    for (const Flood& one : lasting) {
      convict(id, one, true);
    }
  }

  std::shared_ptr<const ActionSettings> settings_;
  /// The rules that each actor has.
  std::array<std::shared_ptr<const ActionSettings>, 3> held_;
};

inline std::string group(std::string_view name, std::string_view prefix, std::string_view terms) {
  return fmt::format("[[group]]\nname = '{}'\nprefixes = ['{}']\n{}\n", name, prefix, terms);
}

}  // namespace tallycast::detector
