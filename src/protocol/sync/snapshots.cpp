#include "protocol/sync/snapshots.hpp"

#include <algorithm>

#include "protocol/sync/repair_server.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A node that takes an older image would have too much to repair after it.
constexpr Duration kRecent = 200ms;
/// A busy client may wait its longest timeout for a lost page, and would otherwise have to start again, for ever.
constexpr Duration kKeptAfterUse = 3 * timers::kLongestTimeout;
constexpr std::size_t kMostClients = 12;
constexpr Duration kClientKept = 50ms;
constexpr std::size_t kMostImages = 3;
constexpr Duration kBetweenImages = 20ms;
constexpr Duration kBetweenSteps = 50us;
/// A neighbour may never catch up.
constexpr Duration kNeighbourPatience = 2s;
constexpr std::uint32_t kFirstWindow = 64;
constexpr std::uint32_t kMostWindow = 1024;

std::uint32_t pages_in(std::size_t bytes) {
  return static_cast<std::uint32_t>((bytes + SnapshotPage::kDataBytes - 1) / SnapshotPage::kDataBytes);
}

/// Well above what the totals and the bodies that may not be dropped can take.
std::size_t most_image_bytes(const Cluster& cluster) {
  std::size_t bytes = (4 * cluster.tuning.witness_retain_bytes) + ((cluster.replicas.size() + 16) << 22U);
  for (const VariableSpec& variable : cluster.variables) {
    bytes += std::size_t{32} * variable.keys;
  }
  return bytes;
}

template <typename Byte>
std::span<Byte> page_of(std::span<Byte> image, std::uint32_t page) {
  const std::span<Byte> rest = image.subspan(page * SnapshotPage::kDataBytes);
  return rest.first(std::min(rest.size(), SnapshotPage::kDataBytes));
}

}  // namespace

SnapshotServer::SnapshotServer(Context& context, Ledger& ledger)
    : context_(&context), ledger_(&ledger), pages_(kServedPerSecond, 2 * kMostWindow) {}

std::uint64_t SnapshotServer::build(Time now) {
  builder_.emplace(*ledger_);
  next_ = {.id = context_->random() | 1U, .captured = now};
  return next_.id;
}

const Buffer* SnapshotServer::image(std::uint64_t id) const {
  const auto found = std::ranges::find(images_, id, &Image::id);
  return found == images_.end() ? nullptr : &found->bytes;
}

/// Sending the rest elsewhere keeps a mass restart from piling on to one node. A witness has nowhere else to go.
bool SnapshotServer::has_room_for(NodeId client, Time now) {
  std::erase_if(clients_, [now](const auto& seen) { return now - seen.second > kClientKept; });
  return clients_.size() < kMostClients || clients_.contains(client) || role_of(client) == Role::kWitness;
}

void SnapshotServer::serve(NodeId to, const SnapshotRequest& request, Time now) {
  const auto found = std::ranges::find_if(images_, [&](const Image& image) {
    return request.image == 0 ? now < image.recent_until && now - image.captured <= request.most_age_us * 1us
                              : image.id == request.image;
  });
  if (request.image == 0 && !has_room_for(to, now)) {
    context_->send(to, SnapshotWait{false});
    return;
  }
  clients_[to] = now;
  if (found != images_.end()) {
    send_pages(to, *found, request.runs, now);
    return;
  }
  if (request.image == 0 && images_.size() >= kMostImages) {
    std::erase_if(images_, [now](const Image& image) { return now - image.used > kRecent / 2; });
  }
  if (request.image == 0 && !building() && images_.size() < kMostImages) {
    build(now);
    ++context_->metrics.snapshots_served;
  }
  context_->send(to, SnapshotWait{request.image == 0 && building()});
}

void SnapshotServer::send_pages(NodeId to, Image& image, const std::vector<PageRun>& runs, Time now) {
  image.used = now;
  for (const PageRun& run : runs) {
    for (std::uint32_t page = run.first; page - run.first < run.count && page < pages_in(image.bytes.size()); ++page) {
      // Saving waits for a witness, so replicas must not use up its share.
      if (!pages_.spend(1, now) && role_of(to) != Role::kWitness) {
        ++context_->metrics.dropped_rate_limited;
        return;
      }
      context_->send(to, SnapshotPage{image.id, image.bytes.size(), page, page_of(Bytes(image.bytes), page)});
    }
  }
}

Time SnapshotServer::poll(Time now) {
  std::erase_if(images_, [now](const Image& image) { return now - image.used > kKeptAfterUse; });
  if (builder_ && builder_->step()) {
    // However long it took, those who waited for it must find it recent.
    images_.push_back(
        {next_.id, next_.captured, std::max(next_.captured + kRecent, now + (kRecent / 2)), now, builder_->take()});
    builder_.reset();
  }
  return builder_ ? now + kBetweenSteps : kNever;
}

SnapshotClient::SnapshotClient(Context& context, const SwitchLink& link, const Peers& peers)
    : context_(&context), link_(&link), peers_(&peers) {}

Time SnapshotClient::poll(bool wanted, Time now, std::optional<NodeId> server) {
  if (transfer_ && transfer_->image == 0 && !wanted) {
    transfer_.reset();
  }
  if (!transfer_ && !wanted) {
    attempts_ = 0;
    return kNever;
  }
  // The timeout is long during a backlog, and shrinks when that ends.
  const Time overdue = now + link_->timeout() + 4ms;
  if (due_ = transfer_ ? std::min(due_, overdue) : due_; now < due_) {
    return due_;
  }
  if (transfer_ && ++transfer_->silent_rounds > (transfer_->image == 0 ? 3U : 12U)) {
    transfer_.reset();
  }
  if (!transfer_) {
    transfer_ = Transfer{.server = server ? *server : choose_server(), .began = now, .window = kFirstWindow};
  }
  ask(*transfer_, now);
  return due_ = overdue;
}

/// One image should cross a host's link for all replicas on it. Otherwise a replica is second choice, because making an
/// image delays its flags. A witness may fold in only what another witness has, or two could each hold sums that the
/// other cannot take.
NodeId SnapshotClient::choose_server() {
  if (const std::optional<NodeId> neighbour = peers_->snapshot_neighbour(); attempts_++ == 0 && neighbour) {
    return *neighbour;
  }
  return role_of(context_->self) == Role::kWitness || attempts_ % 2 == 1 ? peers_->witness() : peers_->any();
}

void SnapshotClient::ask(Transfer& transfer, Time now) {
  if (transfer.image != 0) {
    const bool nearly_all = 8 * transfer.arrived >= 7 * transfer.asked;
    transfer.window = std::clamp(transfer.arrived * (nearly_all ? 8 : 5) / 4, kFirstWindow / 2, kMostWindow);
  }
  // If the last image was not enough, another from before it would not be either.
  const auto since_last_us = std::min<std::int64_t>((now - finished_) / 1us, UINT32_MAX);
  SnapshotRequest request{.image = transfer.image, .most_age_us = static_cast<std::uint32_t>(since_last_us)};
  transfer.asked = transfer.arrived = 0;
  const std::size_t pages = transfer.image == 0 ? transfer.window : transfer.have.size();
  for (std::uint32_t page = 0; page < pages && transfer.asked < transfer.window; ++page) {
    if (transfer.image != 0 && transfer.have[page]) {
      continue;
    }
    if (request.runs.empty() || page != transfer.last_asked + 1) {
      if (request.runs.size() == SnapshotRequest::kMaxRuns) {
        break;
      }
      request.runs.push_back({page, 0});
    }
    ++request.runs.back().count;
    ++transfer.asked;
    transfer.last_asked = page;
  }
  context_->send(transfer.server, request);
}

void SnapshotClient::on_wait(NodeId from, const SnapshotWait& wait, Time now) {
  if (!transfer_ || from != transfer_->server) {
    return;
  }
  const bool is_witness = role_of(from) == Role::kWitness;
  if (wait.coming && (is_witness || now - transfer_->began < kNeighbourPatience)) {
    transfer_->silent_rounds = 0;
    // A long timeout would outlast the time for which the image counts as recent.
    due_ = std::min(due_, now + kBetweenImages);
  } else {
    transfer_.reset();
    due_ = std::min(due_, now + 2ms);
  }
}

std::optional<Buffer> SnapshotClient::on_page(NodeId from, const SnapshotPage& page, Time now) {
  if (!transfer_ || from != transfer_->server || page.image_bytes > most_image_bytes(context_->cluster)) {
    return std::nullopt;
  }
  Transfer& transfer = *transfer_;
  if (transfer.image == 0) {
    transfer.image = page.image;
    transfer.bytes.resize(page.image_bytes);
    transfer.have.resize(transfer.missing = pages_in(page.image_bytes));
  }
  if (page.image != transfer.image || page.page >= transfer.have.size() || transfer.have[page.page] ||
      page.data.size() != page_of(Bytes(transfer.bytes), page.page).size()) {
    return std::nullopt;
  }
  std::ranges::copy(page.data, page_of(std::span(transfer.bytes), page.page).begin());
  transfer.have[page.page] = true;
  transfer.silent_rounds = 0;
  ++transfer.arrived;
  if (--transfer.missing > 0) {
    due_ = page.page == transfer.last_asked ? now : std::max(due_, now + 2ms);
    return std::nullopt;
  }
  finished_ = now;
  due_ = now + kBetweenImages;
  Buffer image = std::move(transfer.bytes);
  transfer_.reset();
  return image;
}

}  // namespace tallycast
