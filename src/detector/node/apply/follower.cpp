#include "detector/node/apply/follower.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "detector/config/cell_log.hpp"
#include "detector/config/log.hpp"
#include "detector/node/prefix_api.hpp"
#include "protocol/wire/sha256.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr const char* kLendPath = "/v1/peer/applied";
/// A silent node must not hold up another's start for long.
constexpr Duration kStartLimit = 300ms;
constexpr std::size_t kLendersAtStart = 6;
/// Switches, leaves and witnesses always go by this. `apply` itself gives its revision to all that it can reach.
constexpr Duration kAskEvery = 2s;
/// After a node that is down, or is itself out of touch.
constexpr Duration kAskNextAfter = 250ms;

/// In the file it follows its own SHA-256. The name keeps another cluster's folder from spreading its revision here.
struct Copy {
  Bytes cluster_name;
  Bytes revision;
  static void fields(auto& io, auto& m) { io(m.cluster_name, m.revision); }
};

Revision read_copy(const std::filesystem::path& file, std::string_view cluster_name) {
  const std::string text = read_text_file(file);
  Reader read(bytes_of(text));
  Digest digest{};
  read(digest);
  const std::optional<Copy> copy = digest == sha256(read.rest()) ? parse<Copy>(read.rest()) : std::nullopt;
  if (!copy) {
    throw Error(fmt::format("{} is damaged", file.string()));
  }
  return text_of(copy->cluster_name) == cluster_name ? Revision::decode(text_of(copy->revision)) : Revision();
}

Call lend_call(RevisionId after, Duration limit) {
  return {.path = kLendPath, .query = {{"after", after.to_string()}}, .timeout = limit};
}

Revision revision_in(const Answer& answer) try {
  return Revision::decode(unescaped(answer.body.value("revision", Json())));
} catch (const Error&) {
  // Nodes that read the witnesses report this.
  return {};
}

/// The first of each role come first, since a role's nodes may all be down together.
std::vector<NodeName> lenders_at_start(const Cluster& cluster, NodeName self) {
  std::vector<NodeName> nodes = names_of(cluster);
  std::erase(nodes, self);
  std::ranges::stable_sort(nodes, {}, &NodeName::id);
  nodes.resize(std::min(nodes.size(), kLendersAtStart));
  return nodes;
}

}  // namespace

Revision borrow_revision(const Client& client, std::span<const NodeName> nodes, RevisionId after, Duration limit) {
  Revision latest;
  for (const Answer& answer : client.ask_all(nodes, lend_call(after, limit))) {
    if (Revision lent = revision_in(answer); lent.id() > latest.id()) {
      latest = std::move(lent);
    }
  }
  return latest;
}

RevisionFollower::RevisionFollower(const Settings& own_files, NodeName self)
    : self_(self),
      cluster_name_(own_files.cluster.name),
      copy_(self.in(own_files.cluster).data_dir, kAppliedName,
            "after a restart this node may go by older tokens and rules until it reaches another") {
  Cluster cluster = own_files.cluster;
  try {
    if (std::error_code absent; exists(copy_.file(), absent)) {
      latest_ = std::make_shared<const Revision>(read_copy(copy_.file(), cluster_name_));
      cluster = own_files.at(latest_).cluster;
    }
  } catch (const Error& error) {
    log(self_, fmt::format("its copy of the applied files cannot be used: {}", error.what()));
  }
  const std::vector<NodeName> lenders = own_files.detects() ? lenders_at_start(cluster, self) : std::vector<NodeName>();
  if (Revision lent = borrow_revision(Client(cluster), lenders, latest_->id(), kStartLimit);
      lent.id() > latest_->id()) {
    latest_ = std::make_shared<const Revision>(std::move(lent));
    is_kept_ = false;
  }
}

RevisionFollower::Shared RevisionFollower::latest() const {
  const std::scoped_lock lock(mutex_);
  return latest_;
}

bool RevisionFollower::is_current() const { return followed_at_.load() > Clock::now() - kAskEvery; }

std::jthread RevisionFollower::start(const Roster& roster, std::function<void(const Shared&)> use) {
  const std::scoped_lock lock(taking_);
  // By now the node has made and locked its folder.
  if (!std::exchange(is_kept_, true)) {
    keep(*latest());
  }
  std::jthread thread = start_thread([this, &roster](const std::stop_token& stop) {
    ask_others(roster, stop);
    this->stop();
  });
  use_ = std::move(use);
  return thread;
}

void RevisionFollower::stop() {
  const std::scoped_lock lock(taking_);
  use_ = nullptr;
}

void RevisionFollower::ask_others(const Roster& roster, const std::stop_token& stop) {
  const auto rest = [&](Duration span) {
    std::unique_lock lock(mutex_);
    return !resting_.wait_for(lock, stop, span, [&] { return stop.stop_requested(); });
  };
  std::size_t turn = self_.id;
  for (bool is_in_touch = true; rest(is_in_touch ? kAskEvery : kAskNextAfter);) {
    const auto known = roster.get();
    std::vector<NodeName> lenders = followers_of(known->cluster);
    std::erase(lenders, self_);
    is_in_touch = is_current() || lenders.empty();
    if (!is_in_touch) {
      const Answer answer = Client(known->cluster).ask(lenders[turn % lenders.size()], lend_call(latest()->id(), 1s));
      take(revision_in(answer));
      is_in_touch = answer.body.value("current", Json()) == true;
      turn += is_in_touch ? 0 : 1;
    }
  }
}

bool RevisionFollower::follow(ControlRegister& witnesses, Duration limit) {
  const Shared own = latest();
  const auto give_back = [&own](const Cell& cell) {
    const bool is_behind = cell.value != own->bytes() && Revision::decode(cell.value).id() < own->id();
    return is_behind ? std::optional(own->bytes()) : std::nullopt;
  };
  const std::optional<Cell> cell = witnesses.update(kAppliedName, {.value = own->bytes()}, give_back, limit);
  if (!cell || (cell->value != own->bytes() && !take(Revision::decode(cell->value)))) {
    return false;
  }
  followed_at_ = Clock::now();
  return true;
}

bool RevisionFollower::take(Revision revision) {
  const std::scoped_lock alone(taking_);
  if (revision.id() <= latest()->id()) {
    return true;
  }
  if (!use_) {
    return false;
  }
  const auto next = std::make_shared<const Revision>(std::move(revision));
  use_(next);
  keep(*next);
  const std::scoped_lock lock(mutex_);
  latest_ = next;
  return true;
}

void RevisionFollower::keep(const Revision& revision) {
  const Buffer bytes = serialize(Copy{bytes_of(cluster_name_), bytes_of(revision.bytes())});
  copy_.store(text_of(sha256(bytes)) + text_of(bytes));
}

void RevisionFollower::add_to(Routes& routes) const {
  routes[kLendPath].handle = [this](const Request& request) {
    const std::vector<std::string_view> after = request.values("after");
    Json answer{{"current", is_current()}};
    if (const Shared own = latest(); own->id() > RevisionId::parse(after.empty() ? "" : after.front())) {
      answer["revision"] = absl::Base64Escape(own->bytes());
    }
    return Response::json(answer);
  };
}

}  // namespace tallycast::service
