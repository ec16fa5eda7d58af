// Random groups, limits, floods, orders, changes of rules and faults. The routes must be those of a simple model.
#include <gmock/gmock.h>

#include <random>

#include "unit/detector/proof/ruled_world.hpp"

namespace tallycast::detector {
namespace {

/// One thing happens at the start of each round, and the routes are checked at its end. No time below ends near either.
constexpr Duration kRound = 10s;
constexpr Duration kShortOrder = 25s;

Prefix net_of(const Prefix& prefix) { return {prefix.address(), 24}; }

/// What promise P11 and the manual say, with no actors, slots or stamps.
struct Model {
  struct Group {
    Prefix prefix;
    unsigned limit = 0;
    std::string response;
  };
  /// On UDP from these ports, or with none on all traffic.
  struct Limit {
    std::set<unsigned> ports;
    unsigned rate = 0;
  };
  struct Lease {
    Prefix prefix;
    /// As in RuledWorld::announced().
    std::string how;
    Duration proved{};
    std::uint16_t ingress = 0;
    /// Of the time in which that ingress is heard.
    Duration left{};
  };
  struct Ban {
    bool diverts = false;
    Duration end{};
    Duration given{};
  };

  /// Those of the narrowest groups that have them.
  [[nodiscard]] Group terms_of(const Prefix& host) const {
    Group terms{host, 1000, "blackhole"};
    for (const Group& it : groups) {
      terms.limit = it.prefix.contains(host) && it.limit != 0 ? it.limit : terms.limit;
      terms.response = it.prefix.contains(host) && !it.response.empty() ? it.response : terms.response;
    }
    return terms;
  }

  void flood(const RuledWorld::Flood& flood) {
    const auto [host, limit, response] = terms_of(flood.victim);
    const bool is_over =
        flood.packets_per_s > limit || (kind.ports.contains(flood.port) && flood.packets_per_s > kind.rate);
    if (!is_over || host == allowed || unheard.contains(flood.ingress)) {
      return;
    }
    const bool diverts = response == "scrub";
    const std::string filter = response == "flowspec" ? fmt::format(" port {}", flood.port) : "";
    const Lease next{diverts ? net_of(host) : host, diverts ? " scrub" : filter, now, flood.ingress, linger};
    for (Lease lease : flood.is_proof ? std::vector{next} : leases) {
      if (lease.prefix == next.prefix) {
        lease.ingress = flood.ingress;
        lease.left = linger;
        leases.push_back(lease);
      }
    }
  }

  /// A later diversion of a host in it cuts an exemption short for as long as it stands.
  [[nodiscard]] Duration exempt_until(const Prefix& prefix) const {
    if (!exemptions.contains(prefix)) {
      return {};
    }
    Duration end = exemptions.at(prefix);
    for (const auto& [host, ban] : bans) {
      if (ban.diverts && host != prefix && net_of(host) == prefix && ban.given > unbanned.at(prefix)) {
        end = std::min(end, ban.given);
      }
    }
    return end;
  }

  [[nodiscard]] bool is_void(const Lease& lease) const {
    return std::max(exempt_until(net_of(lease.prefix)), exempt_until(lease.prefix)) > lease.proved;
  }

  [[nodiscard]] bool forbids(const Prefix& prefix, const Ban& ban) const {
    return !ban.diverts && allowed && prefix.contains(*allowed);
  }

  /// A ban by hand that the rules forbid is gone for good, once every actor is there.
  void settle() {
    std::erase_if(bans, [this](const auto& it) {
      return it.second.end < now || (present.size() == 3 && forbids(it.first, it.second));
    });
  }

  void pass(Duration span) {
    now += span;
    for (Lease& lease : leases) {
      lease.left -= unheard.contains(lease.ingress) ? 0s : span;
    }
    std::erase_if(leases, [](const Lease& it) { return it.left < 0s; });
    settle();
  }

  [[nodiscard]] std::set<std::string> routes() const {
    std::map<Prefix, std::string> whole;
    std::set<std::string> texts;
    for (const Lease& lease : leases) {
      if (is_void(lease) || lease.prefix == allowed) {
        continue;
      }
      if (lease.how.starts_with(" port")) {
        texts.insert(lease.prefix.to_string() + lease.how);
      } else {
        whole[lease.prefix] = lease.how;
      }
    }
    // The order for a /24 comes last, and so decides its route.
    for (const auto& [prefix, ban] : std::views::reverse(bans)) {
      if (!forbids(prefix, ban)) {
        whole[ban.diverts ? net_of(prefix) : prefix] = ban.diverts ? " scrub" : "";
      }
    }
    for (const auto& [prefix, how] : whole) {
      texts.erase(prefix.to_string() + " port 53");
      texts.erase(prefix.to_string() + " port 123");
      texts.insert(prefix.to_string() + how);
    }
    return texts;
  }

  /// These two are false if the order is refused.
  bool ban(const Prefix& prefix, const Ban& order) {
    if (forbids(prefix, order)) {
      return false;
    }
    bans[prefix] = order;
    for (auto& [exempt, end] : exemptions) {
      end = exempt == prefix ? std::min(end, now) : end;
    }
    return true;
  }

  bool unban(const Prefix& prefix, Duration lasts) {
    if (exempt_until(prefix) <= now) {
      const auto is_its = [&](const std::string& route) { return route.starts_with(prefix.to_string()); };
      const auto is_vetoed = [&](const Lease& it) { return it.prefix == prefix && !is_void(it); };
      if (!bans.contains(prefix) && std::ranges::none_of(routes(), is_its) && std::ranges::none_of(leases, is_vetoed)) {
        return false;
      }
      std::erase_if(
          bans, [&](const auto& it) { return it.first == prefix || (it.second.diverts && prefix.contains(it.first)); });
      unbanned[prefix] = now;
    }
    exemptions[prefix] = now + lasts;
    return true;
  }

  Duration now{};
  std::vector<std::uint16_t> present{0, 1, 2};
  Duration linger{};
  Limit kind;
  std::set<std::uint16_t> unheard;
  /// The widest come first.
  std::vector<Group> groups;
  std::optional<Prefix> allowed;
  std::vector<Lease> leases;
  std::map<Prefix, Ban> bans;
  std::map<Prefix, Duration> exemptions;
  std::map<Prefix, Duration> unbanned;
};

class Story {
 public:
  explicit Story(unsigned seed) : random_(seed) {
    change_rules();
    world_.run(Coordinator::kAway);
  }

  void take_round() {
    const Time end = world_.clock(0) + kRound;
    const auto event = pick<void (Story::*)()>(
        {&Story::flood, &Story::flood, &Story::flood, &Story::ban, &Story::unban, &Story::unban, &Story::change_rules,
         &Story::change_rules, &Story::change_back, &Story::restart, &Story::lose_actors, &Story::lose_ingress});
    (this->*event)();
    model_.settle();
    world_.run(end - world_.clock(0));
    model_.pass(kRound);
    for (const std::uint16_t id : model_.present) {
      ASSERT_EQ(world_.announced(id), model_.routes()) << log_;
    }
  }

 private:
  template <typename Value>
  Value pick(const std::vector<Value>& values) {
    return values.at(random_() % values.size());
  }
  Prefix host() { return victim(pick<unsigned>({7, 200, 256 + 7})); }
  Prefix host_or_net() { return random_() % 3 == 0 ? net_of(host()) : host(); }
  void note(const std::string& text) { log_ += fmt::format("{} s: {}\n", model_.now / 1s, text); }

  // Each /24 has an ingress of its own.
  void flood() {
    const Prefix target = host();
    const RuledWorld::Flood flood{.victim = target,
                                  .packets_per_s = pick<double>({3000, 9000}),
                                  .port = pick<std::uint16_t>({53, 123}),
                                  .ingress = static_cast<std::uint16_t>(net_of(target) == net_of(victim(0)) ? 3 : 4),
                                  .is_proof = random_() % 4 != 0};
    note(fmt::format("{} on {} at {} from {}", flood.is_proof ? "flood" : "burst", target.to_string(),
                     flood.packets_per_s, flood.port));
    world_.flood(flood);
    model_.flood(flood);
  }

  /// Or has it return.
  void lose_ingress() {
    world_.unheard = model_.unheard =
        model_.unheard.empty() ? std::set{pick<std::uint16_t>({3, 4})} : std::set<std::uint16_t>();
    note(fmt::format("unheard: {}", fmt::join(model_.unheard, " ")));
  }

  void give(const Command& command, bool is_taken) {
    note(fmt::format("{} {} for {} s {}", command.ban ? "ban" : "unban", command.prefix->to_string(),
                     *command.lasts / 1s, command.response));
    const auto id = pick(model_.present);
    const CommandResult result = world_.at(id).carry_out(command, true, world_.clock(id));
    EXPECT_EQ(result.outcome == CommandResult::Outcome::kDone, is_taken) << log_ << result.cause;
  }

  void ban() {
    const Command command{true, host_or_net(), log_, pick<Duration>({kShortOrder, 1h}),
                          pick<std::string>({"", "scrub"})};
    give(command, model_.ban(*command.prefix, {!command.response.empty(), model_.now + *command.lasts, model_.now}));
  }

  void unban() {
    const Command command{false, host_or_net(), log_, pick<Duration>({0s, kShortOrder})};
    give(command, model_.unban(*command.prefix, *command.lasts));
  }

  void change_rules() {
    drawn_.push_back(random_);
    draw_rules();
  }

  void change_back() {
    drawn_.push_back(drawn_.at(drawn_.size() - std::min<std::size_t>(drawn_.size(), 2)));
    const std::mt19937 present = std::exchange(random_, drawn_.back());
    draw_rules();
    random_ = present;
  }

  void draw_rules() {
    model_.groups.clear();
    std::vector<std::string> texts;
    for (const Prefix& prefix : prefixes({"10.0.0.0/23", "10.0.0.0/24", "10.0.1.0/24"})) {
      const Model::Group terms{prefix, pick<unsigned>({0, 1000, 5000}),
                               pick<std::string>({"", "blackhole", "flowspec", "scrub"})};
      const std::string limit = terms.limit == 0 ? "" : fmt::format("pps = {}\n", terms.limit);
      const std::string response = terms.response.empty() ? "" : fmt::format("response = '{}'", terms.response);
      model_.groups.push_back(terms);
      texts.push_back(group(fmt::format("g{}", random_()), prefix.to_string(),
                            fmt::format("hold_ms = 1000\n{}{}", limit, response)));
    }
    std::ranges::shuffle(texts, random_);
    model_.allowed = random_() % 4 == 0 ? std::optional(host()) : std::nullopt;
    const std::string allow = model_.allowed ? fmt::format("allow = ['{}']", model_.allowed->to_string()) : "";
    const std::string groups = fmt::to_string(fmt::join(texts, ""));
    model_.kind = {pick<std::set<unsigned>>({{53}, {123}, {53, 123}}), pick<unsigned>({2000, 4000, 20'000})};
    const std::string detect = fmt::format(
        "pps = 1000\n{}\nlimit = [{{ match = {{ protocol = 'udp', source_ports = [{}] }}, host_pps = {} }}]", allow,
        fmt::join(model_.kind.ports, ", "), model_.kind.rate);
    world_.linger = model_.linger = pick<Duration>({14s, 44s, 84s, 84s});
    note(fmt::format("linger {} s\n{}\n{}", model_.linger / 1s, detect, groups));
    world_.load(groups, detect);
  }

  void restart() {
    note("restart");
    for (const std::uint16_t id : model_.present) {
      if (random_() % 3 == 0 && model_.present.size() > 1) {
        world_.actors.at(id).disk = {};
      }
      if (random_() % 4 != 0) {
        world_.restart(id);
      }
    }
  }

  /// Or has those return that are away.
  void lose_actors() {
    if (model_.present.size() < 3) {
      note("all are back");
      world_.bring_back();
      model_.present = {0, 1, 2};
      return;
    }
    std::ranges::shuffle(model_.present, random_);
    for (const auto left = pick<std::size_t>({1, 2}); model_.present.size() > left; model_.present.pop_back()) {
      const bool dies = random_() % 2 == 0;
      note(fmt::format("actor {} {}", model_.present.back(), dies ? "dies" : "is cut off"));
      dies ? world_.kill(model_.present.back()) : world_.isolate(model_.present.back());
    }
  }

  std::mt19937 random_;
  /// What each set of rules was drawn from.
  std::vector<std::mt19937> drawn_;
  RuledWorld world_;
  Model model_;
  std::string log_;
};

TEST(Bans, UnderRandomRulesFloodsOrdersAndFaultsTheRoutesAreThoseOfTheModel) {
  // --gtest_random_seed chooses another batch of seeds.
  const unsigned count = seeds_or(30);
  for (unsigned seed = GTEST_FLAG_GET(random_seed) * count, left = count; left != 0; ++seed, --left) {
    SCOPED_TRACE(seed);
    Story story(seed);
    for (int round = 0; round < 30; ++round) {
      ASSERT_NO_FATAL_FAILURE(story.take_round());
    }
  }
}

}  // namespace
}  // namespace tallycast::detector
