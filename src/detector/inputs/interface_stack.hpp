// Which interfaces pass their frames on to which.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "detector/inputs/links.hpp"

namespace tallycast::detector {

/// The interface of this index, and those whose frames come to it, as a bond's ports' do.
std::set<std::uint32_t> stack_of(std::uint32_t index);

/// The interfaces that a frame passes on its way to one, which is among them. Unlike a stack, it goes through tunnels.
struct Underlay {
  std::set<std::uint32_t> known;
  /// Those too, and below a tunnel that names no interface, all at which its packets could arrive.
  std::set<std::uint32_t> possible;
};
Underlay way_to(std::uint32_t index);

/// Leaves out those that are gone.
std::vector<std::string> interface_names(const std::set<std::uint32_t>& indexes);

/// Hears of each port that comes to be below an interface. The kernel tells of that before it passes on a frame.
class StackWatch {
 public:
  explicit StackWatch(std::uint32_t index) : index_(index), stack_(stack_of(index)) {}

  /// Those that have joined since the last call, even if they have left again. Usually it makes one system call.
  std::vector<std::string> joined();

 private:
  std::uint32_t index_;
  LinkNotices notices_;
  std::set<std::uint32_t> stack_;
};

}  // namespace tallycast::detector
