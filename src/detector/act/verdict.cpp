#include "detector/act/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

namespace tallycast::act {
namespace {

using ingest::Prefix;

std::optional<Prefix> overlap(const Prefix& prefix, std::span<const Prefix> others) {
  const auto found = std::ranges::find_if(
      others, [&](const Prefix& other) { return prefix.contains(other) || other.contains(prefix); });
  return found == others.end() ? std::nullopt : std::optional(*found);
}

bool is_wholly_tracked(const Prefix& prefix, const ingest::PrefixTable& table) {
  for (unsigned length = 0; length <= prefix.length(); ++length) {
    if (const std::optional<Key> key = table.find(Prefix(prefix.address(), length)); key && !table.retired(*key)) {
      return true;
    }
  }
  // Narrower prefixes may fill it between them. Their sizes are added up in binary, with a digit for each length.
  std::set<unsigned> digits;
  std::optional<Prefix> last;
  for (const Key key : table.keys_within(prefix)) {
    const Prefix part = *table.prefix_of(key);
    if (!table.retired(key) && !(last && last->contains(part))) {
      last = part;
      unsigned length = part.length();
      while (digits.erase(length) != 0) {
        --length;
      }
      digits.insert(length);
    }
  }
  return digits.contains(prefix.length());
}

}  // namespace

std::optional<std::string> why_never_banned(const Prefix& prefix, const Policy& policy, const ExabgpConfig& exabgp,
                                            const ingest::PrefixTable& table) {
  if (!table.longest_match(prefix.address()) && table.keys_within(prefix).empty()) {
    return "it is in no tracked prefix";
  }
  const unsigned shortest = prefix.family() == ingest::Family::kIpv4 ? exabgp.shortest_v4 : exabgp.shortest_v6;
  if (prefix.length() < shortest) {
    return fmt::format("it is wider than /{}", shortest);
  }
  if (!is_wholly_tracked(prefix, table)) {
    return "it has addresses that are in no tracked prefix";
  }
  if (const std::optional<Prefix> allowed = overlap(prefix, policy.allow)) {
    return fmt::format("it overlaps {} on the allow list", allowed->to_string());
  }
  for (const Group& group : policy.groups) {
    if (const std::optional<Prefix> member = group.alert_only ? overlap(prefix, group.prefixes) : std::nullopt) {
      return fmt::format("it overlaps {} of the group '{}', which has alert_only", member->to_string(), group.name);
    }
  }
  return std::nullopt;
}

}  // namespace tallycast::act
