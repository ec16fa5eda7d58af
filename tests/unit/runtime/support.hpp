// Waiting, scratch folders and loopback clusters, for tests that use the real runtime.
#pragma once

#include <filesystem>
#include <fstream>
#include <thread>

#include "process/ports.hpp"
#include "runtime/os/descriptor.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::rig {

/// Waits up to a minute for a condition.
bool eventually(const auto& holds) {
  using namespace std::chrono_literals;
  for (const Time limit = Clock::now() + 60s; !holds(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > limit) {
      return false;
    }
  }
  return true;
}

/// A new folder that goes when this does.
class Scratch {
 public:
  Scratch() {
    std::string name = std::filesystem::temp_directory_path() / "tallycast-test-XXXXXX";
    checked(mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot make a scratch folder");
    path = name;
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  Scratch(Scratch&&) = delete;
  Scratch& operator=(Scratch&&) = delete;
  ~Scratch() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }

  std::filesystem::path path;
};

inline Buffer read_file(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator(in), {}};
}

inline void write_file(const std::filesystem::path& file, Bytes bytes) {
  std::ofstream out(file, std::ios::binary);
  std::ranges::copy(bytes, std::ostreambuf_iterator(out));
}

/// Gives every node a loopback address, and a data folder such as `folder`/witness-0.
inline Cluster on_loopback(Cluster cluster, process::Ports& ports, const std::filesystem::path& folder = {}) {
  for (const auto& [name, nodes] : {std::pair{"switch-", &cluster.switches}, std::pair{"leaf-", &cluster.leaves},
                                    std::pair{"witness-", &cluster.witnesses}, std::pair{"replica-", &cluster.replicas},
                                    std::pair{"aggregator-", &cluster.aggregators}}) {
    for (std::size_t id = 0; id < nodes->size(); ++id) {
      (*nodes)[id] = {.address = ports.take_address(), .data_dir = folder / (name + std::to_string(id))};
    }
  }
  return cluster;
}

}  // namespace tallycast::rig
