// A UDP socket to which routers send what they have measured, in whatever protocol.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/inputs/source.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

struct ExporterSocket {
  Address address;
  std::uint16_t port = 0;
  friend bool operator==(const ExporterSocket&, const ExporterSocket&) = default;
};

/// Throws Error if a listener could not be opened. `holds_port` says that the caller would first free that.
void try_listening(const ExporterOptions& options, bool holds_port);

/// A datagram from a declared router. Its ticket says what becomes of its samples.
struct RouterDatagram {
  Bytes bytes;
  ExporterSocket sender;
  Time arrival;
  const Router& router;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members): it is only an argument.
  DatagramTicket ticket;
};

/// Takes datagrams from the declared routers through their gates, and notes who else sends.
class ExporterSource : public Source {
 public:
  struct Protocol {
    std::string_view name;
    /// Ends the sentence "What 192.0.2.1 sends is not".
    std::string_view expected;
    std::string_view unreadable_cause;
  };

  [[nodiscard]] std::vector<int> descriptors() const override { return {socket_.fd()}; }
  void set_options(const ExporterOptions& options) final;

 protected:
  static constexpr std::size_t kMostTroubles = 10;

  ExporterSource(const Protocol& protocol, const ExporterOptions& options);

  /// At the router's owner and at other replicas alike, so that a new owner knows its templates. False if the bytes
  /// are not of this protocol.
  virtual bool take(const RouterDatagram& delivery, Time now, TrafficTally& tally) = 0;
  /// Ten times a second.
  virtual void sweep(Time now, TrafficTally& tally) = 0;
  /// The routers in options() may have changed.
  virtual void redeclare() = 0;

  [[nodiscard]] const ExporterOptions& options() const { return options_; }
  /// As of the last sweep. Only that replica reports on a router.
  [[nodiscard]] bool is_counted_here(std::string_view router) const { return !left_.contains(router); }
  /// For datagrams that are not of this protocol.
  void add_unreadable(Time now, std::vector<InputTrouble>& troubles) const;

 private:
  void read(Time now, TrafficTally& tally) final;
  void admit(Bytes bytes, const ExporterSocket& socket, Time arrival, Time now, TrafficTally& tally);
  std::uint32_t new_drops();

  Protocol protocol_;
  Descriptor socket_;
  ExporterOptions options_;
  /// The routers that other replicas count.
  std::set<std::string, std::less<>> left_;
  bool started_ = false;
  /// The last declared sender of something else than this protocol, and how much of that has come lately.
  std::optional<Address> unreadable_sender_;
  std::uint64_t unreadable_count_ = 0;
  Lately unreadable_;
  Time next_sweep_;
  std::uint32_t drops_ = 0;
  std::array<std::uint8_t, 65'536> buffer_{};
};

}  // namespace tallycast::detector
