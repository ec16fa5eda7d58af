// Limits for hosts and for kinds of traffic, as an operator states them. They go by addresses, and need no keys.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "detector/alerts/rules.hpp"
#include "detector/inputs/target_counter.hpp"

namespace tallycast::act {

/// As "udp from 53,123" or "tcp to 443 flags S". Empty for all traffic.
std::string describe(const ingest::TrafficMatch& match);

struct TargetRule {
  static constexpr unsigned kOneAddress = 128;

  /// It has its group's name. With no limit, it only lifts that of a wider group.
  detect::Rule rule;
  ingest::TrafficMatch match;
  /// For each host, or else for each tracked prefix.
  bool is_for_hosts = true;
  unsigned host_v6_length = kOneAddress;
  /// TargetRules::add sets these: for RateTarget::limit, the same for a host's proof or else zero, and Allowance::kind.
  std::uint32_t id = 0;
  std::uint32_t proof_id = 0;
  std::uint32_t kind = 0;

  /// Whether the rule is for hosts, and the prefix lies within one.
  [[nodiscard]] bool takes_for_host(const ingest::Prefix& prefix) const {
    return is_for_hosts && prefix.length() >= std::min(prefix.address().width(), host_v6_length);
  }
};

class TargetRules {
 public:
  /// Throws Error if one of the prefixes has a limit on the same thing already.
  void add(TargetRule rule, const std::vector<ingest::Prefix>& prefixes);

  [[nodiscard]] const std::vector<TargetRule>& all() const { return rules_; }
  /// Null if there is none.
  [[nodiscard]] const TargetRule* find(std::uint32_t id) const;
  /// The limits on all of the prefix. Of those with one match, and both for hosts or neither, the longest prefix
  /// decides.
  [[nodiscard]] std::vector<const TargetRule*> applying_to(const ingest::Prefix& prefix) const;

  /// For the detector.
  [[nodiscard]] std::vector<detect::TargetRule> compile() const;
  /// For a TargetCounter.
  [[nodiscard]] std::map<ingest::Prefix, std::vector<ingest::Counted>> counted() const;

 private:
  /// As applying_to(), each with the length of its group's prefix.
  [[nodiscard]] std::vector<std::pair<const TargetRule*, unsigned>> deciding(ingest::Prefix prefix) const;

  std::vector<TargetRule> rules_;
  /// Positions in `rules_`.
  std::map<ingest::Prefix, std::vector<std::size_t>> by_prefix_;
  std::map<std::uint32_t, std::size_t> by_id_;
};

}  // namespace tallycast::act
