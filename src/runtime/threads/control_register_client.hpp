// The register as its callers' threads see it.
#pragma once

#include <condition_variable>

#include "protocol/control/proposer.hpp"
#include "protocol/control/register.hpp"
#include "runtime/threads/loop.hpp"

namespace tallycast {

/// Callers run the proposer's timers themselves while they wait, so the node's own thread only hands it datagrams.
class RegisterClient final : public ControlRegister {
 public:
  /// Both must outlive it. The loop's lock guards it.
  RegisterClient(Context& context, Loop& loop);

  std::optional<Cell> read(std::string_view name, const Cell& cached, Duration limit) override;
  std::optional<std::vector<Cell>> read_all(std::span<const std::string> names, Duration limit) override;
  Swap swap(std::string_view name, const Cell& expected, std::string value, Duration limit) override;
  [[nodiscard]] Duration travel() const override { return travel_; }
  /// Those of all cells that were written before the call. Nothing if two witnesses did not answer.
  std::optional<std::set<std::string>> names(Duration limit);
  /// Whether the witnesses that answer a read of the cell, which are at least two, find room for so many keys.
  [[nodiscard]] std::optional<bool> has_room(std::string_view name, const RoomQuestion& keys, Duration limit);

  /// Only under the lock.
  void receive(NodeId from, Bytes datagram);
  /// Ends all calls, and any later one, with no answer.
  void close();

 private:
  std::optional<Proposer::Result> run(const std::function<Proposer::CallId()>& begin, Duration limit);

  Loop* loop_;
  Proposer proposer_;
  Duration travel_;
  std::condition_variable changed_;
  bool is_closed_ = false;
};

}  // namespace tallycast
