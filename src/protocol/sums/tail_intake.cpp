#include "protocol/sums/tail_intake.hpp"

#include <algorithm>
#include <map>

#include "protocol/state/timers.hpp"
#include "protocol/sums/timing.hpp"
#include "protocol/sync/peers.hpp"
#include "protocol/sync/repair_server.hpp"

namespace tallycast {
namespace {

constexpr std::uint64_t kFirstFarWindow = 128;

}  // namespace

TailIntake::TailIntake(Context& context, Tail& tail, OnLevel on_level)
    : context_(&context),
      tail_(&tail),
      on_level_(std::move(on_level)),
      vectors_(context, no_streams_),
      turn_(index_of(context.self)) {}

void TailIntake::receive(NodeId from, const Frame& frame, Time now) {
  if (frame.kind() == Kind::kVectorPage) {
    context_->with<VectorPage>(frame, [&](const VectorPage& page) {
      if (const std::optional<PeerVector> vector = vectors_.on_page(from, page)) {
        on_vector(from, *vector, now);
      }
    });
  } else if (frame.kind() == Kind::kRepair && saving_stopped_) {
    if (const std::optional<Update> update = Update::open(frame); update && tail_->hold(*update) && request_) {
      ++request_->arrived;
    }
  } else if (frame.kind() == Kind::kAnswered) {
    context_->with<Answered>(frame, [&](const Answered& answer) {
      if (request_ && request_->tag == answer.tag) {
        request_->expected = answer.sent;
      }
    });
  }
}

void TailIntake::on_vector(NodeId from, const PeerVector& vector, Time now) {
  const bool is_aggregator = role_of(from) == Role::kAggregator;
  std::vector<Mark> ahead;
  std::vector<Mark> summed;
  std::map<std::pair<std::uint16_t, Life>, std::uint64_t> theirs;
  std::uint64_t height = 0;
  for (const auto& [applied, saved] : vector.rows) {
    theirs[{applied.publisher, applied.life}] = applied.number;
    if (applied.number > tail_->reached(applied)) {
      ahead.push_back(applied);
    }
    // A witness gives its own disk's here, which does not make an update saved.
    if (is_aggregator && saved > context_->cluster.tuning.counters_start) {
      summed.push_back({{applied.publisher, applied.life, saved}});
      height += saved;
    }
  }
  tail_->note_saved(summed, now);
  if (is_aggregator &&
      std::ranges::all_of(summed, [this](const Mark& mark) { return tail_->reached(mark) >= mark.number; })) {
    on_level_(index_of(from), height);
  }
  std::vector<Mark> lacking = tail_->unsaved();
  std::erase_if(lacking, [&](const Mark& end) { return theirs[{end.publisher, end.life}] >= end.number; });
  offer(from, std::move(lacking));
  if (saving_stopped_ && !ahead.empty()) {
    source_ = from;
    wanted_ = std::move(ahead);
  }
}

void TailIntake::offer(NodeId to, std::vector<Mark> marks) {
  if (!marks.empty()) {
    std::ranges::rotate(marks, marks.begin() + static_cast<std::ptrdiff_t>(context_->random() % marks.size()));
    marks.resize(std::min(marks.size(), Offer::kMaxMarks));
    context_->send(to, Offer{std::move(marks)});
  }
}

RepairRequest TailIntake::next_request() const {
  RepairRequest request;
  std::uint64_t room = window_;
  for (const Mark& end : wanted_) {
    Mark id = end;
    bool continues = false;
    for (id.number = tail_->reached(end) + 1; id.number <= end.number && room > 0; ++id.number) {
      if (!tail_->find(id).empty()) {
        continues = false;
        continue;
      }
      if (!std::exchange(continues, true)) {
        if (request.runs.size() == RepairRequest::kMaxRuns) {
          return request;
        }
        request.runs.push_back({id, 0});
      }
      ++request.runs.back().count;
      --room;
    }
  }
  return request;
}

/// One request is on its way at a time. It shrinks when much of the answer is lost.
Time TailIntake::fetch(Duration timeout, Time now) {
  if (request_) {
    const bool is_complete = request_->expected && request_->arrived >= *request_->expected;
    // Only an answer that has begun and not ended may take longer than a round trip.
    const bool is_coming = request_->arrived > 0 && !request_->expected;
    if (const Time overdue = request_->sent + ((is_coming ? 2 : 1) * timeout); !is_complete && now < overdue) {
      return overdue;
    }
    const bool went_well = request_->expected && 2 * request_->arrived > *request_->expected;
    window_ = std::clamp<std::uint64_t>(went_well ? 2 * window_ : window_ / 2, kFirstWindow, kMostAskedAtOnce);
    // The source has nothing to give, so the next vector starts another try.
    if (request_->expected == 0U) {
      wanted_.clear();
    }
    request_.reset();
  }
  const RepairRequest request = next_request();
  if (request.runs.empty()) {
    wanted_.clear();
    return kNever;
  }
  request_ = {context_->send(source_, request).tag(), now};
  ++context_->metrics.repair_requests_sent;
  return now + (2 * timeout);
}

Time TailIntake::poll(bool saving_stopped, const std::vector<NodeId>& answering, Duration timeout, Time now) {
  if (std::exchange(saving_stopped_, saving_stopped) && !saving_stopped) {
    wanted_.clear();
    request_.reset();
    tail_->drop_early();
  }
  if (!saving_stopped) {
    // A far replica has no time for the round trips in which a small window grows.
    window_ = timeout > sums::kLull ? kFirstFarWindow : kFirstWindow;
  }
  if (!saving_stopped && tail_->saved_at() != kNever) {
    return kNever;
  }
  const Duration interval = std::max(timers::kMostBackoff, timeout);
  if (now - asked_at_ >= interval) {
    asked_at_ = now;
    if (answering.empty()) {
      // The aggregators may have died with the only other copies.
      const Peers peers(*context_);
      offer(peers.any(), tail_->unsaved());
      if (saving_stopped) {
        vectors_.request(peers.witness(turn_++));
        vectors_.request(peers.replica());
      }
    } else {
      vectors_.request(answering[turn_++ % answering.size()]);
    }
  }
  return std::min(asked_at_ + interval, fetch(timeout, now));
}

}  // namespace tallycast
