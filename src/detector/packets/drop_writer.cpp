#include "detector/packets/drop_writer.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>
#include <span>
#include <tuple>

namespace tallycast::detector {
namespace {

static_assert(DropTable::kMostRules == kernel::kMostRules && kUnknownProtocol == kernel::kNoProtocol);

/// The address at which a prefix begins, or the one after its last.
struct RuleEdge {
  enum class Of : std::uint8_t { kRule, kException, kSpared };
  Address at;
  Of of = Of::kRule;
  std::uint16_t rule = 0;
  std::int8_t step = 0;
};

void add_edges(std::vector<RuleEdge>& edges, const Prefix& prefix, RuleEdge::Of of, std::size_t rule) {
  const auto [family, high, low] = prefix.address();
  const auto number = static_cast<std::uint16_t>(rule);
  edges.push_back({prefix.address(), of, number, 1});
  const __uint128_t size = prefix.length() == 0 ? 0 : __uint128_t{1} << (128 - prefix.length());
  if (const __uint128_t next = (__uint128_t{high} << 64U) + low + size; next != 0) {
    edges.push_back({{family, static_cast<__u64>(next >> 64U), static_cast<__u64>(next)}, of, number, -1});
  } else if (family == Family::kIpv4) {
    edges.push_back({Address::ipv6(0, 0), of, number, -1});
  }
}

class DropWriter {
 public:
  explicit DropWriter(kernel::Table& to) : to_(&to) {}

  /// The rules that are not in force everywhere, since their ports or their address had no room.
  [[nodiscard]] std::size_t left_out() const { return left_out_.size(); }

  /// False if their ranges do not fit.
  bool write(std::span<const DropRule> rules, std::span<const Prefix> spared) {
    std::vector<RuleEdge> edges{{Address::ipv4(0), RuleEdge::Of::kSpared},
                                {Address::ipv6(0, 0), RuleEdge::Of::kSpared}};
    for (std::size_t nth = 0; nth < rules.size(); ++nth) {
      if (!write_rule(rules[nth], to_->rules[nth])) {
        left_out_.insert(nth);
        continue;
      }
      add_edges(edges, rules[nth].to, RuleEdge::Of::kRule, nth);
      for (const Prefix& prefix : rules[nth].except) {
        add_edges(edges, prefix, RuleEdge::Of::kException, nth);
      }
    }
    for (const Prefix& prefix : rules.empty() ? spared.first(0) : spared) {
      add_edges(edges, prefix, RuleEdge::Of::kSpared, 0);
    }
    std::ranges::sort(edges, {}, &RuleEdge::at);
    exceptions_.resize(rules.size());
    to_->ranges_of[0] = to_->ranges_of[1] = 0;
    for (std::size_t nth = 0; nth < edges.size(); ++nth) {
      cross(edges[nth]);
      if ((nth + 1 == edges.size() || edges[nth + 1].at != edges[nth].at) && !write_range(edges[nth].at)) {
        return false;
      }
    }
    return true;
  }

 private:
  std::optional<kernel::PortList> write_ports(const std::vector<std::uint16_t>& ports) {
    if (const auto known = lists_.find(ports); known != lists_.end()) {
      return known->second;
    }
    if (ports_ + ports.size() > kernel::kMostPorts) {
      return std::nullopt;
    }
    std::ranges::copy(ports, std::span(to_->ports).subspan(ports_).begin());
    const kernel::PortList list{static_cast<__u32>(ports_), static_cast<__u32>(ports.size())};
    ports_ += ports.size();
    return lists_[ports] = list;
  }

  bool write_rule(const DropRule& rule, kernel::Rule& to) {
    const TrafficMatch& match = rule.match;
    const std::optional<kernel::PortList> sources = write_ports(match.source_ports);
    const std::optional<kernel::PortList> destinations = write_ports(match.destination_ports);
    if (!sources || !destinations) {
      return false;
    }
    // A chance that is no number passes all.
    const auto threshold = static_cast<__u64>(std::ldexp(rule.pass < 1 ? std::max(rule.pass, 0.0) : 1, 32));
    const auto bound = [](std::uint64_t most) -> __u64 { return most != 0 ? most : UINT64_MAX; };
    // What a flood spent before its share was known must not be charged to that share.
    const auto strictness = static_cast<__u64>(std::countl_zero(std::min<__u64>(threshold, UINT32_MAX)));
    to = {.threshold = threshold,
          .most_bytes = bound(rule.allowance.bytes),
          .most_packets = bound(rule.allowance.packets),
          .window = static_cast<__u64>(rule.window.count()),
          .savings = static_cast<__u64>(rule.savings.count()),
          .owner = strictness << 32U | rule.id,
          .id = rule.id,
          .source_ports = *sources,
          .destination_ports = *destinations,
          .is_dry = rule.is_dry ? 1U : 0U};
    const auto demand = [&to](bool is_given, __u32 mask, __u32 value) {
      to.traits_mask |= is_given ? mask : 0;
      to.traits |= is_given ? value : 0;
    };
    using kernel::kIsFragment, kernel::kShowsTcpFlags, kernel::kTcpFlagsShift;
    demand(match.protocol.has_value(), 0xFF, match.protocol.value_or(0));
    demand(match.fragment.has_value(), kIsFragment, match.fragment == true ? kIsFragment : 0);
    demand(match.tcp_flags.has_value(), kShowsTcpFlags | __u32{TrafficMatch::kFlagsCompared} << kTcpFlagsShift,
           kShowsTcpFlags | __u32{match.tcp_flags.value_or(0)} << kTcpFlagsShift);
    return true;
  }

  void cross(const RuleEdge& edge) {
    if (edge.of == RuleEdge::Of::kSpared) {
      spared_ += edge.step;
    } else if (edge.of == RuleEdge::Of::kException) {
      exceptions_[edge.rule] += edge.step;
    } else if (edge.step > 0) {
      open_.push_back(edge.rule);
    } else {
      std::erase(open_, edge.rule);
    }
  }

  bool write_range(const Address& first) {
    in_force_.clear();
    std::ranges::copy_if(open_, std::back_inserter(in_force_),
                         [this](std::uint16_t rule) { return spared_ == 0 && exceptions_[rule] == 0; });
    __u32& of_family = to_->ranges_of[raw(first.family)];
    if (of_family != 0 && in_force_.empty() && to_->ranges[ranges_ - 1].rules == 0) {
      return true;
    }
    std::ranges::sort(in_force_, {}, [this](std::uint16_t rule) {
      return std::tuple(to_->rules[rule].is_dry, to_->rules[rule].threshold, rule);
    });
    for (; in_force_.size() > kernel::kMostRulesInRange; in_force_.pop_back()) {
      left_out_.insert(in_force_.back());
    }
    if (ranges_ == kernel::kMostRanges || listed_ + in_force_.size() > kernel::kMostListed) {
      return false;
    }
    std::ranges::copy(in_force_, std::span(to_->listed).subspan(listed_).begin());
    to_->ranges[ranges_++] = {first.high, first.low, listed_, static_cast<__u32>(in_force_.size())};
    listed_ += static_cast<__u32>(in_force_.size());
    ++of_family;
    return true;
  }

  kernel::Table* to_;
  __u32 ranges_ = 0;
  __u32 listed_ = 0;
  std::size_t ports_ = 0;
  std::map<std::vector<std::uint16_t>, kernel::PortList> lists_;
  /// At the address that has been reached: the rules whose prefix holds it, and the prefixes that exempt it.
  std::vector<std::uint16_t> open_;
  std::vector<int> exceptions_;
  int spared_ = 0;
  std::vector<std::uint16_t> in_force_;
  std::set<std::size_t> left_out_;
};

}  // namespace

std::size_t write_drop_table(const DropTable& table, kernel::Table& to) {
  std::size_t left_out = 0;
  const auto fits = [&](std::size_t rules) {
    DropWriter writer(to);
    const bool has_room = writer.write(std::span(table.rules).first(rules), table.spared);
    left_out = table.rules.size() - rules + writer.left_out();
    return has_room;
  };
  std::size_t too_many = std::min(table.rules.size(), DropTable::kMostRules);
  if (fits(too_many)) {
    return left_out;
  }
  // It stops within an eighth of the most that fit, since each try writes a whole table.
  std::size_t enough = 0;
  while (too_many - enough > 1 + (enough / 8)) {
    const std::size_t middle = (enough + too_many) / 2;
    (fits(middle) ? enough : too_many) = middle;
  }
  fits(enough);
  return left_out;
}

}  // namespace tallycast::detector
