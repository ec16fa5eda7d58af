// Keeping a replica's tail level with the updates that other nodes have.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/sums/tail.hpp"
#include "protocol/sync/vectors.hpp"

namespace tallycast {

/// It asks the aggregators for their vectors in turn, fetches what one has beyond the tail, and offers what it lacks.
/// If none answers, it asks the witnesses and the replicas that take updates.
/// It sends nothing unless saving has stopped, or the tail has something that is not known to be saved.
class TailIntake {
 public:
  /// The replica's own totals hold all that this aggregator had in its sums when they were of this height.
  using OnLevel = std::function<void(std::size_t aggregator, std::uint64_t height)>;

  /// The context and the tail must outlive it.
  TailIntake(Context& context, Tail& tail, OnLevel on_level);

  /// It ignores the kinds that do not concern it.
  void receive(NodeId from, const Frame& frame, Time now);
  /// `answering` are the aggregators that answer, and `timeout` is how long that may take.
  Time poll(bool saving_stopped, const std::vector<NodeId>& answering, Duration timeout, Time now);
  [[nodiscard]] bool is_fetching() const { return request_.has_value(); }

 private:
  struct Request {
    std::uint64_t tag = 0;
    Time sent;
    std::uint64_t arrived = 0;
    /// How many its answer has, once that is known.
    std::optional<std::uint64_t> expected;
  };

  void on_vector(NodeId from, const PeerVector& vector, Time now);
  void offer(NodeId to, std::vector<Mark> marks);
  Time fetch(Duration timeout, Time now);
  [[nodiscard]] RepairRequest next_request() const;

  static constexpr std::uint64_t kFirstWindow = 16;

  Context* context_;
  Tail* tail_;
  OnLevel on_level_;
  /// It stays empty, so that the vectors which come leave out no life.
  Streams no_streams_{0, 0};
  VectorExchange vectors_;
  bool saving_stopped_ = false;
  Time asked_at_ = kLongAgo;
  unsigned turn_;
  /// What this node's vector had beyond the tail.
  NodeId source_{};
  std::vector<Mark> wanted_;
  std::optional<Request> request_;
  /// How many updates a request may ask for.
  std::uint64_t window_ = kFirstWindow;
};

}  // namespace tallycast
