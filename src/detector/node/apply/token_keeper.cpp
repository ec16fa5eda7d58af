#include "detector/node/apply/token_keeper.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <sstream>

#include "detector/config/log.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr const char* kMemoryPath = "/v1/peer/tokens";
constexpr std::string_view kFormat = "tokens 1";
constexpr Duration kCallLimit = 1s;
constexpr Duration kAskEvery = 500ms;

bool is_first_witness(NodeName node) { return node.role == Role::kWitness && node.id < kWitnesses; }

std::vector<NodeName> informants(const Cluster& cluster, NodeName self, std::size_t turn) {
  std::vector<NodeName> nodes = some_others(cluster, self, turn);
  std::erase_if(nodes, is_first_witness);
  std::ranges::copy_if(names_of(cluster, Role::kWitness), std::back_inserter(nodes), is_first_witness);
  std::erase(nodes, self);
  return nodes;
}

/// A node that has not heard the others since its own start vouches for no token.
std::string memories_in(std::span<const Answer> answers) {
  std::string all;
  for (const Answer& answer : answers) {
    std::istringstream lines(answer.body.value("memory", ""));
    for (std::string line; std::getline(lines, line);) {
      const bool is_revoked = line.find(" 1 ") == line.find(' ');
      all += is_revoked || answer.body.value("serving", false) ? line + '\n' : "";
    }
  }
  return all;
}

}  // namespace

TokenKeeper::TokenKeeper(const Settings& settings, NodeName self, const Roster& roster, RevisionFollower& revisions)
    : self_(self),
      roster_(&roster),
      revisions_(&revisions),
      heading_(
          fmt::format("{}\nname {:?}\nidentity {:?}\n\n", kFormat, settings.cluster.name, settings.cluster.identity)),
      copy_(self.in(settings.cluster).data_dir, kTokensName,
            "after a restart an old cluster file could bring a revoked token back"),
      has_memory_(revisions.had_copy()),
      // `found` needs a token, and the other nodes of a library's cluster may serve no HTTP.
      is_informed_((settings.cluster.identity.empty() && self.role == Role::kWitness) || !settings.detects()) {
  try {
    recall(settings.cluster);
  } catch (const Error& error) {
    log(self, fmt::format("its record of revoked tokens cannot be used: {}", error.what()));
  }
  // An edit revokes what the revision lists, even if this node has never run by that.
  if (settings.applied && settings.has_own_cluster) {
    Section top = Section::parse(settings.file, settings.applied->cluster());
    std::vector<TokenSpec> both = read_tokens(top);
    std::ranges::copy(settings.accepted_tokens(), std::back_inserter(both));
    tokens_.set(both);
  }
  tokens_.set(settings.accepted_tokens(), settings.tokens_stamp);
}

// The file has a digest of the rest, a heading, an empty line, and Tokens::memory().
void TokenKeeper::recall(const Cluster& cluster) {
  if (std::error_code absent; !exists(copy_.file(), absent)) {
    return;
  }
  const std::string text = read_text_file(copy_.file());
  const std::string rest = text.substr(text.find('\n') + 1);
  if (!text.starts_with(fmt::format("{}\n{}\n", short_digest(rest), kFormat))) {
    throw Error(fmt::format("{} is damaged, or is from a later release", copy_.file().string()));
  }
  const auto has = [&rest](std::string_view key, const std::string& value) {
    return rest.find(fmt::format("\n{} {:?}\n", key, value)) != std::string::npos;
  };
  // `found` changes the identity, and a resharding the name.
  if (has("name", cluster.name) || (!cluster.identity.empty() && has("identity", cluster.identity))) {
    tokens_.recall(rest.substr(std::min(rest.find("\n\n"), rest.size())));
    stored_ = rest;
    has_memory_ = true;
  }
}

std::jthread TokenKeeper::start() {
  store();
  return is_informed_ ? std::jthread() : start_thread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any resting;
    for (std::unique_lock lock(mutex); !stop.stop_requested() && !asking_.get();) {
      resting.wait_for(lock, stop, kAskEvery, [] { return false; });
    }
  });
}

void TokenKeeper::set(const Settings& settings) {
  tokens_.set(settings.accepted_tokens(), settings.tokens_stamp);
  if (!tokens_.refused().empty()) {
    const auto known = roster_->get();
    tokens_.learn(
        memories_in(Client(known->cluster)
                        .ask_all(informants(known->cluster, self_, 0), {.path = kMemoryPath, .timeout = kCallLimit})));
  }
  store();
}

void TokenKeeper::store() {
  const std::scoped_lock lock(mutex_);
  if (std::string text = heading_ + tokens_.memory(); (has_memory_ || is_informed_) && text != stored_) {
    stored_ = std::move(text);
    copy_.store(fmt::format("{}\n{}", short_digest(stored_), stored_));
  }
}

bool TokenKeeper::ask_others() {
  const auto known = roster_->get();
  const Client client(known->cluster);
  const std::vector<NodeName> nodes = informants(known->cluster, self_, turn_++);
  const std::vector<Answer> answers = client.ask_all(nodes, {.path = kMemoryPath, .timeout = kCallLimit});
  std::size_t witnesses = is_first_witness(self_) ? 1 : 0;
  bool is_told = has_memory_ || revisions_->is_current();
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const Json& body = answers[i].body;
    const RevisionId theirs = RevisionId::parse(body.value("revision", ""));
    if (const RevisionId own = revisions_->latest()->id(); theirs > own) {
      revisions_->take(borrow_revision(client, {&nodes[i], 1}, own, kCallLimit));
    }
    // Release 0.9.0 has no such call, and knows nothing beyond its revision, which a starting node borrows.
    is_told = is_told || answers[i].status == http_status::kNotFound;
    if (answers[i].ok() && revisions_->latest()->id() >= theirs) {
      is_told = is_told || body.value("informed", false);
      witnesses += is_first_witness(nodes[i]) ? 1 : 0;
    }
  }
  tokens_.learn(memories_in(answers));
  is_informed_ = is_told || witnesses >= 2;
  store();
  return is_informed_;
}

void TokenKeeper::add_to(Routes& routes) const {
  routes[kMemoryPath].handle = [this](const Request&) {
    // In this order, so that the rest is no older than the first.
    Json answer{{"informed", has_memory_ || is_informed_}, {"serving", is_informed_.load()}};
    answer["revision"] = revisions_->latest()->id().to_string();
    answer["memory"] = tokens_.memory();
    return Response::json(answer);
  };
}

}  // namespace tallycast::service
