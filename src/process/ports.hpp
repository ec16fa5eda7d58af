// Free loopback ports for a local cluster.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "runtime/os/descriptor.hpp"

namespace tallycast::process {

/// Hands out ports that are free for both UDP and TCP on 127.0.0.1, so one port can serve a node's datagrams and HTTP.
///
/// They lie outside the kernel's ephemeral range, so no outgoing connection takes one while its node restarts. While
/// this object lives, no other Ports in the network namespace hands them out, whether or not they are bound.
class Ports {
 public:
  Ports();

  /// Throws Error when none is left.
  std::uint16_t take();
  /// take(), as "127.0.0.1:PORT".
  std::string take_address();
  /// Takes this very port. False if it is in use.
  bool claim(std::uint16_t port);

 private:
  [[nodiscard]] bool is_ephemeral(unsigned port) const;
  bool hold_block_of(std::uint16_t port);

  unsigned ephemeral_first_ = 0;
  unsigned ephemeral_last_ = 0;
  unsigned cursor_ = 0;
  /// For each block of ports that is held, the socket whose abstract name says so.
  std::map<unsigned, Descriptor> blocks_;
  std::set<std::uint16_t> taken_;
};

}  // namespace tallycast::process
