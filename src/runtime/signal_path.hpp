// A replica's Signaller, and its way out.
#pragma once

#include <bit>
#include <stdexcept>

#include "protocol/fast/signaller.hpp"
#include "protocol/fast/view.hpp"
#include "runtime/fast_thread.hpp"

namespace tallycast {

/// For the first thread, which has the ticks. A signal leaves before anything else of its turn is made.
class SignalPath final : private Network {
 public:
  /// Takes the whole cluster. The socket and the thread must outlive it.
  SignalPath(const Cluster& cluster, NodeId self, const Socket& socket, const FastThread& fast)
      : context(fast_view(cluster), self, *this, std::bit_cast<Seed>(make_cluster_key())),
        signaller(context, {[&fast] { return fast.ways(); }, [this] { flush(); }}, Clock::now()),
        outbox_(socket, Queue::kFast) {}

  Context context;
  Signaller signaller;

 private:
  void send(NodeId to, Bytes datagram) override { outbox_.add(to, datagram); }
  void multicast(Fanout /*fanout*/) override { throw std::logic_error("only a switch copies frames"); }
  void flush() { context.metrics.dropped_send += outbox_.flush(); }

  Outbox outbox_;
};

}  // namespace tallycast
