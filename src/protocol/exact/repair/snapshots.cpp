#include "protocol/exact/repair/snapshots.hpp"

#include <algorithm>
#include <utility>

#include "protocol/exact/ledger/image.hpp"
#include "protocol/exact/repair/repair_server.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// An image may date from this long before a node began to ask. An older one would leave too much to repair.
constexpr Duration kRecent = 200ms;
/// A busy client may wait its longest timeout for a lost page, and would otherwise have to start again, for ever.
constexpr Duration kKeptAfterUse = 3 * timers::kLongestTimeout;
/// A far client asks for pages one round trip after it was told of the image.
constexpr Duration kKeptWhenFull = timers::kLongestTimeout + 100ms;
constexpr std::size_t kMostClients = 12;
constexpr Duration kClientKept = 50ms;
constexpr std::size_t kMostImages = 3;
constexpr Duration kBetweenImages = 20ms;
/// A neighbour may never catch up.
constexpr Duration kNeighbourPatience = 2s;
constexpr double kPagesServedAtOnce = 2048;
/// A link is meant to carry half as much again as the stream.
constexpr double kFirstShareOfStream = 0.5;
/// A server is left after this many timeouts of silence, before it has sent a page and after.
constexpr int kTimeoutsForImage = 4;
constexpr int kTimeoutsForPage = 12;

std::uint32_t pages_in(std::size_t bytes) {
  return static_cast<std::uint32_t>((bytes + SnapshotPage::kDataBytes - 1) / SnapshotPage::kDataBytes);
}

/// Well above what the totals and the bodies that may not be dropped can take.
std::size_t most_image_bytes(const Cluster& cluster) {
  return (4 * cluster.tuning.witness_retain_bytes) + ((cluster.replicas.size() + 16) << 22U) +
         (std::size_t{32} * cluster.tuning.most_keys);
}

template <typename Byte>
std::span<Byte> page_of(std::span<Byte> image, std::uint32_t page) {
  const std::span<Byte> rest = image.subspan(page * SnapshotPage::kDataBytes);
  return rest.first(std::min(rest.size(), SnapshotPage::kDataBytes));
}

}  // namespace

SnapshotServer::SnapshotServer(Context& context, Begin begin, Scope scope)
    : context_(&context),
      begin_(std::move(begin)),
      scope_(std::move(scope)),
      pages_(kServedPerSecond, kPagesServedAtOnce) {}

std::uint64_t SnapshotServer::build(Time now) {
  builder_ = begin_();
  next_ = {.id = context_->random() | 1U, .captured = now};
  return next_.id;
}

std::shared_ptr<const Buffer> SnapshotServer::image(std::uint64_t id) const {
  const auto found = std::ranges::find(images_, id, &Image::id);
  return found == images_.end() ? nullptr : found->bytes;
}

void SnapshotServer::abandon() {
  builder_.reset();
  for (Image& image : images_) {
    image.is_outdated = true;
  }
}

std::size_t SnapshotServer::bytes_in_demand() const {
  std::size_t most = 0;
  for (const Image& image : images_) {
    most = std::max(most, image.is_served ? image.bytes->size() : 0);
  }
  return most;
}

/// Sending the rest elsewhere keeps a mass restart from piling on to one node. A witness has nowhere else to go.
bool SnapshotServer::has_room_for(NodeId client, Time now) {
  std::erase_if(clients_, [now](const auto& seen) { return now - seen.second > kClientKept; });
  return clients_.size() < kMostClients || clients_.contains(client) || role_of(client) == Role::kWitness;
}

/// A node's room for keys allows for three images of them all, and one of those is for a checkpoint or a backup.
bool SnapshotServer::has_memory_for_image() const {
  std::size_t kept = 0;
  std::size_t largest = 0;
  for (const Image& image : images_) {
    kept += image.bytes->capacity();
    largest = std::max(largest, image.bytes->capacity());
  }
  return images_.empty() || (kept + largest) / (2 * kImageBytesOfKey) <= context_->key_room;
}

void SnapshotServer::serve(NodeId to, const SnapshotRequest& request, Time now) {
  const auto found = std::ranges::find_if(images_, [&](const Image& image) {
    return request.image == 0 ? !image.is_outdated && now - image.captured <= request.most_age_us * 1us
                              : image.id == request.image;
  });
  if (request.image == 0 && (!scope_.covers(request.scope) || !has_room_for(to, now))) {
    context_->send(to, SnapshotWait{false});
    return;
  }
  clients_[to] = now;
  if (found != images_.end()) {
    send_pages(to, *found, request.runs, now);
    return;
  }
  if (request.image == 0 && (images_.size() >= kMostImages || !has_memory_for_image())) {
    std::erase_if(images_, [now](const Image& image) { return now - image.used > kKeptWhenFull; });
  }
  // Replicas on narrow links may hold all the others for minutes.
  const std::size_t most = kMostImages + (role_of(to) == Role::kWitness ? kWitnesses - 1 : 0);
  if (request.image == 0 && !building() && images_.size() < most && has_memory_for_image()) {
    build(now);
    ++context_->metrics.snapshots_served;
  }
  context_->send(to, SnapshotWait{request.image == 0 && building(), request.image});
}

void SnapshotServer::send_pages(NodeId to, Image& image, const std::vector<PageRun>& runs, Time now) {
  image.used = now;
  image.is_served = true;
  if (runs.empty()) {
    context_->send(to, SnapshotPage{.image = image.id, .image_bytes = image.bytes->size()});
  }
  for (const PageRun& run : runs) {
    for (std::uint32_t page = run.first; page - run.first < run.count && page < pages_in(image.bytes->size()); ++page) {
      // Saving waits for a witness, so replicas must not use up its share.
      if (!pages_.spend(1, now) && role_of(to) != Role::kWitness) {
        ++context_->metrics.dropped_rate_limited;
        return;
      }
      context_->send(to, SnapshotPage{image.id, image.bytes->size(), page, page_of(Bytes(*image.bytes), page)});
    }
  }
}

Time SnapshotServer::poll(Time now) {
  std::erase_if(images_, [now](const Image& image) { return now - image.used > kKeptAfterUse; });
  if (builder_ && builder_->step()) {
    images_.push_back({next_.id, next_.captured, now, std::make_shared<const Buffer>(builder_->take())});
    builder_.reset();
  }
  return builder_ ? now + builder_->pause() : kNever;
}

SnapshotClient::SnapshotClient(Context& context, std::function<PathTimes()> path, const Peers& peers, Scope scope)
    : context_(&context),
      path_(std::move(path)),
      peers_(&peers),
      scope_(scope.ranges.size() <= Scope::kMostInRequest ? std::move(scope) : Scope{}) {}

Time SnapshotClient::poll(bool wanted, Time now, std::optional<NodeId> server) {
  if (transfer_ && transfer_->image == 0 && !wanted) {
    transfer_.reset();
  }
  if (!transfer_ && !wanted) {
    attempts_ = 0;
    return kNever;
  }
  if (transfer_ && has_stalled(*transfer_, now)) {
    transfer_.reset();
    due_ = now;
  }
  if (!transfer_ && wanted && now >= due_) {
    // The first pull finds the link's limit by overshooting it. The updates that this costs may be why another is
    // needed.
    if (now - finished_ > kKeptAfterUse) {
      pace_ = {};
    }
    ++attempts_;
    transfer_.emplace(Transfer{server ? *server : choose_server(), now, PagePull(pace_), context_->metrics.held_bytes});
  }
  if (!transfer_) {
    return wanted ? due_ : kNever;
  }
  return transfer_->image == 0 ? ask_for_image(*transfer_, now) : ask_for_pages(*transfer_, now);
}

/// One image should cross a host's link for all replicas on it. Otherwise a replica is second choice, because making an
/// image delays its flags. A witness may fold in only what another witness has, or two could each hold sums that the
/// other cannot take.
NodeId SnapshotClient::choose_server() {
  if (const std::optional<NodeId> neighbour = peers_->snapshot_neighbour(); attempts_ == 1 && neighbour) {
    return *neighbour;
  }
  if (role_of(context_->self) != Role::kWitness && attempts_ % 2 == 0) {
    return peers_->any();
  }
  const bool is_witness = role_of(context_->self) == Role::kWitness;
  // A witness has only two to choose from, and chance would often bring it back to the one that has just failed.
  const bool takes_turns = context_->places.regions() > 1 || (is_witness && attempts_ > 1);
  return takes_turns ? peers_->witness(is_witness ? attempts_ - 1 : attempts_ / 2) : peers_->witness();
}

Duration SnapshotClient::timeout_of(const Transfer& transfer) const {
  return path_().timeout + context_->places.round_trip(context_->self, transfer.server);
}

/// The servers may all be farther than the switch, so each attempt waits longer. So does a transfer with much to lose.
bool SnapshotClient::has_stalled(const Transfer& transfer, Time now) const {
  const Duration timeout = pace_.timeout(std::max(timeout_of(transfer), path_().last_round_trip));
  if (transfer.image == 0) {
    const Duration extra = std::min(kBetweenImages * (attempts_ - 1), timers::kLongestTimeout);
    return now - transfer.heard.value_or(transfer.began) > (kTimeoutsForImage * timeout) + extra;
  }
  const Time since = transfer.pull.unanswered_since();
  return since != kNever &&
         now - since > (kTimeoutsForPage * timeout) + std::min((since - transfer.began) / 4, kKeptAfterUse);
}

/// It does not wait for each answer, since all that is published from the image's capture on must be held.
Time SnapshotClient::ask_for_image(const Transfer& transfer, Time now) {
  if (now >= due_) {
    // If the last image was not enough, another from before it would not be either.
    const Duration most_age = now - std::max(transfer.began - kRecent, finished_);
    const auto most_age_us = static_cast<std::uint32_t>(std::min<std::int64_t>(most_age / 1us, UINT32_MAX));
    context_->send(transfer.server, SnapshotRequest{.most_age_us = most_age_us, .scope = scope_});
    due_ = now + std::min(path_().timeout + timers::kLeastTimeoutMargin, kBetweenImages);
  }
  return due_;
}

Time SnapshotClient::ask_for_pages(Transfer& transfer, Time now) {
  const Duration timeout = timeout_of(transfer);
  transfer.pull.expire(timeout, now);
  const auto has = [&](std::uint32_t page) -> bool { return transfer.have[page]; };
  if (const SnapshotRequest request{transfer.image, transfer.pull.next(has, timeout, now)}; !request.runs.empty()) {
    context_->send(transfer.server, request);
  }
  return transfer.pull.due(timeout, now);
}

void SnapshotClient::on_useless(Time now) { due_ = now + std::min(kBetweenImages * attempts_, kRecent); }

void SnapshotClient::hear(Transfer& transfer, Time now) {
  if (!std::exchange(transfer.heard, now)) {
    pace_.sample(std::min(now - transfer.began, timers::kLongestRoundTrip), now);
  }
}

void SnapshotClient::on_wait(NodeId from, const SnapshotWait& wait, Time now) {
  if (!transfer_ || from != transfer_->server) {
    return;
  }
  if (wait.coming && (role_of(from) == Role::kWitness || now - transfer_->began < kNeighbourPatience)) {
    hear(*transfer_, now);
  } else if (transfer_->image == 0 || wait.image == transfer_->image) {
    transfer_.reset();
    due_ = std::min(due_, now + 2ms);
  }
}

std::optional<Buffer> SnapshotClient::on_page(NodeId from, const SnapshotPage& page, Time now) {
  if (!transfer_ || from != transfer_->server || page.image_bytes > most_image_bytes(context_->cluster)) {
    return std::nullopt;
  }
  Transfer& transfer = *transfer_;
  if (transfer.image == 0 && page.image != last_image_ && page.image_bytes > 0) {
    hear(transfer, now);
    // Between regions, so much would be published while the pull gathered speed that it could not all be held.
    const double held = static_cast<double>(context_->metrics.held_bytes) - static_cast<double>(transfer.held_bytes);
    const std::chrono::duration<double> path = context_->places.round_trip(context_->self, from);
    pace_.start_from(kFirstShareOfStream * held / SnapshotPage::kDataBytes *
                     (path / std::max(now - transfer.began, timers::kPullStep)));
    transfer.image = page.image;
    transfer.bytes.resize(page.image_bytes);
    transfer.have.resize(pages_in(page.image_bytes));
    for (std::uint32_t index = 0; index < transfer.have.size(); ++index) {
      transfer.pull.want(index);
    }
  }
  if (page.image != transfer.image || page.page >= transfer.have.size() || transfer.have[page.page] ||
      page.data.size() != page_of(Bytes(transfer.bytes), page.page).size()) {
    return std::nullopt;
  }
  std::ranges::copy(page.data, page_of(std::span(transfer.bytes), page.page).begin());
  transfer.have[page.page] = true;
  transfer.pull.on_page(page.page, now);
  while (transfer.in_order < transfer.have.size() && transfer.have[transfer.in_order]) {
    ++transfer.in_order;
  }
  if (transfer.in_order < transfer.have.size()) {
    if (!transfer.vector && 4 * transfer.in_order > 5 * transfer.searched) {
      transfer.searched = transfer.in_order;
      transfer.vector = vector_of(Bytes(transfer.bytes).first(transfer.in_order * SnapshotPage::kDataBytes));
    }
    return std::nullopt;
  }
  finished_ = now;
  last_image_ = transfer.image;
  due_ = now + kBetweenImages;
  Buffer image = std::move(transfer.bytes);
  transfer_.reset();
  return image;
}

}  // namespace tallycast
