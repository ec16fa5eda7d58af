// The routers that the operator has declared. No other is counted.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/inputs/measuring.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

enum class ExportProtocol : std::uint8_t { kSflow, kIpfixOrNetflow };

/// One way by which a router is known. Routers behind one relay differ in the agent address that their sFlow names.
struct Sender {
  Address from;
  /// Absent: whichever it names.
  std::optional<Address> agent;

  /// As "192.0.2.1", or "192.0.2.1 (agent 10.0.0.1)".
  [[nodiscard]] std::string to_string() const;
  friend auto operator<=>(const Sender&, const Sender&) = default;
};

/// Calls `visit` with each entry of a map whose sender *overlaps* this one: some datagram would belong to both.
void each_overlapping(auto& by_sender, const Sender& sender, const auto& visit) {
  auto next = by_sender.lower_bound({sender.from});
  for (; next != by_sender.end() && next->first.from == sender.from && !(sender.agent && next->first.agent); ++next) {
    visit(*next);
  }
  if (const auto same = sender.agent ? by_sender.find(sender) : by_sender.end(); same != by_sender.end()) {
    visit(*same);
  }
}

struct Router {
  [[nodiscard]] ExportProtocol protocol() const {
    return measuring.sends == Sends::kSflow ? ExportProtocol::kSflow : ExportProtocol::kIpfixOrNetflow;
  }
  friend bool operator==(const Router&, const Router&) = default;

  /// No other has it.
  std::string name;
  /// At least one. None overlaps another router's.
  std::vector<Sender> senders;
  /// The replica that counts it.
  std::uint16_t owner = 0;
  /// The replica to which the owner lends it while that is stopped.
  std::optional<std::uint16_t> standby;
  /// It puts each sample in one numbered datagram, whether it sends that to one replica or several. A router that turns
  /// from its old owner to its new one then loses nothing, and otherwise up to 2 s. It is off because a router that
  /// numbers for each replica could then count twice. Turn it on for one that does not, or that only ever has one
  /// collector. See journal/declared-owners.md.
  bool same_datagrams = false;
  /// Its ingress is blind once it has sent nothing for so long.
  Duration silent_after{};
  Measuring measuring;
};

class Routers {
 public:
  /// Gives the router that already has its name or one of its senders, and then adds nothing.
  const Router* add(Router router);

  /// Whatever protocol it is declared to send. Null if there is none.
  [[nodiscard]] const Router* find(const Sender& sender) const;
  [[nodiscard]] const Router* named(std::string_view name) const;
  /// In the order of the file.
  [[nodiscard]] const std::vector<Router>& all() const { return all_; }

 private:
  std::vector<Router> all_;
  std::map<Sender, std::size_t> by_sender_;
  std::map<std::string, std::size_t, std::less<>> by_name_;
};

}  // namespace tallycast::detector
