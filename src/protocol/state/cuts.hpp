// What the publishers have lately said about holding counts back.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/state/machine.hpp"
#include "protocol/wire/messages.hpp"
#include "tallycast/limits.hpp"

namespace tallycast {

/// A publisher that holds back counts of a variable says so in every tick. While none does, every call returns at once.
class Cuts {
 public:
  Cuts(std::size_t variables, std::size_t publishers) : variables_(variables), publishers_(publishers) {}

  /// Call for each update as it is applied, since that is also when its publisher stops being silent. The topic of a
  /// heartbeat names a variable like any other.
  void on_update(std::uint32_t variable, const UpdateHeader& header, Time now) {
    if (header.holding() || now < lapses_) {
      note(variable, header, now);
    }
  }

  /// The sum of the cuts.
  [[nodiscard]] Shortfall sum(std::uint32_t variable, Time now) const;
  /// The publishers that hold back counts of any variable, in rising order.
  [[nodiscard]] std::vector<std::uint16_t> holding(Time now) const;

 private:
  struct Statement {
    Cut cut;
    Time lapses = kLongAgo;
  };

  void note(std::uint32_t variable, const UpdateHeader& header, Time now);

  /// By variable and publisher. A variable has none until some publisher holds its counts back.
  std::vector<std::vector<Statement>> variables_;
  std::size_t publishers_;
  /// When the last of the statements lapses.
  Time lapses_ = kLongAgo;
};

}  // namespace tallycast
