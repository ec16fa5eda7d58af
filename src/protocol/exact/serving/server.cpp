#include "protocol/exact/serving/server.hpp"

#include <algorithm>
#include <utility>

#include "protocol/exact/sums/standing.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostInFeed = std::size_t{1} << 20U;

}  // namespace

class Server::Imaging final : public ImageWork {
 public:
  Imaging(Server& server, std::function<ImageStart()> start) : server_(&server), start_(std::move(start)) {}

  bool step() override {
    FeedSink& sink = *server_->sink_;
    if (id_ == 0 && !sink.is_cutting()) {
      server_->feed_.image = {id_ = ++server_->images_, start_()};
      server_->flush();
    }
    std::optional<Feed::Image> done = sink.take_image();
    if (done && done->id == id_) {
      image_ = std::move(done->bytes);
    }
    return !image_.empty();
  }
  [[nodiscard]] Duration pause() const override { return 500us; }

 private:
  Server* server_;
  std::function<ImageStart()> start_;
  std::uint64_t id_ = 0;
};

void Server::add(Bytes update, const Retained& lender) {
  lender.lend(update, feed_.updates);
  if (feed_.updates.bytes() >= kMostInFeed && Update::open(update).value().header.rest() == 0) {
    flush();
  }
}

void Server::replace(Recount totals) {
  feed_ = {.restart = std::move(totals)};
  flush();
}

std::unique_ptr<ImageWork> Server::begin_image(std::function<ImageStart()> start) {
  return std::make_unique<Imaging>(*this, std::move(start));
}

void Server::flush() { sink_->take(std::exchange(feed_, {})); }

bool Server::pass_on(NodeId from, Bytes datagram) {
  const std::optional<Frame> frame = Frame::open(datagram);
  const Kind kind = frame ? frame->kind() : Kind::kUpdate;
  const bool is_its = kind == Kind::kQuery || kind == Kind::kReply || kind == Kind::kPageRequest ||
                      (kind == Kind::kEcho && frame->topic() < kEndOfRollupTopics);
  if (is_its) {
    datagrams_.datagrams.emplace_back(from, Buffer(datagram.begin(), datagram.end()));
  }
  return is_its;
}

Feed::Situation Server::situation(const Proof& proof, Time now) const {
  const Freshness missing = proof.missing(now);
  Feed::Situation situation{.cluster_id = context_->cluster_id,
                            .proven = proof.proven(),
                            .silent = to_bits(missing.silent_publishers),
                            .holding = to_bits(missing.holding_publishers),
                            .timeout = link_->timeout()};
  // While stamped updates wait to be saved, or no switch shows that none is on its way, answers are stale.
  const Stamp latest = link_->latest(link_->current());
  const Time stamped =
      std::min(proof.oldest_lacking(now), link_->earliest(latest.epoch, latest.time_us).value_or(kLongAgo));
  // A proof that is older than that already, as it is far from the other witnesses, keeps its true age.
  const Time just_stale = std::min(proof.proven(), now - context_->cluster.tuning.freshness_bound - 1ms);
  situation.current = std::clamp(stamped + sums::kSavingAllowed, just_stale, proof.proven());
  for (std::size_t index = 0; index < context_->cluster.switches.size(); ++index) {
    if (link_->usable(index, now)) {
      situation.switches.push_back(node_id(Role::kSwitch, index));
    }
  }
  return situation;
}

void Server::fall_silent(const Proof& proof, Time now) {
  if (has_served_) {
    feed_.situation.emplace(situation(proof, now)).switches.clear();
    flush();
  }
}

void Server::poll(const Proof& proof, bool has_recovered, Time now) {
  Feed datagrams = std::exchange(datagrams_, {});
  const bool serves = has_recovered && proof.proven() != kLongAgo;
  if (proof.proven() > fed_proven_ || now - fed_at_ > 2 * sums::kDiskPoll) {
    fed_proven_ = proof.proven();
    fed_at_ = now;
    has_served_ = serves;
    if (serves) {
      feed_.situation = situation(proof, now);
      feed_.datagrams = std::exchange(datagrams.datagrams, {});
    }
    if (!feed_.empty()) {
      flush();
    }
    is_overwhelmed_ = sink_->backlog() > most_backlog(context_->cluster);
  }
  if (serves && !datagrams.empty()) {
    sink_->take(std::move(datagrams));
  }
}

}  // namespace tallycast
