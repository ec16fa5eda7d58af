#include "protocol/exact/replica/publisher.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/invariant.hpp"

namespace tallycast {
namespace {

constexpr unsigned kLeftoverOffers = 40;
/// Sending and saving a backlog is about half of what a spray costs.
constexpr std::size_t kPartWhenGivingWay = 4;
/// More calls than these wait for the tick, and share its frames.
constexpr std::size_t kFewCalls = 4;
/// How often all publishers together may send calls between ticks. It is a fifth of the ticks of 400.
constexpr double kEarlyPerSecond = 8000;
constexpr double kEarlyBurst = 16;

std::uint64_t in_us(Duration duration) {
  return static_cast<std::uint64_t>(std::chrono::duration_cast<std::chrono::microseconds>(duration).count());
}

}  // namespace

Publisher::Publisher(Context& context, SwitchLink& link, Observer& observer, Time now)
    : context_(&context),
      link_(&link),
      observer_(&observer),
      pending_(context),
      registration_(std::in_place, context, link),
      early_(kEarlyPerSecond / static_cast<double>(context.cluster.replicas.size()), kEarlyBurst),
      span_begin_(now) {}

void Publisher::on_returned(const Frame& frame, Time now) {
  // Nearly all are others' updates, so the publisher is looked at before anything is parsed.
  if (!window_ || load<2>(&frame.bytes()[kHeaderBytes]) != index_of(context_->self)) {
    return;
  }
  Mark id;
  Reader{frame.body()}(id);
  if (id.life == window_->life()) {
    window_->on_returned(id.number, frame, now);
  }
}

void Publisher::on_registered(std::size_t witness, const Registered& answer, Time now) {
  // As in a digest, one witness's word suffices. The old process of a replica that has moved gets nothing else.
  if (window_ && answer.predecessor.life > life()) {
    stop();
  }
  if (!registration_) {
    return;
  }
  const std::optional<Registration::Result> result = registration_->on_answer(witness, answer, now);
  if (!result) {
    return;
  }
  const Mark& end = result->predecessor;
  retire(end.life == life() ? end.number : 0);
  for (const Buffer& frame : std::exchange(inherited_, {})) {
    if (const std::optional<Update> update = Update::open(frame);
        update && Frame(frame).cluster() == context_->cluster_id) {
      leftovers_[update->header.id] = frame;
      owes_leftovers_ = true;
    }
  }
  registration_.reset();
  window_.emplace(*context_, *link_, *observer_, result->life);
  predecessor_ = end;
  last_with_entries_ = last_with_call_ = 0;
  leftover_offers_ = 0;
  published_at_ = kLongAgo;
}

void Publisher::on_digest(const BlockDigest& digest, const WitnessLives& known, Time now) {
  if (window_ && digest.is_crowded) {
    window_->on_crowded(now);
  }
  for (Bytes rows = digest.rows; std::optional<DigestRow> row = DigestRow::take(rows, index_of(context_->self));) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      // A witness that has restarted since may have lost what its earlier life told the speaker.
      row->disks[witness] = digest.lives[witness] == known[witness] ? row->disks[witness] : 0;
      present_.state(witness, ((digest.present >> witness) & 1U) != 0 ? now : kLongAgo);
    }
    if (window_ && row->life == life()) {
      on_row(*row, known, now);
    } else if (window_ && row->life > life()) {
      on_later_life(*row);
    }
  }
}

void Publisher::on_saved(const Saved& answer) {
  for (const Mark& mark : answer.marks) {
    leftovers_.erase(leftovers_.lower_bound({mark.publisher, mark.life, 0}), leftovers_.upper_bound(mark));
  }
  owes_leftovers_ = owes_leftovers_ && !leftovers_.empty();
}

void Publisher::on_row(const DigestRow& row, const WitnessLives& lives, Time now) {
  window_->on_row(row, now);
  const Mark saved{{row.publisher, row.life, saved_through()}};
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    if (std::min(saved.number, row.disks[witness]) > context_->cluster.tuning.counters_start) {
      context_->marks.on_disk(witness, lives[witness], row.disks[witness], saved, now);
    }
  }
}

/// A life that has not published may be a successor, or a run that died while registering. The witnesses can tell, and
/// let this process register again only in the second case.
void Publisher::on_later_life(const DigestRow& row) {
  if (std::ranges::max(row.disks) > context_->cluster.tuning.counters_start) {
    stop();
  } else if (!registration_) {
    registration_.emplace(*context_, *link_, life(), row.life);
  }
}

void Publisher::retire(std::uint64_t safe_through) {
  if (!window_) {
    return;
  }
  lost_track_ = lost_track_ || std::max(saved_through(), safe_through) < last_with_entries_;
  for (const SendWindow::Outgoing& update : window_->updates()) {
    if (const std::optional<Update> opened = Update::open(update.frame)) {
      leftovers_[opened->header.id] = update.frame;
    }
  }
  window_.reset();
  unannounced_ = {};
}

std::vector<Buffer> Publisher::unsaved() const {
  std::vector<Buffer> frames = inherited_;
  for (const auto& [id, frame] : leftovers_) {
    frames.push_back(frame);
  }
  if (window_ && saved_through() < last_with_entries_) {
    for (const SendWindow::Outgoing& update : window_->updates()) {
      frames.push_back(update.frame);
    }
  }
  return frames;
}

void Publisher::stop() {
  retire(0);
  registration_.reset();
  superseded_ = true;
}

void Publisher::forget(std::size_t witness) {
  if (registration_) {
    registration_->forget(witness);
  }
  if (window_) {
    window_->forget(witness);
  }
}

Bytes Publisher::find(const UpdateId& id) const {
  if (const auto found = leftovers_.find(id); found != leftovers_.end()) {
    return found->second;
  }
  return window_ ? window_->find(id) : Bytes{};
}

Time Publisher::poll(Time now) {
  // Leftovers go first, so that they are usually applied before the new life's updates.
  const Time leftovers = offer_leftovers(now);
  send_manifests();
  return std::min(
      {leftovers, registration_ ? registration_->poll(now) : kNever, window_ ? window_->poll(now) : kNever});
}

void Publisher::send_new(Time now) {
  if (window_) {
    send_manifests();
    window_->send_new(now);
  }
}

/// An update says whether counts are held back, which only ticks that still come can know.
bool Publisher::may_publish_early(std::size_t calls, Time now) const {
  return std::max(calls, calls_in_tick_) <= kFewCalls && accepting(now) && saved_through() >= last_with_call_ &&
         now - span_begin_ <= 2 * context_->cluster.tuning.tick && pending_.held() == 0;
}

bool Publisher::is_idle(Time now) const { return may_publish_early(pending_.calls() + 1, now); }

void Publisher::publish_early(Time now) {
  if (pending_.has_calls() && may_publish_early(pending_.calls(), now) && early_.spend(1, now)) {
    publish(pending_.take_only_calls(span_begin_, now).all, UpdateHeader::kEarly, now, now);
  }
}

void Publisher::begin_tick(Time due, Time now, std::size_t spared) {
  tick_due_ = due;
  const std::size_t room = may_publish() ? window_->begin_tick(now - span_begin_, now) : 0;
  const std::size_t part = (room + kPartWhenGivingWay - 1) / kPartWhenGivingWay;
  pending_.prepare(is_paused_ ? 0 : std::max(part, pending_.held() > 0 ? std::min(room, spared) : room));
}

void Publisher::end_tick(Time now) {
  if (!may_publish() && pending_.has_calls()) {
    return;
  }
  calls_in_tick_ = pending_.calls();
  PendingTick::Pieces& pieces = pending_.take(span_begin_, now);
  if (may_publish()) {
    if (pieces.all.empty() && now - published_at_ >= timers::kHeartbeat && window_->has_sent_all() &&
        !window_->unheard(now) && window_->state(now) != SendWindow::State::kStalled) {
      pieces.all.push_back(pending_.heartbeat(span_begin_));
    }
    if (!pieces.all.empty()) {
      publish(pieces.all, 0, tick_due_, now);
    }
  }
  span_begin_ = now;
  Metrics& metrics = context_->metrics;
  metrics.held_keys = pending_.held();
  metrics.ticks_held += window_ && metrics.held_keys > 0 ? 1 : 0;
  metrics.unsaved_bytes = window_ ? window_->bytes() : 0;
}

void Publisher::publish(const std::vector<PendingTick::Piece>& pieces, std::uint8_t flags, Time due, Time now) {
  TALLYCAST_ASSERT(window_);
  make_manifests(window_->next_id(), pieces, now);
  published_at_ = now;
  // Whoever has only the first updates of such a tick still lacks old counts.
  const bool is_late = std::ranges::any_of(
      pieces, [now](const PendingTick::Piece& piece) { return piece.drained || now - piece.begin > timers::kSilent; });
  for (const PendingTick::Piece& piece : pieces) {
    const bool holding = is_holding_ || pending_.held() > 0 || (is_late && &piece != &pieces.back());
    publish(*window_, piece, flags | (holding ? UpdateHeader::kHolding : 0), due, now);
  }
}

void Publisher::publish(SendWindow& window, const PendingTick::Piece& piece, std::uint8_t flags, Time due, Time now) {
  const Mark id = window.next_id();
  const std::uint64_t end_us = in_us(now.time_since_epoch());
  const bool follows = id.number == context_->cluster.tuning.counters_start + 1 && predecessor_.life != Life{};
  const UpdateHeader header{.id = id,
                            .unsaved = static_cast<std::uint32_t>(window.updates().size() + 1),
                            .end_us = end_us,
                            .span_us = std::max<std::uint64_t>(1, end_us - in_us(piece.begin.time_since_epoch())),
                            .following = piece.rest,
                            .flags = static_cast<std::uint8_t>((follows ? UpdateHeader::kHasPredecessor : 0) |
                                                               (piece.rest > 0 ? UpdateHeader::kGoesOn : 0) | flags |
                                                               (piece.drained ? UpdateHeader::kDrained : 0)),
                            .predecessor = predecessor_};
  context_->metrics.entries_drained += header.drained() ? piece.entries.size() : 0;
  last_with_entries_ = piece.entries.empty() ? last_with_entries_ : id.number;
  last_with_call_ = piece.first_call == piece.end_call ? last_with_call_ : id.number;
  Buffer frame = window.spare_frame();
  // So that it fits any later update too.
  frame.reserve(context_->cluster.tuning.datagram_bytes);
  Context::begin(frame, piece.topic);
  Writer writer(frame);
  writer(header);
  writer.append(pending_.block_of(piece));
  context_->finish(frame, Kind::kUpdate);
  observer_->on_published({id, piece.variable, piece.topic, piece.begin, now, piece.entries, header.drained(),
                           piece.first_call, piece.end_call});
  window.push(std::move(frame), due);
}

void Publisher::make_manifests(Mark first, const std::vector<PendingTick::Piece>& pieces, Time now) {
  // Only a replica that takes some of the updates needs them.
  if (!context_->has_takers_of_updates()) {
    return;
  }
  // Every subscriber of a lone variable gets its catch-all topic, and so has nothing to pass over.
  const Layout& layout = context_->layout;
  const auto is_shared = [&layout](const PendingTick::Piece& piece) {
    return piece.variable == 0 && (layout.topics() == 1 || layout.is_catch_all(piece.topic));
  };
  if (layout.variables().size() == 1 && std::ranges::all_of(pieces, is_shared)) {
    return;
  }
  const bool holding = is_holding_ || pending_.held() > 0;
  for (const PendingTick::Piece& piece : pieces) {
    unannounced_.push_back({first, holding, in_us(now.time_since_epoch()), piece.topic});
    ++first.number;
  }
}

/// A reader waits for each update that it has heard of, so none is announced while it waits for room.
void Publisher::send_manifests() {
  if (unannounced_.empty()) {
    return;
  }
  const std::uint64_t end = saved_through() + 1 + window_->sendable();
  const auto next_may_go = [&] { return !unannounced_.empty() && unannounced_.front().id.number < end; };
  while (next_may_go()) {
    const Unannounced first = unannounced_.front();
    Manifest manifest{first.id, std::move(manifest_topics_), first.holding, first.end_us};
    for (manifest.topics.clear(); next_may_go() && manifest.topics.size() < Manifest::kMaxTopics &&
                                  unannounced_.front().end_us == first.end_us &&
                                  unannounced_.front().id.number == first.id.number + manifest.topics.size();
         unannounced_.pop_front()) {
      manifest.topics.push_back(unannounced_.front().topic);
    }
    context_->send(link_->current(), manifest, kManifestTopic);
    manifest_topics_ = std::move(manifest.topics);
  }
}

void Publisher::add_problems(std::vector<std::string>& problems, Time now) const {
  if (!window_ || (!window_->unheard(now) && window_->state(now) != SendWindow::State::kStalled)) {
    return;
  }
  // Only digests bring stamps, so with none of those, a switch that answers is taken to work.
  const bool hears_witness = now - present_.of_any() <= timers::kUnanswered;
  if (window_->unheard(now) && (hears_witness || !link_->answers(index_of(link_->current()), now))) {
    problems.emplace_back(
        "No switch carries this replica's updates, so its counts are held back. Check the switches and the way to "
        "them.");
  } else if (link_->has_lost_leaf(now)) {
    problems.emplace_back(
        "No leaf answers, so no digests or updates arrive here and counts are held back. Check the leaves.");
  } else if (now - present_.of_two() > timers::kUnanswered) {
    problems.emplace_back(
        "Fewer than two witnesses acknowledge updates, so nothing is saved and counts are held back. Check the "
        "witnesses.");
  } else {
    problems.emplace_back(
        "The witnesses answer but are far behind in saving updates, so counts are held back. Their status says whether "
        "the disks or the load are the cause.");
  }
}

Time Publisher::offer_leftovers(Time now) {
  if (leftovers_.empty() || !window_) {
    return kNever;
  }
  if (now < leftovers_due_) {
    return leftovers_due_;
  }
  Offer offer;
  for (const auto& [id, frame] : leftovers_) {
    if (offer.marks.empty() || (offer.marks.back().life != id.life && offer.marks.size() < Offer::kMaxMarks)) {
      offer.marks.emplace_back();
    }
    offer.marks.back() = {id};
  }
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    context_->send(node_id(Role::kWitness, witness), offer);
    if (owes_leftovers_) {
      context_->send(node_id(Role::kWitness, witness), Saved{offer.marks});
    }
  }
  // Only offers made while the witnesses are saving count.
  if (!owes_leftovers_ && accepting(now) && ++leftover_offers_ == kLeftoverOffers) {
    leftovers_.clear();
  }
  return leftovers_due_ = now + timers::kLeftoverInterval;
}

}  // namespace tallycast
