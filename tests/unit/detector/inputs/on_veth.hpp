// A network of the test's own, with no way out.
#pragma once

#include <fcntl.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/socket.h>

#include "process/child.hpp"
#include "runtime/os/descriptor.hpp"
#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {

/// Moves the test's thread into a new network namespace that holds one veth pair, `near` and `far`.
class OnVeth : public testing::Test {
 protected:
  void SetUp() override {
    if (ip_program.empty() || ::unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "needs iproute2 and the privilege to make a network namespace";
    }
    moved = true;
    sender = Descriptor(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
    ASSERT_GE(sender.fd(), 0);
    ASSERT_TRUE(ip({"add", "near", "numrxqueues", "4", "type", "veth", "peer", "name", "far"}));
    for (const char* name : {"near", "far"}) {
      // With no address, the kernel sends nothing of its own.
      ip({"set", name, "addrgenmode", "none"});
      ASSERT_TRUE(ip({"set", name, "up"}));
    }
  }

  void TearDown() override {
    if (moved) {
      EXPECT_EQ(::setns(home.fd(), CLONE_NEWNET), 0);
    }
  }

  bool ip(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {ip_program, "link"});
    return process::Child(arguments).wait(std::chrono::seconds(30)) == 0;
  }

  [[nodiscard]] bool near_shows(const std::string& words) const {
    const std::string command = ip_program + " -d link show near | grep -q '" + words + "'";
    return process::Child({"/bin/sh", "-c", command}).wait(std::chrono::seconds(30)) == 0;
  }

  void send(const char* name, const Buffer& frame, std::uint64_t count) const {
    const sockaddr_ll to{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex(name))};
    for (std::uint64_t i = 0; i < count; ++i) {
      const auto* const address = reinterpret_cast<const sockaddr*>(&to);
      // The sender hears of it when the other end of a veth drops the frame.
      ASSERT_TRUE(::sendto(sender.fd(), frame.data(), frame.size(), 0, address, sizeof to) > 0 || errno == ENOBUFS);
    }
  }

  std::string ip_program = find_program("ip");
  Descriptor home{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  Descriptor sender;
  bool moved = false;
  Meter meter{table_of("192.0.2.0/24\n2001:db8::/32")};
};

}  // namespace tallycast::detector
