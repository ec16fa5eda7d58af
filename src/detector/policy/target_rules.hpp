// Limits for hosts and for kinds of traffic, as an operator states them. They go by addresses, and need no keys.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "detector/alerts/rules.hpp"
#include "detector/inputs/target_counter.hpp"
#include "detector/policy/groups.hpp"

namespace tallycast::detector {

/// As "udp from 53,123" or "tcp to 443 flags S". Empty for all traffic.
std::string describe(const TrafficMatch& match);

struct TargetPolicy {
  static constexpr unsigned kOneAddress = 128;

  /// It has its group's name. With no limit, it only lifts that of a wider group.
  Rule rule;
  TrafficMatch match;
  /// For each host, or else for each tracked prefix.
  bool is_for_hosts = true;
  unsigned host_v6_length = kOneAddress;
  /// Its section names that length, which then holds for the limits of wider groups too.
  bool names_length = false;
  /// Its own section says that it is policed. Rule::polices is also set if a group polices any of its addresses.
  bool names_police = false;
  /// TargetRules sets these: for RateTarget::limit, the same for a host's proof or else zero, and Allowance::kind.
  std::uint32_t id = 0;
  std::uint32_t proof_id = 0;
  std::uint32_t kind = 0;

  /// Whether the rule is for hosts, and the prefix lies within one.
  [[nodiscard]] bool takes_for_host(const Prefix& prefix) const {
    return is_for_hosts && prefix.length() >= std::min(prefix.address().width(), host_v6_length);
  }
};

class TargetRules {
 public:
  /// Throws Error if one of the prefixes has a limit on the same thing already.
  void add(TargetPolicy rule, const std::vector<Prefix>& prefixes);
  /// Works out the limits of every range of addresses, which is all that the calls below ask. Call it once, after the
  /// last add(). Where other groups give a limit their window, hold or length of hosts, that makes one more rule.
  void resolve(const Groups& groups, const std::set<Prefix>& allow);

  [[nodiscard]] const std::vector<TargetPolicy>& all() const { return rules_; }
  /// Null if there is none.
  [[nodiscard]] const TargetPolicy* find(std::uint32_t id) const;
  /// The limits on all of the prefix. Of those with one match, and both for hosts or neither, the longest prefix
  /// decides.
  [[nodiscard]] std::vector<const TargetPolicy*> applying_to(const Prefix& prefix) const;
  /// Whether a narrower prefix inside this one has other limits for its hosts.
  [[nodiscard]] bool has_hosts_inside(const Prefix& prefix) const;

  /// What a packet to the prefix counts for under one of the limits that apply to it.
  [[nodiscard]] Prefix target_of(const TargetPolicy& rule, const Prefix& prefix, const Prefix& tracked) const;
  /// The parts of the rule's target whose packets do not count for it.
  [[nodiscard]] std::vector<Prefix> counted_apart(const TargetPolicy& rule, const Prefix& target) const;
  /// How many have Rule::polices.
  [[nodiscard]] std::size_t policing() const { return policing_; }

  /// For the detector.
  [[nodiscard]] std::vector<TargetRule> compile() const;
  /// For a TargetCounter.
  [[nodiscard]] std::map<Prefix, std::vector<Counted>> counted() const;

 private:
  struct Limit {
    /// In `rules_`.
    std::size_t position = 0;
    /// Of the prefix by which its group holds the range.
    unsigned named_length = 0;
    /// Of the widest prefix around the range that its group fills.
    unsigned widest_length = 0;
  };

  void put(TargetPolicy rule, const std::string& identity);
  void separate_ids();
  void mark_policed(const Groups& groups);
  /// As in Counted.
  [[nodiscard]] unsigned length_of(const Limit& limit, const Prefix& prefix) const;
  /// As they were added, with those that only lift a limit, longest prefix first.
  [[nodiscard]] std::vector<Limit> stated_for(Prefix prefix) const;
  [[nodiscard]] std::vector<Limit> resolved_for(const Prefix& prefix, const Groups& groups);
  [[nodiscard]] std::span<const Limit> limits_of(const Prefix& prefix) const;

  std::vector<TargetPolicy> rules_;
  /// The text of which each one's ids are digests.
  std::vector<std::string> identities_;
  /// These four hold positions in `rules_`.
  std::map<Prefix, std::vector<std::size_t>> stated_;
  /// The prefixes that a group lists only in parts.
  std::vector<std::pair<Prefix, std::size_t>> filled_;
  std::map<std::string, std::size_t> variants_;
  std::map<std::uint32_t, std::size_t> by_id_;
  /// An address has the limits of the longest of these prefixes that holds it.
  std::map<Prefix, std::vector<Limit>> ranges_;
  std::uint32_t digest_of_ranges_ = 0;
  std::size_t policing_ = 0;
};

}  // namespace tallycast::detector
