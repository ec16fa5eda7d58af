#include "cli/drafted_routers.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <iterator>
#include <ranges>
#include <string_view>
#include <utility>

namespace tallycast::cli {
namespace {

using detector::Address;
using Keys = std::map<std::string, std::string>;

/// Uptimes may count whole seconds, and the replicas answer at different moments.
constexpr std::int32_t kSameStartMs = 3000;
constexpr std::size_t kLineWidth = 110;
/// These differ between routers that are otherwise alike.
constexpr auto kOwnKeys = std::to_array<const char*>({"owner", "border_ports"});

constexpr std::string_view kPreface =
    "Drafted by `tallycast exporters draft`. Check each router's border_ports before you apply this. They must be the "
    "ports by which traffic enters your network. A port that was quiet is missing, and a link from another of your "
    "routers may be listed, whose traffic would then count twice. Replace each \"?\", by what follows it if that is "
    "right.";

struct Drafted {
  [[nodiscard]] std::string name() const {
    const Address& address = needs_agent ? *agent : *from.begin();
    return declared.empty() ? address.to_string() : declared;
  }

  /// As HeardSender's.
  std::string declared;
  /// Only those that are not declared.
  std::set<Address> from;
  std::optional<Address> agent;
  /// It shares a source address with another.
  bool needs_agent = false;
  std::vector<const HeardSender*> hearings;
  detector::RouterProposal proposal;
};

/// A router may send to each replica from another address. Routers that were configured from one template may share
/// an agent address, but not their start too.
bool are_one_router(const HeardSender& one, const HeardSender& other) {
  return one.sender == other.sender ||
         (one.started_ms && other.started_ms && one.sender.agent == other.sender.agent &&
          one.sender.agent != Address{} &&
          std::abs(std::int64_t{static_cast<std::int32_t>(*one.started_ms - *other.started_ms)}) <= kSameStartMs);
}

std::vector<Drafted> routers_in(const std::vector<HeardSender>& hearings) {
  std::map<detector::Sender, std::vector<const HeardSender*>> by_sender;
  std::ranges::for_each(hearings, [&](const HeardSender& one) { by_sender[one.sender].push_back(&one); });
  std::map<Address, std::size_t> agents_at;
  for (const detector::Sender& sender : std::views::keys(by_sender)) {
    agents_at[sender.from] += sender.agent ? 1 : 0;
  }
  std::vector<Drafted> routers;
  for (const auto& [sender, own] : by_sender) {
    // One protocol must do, or each packet would count twice.
    if (!sender.agent && agents_at[sender.from] != 0) {
      continue;
    }
    auto router = std::ranges::find_if(
        routers, [first = own.front()](const Drafted& one) { return are_one_router(*one.hearings.front(), *first); });
    router = router == routers.end() ? routers.insert(router, {.agent = sender.agent}) : router;
    if (own.front()->declared.empty()) {
      router->from.insert(sender.from);
    } else {
      router->declared = own.front()->declared;
    }
    router->needs_agent = router->needs_agent || agents_at[sender.from] > 1;
    router->hearings.insert(router->hearings.end(), own.begin(), own.end());
    if (sender.agent && by_sender.contains({sender.from})) {
      router->proposal.notes.emplace_back(
          "Its address sends IPFIX or NetFlow too, which is not counted. Turn one off.");
    }
  }
  std::ranges::stable_partition(routers, [](const Drafted& one) { return !one.declared.empty(); });
  return routers;
}

/// Among the replicas that get about all of it, that is the one that has had it, or else the least busy.
void choose_owner(Drafted& router, std::map<std::string, std::uint64_t>& loads) {
  const std::uint64_t most = std::ranges::max(router.hearings, {}, &HeardSender::measurements)->measurements;
  const HeardSender& best = *std::ranges::min(router.hearings, {}, [&](const HeardSender* one) {
    return std::tuple(10 * one->measurements < 9 * most, !one->has_owned, loads[one->replica]);
  });
  loads[best.replica] += best.measurements + 1;
  const std::vector<std::string> notes = std::exchange(router.proposal, best.proposal).notes;
  std::ranges::copy(notes, std::back_inserter(router.proposal.notes));
  router.proposal.keys["owner"] = best.replica;
  if (router.from.size() > 1) {
    router.proposal.notes.emplace_back("Its source addresses are taken for one router's, by their agent and uptime.");
  }
}

/// Traffic that two border ports both see would count twice.
void note_shared_flows(std::vector<Drafted>& routers) {
  std::map<std::uint32_t, std::pair<const Drafted*, std::uint32_t>> first_seen;
  for (Drafted& router : routers) {
    for (const auto& [port, flows] : router.proposal.flows) {
      std::optional<std::pair<const Drafted*, std::uint32_t>> other;
      for (const std::uint32_t flow : flows) {
        const auto& first = first_seen.try_emplace(flow, &router, port).first->second;
        other = first.first == &router ? other : first;
      }
      if (other) {
        router.proposal.notes.push_back(fmt::format(
            "Its port {} has flows that port {} of {} has too, so they would COUNT TWICE. Keep only the port at which "
            "they enter your network. If the two are one router, list both addresses in one table.",
            port, other->second, other->first->name()));
      }
    }
  }
}

/// A link inside the network looks like a border port, and sparse samples of two ports seldom share a flow. So where
/// a packet could pass two of the ports, only the operator can say that it does not.
void leave_borders_to_operator(std::vector<Drafted>& routers) {
  std::size_t ports = 0;
  for (const Drafted& router : routers) {
    ports += std::max<std::size_t>(router.proposal.flows.size(), router.declared.empty() ? 0 : 1);
  }
  for (Drafted& router : routers) {
    if (ports > 1 && !router.proposal.flows.empty()) {
      router.proposal.keys["border_ports"].insert(0, fmt::format("{} # ", detector::kUntold));
    }
  }
}

std::string comment(std::string_view text) {
  std::string lines = "#";
  std::size_t line_start = 0;
  for (const auto word : absl::StrSplit(std::string(text), ' ')) {
    if (lines.size() - line_start + word.size() >= kLineWidth) {
      line_start = lines.size() + 1;
      lines += "\n#";
    }
    lines.append(" ").append(word.data(), word.size());
  }
  return lines + "\n";
}

/// Gives the numbers of the notes that several routers have.
std::map<std::string, std::size_t> write_shared_notes(const std::vector<Drafted>& routers, std::string& text) {
  std::map<std::string, std::size_t> counts;
  for (const Drafted& router : routers) {
    std::ranges::for_each(router.proposal.notes, [&](const std::string& note) { ++counts[note]; });
  }
  std::map<std::string, std::size_t> numbers;
  for (const auto& [note, count] : counts) {
    if (count > 1) {
      const std::size_t number = numbers.size() + 1;
      numbers[note] = number;
      text += comment(fmt::format("Note {}, for each of {} routers: {}", number, count, note));
    }
  }
  return numbers;
}

std::string notes_of(const Drafted& router, const std::map<std::string, std::size_t>& shared) {
  std::string text;
  std::set<std::size_t> numbers;
  for (const std::string& note : router.proposal.notes) {
    if (shared.contains(note)) {
      numbers.insert(shared.at(note));
    } else {
      text += comment(note);
    }
  }
  return numbers.empty() ? text : text + comment(fmt::format("See note {}.", fmt::join(numbers, ", ")));
}

std::string addresses_of(const Drafted& router) {
  std::vector<std::string> from;
  std::ranges::transform(router.from, std::back_inserter(from), &Address::to_string);
  const std::string list = fmt::format(R"("{}")", fmt::join(from, R"(", ")"));
  return fmt::format("from = {}\n{}", from.size() == 1 ? list : fmt::format("[{}]", list),
                     router.needs_agent ? fmt::format("agent = \"{}\"\n", router.agent->to_string()) : "");
}

}  // namespace

std::string draft_of(const std::vector<HeardSender>& hearings) {
  std::vector<Drafted> routers = routers_in(hearings);
  std::map<std::string, std::uint64_t> loads;
  std::ranges::for_each(routers, [&](Drafted& router) { choose_owner(router, loads); });
  note_shared_flows(routers);
  leave_borders_to_operator(routers);

  std::string text = fmt::format("\n{}", comment(kPreface));
  for (const Drafted& router : routers) {
    for (const Address& from : router.declared.empty() ? std::set<Address>() : router.from) {
      text += comment(fmt::format(R"(The exporter {} sends from "{}" too. Add that to its from.)", router.declared,
                                  from.to_string()));
    }
  }
  std::erase_if(routers, [](const Drafted& router) { return !router.declared.empty(); });
  const std::map<std::string, std::size_t> shared_notes = write_shared_notes(routers, text);
  std::map<Keys, const Drafted*> models;
  std::set<std::string> names;
  for (const Drafted& router : routers) {
    text += fmt::format("\n[[exporter]]\n{}{}", notes_of(router, shared_notes), addresses_of(router));
    Keys kind = router.proposal.keys;
    std::ranges::for_each(kOwnKeys, [&](const char* key) { kind.erase(key); });
    // Routers behind different relays may have one agent address.
    const bool has_own_name = names.insert(router.name()).second;
    if (!has_own_name) {
      text += fmt::format("name = \"{}@{}\"\n", router.name(), router.from.begin()->to_string());
    }
    const Drafted* const model = models.contains(kind) ? models.at(kind) : nullptr;
    if (model != nullptr) {
      text += fmt::format("like = \"{}\"\n", model->name());
    } else if (has_own_name) {
      models[kind] = &router;
    }
    for (const auto& [key, value] : router.proposal.keys) {
      // One router's ports say nothing of another's, even where their numbers are the same.
      if (model == nullptr || key == "border_ports" || value != model->proposal.keys.at(key)) {
        text += fmt::format("{} = {}\n", key, value);
      }
    }
  }
  return text;
}

}  // namespace tallycast::cli
