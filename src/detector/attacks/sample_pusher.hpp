// The threads that take an ingress's samples to the actors.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "detector/attacks/alert_mail.hpp"
#include "detector/attacks/sample_sender.hpp"
#include "detector/http/peers.hpp"

namespace tallycast::detector {

/// Has at most one call under way to each replica, so that one that is slow or far holds up no other. For one thread.
class Couriers {
 public:
  [[nodiscard]] bool is_busy(std::uint16_t replica) const;
  /// It does nothing while too many are under way, or the host has no more threads.
  void send(std::uint16_t replica, std::function<void()> errand);

 private:
  std::map<std::uint16_t, std::future<void>> errands_;
};

/// What both ends of the samples' way need of their replica.
struct SampleHost {
  HttpPeers peers;
  std::function<CommonTime()> common_time;
  /// False for a replica that is known to have no input.
  std::function<bool(std::uint16_t)> may_have_input;
  /// As in BatchHead.
  std::function<std::vector<std::uint16_t>()> heirs;

  /// The replicas that may have samples, in order.
  [[nodiscard]] std::vector<std::uint16_t> ingresses() const;
};

/// Every replica has one. Any thread may use it.
class SamplePusher {
 public:
  /// `sampler` gives null until the replica has an input.
  SamplePusher(std::uint16_t id, SampleHost host, std::function<std::shared_ptr<const Configuration>()> configuration,
               std::function<const PacketSampler*()> sampler);
  SamplePusher(const SamplePusher&) = delete;
  SamplePusher& operator=(const SamplePusher&) = delete;
  SamplePusher(SamplePusher&&) = delete;
  SamplePusher& operator=(SamplePusher&&) = delete;
  ~SamplePusher();

  /// For DetectorOptions::on_alert. Only queues the alert, and is for one thread at a time.
  void on_alert(const Alert& alert);
  /// For kWishesPath.
  HttpResponse take_wishes(const Request& request);

 private:
  void run();
  void deliver(std::uint16_t actor);

  std::uint16_t id_;
  SampleHost host_;
  std::function<std::shared_ptr<const Configuration>()> configuration_;
  std::function<const PacketSampler*()> sampler_;
  /// With whether the flag is up.
  AlertMail<std::pair<SampleInterest, bool>> mail_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  SampleSender sender_;
  Couriers couriers_;
  std::thread thread_;
};

}  // namespace tallycast::detector
