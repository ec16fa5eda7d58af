#include "detector/revisions/keeper.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <future>

#include "detector/config/log.hpp"
#include "detector/config/own_addresses.hpp"
#include "detector/revisions/calls.hpp"
#include "detector/revisions/copies.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

/// A silent node must not hold up another's start for long.
constexpr Duration kStartLimit = 300ms;
constexpr Duration kCallLimit = 1s;
/// The lender may itself wait a second for the witnesses.
constexpr Duration kWitnessedCallLimit = 1500ms;

bool is_here(const NodeSpec& node) { return OwnAddresses().contain(HostPort::parse(node.address).socket_address()); }

bool lists(const Cluster& cluster, NodeName node) { return node.id < cluster.nodes(node.role).size(); }

}  // namespace

struct RevisionKeeper::Start {
  std::filesystem::path folder;
  KeptRevision kept;
  bool had_texts = false;
  /// As the revision has it.
  Cluster cluster;

  Start(const Settings& files, NodeName self) : cluster(files.cluster) {
    const auto consider = [&](const auto& fetch) {
      try {
        kept.revision = kept.revision.merged(fetch());
        cluster = files.with(std::make_shared<const Revision>(kept.revision)).cluster;
      } catch (const Error& error) {
        log(self, fmt::format("a copy of the applied files cannot be used: {}", error.what()));
      }
    };
    const auto read_own_copy = [&] {
      if (folder.empty() && lists(cluster, self)) {
        folder = self.in(cluster).data_dir;
        consider([&] {
          KeptRevision own = kept_in(folder, files.cluster);
          kept.known = std::move(own.known);
          had_texts = own.revision.is_applied();
          return own.revision;
        });
      }
    };
    consider([&] { return revision_beside(files); });
    // Only a revision says where a node that was added by one keeps its files. Its host's other nodes have that too.
    for (const NodeName other : lists(cluster, self) ? std::vector<NodeName>() : names_of(files.cluster)) {
      consider([&] { return kept_in(other.in(files.cluster).data_dir, files.cluster).revision; });
    }
    read_own_copy();
    // A rehearsal has the real cluster's name and key, and would pass for its later state.
    if (has_left(kept.revision, files.cluster) && lists(files.cluster, self) && is_here(self.in(files.cluster))) {
      throw Error(fmt::format(
          "{} is from a restore that moved every node, and {} names the witnesses from before it. If that was a "
          "rehearsal, empty this host's data folders. If not, copy to it the folder from which you restored. To "
          "move nodes back, first edit that and run `tallycast apply --without-witnesses`",
          folder.string(), files.file.string()));
    }
    consider(
        [&] { return borrow_revision(Client(cluster), some_others(cluster, self, 0), kept.revision, kStartLimit); });
    read_own_copy();
  }
};

RevisionKeeper::RevisionKeeper(const Settings& files, NodeName self)
    : RevisionKeeper(files, self, Start(files, self)) {}

RevisionKeeper::RevisionKeeper(const Settings& files, NodeName self, Start start)
    : self_(self),
      cluster_name_(files.cluster.name),
      had_texts_(start.had_texts),
      copy_(start.folder, kAppliedName, "after a restart this node may go by older rules until it reaches another"),
      follower_(self, std::move(start.kept), to_hex(make_cluster_key())) {}

Settings as_guest(Settings applied, const Cluster& files) {
  for (const NodeName node : names_of(files)) {
    if (std::vector<NodeSpec>& nodes = nodes_of(applied.cluster, node.role); node.id < nodes.size()) {
      nodes[node.id].address = node.in(files).address;
      nodes[node.id].http = node.in(files).http;
    }
  }
  applied.is_guest = true;
  return applied;
}

// A node that has applied texts, or that runs elsewhere, was replaced, and must not come back.
Settings RevisionKeeper::starting_settings(const Settings& files) const {
  Settings settings = files.with(follower_.latest());
  const NodeSpec& applied = self_.in(settings.cluster);
  if (had_texts_ || !lists(files.cluster, self_) || applied.address == self_.in(files.cluster).address ||
      is_here(applied) ||
      Client(settings.cluster).ask(self_, {.path = "/v1/status", .timeout = kCallLimit}).status != 0) {
    return settings;
  }
  return as_guest(std::move(settings), files.cluster);
}

std::jthread RevisionKeeper::start(const Roster& roster, ControlRegister* witnesses,
                                   std::function<void(const RevisionFollower::Shared&)> use) {
  const auto borrow = [&roster](std::span<const NodeName> nodes, const LoanRequest& request) {
    return ask_for_loans(Client(roster.get()->cluster), nodes, request,
                         request.needs_witnesses ? kWitnessedCallLimit : kCallLimit);
  };
  const auto give = [&roster](std::span<const NodeName> nodes, const Revision& revision) {
    give_revision(Client(roster.get()->cluster), nodes, revision, kCallLimit);
  };
  const auto store = [this](const KeptRevision& kept) {
    if (!kept.revision.bytes().empty() || !kept.known.empty()) {
      copy_.store(stored_form(kept, cluster_name_));
    }
  };
  // The thread comes first, since nobody would stop the follower if there were none to be had.
  std::promise<void> has_started;
  std::jthread thread = start_thread([this, started = has_started.get_future().share()](const std::stop_token& stop) {
    started.wait();
    std::mutex mutex;
    std::condition_variable_any resting;
    for (std::unique_lock lock(mutex); !stop.stop_requested();) {
      Duration rest = kCallLimit;
      try {
        rest = follower_.turn();
      } catch (const Error& error) {
        log(self_, fmt::format("the latest revision cannot be taken: {}", error.what()));
      }
      resting.wait_for(lock, stop, rest, [] { return false; });
    }
    follower_.stop();
  });
  follower_.start({[] { return Clock::now(); }, &roster, witnesses, borrow, give, std::move(use), store});
  has_started.set_value();
  return thread;
}

}  // namespace tallycast::detector
