// One shard's exact lane in a switch, or in a leaf, which does the same without stamping.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/fabric/switch/imports.hpp"
#include "protocol/fabric/switch/path_sizes.hpp"
#include "protocol/fabric/switch/relay.hpp"
#include "protocol/fabric/switch/slots.hpp"

namespace tallycast {

/// Frames gather between polls, and each poll stamps them all. None is kept once it has been sent.
class SwitchMachine final : public Machine {
 public:
  /// A leaf if the context's node is one. The context must outlive it.
  SwitchMachine(Context& context, Time now);

  void receive(NodeId from, Bytes datagram, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  struct Arrival {
    NodeId from{};
    std::uint32_t at = 0;
    std::uint32_t size = 0;
  };
  /// A frame's fixed bytes, on their way back to its sender.
  struct Return {
    NodeId to{};
    std::array<std::uint8_t, kFixedBytes> bytes{};
  };

  static Return make_echo(NodeId to, Bytes frame);
  [[nodiscard]] bool may_multicast(NodeId from, const Frame& frame) const;
  [[nodiscard]] bool is_import(NodeId from, const Frame& frame) const;
  void enqueue(NodeId from, const Frame& frame);
  void control(NodeId from, Bytes datagram, Time now);
  /// False if the topic has no register.
  bool stamp(Slots& slots, const Arrival& arrival, Time now);
  /// Puts the arrivals in an order in which they nearly fill each datagram.
  void fill_trunks();
  void stamp_batch(Slots& slots, Time now);
  void serve_misses(Slots& slots, Time now);
  void send_echoes();
  Time send_batch(Slots& slots, Time now);
  [[nodiscard]] std::uint64_t clock_us(Time now) const;

  Context* context_;
  Epoch epoch_;
  Time started_;
  Multicast multicast_;
  PathSizes paths_{*context_, Kind::kProbe};
  /// A switch has the first two, and a leaf the other two.
  std::optional<Slots> slots_;
  std::optional<Imports> imports_;
  std::optional<SwitchLink> upstream_;
  std::optional<Relay> relay_;

  Buffer arrived_;
  /// The frames that are to be stamped, and those that keep their stamps.
  /// Some replica has taken updates in trunks.
  bool fills_trunks_ = false;
  std::vector<Arrival> arrivals_;
  std::vector<Arrival> imported_;
  std::vector<Departure> departures_;
  std::vector<Return> returns_;
  std::vector<Arrival> misses_;
};

}  // namespace tallycast
