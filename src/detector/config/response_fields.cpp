#include "detector/config/response_fields.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace tallycast::detector {
namespace {

/// By family.
constexpr std::array kNextHopKeys{"next_hop_v4", "next_hop_v6"};
constexpr std::array kLengthKeys{"announce_length_v4", "announce_length_v6"};

bool is_same_address(const std::string& one, const std::string& other) {
  std::string cause;
  const std::optional<Prefix> parsed = Prefix::try_parse(one, cause);
  return parsed && parsed == Prefix::try_parse(other, cause);
}

/// Nothing shows what routers do with a route, so without `drops` it diverts only where all signs say so.
bool read_diverts(Section& section, const Response& response, const Response& blackhole) {
  const auto has_community = [&](std::string_view end) {
    return std::ranges::any_of(response.communities, [end](const std::string& it) { return it.ends_with(end); });
  };
  const bool is_blackhole = has_community("65535:666") ||
                            is_same_address(response.next_hops[0], blackhole.next_hops[0]) ||
                            is_same_address(response.next_hops[1], blackhole.next_hops[1]);
  const bool has_next_hop = !std::ranges::all_of(response.next_hops, &std::string::empty);
  // The well-known ones, such as NO_EXPORT, only say where a route may go.
  const auto is_of_blackhole = [&](const std::string& it) {
    return !it.starts_with("65535:") && std::ranges::count(blackhole.communities, it) != 0;
  };
  bool drops = is_blackhole || !has_next_hop || has_community(":666") ||
               std::ranges::any_of(response.communities, is_of_blackhole);
  section.read("drops", drops);
  if (!drops && (is_blackhole || !has_next_hop)) {
    section.fail("drops", "can be false only with a next hop of its own, and without the community 65535:666");
  }
  return !drops;
}

Response read_response(Section& section, const Response& blackhole) {
  Response response;
  read_route(section, response);
  response.diverts = read_diverts(section, response, blackhole);
  if (!response.diverts) {
    response = blackhole;
    read_route(section, response);
  }
  for (std::size_t family = 0; family < kLengthKeys.size(); ++family) {
    section.read(kLengthKeys.at(family), response.lengths.at(family));
    if (!response.diverts && response.lengths.at(family)) {
      section.fail(kLengthKeys.at(family),
                   "would drop the traffic of a victim's neighbours. It needs a response that diverts: one with a next "
                   "hop of its own, and no community that ends in :666 or that the blackhole has");
    }
  }
  return response;
}

/// Gives the response that `key` names, once it has checked that the group can use it.
const Response& chosen(Section& section, std::string_view key, const std::string& name, const ExabgpConfig& exabgp,
                       const Group& group) {
  const Response* const response = name == kFlowspec ? &exabgp.blackhole : exabgp.response(name);
  if (response == nullptr || name.empty()) {
    section.fail(key, fmt::format(R"(is '{}', but must be {}"blackhole", "flowspec" or the name of a [[response]])",
                                  name, key.starts_with("then") ? "" : R"("police", )"));
  }
  for (const Prefix& prefix : group.prefixes) {
    if (response->next_hops.at(raw(prefix.family())).empty()) {
      section.fail(key, fmt::format("is '{}', which needs {} for {}", name, kNextHopKeys.at(raw(prefix.family())),
                                    prefix.to_string()));
    }
  }
  return *response;
}

void check_sum(Section& section, std::string_view key, const ExabgpConfig& exabgp, const Group& group) {
  const Response& response = chosen(section, key, group.on_sum, exabgp, group);
  if (!response.diverts) {
    section.fail(key,
                 fmt::format("is '{}', which drops traffic, but a sum proves no address to be a victim. Name a "
                             "[[response]] that diverts, or set ban_unit = \"prefix\" with a limit for each prefix",
                             group.on_sum));
  }
  std::set<Prefix> routes;
  for (const Prefix& prefix : group.prefixes) {
    const std::vector<Prefix> pieces = response.announced_for(prefix, kMostAnnouncements);
    routes.insert(pieces.begin(), pieces.end());
    if (pieces.empty() || routes.size() > exabgp.max_announcements) {
      section.fail(key, fmt::format("needs more routes than max_announcements, which is {}", exabgp.max_announcements));
    }
  }
}

/// Reads a response, or if that is to police, the one that follows it. Returns the key of what it has read.
std::string_view read_choice(Section& section, const ExabgpConfig& exabgp, std::string_view key, std::string_view then,
                             bool& polices, std::optional<std::string>& name) {
  section.read(key, name);
  // Rules from before there was policing may have a response of that name.
  polices = name == kPolice && exabgp.response(*name) == nullptr;
  if (!polices && section.has(then)) {
    section.fail(then, fmt::format(R"(needs {} = "police")", key));
  }
  if (polices) {
    name.reset();
    section.read(then, name);
  }
  return polices ? then : key;
}

}  // namespace

void read_route(Section& section, Response& response) {
  for (std::size_t family = 0; family < kNextHopKeys.size(); ++family) {
    section.read(kNextHopKeys.at(family), response.next_hops.at(family));
  }
  section.read("communities", response.communities);
}

void read_responses(Section& top, ExabgpConfig& exabgp) {
  for (Section& section : top.tables("response")) {
    std::string name;
    section.require("name", name);
    if (name.size() > kLongestResponseName || std::ranges::any_of(name, absl::ascii_iscntrl) || name.empty()) {
      section.fail("name", fmt::format("must be a text of 1 to {} bytes", kLongestResponseName));
    }
    if (name == kFlowspec || exabgp.response(name) != nullptr) {
      section.fail("name", fmt::format("'{}' is taken: give the response another", name));
    }
    const Response& response = exabgp.responses[name] = read_response(section, exabgp.blackhole);
    section.finish();
    try {
      response.validate();
    } catch (const Error& error) {
      section.fail("name", fmt::format("'{}': {}", name, error.what()));
    }
  }
}

void read_choice_of_responses(Section& section, const ExabgpConfig& exabgp, Group& group) {
  const std::string_view key = read_choice(section, exabgp, "response", "then", group.polices, group.response);
  if (section.has("response") && section.has("flowspec")) {
    section.fail("response", "takes the place of flowspec, so give only one of them");
  }
  if (group.response) {
    chosen(section, key, *group.response, exabgp, group);
  } else if (group.polices) {
    group.response = Group::kNoBan;
  } else if (section.has("flowspec")) {
    bool filters = false;
    section.read("flowspec", filters);
    group.response = filters ? kFlowspec : kBlackhole;
  }
  std::optional<std::string> on_sum;
  const std::string_view of_sum = read_choice(section, exabgp, "on_sum", "then_on_sum", group.polices_sum, on_sum);
  if (section.has("on_sum") && !group.limits_sum()) {
    section.fail("on_sum", "needs sum_pps or sum_mbps");
  }
  if (on_sum) {
    group.on_sum = *on_sum;
    check_sum(section, of_sum, exabgp, group);
  }
  section.read("dry_run", group.is_dry_run);
  if (group.is_dry_run && (section.has("then") || section.has("then_on_sum"))) {
    section.fail("dry_run",
                 "would not keep `then` or `then_on_sum` from acting. Leave those out until the run is over");
  }
}

}  // namespace tallycast::detector
