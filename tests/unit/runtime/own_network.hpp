// A network that a test may change.
#pragma once

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "runtime/os/descriptor.hpp"

namespace tallycast::rig {

/// Moves the calling thread to a network of its own, with only a loopback device.
inline bool enter_network(int mtu) {
  if (unshare(CLONE_NEWNET) != 0) {
    return false;
  }
  const Descriptor control(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq device{.ifr_ifrn = {"lo"}};
  device.ifr_mtu = mtu;
  checked(ioctl(control.fd(), SIOCSIFMTU, &device), "cannot set the MTU");
  device.ifr_flags = IFF_UP;
  checked(ioctl(control.fd(), SIOCSIFFLAGS, &device), "cannot bring up loopback");
  return true;
}

}  // namespace tallycast::rig
