// Runs a cluster's switches and witnesses in one process, until SIGINT or SIGTERM, for the other examples to join.
// In production each is a process of its own, and the witnesses are on three machines.
#include <csignal>
#include <cstdint>
#include <exception>
#include <iostream>
#include <list>

#include <tallycast/node.hpp>

int main(int argc, char** argv) try {
  if (argc != 2) {
    std::cerr << "usage: backbone CLUSTER_FILE\n";
    return 2;
  }
  // Block the signals first, so that the nodes' threads inherit the mask.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  tallycast::found(argv[1]);  // It does nothing after the first time.
  const tallycast::Cluster cluster = tallycast::load_cluster(argv[1]);
  std::list<tallycast::Node> nodes;
  for (const tallycast::Role role : {tallycast::Role::kSwitch, tallycast::Role::kWitness}) {
    for (std::size_t id = 0; id < cluster.nodes(role).size(); ++id) {
      nodes.emplace_back(cluster, role, static_cast<std::uint16_t>(id));
    }
  }
  int signal = 0;
  return sigwait(&signals, &signal);
} catch (const std::exception& error) {
  std::cerr << "backbone: " << error.what() << '\n';
  return 1;
}
