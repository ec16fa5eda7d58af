// Getting a new life on to two witnesses' disks before it publishes.
#pragma once

#include <array>
#include <optional>

#include "protocol/fabric/link/switch_link.hpp"
#include "protocol/machine/context.hpp"
#include "protocol/machine/witnesses.hpp"

namespace tallycast {

/// A witness that knows the new life acknowledges nothing more of earlier ones. So when two of them report the same end
/// for the previous stream, that end is saved and nothing beyond it was ever acknowledged.
class Registration {
 public:
  struct Result {
    Life life{};
    /// Life zero if the publisher has never had anything saved.
    Mark predecessor;
  };

  /// A process that is publishing gives its `present` life, and the `later` one that has turned up.
  Registration(Context& context, const SwitchLink& link, Life present = {}, Life later = {});

  /// Whether it has asked the witnesses to take a new life, rather than only for the newest.
  [[nodiscard]] bool has_chosen() const { return life_ != Life{}; }

  /// The answer must come from a witness life that counts.
  std::optional<Result> on_answer(std::size_t witness, const Registered& answer, Time now);
  void forget(std::size_t witness) { ends_[witness].reset(); }
  Time poll(Time now);

 private:
  Context* context_;
  const SwitchLink* link_;
  std::uint64_t token_;
  Life present_;
  Life life_{};
  Life newest_;
  std::array<bool, kWitnesses> answered_{};
  /// From each witness that has the life on disk.
  std::array<std::optional<Mark>, kWitnesses> ends_;
  Time due_ = kLongAgo;
  unsigned rounds_ = 0;
};

}  // namespace tallycast
