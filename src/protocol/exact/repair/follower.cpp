#include "protocol/exact/repair/follower.hpp"

#include <unordered_map>
#include <utility>

#include "protocol/wire/sums_messages.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kLeastKeptForImage = std::size_t{8} << 20U;
/// Over a link that carries 1.5 times the stream, twice an image's size is published while it crosses. The pull does
/// not use all the room, and short updates take more memory than bytes.
constexpr std::size_t kImagesHeld = 6;
/// A far node takes a few round trips to repeat a lost request, or to release what it has applied.
constexpr Duration kRoomKept = 4 * timers::kLongestRoundTrip;
/// The mean time between frames when a witness repeats its whole vector to every replica.
constexpr Duration kSummedGap = std::chrono::milliseconds(1);

Scope scope_of(const Ledger& ledger) {
  const Layout& layout = ledger.layout();
  Scope scope;
  for (Topic topic{}; ledger.partial() && raw(topic) < layout.all_topics(); topic = Topic{raw(topic) + 1}) {
    const std::uint32_t variable = layout.variable_of(topic);
    if (ledger.subscribed(topic) && (!layout.is_catch_all(topic) || layout.is_added(variable))) {
      const KeyRange keys = layout.reach_of(topic);
      scope.add({variable, keys.begin, keys.end});
    }
  }
  return scope;
}

}  // namespace

Follower::Follower(Context& context, Host& host, const SwitchLink& link, std::size_t retain_bytes,
                   std::vector<bool> topics, Outlet* outlet)
    : ledger(context, host, retain_bytes, std::move(topics), outlet),
      peers(context),
      repairer(context, ledger, link, peers),
      repair_server(context, &ledger),
      vectors(context, ledger.streams),
      snapshots(
          context, [this] { return begin_image(ledger); }, scope_of(ledger)),
      context_(&context),
      host_(&host),
      link_(&link),
      snapshot_client_(context, link, peers, scope_of(ledger)),
      most_kept_for_image_(std::max(4 * retain_bytes, kLeastKeptForImage)) {}

void Follower::receive(NodeId from, const Frame& frame, Time now) {
  Context& context = *context_;
  witness_heard_at_ = role_of(from) == Role::kWitness ? now : witness_heard_at_;
  switch (frame.kind()) {
    case Kind::kUpdate:
    case Kind::kRepair:
      on_update(from, frame, now);
      break;
    case Kind::kManifest:
      context.with<Manifest>(frame, [&](const Manifest& manifest) {
        // One whose stamp cannot be read may be of any age, even if it is news.
        const Stamp stamp = frame.stamp();
        ledger.accept(manifest, now, link_->knows(stamp.epoch) ? now - link_->since(stamp, now) : kLongAgo);
      });
      break;
    case Kind::kRangeRequest:
      repair_server.serve_range(from, frame, now);
      break;
    case Kind::kAnswered:
      context.with<Answered>(frame, [&](const Answered& answer) { repairer.on_answered(answer, now); });
      break;
    case Kind::kGone:
      context.with<Gone>(frame, [&](const Gone& gone) { repairer.on_gone(from, gone, now); });
      break;
    case Kind::kOffer:
      context.with<Offer>(frame, [&](const Offer& offer) { on_offer(from, offer, now); });
      break;
    case Kind::kSummed:
      context.with<Summed>(frame, [&](const Summed& summed) { on_summed(from, summed.marks, now); });
      break;
    case Kind::kVectorRequest:
      context.with<VectorRequest>(frame, [&](const VectorRequest& request) {
        vectors.serve(from, request, host_->describe_self(from, request), now);
      });
      break;
    case Kind::kVectorPage:
      context.with<VectorPage>(frame, [&](const VectorPage& page) {
        if (const std::optional<PeerVector> vector = vectors.on_page(from, page)) {
          on_vector(from, *vector, now);
        }
      });
      break;
    case Kind::kSnapshotRequest:
      context.with<SnapshotRequest>(frame, [&](const SnapshotRequest& request) {
        if (request.image != 0 || host_->serves_snapshot(from)) {
          snapshots.serve(from, request, now);
        } else {
          // A neighbour does better to wait until this node has caught up than to fetch a second image.
          context.send(from, SnapshotWait{!ledger.partial() && peers.rank() == 0 && peers.is_neighbour(from)});
        }
      });
      break;
    case Kind::kSnapshotWait:
      context.with<SnapshotWait>(frame, [&](const SnapshotWait& wait) { snapshot_client_.on_wait(from, wait, now); });
      break;
    case Kind::kSnapshotPage:
      context.with<SnapshotPage>(frame, [&](const SnapshotPage& page) { on_snapshot_page(from, page, now); });
      break;
    default:
      break;
  }
}

void Follower::on_update(NodeId from, const Frame& frame, Time now) {
  const std::optional<Update> update = Update::open(frame);
  if (!update) {
    ++context_->metrics.dropped_malformed;
  } else if (frame.kind() == Kind::kRepair) {
    repairer.on_repair(from, *update, now);
    ledger.accept(*update, now, link_->since(frame.stamp(), now));
  } else {
    ledger.accept(*update, now);
  }
}

Time Follower::poll(Time now, std::optional<NodeId> holder) {
  // Replicas are added and retired while the node runs.
  if (now >= peers_due_) {
    peers = Peers(*context_, left_out_);
    peers_due_ = now + timers::kSilent;
  }
  ledger.retire_lives();
  follow_promise();
  const Time repair = repairer.poll(now, snapshot_client_.image_server());
  if (promised_image_ != 0 && repairer.is_starved(now)) {
    snapshot_client_.yield(now);
  }
  holder = holder ? holder : last_holder(now);
  const bool wants_image = repairer.needs_snapshot() || holder;
  served_.follow(snapshots.bytes_in_demand(), repair_server.sequel_used(), now);
  ledger.retained.sequel.set_room(served_.bytes);
  taken_.follow(snapshot_client_.image_bytes(), repairer.follows_image() ? now : kLongAgo, now);
  const std::size_t room = room_for_image();
  ledger.make_room(room);
  ledger.keeps_newest = snapshot_client_.busy() && promised_image_ == 0;
  // An image is refused if it lacks something dropped here, and the ring may turn over while one is on its way.
  const bool awaits_image = wants_image || snapshot_client_.busy();
  ledger.retained.keep_all(awaits_image && ledger.retained.pinned_bytes() < std::max(most_kept_for_image_, room),
                           ledger.streams);
  return std::min({repair, snapshot_client_.poll(wants_image, now, holder), snapshots.poll(now)});
}

void Follower::leave_out(std::optional<NodeId> node) {
  if (std::exchange(left_out_, node) != node) {
    peers_due_ = kLongAgo;
  }
}

/// What the image will bring need be neither repaired nor held. What follows it must be both, or it would be gone by
/// the time that the image is here.
void Follower::follow_promise() {
  const auto [image, vector] = snapshot_client_.promise();
  if (std::exchange(promised_image_, image) == image) {
    return;
  }
  for (Stream& stream : ledger.streams.all()) {
    stream.promised = 0;
  }
  for (const Mark& mark : vector) {
    Stream& stream = ledger.streams.open(mark);
    stream.promised = mark.number;
    ledger.drop_early(stream, mark.number);
  }
}

void Follower::Room::follow(std::size_t image_bytes, Time repaired, Time now) {
  needed = image_bytes > 0 ? now : std::max(needed, repaired);
  if (image_bytes > 0 || now - needed > kRoomKept) {
    bytes = kImagesHeld * image_bytes;
  }
}

std::size_t Follower::room_for_image() const { return taken_.bytes; }

bool Follower::is_behind(Time now) const {
  return repairer.needs_snapshot() || snapshot_client_.busy() || repairer.is_behind(now);
}

bool Follower::is_stranded(Time now) const {
  return now - witness_heard_at_ > timers::kBehind + (2 * link_->timeout()) && !snapshot_client_.image_server() &&
         repairer.is_behind(now);
}

void Follower::on_vector(NodeId from, const PeerVector& vector, Time now) {
  Target target;
  std::unordered_map<const Stream*, VectorRow> theirs;
  for (const VectorRow& row : vector.rows) {
    Stream& stream = ledger.streams.open(row.applied);
    theirs[&stream] = row;
    if (role_of(from) == Role::kReplica) {
      learn_saved(from, stream, row.on_disk, now);
    }
    if (row.applied.number > stream.through && !peers.takes_all_sums(from)) {
      ledger.want(stream, row.applied.number, from, now);
      target.need(stream, row.applied.number);
    }
  }
  std::vector<Stream*> ahead;
  std::vector<Mark> summed;
  const auto compare = [&](Stream& stream) {
    const VectorRow& row = theirs[&stream];
    if (stream.through > std::max(row.applied.number, ledger.streams.start())) {
      ahead.push_back(&stream);
    }
    // The witnesses that told this node may have died since.
    if (stream.summed > std::max(row.on_disk, ledger.streams.start()) && role_of(from) == Role::kReplica) {
      summed.push_back(stream.at(stream.summed));
    }
  };
  if (vector.omits_retired) {
    ledger.streams.for_each_unretired(compare);
  } else {
    std::ranges::for_each(ledger.streams.all(), compare);
  }
  offer(from, ahead, now);
  vectors.tell_summed(from, std::move(summed));
  host_->on_vector(from, vector, std::move(target), now);
}

void Follower::offer(NodeId to, std::vector<Stream*> streams, Time now, std::size_t most) {
  const Time still_since = now - timers::kInFlight - (2 * (link_->timeout() + link_->distance(to)));
  std::erase_if(streams, [&](const Stream* stream) { return stream->advanced_at >= still_since; });
  if (streams.size() > most) {
    std::ranges::rotate(streams, streams.begin() + static_cast<std::ptrdiff_t>(context_->random() % streams.size()));
    streams.resize(most);
  }
  Offer offer;
  for (const Stream* const stream : streams) {
    offer.marks.push_back(stream->at(stream->through));
    if (offer.marks.size() == Offer::kMaxMarks || stream == streams.back()) {
      context_->send(to, offer);
      offer.marks.clear();
    }
  }
}

void Follower::on_offer(NodeId from, const Offer& offer, Time now) {
  for (const Mark& mark : offer.marks) {
    if (Streams::valid(mark)) {
      ledger.want(ledger.streams.open(mark), mark.number, from, now);
    }
  }
}

void Follower::learn_saved(NodeId from, Stream& stream, std::uint64_t number, Time now) {
  const bool has_only_totals = peers.takes_all_sums(from);
  ledger.want(stream, number, has_only_totals ? std::nullopt : std::optional(from), now);
  ledger.save(stream, number, now);
  // A replica that lists its topics has no bodies of the others, and only another such can use its totals.
  const bool may_lack_bodies = has_only_totals || (ledger.partial() && peers.lists_topics(from));
  // Two witnesses must never each hold totals that the other cannot take, so they take only each other's.
  if (may_lack_bodies && number > stream.through && role_of(context_->self) == Role::kReplica) {
    told_ = told_.value_or(Told{from, &stream, number, now});
    told_->by = from;
    told_->last = now;
  }
}

void Follower::on_summed(NodeId from, const std::vector<Mark>& marks, Time now) {
  std::vector<Mark> answer;
  for (const Mark& mark : marks) {
    if (!Streams::valid(mark)) {
      continue;
    }
    Stream& stream = ledger.streams.open(mark);
    if (role_of(from) == Role::kWitness && stream.summed > mark.number) {
      answer.push_back(stream.at(stream.summed));
    }
    learn_saved(from, stream, mark.number, now);
  }
  // A publisher's word of its own stream asks a witness what that knows to be saved.
  if (role_of(context_->self) == Role::kWitness && marks.size() == 1 &&
      from == node_id(Role::kReplica, marks.front().publisher) &&
      now >= answer_due_.try_emplace(from, now).first->second) {
    ledger.streams.for_each_unretired([&answer](const Stream& stream) { answer.push_back(stream.at(stream.saved)); });
    const std::size_t frames_to_all = context_->cluster.replicas.size() * (1 + (answer.size() / Summed::kMaxMarks));
    answer_due_[from] = now + (kSummedGap * static_cast<std::int64_t>(frames_to_all));
  }
  vectors.tell_summed(from, std::move(answer));
}

std::optional<NodeId> Follower::last_holder(Time now) {
  if (told_ && (told_->stream->through >= told_->number || now - told_->last > timers::kSilent)) {
    told_.reset();
  }
  const bool is_due = told_ && now - told_->first > timers::kPathDead + (2 * link_->timeout());
  return is_due ? std::optional(told_->by) : std::nullopt;
}

void Follower::on_snapshot_page(NodeId from, const SnapshotPage& page, Time now) {
  const std::optional<Buffer> image = snapshot_client_.on_page(from, page, now);
  if (!image) {
    return;
  }
  diverged_.erase(from);
  const std::optional<ImageLead> lead = lead_of(*image, ledger.streams);
  // Installing it would cost a witness a checkpoint, during which it acknowledges nothing.
  if (lead && !lead->has_updates) {
    repairer.on_useless_snapshot();
    snapshot_client_.on_useless(now);
    return;
  }
  if (!install_image(ledger, *image, now)) {
    ++context_->metrics.snapshots_refused;
    if (lead && lead->has_released) {
      diverged_.insert(from);
    }
    return;
  }
  ++context_->metrics.snapshots_installed;
  // What was kept for this image would count against a witness while it fetches the next.
  ledger.retained.keep_all(false, ledger.streams);
  snapshots.abandon();
  repairer.on_snapshot();
  snapshot_client_.on_installed();
  host_->on_snapshot(now);
  ledger.drain_all(now);
}

}  // namespace tallycast
