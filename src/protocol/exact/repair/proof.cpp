#include "protocol/exact/repair/proof.hpp"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

namespace tallycast {
namespace {

constexpr std::size_t kMostClaims = 16;
constexpr std::size_t kFewWaiting = 4096;
constexpr std::size_t kWaitingAhead = 8;

Time end_of(const UpdateHeader& header) { return Time{std::chrono::microseconds(header.end_us)}; }

/// When the first of these updates, which wait in the stream, was due here. kNever if they wait behind no hole.
Time first_due(const Stream& stream, const auto& early) {
  for (const auto& [number, body] : early) {
    if (const std::optional<Update> update = Update::open(body)) {
      return stream.clock.local(end_of(update->header));
    }
  }
  // Those of other topics have no date, and wait to be saved even if nothing is missing.
  return stream.has_early && stream.early.begin()->first > stream.through + 1 ? stream.lacking_since : kNever;
}

void add_names(std::vector<std::uint16_t>& sorted, const auto& by_publisher) {
  for (const auto& [publisher, place] : by_publisher) {
    if (const auto at = std::ranges::lower_bound(sorted, publisher);
        !place.is_summed() && (at == sorted.end() || *at != publisher)) {
      sorted.insert(at, publisher);
    }
  }
}

}  // namespace

void Proof::on_applied(Stream& stream, const Update& update, Time now) {
  const Place place{&stream, update.header.id.number};
  const Dating& dating = dating_of(update.frame.stamp(), now);
  if (place.number > stream.saved) {
    note_waiting(place, dating.earliest);
  }
  if (ledger_->streams.is_overtaken(stream)) {
    return;
  }
  const std::uint16_t publisher = stream.publisher;
  const bool was_silent = now - ledger_->heard(publisher) > timers::kSilent;
  // An update that waits behind a hole is not applied, so only now does it keep its publisher from being silent.
  ledger_->hear(publisher, std::min(stream.clock.local(end_of(update.header)), date_of(stream, update, dating)));
  if (ledger_->has_ended_holding()) {
    drained_[publisher] = place;
  } else if (was_silent) {
    returned_[publisher] = place;
  }
}

const Proof::Dating& Proof::dating_of(const Stamp& stamp, Time now) {
  if (stamp.time_us != dating_.time_us || stamp.epoch != dating_.epoch || now != dating_.now) {
    dating_ = {stamp.epoch, stamp.time_us, now,
               std::min(now, link_->earliest(stamp.epoch, stamp.time_us).value_or(now))};
    if (link_->knows(stamp.epoch)) {
      dating_.due = now - link_->since(stamp, now);
    }
  }
  return dating_;
}

void Proof::note_waiting(const Place& place, Time stamped) {
  waiting_.push_back({place, ++noted_});
  __builtin_prefetch(std::to_address(waiting_.end()) + kWaitingAhead, 1);
  while (!oldest_.empty() && oldest_.back().stamped >= stamped) {
    oldest_.pop_back();
  }
  oldest_.push_back({stamped, noted_});
}

/// The publisher's clock cannot date the first updates that a node gets of a stream, so the stamp must.
Time Proof::date_of(Stream& stream, const Update& update, const Dating& dating) {
  const UpdateHeader& header = update.header;
  if (dating.due) {
    stream.clock_is_settled =
        stream.clock_is_settled || stream.first_samples.are_over(header.id.number, header.unsaved);
    if (stream.clock_is_settled) {
      return *dating.due;
    }
    ledger_->glimpse(stream.publisher, *dating.due);
  }
  // It may be of any age. But if it calls an update saved that was lacking under a proof, it is later than
  // that.
  Undated& earlier = undated_[header.id.publisher];
  const bool is_same_life = earlier.id.life == header.id.life;
  if (is_same_life && header.id.number - earlier.id.number < header.unsaved) {
    return kLongAgo;
  }
  const Time unsaved_at = std::exchange(earlier, {header.id, proven_}).unsaved_at;
  return is_same_life ? unsaved_at : kLongAgo;
}

void Proof::on_disk(std::size_t witness, Stream& stream, std::uint64_t number) {
  stream.disks.state(witness, number);
  ledger_->save_soon(stream, stream.disks.of_two());
}

bool Proof::on_receipt(std::size_t witness, const Progress& receipt, std::optional<Time> after, Time now,
                       std::vector<Stream*>* behind) {
  std::optional<Target> target = ledger_->streams.read(receipt, behind, false, std::move(spare_[witness]));
  if (!target) {
    return false;
  }
  for (const auto& [stream, number] : target->needs()) {
    if (number > stream->through) {
      ledger_->want(*stream, number, std::nullopt, now);
    }
    on_disk(witness, *stream, number);
  }
  if (!ledger_->sums_in_turns) {
    ledger_->sum_due(now);
  }
  claim(witness, std::move(*target), after, std::chrono::microseconds(receipt.unsynced_us), now);
  return true;
}

void Proof::on_overheard(std::size_t witness, Target vector, std::optional<Time> after, Time now) {
  for (const auto& [stream, number] : vector.needs()) {
    ledger_->want(*stream, number, std::nullopt, now);
    ledger_->save(*stream, std::min(number, stream->on_disk), now);
  }
  claim(witness, std::move(vector), after, {}, now);
}

void Proof::claim(std::size_t witness, Target vector, std::optional<Time> after, Duration unsynced, Time now) {
  if (after && *after <= now) {
    std::deque<Claim>& claims = claims_[witness];
    // The oldest are the first to be reached.
    if (claims.size() == kMostClaims) {
      claims.pop_back();
    }
    claims.push_back({*after, unsynced, std::move(vector)});
  }
}

void Proof::on_vector(std::size_t witness, const PeerVector& vector, Time now) {
  for (const VectorRow& row : vector.rows) {
    on_disk(witness, ledger_->streams.open(row.applied), row.on_disk);
  }
  ledger_->sum_due(now);
}

void Proof::forget(std::size_t witness) {
  claims_[witness].clear();
  covered_.forget(witness);
  covered_unsynced_.forget(witness);
  for (Stream& stream : ledger_->streams.all()) {
    stream.disks.forget(witness);
  }
}

void Proof::advance(Time now) {
  started_ = std::min(started_, now);
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    std::deque<Claim>& claims = claims_[witness];
    for (std::size_t index = claims.size(); index-- > 0;) {
      if (claims[index].target.summed()) {
        covered_.state(witness, claims[index].after);
        covered_unsynced_.state(witness, claims[index].after - claims[index].unsynced);
        spare_[witness] = std::move(claims[index].target);
        claims.erase(claims.begin(), claims.begin() + static_cast<std::ptrdiff_t>(index) + 1);
        break;
      }
    }
  }
  proven_ = std::max(proven_, covered_.of_two());
  witnessed_ = std::max(witnessed_, covered_unsynced_.of_two());

  for (; !waiting_.empty(); waiting_.pop_front()) {
    const Waiting& first = waiting_.front();
    while (oldest_.front().until < first.serial) {
      oldest_.pop_front();
    }
    // What an ended life left with no two disks may never be saved.
    if (!first.is_summed() && (oldest_.front().stamped >= proven_ || !ledger_->streams.is_overtaken(*first.stream))) {
      break;
    }
  }
  if (waiting_.empty()) {
    oldest_.clear();
  } else if (waiting_.size() > (2 * compacted_size_) + kFewWaiting) {
    for (const Waiting& one : std::exchange(waiting_, {})) {
      if (!one.is_summed()) {
        waiting_.push_back(one);
      }
    }
    compacted_size_ = waiting_.size();
  }
  for (auto* const named : {&returned_, &drained_}) {
    std::erase_if(*named, [](const auto& one) { return one.second.is_summed(); });
  }
}

bool Proof::is_dead_end(const Stream& stream) const {
  const Time lacked_at = proven_ - (ledger_->streams.is_overtaken(stream) ? Duration{} : timers::kSilent);
  return stream.repair.since < lacked_at && first_due(stream, stream.early | std::views::reverse) < lacked_at;
}

Time Proof::oldest_lacking(Time now) const {
  Time oldest = waiting_.empty() ? kNever : oldest_.front().stamped;
  oldest = std::min(oldest, now - link_->horizon());
  for (const Stream* const stream : ledger_->lagging) {
    oldest = is_dead_end(*stream) ? oldest : std::min(oldest, first_due(*stream, stream->early));
  }
  return oldest;
}

Freshness Proof::missing(Time now) const {
  Freshness freshness{.holding_publishers = ledger_->holding(now)};
  const std::vector<NodeSpec>& replicas = context_->cluster.replicas;
  for (std::size_t publisher = 0; publisher < std::max(replicas.size(), ledger_->heard_below()); ++publisher) {
    if (now - ledger_->heard(publisher) > timers::kSilent) {
      freshness.silent_publishers.push_back(static_cast<std::uint16_t>(publisher));
    }
  }
  add_names(freshness.silent_publishers, returned_);
  add_names(freshness.holding_publishers, drained_);
  // One that has run beside this node counts, even if this node's cluster file has yet to list it.
  std::erase_if(freshness.silent_publishers, [&](std::uint16_t publisher) {
    return publisher < replicas.size() ? replicas[publisher].retired : ledger_->seen(publisher) <= started_;
  });
  return freshness;
}

}  // namespace tallycast
