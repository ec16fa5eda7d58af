// Passing a whole ledger to a node that is too far behind for repair.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/exact/ledger/image.hpp"
#include "protocol/exact/repair/page_pull.hpp"
#include "protocol/fabric/link/path_times.hpp"
#include "protocol/fabric/link/peers.hpp"
#include "protocol/fabric/link/switch_link.hpp"
#include "protocol/machine/budget.hpp"

namespace tallycast {

/// Makes images and serves their pages. Nodes that restart together share one image.
class SnapshotServer {
 public:
  using Begin = std::function<std::unique_ptr<ImageWork>()>;

  /// Its images are right for the keys of `scope`, so it serves only nodes that need no others.
  SnapshotServer(Context& context, Begin begin, Scope scope = {});

  void serve(NodeId to, const SnapshotRequest& request, Time now);
  Time poll(Time now);

  /// Starts an image of the node as it is now, and returns its id. Only while not building().
  std::uint64_t build(Time now);
  [[nodiscard]] bool building() const { return builder_ != nullptr; }
  /// A finished image, which is kept for a while after its last use.
  [[nodiscard]] std::shared_ptr<const Buffer> image(std::uint64_t id) const;
  /// The totals have been replaced, so the one being built is void. The finished ones lack what this node lacked, as
  /// its neighbours most likely do, so only those who have begun to pull them get more of them.
  void abandon();
  /// The size of the largest image that some node is pulling, or zero.
  [[nodiscard]] std::size_t bytes_in_demand() const;

 private:
  struct Image {
    std::uint64_t id = 0;
    Time captured;
    Time used;
    std::shared_ptr<const Buffer> bytes;
    bool is_served = false;
    bool is_outdated = false;
  };

  bool has_room_for(NodeId client, Time now);
  [[nodiscard]] bool has_memory_for_image() const;
  void send_pages(NodeId to, Image& image, const std::vector<PageRun>& runs, Time now);

  Context* context_;
  Begin begin_;
  Scope scope_;
  std::unique_ptr<ImageWork> builder_;
  Image next_;
  /// Oldest first.
  std::deque<Image> images_;
  /// When each last asked.
  std::map<NodeId, Time> clients_;
  Budget pages_;
};

/// Finds a node that has a recent image, and pulls it.
class SnapshotClient {
 public:
  SnapshotClient(Context& context, std::function<PathTimes()> path, const Peers& peers, Scope scope = {});
  SnapshotClient(Context& context, const SwitchLink& link, const Peers& peers, Scope scope = {})
      : SnapshotClient(
            context, [&link] { return PathTimes{link.timeout(), link.last_round_trip()}; }, peers, std::move(scope)) {}

  /// Works while `wanted`, and finishes a transfer that has begun. With a `server`, it asks no other.
  Time poll(bool wanted, Time now, std::optional<NodeId> server = {});
  [[nodiscard]] bool busy() const { return transfer_.has_value(); }
  /// Of the image whose pages have begun to arrive, or zero.
  [[nodiscard]] std::size_t image_bytes() const { return transfer_ ? transfer_->bytes.size() : 0; }
  /// The node that serves that image.
  [[nodiscard]] std::optional<NodeId> image_server() const {
    return transfer_ && transfer_->image != 0 ? std::optional(transfer_->server) : std::nullopt;
  }
  /// That image's id and vector, once its first pages have come. Otherwise zero and nothing.
  [[nodiscard]] std::pair<std::uint64_t, std::span<const Mark>> promise() const {
    return transfer_ && transfer_->vector ? std::pair(transfer_->image, std::span<const Mark>(*transfer_->vector))
                                          : std::pair<std::uint64_t, std::span<const Mark>>{};
  }
  /// Repairs lack room on the link.
  void yield(Time now) { pace_.back_off(now); }
  void on_wait(NodeId from, const SnapshotWait& wait, Time now);
  /// Returns the image that this page completes.
  std::optional<Buffer> on_page(NodeId from, const SnapshotPage& page, Time now);
  /// If another image is needed, the neighbour is asked first again.
  void on_installed() { attempts_ = 0; }
  /// The image had nothing new, so the next is put off, for longer with each attempt.
  void on_useless(Time now);

 private:
  struct Transfer {
    NodeId server{};
    Time began;
    PagePull pull;
    /// The node's early updates by then.
    std::uint64_t held_bytes = 0;
    /// When the server last answered.
    std::optional<Time> heard;
    std::uint64_t image = 0;
    Buffer bytes;
    std::vector<bool> have;
    /// How many pages have come with no gap before them, and how many had when the vector was last looked for.
    std::size_t in_order = 0;
    std::size_t searched = 0;
    std::optional<std::vector<Mark>> vector;
  };

  NodeId choose_server();
  [[nodiscard]] Duration timeout_of(const Transfer& transfer) const;
  [[nodiscard]] bool has_stalled(const Transfer& transfer, Time now) const;
  void hear(Transfer& transfer, Time now);
  Time ask_for_image(const Transfer& transfer, Time now);
  Time ask_for_pages(Transfer& transfer, Time now);

  Context* context_;
  std::function<PathTimes()> path_;
  const Peers* peers_;
  Scope scope_;
  PullPace pace_;
  std::optional<Transfer> transfer_;
  unsigned attempts_ = 0;
  /// When to ask for an image.
  Time due_ = kLongAgo;
  /// The last image, of which more word may be on its way, and when it came.
  std::uint64_t last_image_ = 0;
  Time finished_ = kLongAgo;
};

}  // namespace tallycast
