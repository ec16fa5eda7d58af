// Passing a whole ledger to a node that is too far behind for repair.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/state/budget.hpp"
#include "protocol/state/image.hpp"
#include "protocol/sync/peers.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// Makes images of a ledger and serves their pages. Nodes that restart together share one image.
class SnapshotServer {
 public:
  SnapshotServer(Context& context, Ledger& ledger);

  void serve(NodeId to, const SnapshotRequest& request, Time now);
  Time poll(Time now);

  /// Starts an image of the ledger as it is now, and returns its id. Only while not building().
  std::uint64_t build(Time now);
  [[nodiscard]] bool building() const { return builder_.has_value(); }
  /// A finished image, which is kept for a while after its last use.
  [[nodiscard]] const Buffer* image(std::uint64_t id) const;
  /// The ledger has installed an image, so the one being built is void.
  void abandon() { builder_.reset(); }

 private:
  struct Image {
    std::uint64_t id = 0;
    Time captured;
    Time recent_until;
    Time used;
    Buffer bytes;
  };

  bool has_room_for(NodeId client, Time now);
  void send_pages(NodeId to, Image& image, const std::vector<PageRun>& runs, Time now);

  Context* context_;
  Ledger* ledger_;
  std::optional<ImageBuilder> builder_;
  Image next_;
  /// Oldest first.
  std::deque<Image> images_;
  /// When each last asked.
  std::map<NodeId, Time> clients_;
  Budget pages_;
};

/// Pulls an image in rounds, each as large as the last one's success allows.
class SnapshotClient {
 public:
  SnapshotClient(Context& context, const SwitchLink& link, const Peers& peers);

  /// Works while `wanted`, and finishes a transfer that has begun. With a `server`, it asks no other.
  Time poll(bool wanted, Time now, std::optional<NodeId> server = {});
  [[nodiscard]] bool busy() const { return transfer_.has_value(); }
  /// Pages have begun to arrive.
  [[nodiscard]] bool receiving() const { return transfer_ && transfer_->image != 0; }
  void on_wait(NodeId from, const SnapshotWait& wait, Time now);
  /// Returns the image that this page completes.
  std::optional<Buffer> on_page(NodeId from, const SnapshotPage& page, Time now);
  /// If another image is needed, the neighbour is asked first again.
  void on_installed() { attempts_ = 0; }

 private:
  struct Transfer {
    NodeId server{};
    Time began;
    std::uint64_t image = 0;
    Buffer bytes;
    std::vector<bool> have;
    std::size_t missing = 0;
    std::uint32_t window = 0;
    std::uint32_t asked = 0;
    std::uint32_t arrived = 0;
    std::uint32_t last_asked = 0;
    unsigned silent_rounds = 0;
  };

  NodeId choose_server();
  void ask(Transfer& transfer, Time now);

  Context* context_;
  const SwitchLink* link_;
  const Peers* peers_;
  std::optional<Transfer> transfer_;
  unsigned attempts_ = 0;
  Time due_ = kLongAgo;
  /// When the last image came.
  Time finished_ = kLongAgo;
};

}  // namespace tallycast
