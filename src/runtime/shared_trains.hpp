// Sending the same large trains to many ports without a copy for each.
#pragma once

#include <sys/types.h>

#include <vector>

#include "runtime/udp.hpp"

namespace tallycast {

/// An ordinary send makes the kernel allocate, clear and fill fresh pages for each port. These trains are written once
/// to a file in memory instead, and every port's datagrams refer to its pages. The file is never written again, and the
/// kernel frees a page when the last receiver or device has read it.
class SharedTrains {
 public:
  SharedTrains() = default;
  /// Shares those of the trains for which it pays. It shares none if the kernel cannot.
  explicit SharedTrains(const Fanout& fanout);

  [[nodiscard]] bool has(std::size_t train) const { return train < offsets_.size() && offsets_[train] >= 0; }
  /// Sends `train`, which is number `nth` of the fanout, through a socket that no other thread uses. If it returns
  /// false, send the train in the ordinary way.
  [[nodiscard]] bool send(const Descriptor& socket, const sockaddr_in& to, const Train& train, std::size_t nth) const;

 private:
  Descriptor file_;
  /// By train. Negative for one that is not shared.
  std::vector<off_t> offsets_;
};

}  // namespace tallycast
