// What the rules say about an address: the limits that it is held to, and what is done once it has passed one. Every
// answer goes by addresses, so no group's name or place in the file matters. It has no I/O and no clock.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "detector/proof/inquiry.hpp"
#include "detector/proof/verdict.hpp"

namespace tallycast::detector {

/// One ban that a flood calls for. The prefix of a diversion is what is announced.
struct Measure {
  Prefix prefix;
  Handling handling;
  /// It drops only the flood's kinds of traffic.
  bool filters = false;
};

struct Measures {
  std::vector<Measure> all;
  /// Why some or all of them had to be left out.
  std::optional<std::string> refusal;
};

/// What the rules call for against a flood on this victim, or with kWholeSum on the sum of the group with this name.
using MeasureChoice = std::function<Measures(const Prefix& victim, const std::string& group)>;

/// The rules and prefixes in force. They must outlive its use, and that of the Terms which it gives. Until the table is
/// confirmed, every prefix is taken to be tracked.
struct BanRules {
  const Policy* policy = nullptr;
  const ActionConfig* config = nullptr;
  const PrefixTable* table = nullptr;
  /// For the rules that have no window of their own.
  Duration window{};

  [[nodiscard]] Terms terms_for(const Prefix& tracked) const;
  [[nodiscard]] Terms terms_for(const TargetPolicy& rule, const Prefix& target) const;
  /// For a part of a prefix that has the `wider` allowance. A figure that a host has for itself takes the place of that
  /// one's.
  [[nodiscard]] OwnTerms own_terms(const Prefix& part, const Allowance& wider) const;
  /// Each of these is enough for a ban of the victim, or with kWholeSum for a diversion of the group with this name.
  [[nodiscard]] std::vector<Allowance> allowances_for(const Prefix& victim, const std::string& name) const;
  /// Whether it is one address, or lies in one IPv6 host and holds no other.
  [[nodiscard]] bool is_one_host(const Prefix& prefix) const;

  /// Each address of the victim gets the response of its own group.
  [[nodiscard]] Measures measures_for(const Prefix& victim) const;
  [[nodiscard]] Measures measures_for_sum(const std::string& name) const;
  /// Whether nothing is done against a flood on this victim, or with kWholeSum on the sum of this group.
  [[nodiscard]] bool spare(const Prefix& victim, const std::string& group) const;

  /// Whether any address of the prefix is to get filters.
  [[nodiscard]] bool wants_filters(const Prefix& prefix) const;
  /// What all of its addresses' groups choose. That is empty for the usual blackhole or filters, or if they differ.
  [[nodiscard]] Handling handling_of(const Prefix& prefix) const;
};

}  // namespace tallycast::detector
