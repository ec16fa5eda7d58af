// The TestHooks that damage a node's traffic.
#include "runtime/threads/driver.hpp"
#include "testing/impairer.hpp"

namespace tallycast {

void TestHooks::impair(Node& node, const Impairment& impairment) {
  const Socket& socket = node.driver().socket();
  Impairer& impairer = Impairer::of(socket);
  impairer.impair(impairment);
  if (impairer.impairs_receiving()) {
    socket.time_arrivals();
  }
}

void TestHooks::cut(Node& node, bool deaf, bool mute) { Impairer::of(node.driver().socket()).cut(deaf, mute); }

void TestHooks::throttle(Node& node, double datagrams_per_s) {
  const Socket& socket = node.driver().socket();
  socket.time_arrivals();
  Impairer::of(socket).throttle(datagrams_per_s);
}

}  // namespace tallycast
