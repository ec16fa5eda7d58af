#include "protocol/aggregator/saved_proof.hpp"

#include <algorithm>

#include "protocol/sums/timing.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMostClaims = 32;
constexpr int kQueriesInRoundTrip = 4;

std::uint64_t saved_through(const Stream& stream) { return std::min(stream.through, stream.released); }

}  // namespace

void SavedProof::Claims::add(Time time, const Streams& streams, const auto& need) {
  if (time <= proven_) {
    return;
  }
  Claim claim{time};
  streams.for_each_unretired([&](const Stream& stream) {
    if (const std::uint64_t number = need(stream); number > saved_through(stream)) {
      claim.needs.push_back(stream.at(number));
    }
  });
  // The oldest are the first to be reached.
  if (claims_.size() == kMostClaims) {
    claims_.pop_back();
  }
  claims_.push_back(std::move(claim));
}

void SavedProof::Claims::advance(const Streams& streams) {
  const auto is_reached = [&](const Mark& need) {
    const Stream* const stream = streams.find(need);
    return stream != nullptr && saved_through(*stream) >= need.number;
  };
  for (Claim& claim : claims_) {
    while (!claim.needs.empty() && is_reached(claim.needs.back())) {
      claim.needs.pop_back();
    }
    proven_ = claim.needs.empty() ? std::max(proven_, claim.time) : proven_;
  }
  std::erase_if(claims_, [this](const Claim& claim) { return claim.time <= proven_; });
}

SavedProof::SavedProof(Context& context, Ledger& ledger, Admit admit)
    : context_(&context), ledger_(&ledger), admit_(std::move(admit)), run_(context.random()) {}

void SavedProof::on_report(NodeId from, const Frame& frame, Time now) {
  const std::size_t witness = index_of(from);
  const std::optional<DiskReport> report = role_of(from) == Role::kWitness ? reports_.add(frame) : std::nullopt;
  if (!report || report->ticket.run != run_ || !admit_(witness, report->lives)) {
    return;
  }
  for (const Mark& mark : report->marks) {
    if (Streams::valid(mark) && mark.number > ledger_->streams.start()) {
      Stream& stream = ledger_->streams.open(mark);
      stream.disks.state(witness, mark.number);
      if (mark.number > stream.through) {
        ledger_->streams.revive(stream);
      }
      ledger_->release(stream, stream.disks.of_two(), now);
    }
  }
  round_trips_.observe(now - from_ns(report->ticket.sent_ns), now);
  Mirror& mirror = mirrors_.at(witness);
  mirror.life = report->lives.at(witness);
  mirror.version = std::max(mirror.version, report->version);
  mirror.as_of = std::max(mirror.as_of, report->complete ? from_ns(report->ticket.sent_ns) : kLongAgo);
  has_news_ =
      has_news_ || std::ranges::count_if(mirrors_, [&](const Mirror& one) { return one.as_of >= mirror.as_of; }) >= 2;
}

void SavedProof::forget(std::size_t witness) {
  mirrors_.at(witness) = {};
  on_two_disks_.clear();
}

void SavedProof::advance(Time stamped, Time now) {
  has_news_ = false;
  advanced_at_ = now;
  const Streams& streams = ledger_->streams;
  std::array<std::size_t, kWitnesses> by_age{0, 1, 2};
  std::ranges::sort(by_age, {}, [this](std::size_t witness) { return std::pair(mirrors_[witness].as_of, witness); });
  const Time all_three = mirrors_[by_age[0]].as_of;
  on_two_disks_.add(all_three, streams, [](const Stream& stream) { return stream.disks.of_two(); });
  if (const Time two = mirrors_[by_age[1]].as_of; two > all_three) {
    on_two_disks_.add(two, streams, [&](const Stream& stream) {
      return std::max(stream.disks.of(by_age[1]), stream.disks.of(by_age[2]));
    });
  }
  if (stamped > stamped_claimed_ + sums::kDiskPoll) {
    stamped_.add(stamped_claimed_ = stamped, streams, [](const Stream& stream) { return stream.through; });
  }
  on_two_disks_.advance(streams);
  stamped_.advance(streams);
}

Time SavedProof::poll(std::uint32_t lag_us, Duration timeout, Time now) {
  if (now >= ask_due_) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      context_->send(node_id(Role::kWitness, witness),
                     DiskQuery{{run_, to_ns(now)}, mirrors_[witness].life, mirrors_[witness].version, lag_us});
    }
    // Reports grow while they go unread, and so would add to a backlog.
    // Each also repeats the changes of a round trip, so a far aggregator would fill its own link.
    const Duration spaced = std::min(round_trips_.least(), timeout) / kQueriesInRoundTrip;
    ask_due_ = now + std::max(spaced, context_->backlogged ? sums::kKeenPoll : sums::kDiskPoll);
  }
  return ask_due_;
}

}  // namespace tallycast
