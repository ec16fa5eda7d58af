// Asks a host whether anything has one of its ports open.
#pragma once

#include <netinet/in.h>

#include <chrono>

#include "runtime/os/descriptor.hpp"

namespace tallycast {

class PortProbe {
 public:
  /// Begins a connection if `type` is SOCK_STREAM, and otherwise sends an empty datagram. It never blocks or throws.
  PortProbe(const sockaddr_in& to, int type, in_addr source = {});

  /// Zero if a connection was accepted, and otherwise an errno. Only a closed port gives ECONNREFUSED.
  /// Ask again only after ETIMEDOUT.
  [[nodiscard]] int outcome(std::chrono::milliseconds wait) const;

 private:
  Descriptor socket_;
  int type_;
  int error_ = 0;
};

}  // namespace tallycast
