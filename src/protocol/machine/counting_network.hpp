// Counting what a node sends, by kind.
#pragma once

#include <utility>

#include "protocol/base/metrics.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast {

/// Passes everything on to another network. A switch counts each copy, and a trunk counts as its first frame.
class CountingNetwork final : public Network {
 public:
  /// Both must outlive it.
  CountingNetwork(Network& network, Metrics& metrics) : network_(&network), metrics_(&metrics) {}

  void send(NodeId to, Bytes datagram) override {
    ++count_of(Frame(datagram).kind());
    network_->send(to, datagram);
  }
  void multicast(Fanout fanout) override {
    for (const Train& train : fanout.trains) {
      for (std::size_t at = 0; at < train.bytes.size(); at += train.segment) {
        count_of(Frame(Bytes(train.bytes).subspan(at)).kind()) += fanout.ports->size();
      }
    }
    network_->multicast(std::move(fanout));
  }

 private:
  std::uint64_t& count_of(Kind kind) {
    switch (kind) {
      case Kind::kUpdate:
      case Kind::kManifest:
        return metrics_->sent_updates;
      case Kind::kEcho:
        return metrics_->sent_echoes;
      case Kind::kDigest:
        return metrics_->sent_digests;
      case Kind::kProgress:
      case Kind::kDisk:
        return metrics_->sent_progress;
      case Kind::kRollup:
        return metrics_->sent_rollups;
      case Kind::kHello:
      case Kind::kWelcome:
      case Kind::kFastHello:
      case Kind::kFastWelcome:
      case Kind::kDetour:
        return metrics_->sent_hellos;
      case Kind::kRepair:
      case Kind::kAnswered:
      case Kind::kVectorPage:
      case Kind::kSnapshotPage:
        return metrics_->sent_repairs;
      case Kind::kRangeRequest:
      case Kind::kRepairRequest:
      case Kind::kOffer:
      case Kind::kSummed:
      case Kind::kVectorRequest:
      case Kind::kSnapshotRequest:
      case Kind::kPageRequest:
        return metrics_->sent_requests;
      case Kind::kQuery:
      case Kind::kReply:
        return metrics_->sent_reads;
      case Kind::kSignal:
      case Kind::kSums:
        return metrics_->sent_signals;
      case Kind::kRates:
      case Kind::kRatesAgain:
      case Kind::kRatesLater:
        return metrics_->sent_rates;
      default:
        return metrics_->sent_other;
    }
  }

  Network* network_;
  Metrics* metrics_;
};

}  // namespace tallycast
