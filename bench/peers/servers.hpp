// A broker's cluster on loopback.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "connection.hpp"
#include "process/child.hpp"
#include "process/ports.hpp"

namespace tallycast::peers {

enum class Pinning : std::uint8_t {
  kNone,
  /// Each server stays on its own cores, which replicas may use too.
  kShared,
  /// Each server has its cores to itself.
  kExclusive,
};

struct Setup {
  Broker broker = Broker::kValkey;
  /// A path, or a name to find in PATH.
  std::string program;
  /// The servers that have subscribers. Several Valkey servers are replicas of one more, which takes the publishers.
  unsigned servers = 1;
  /// For each server: Valkey's io-threads, or NATS's GOMAXPROCS.
  unsigned threads = 1;
  Pinning pinning = Pinning::kNone;
  /// As Tallycast's switches do. It needs the privilege.
  int nice = -15;
  /// A subscriber reads this often. With zero it reads as soon as there is input.
  unsigned rest_us = 0;
};

class Servers {
 public:
  /// Their files and logs go in `folder`. Throws Error.
  Servers(Setup setup, std::filesystem::path folder);

  [[nodiscard]] std::uint16_t subscribe_port(std::uint16_t replica) const;
  [[nodiscard]] std::uint16_t publish_port(std::uint16_t replica) const;
  /// What to put before a replica's command, to keep it on the cores that are left to it.
  [[nodiscard]] std::vector<std::string> replica_prefix() const;

  [[nodiscard]] const std::vector<process::Child>& processes() const { return children_; }
  /// Throws Error, with its log, if a server has ended.
  void check();

 private:
  [[nodiscard]] bool has_primary() const { return setup_.broker == Broker::kValkey && setup_.servers > 1; }
  [[nodiscard]] std::string valkey_config(std::size_t index) const;
  [[nodiscard]] std::string nats_config(std::size_t index) const;
  [[nodiscard]] std::filesystem::path file(std::size_t index, std::string_view extension) const;
  void start(std::size_t index);

  Setup setup_;
  std::filesystem::path folder_;
  std::vector<int> cores_;
  process::Ports free_ports_;
  std::vector<std::uint16_t> ports_;
  std::vector<std::uint16_t> route_ports_;
  std::vector<process::Child> children_;
};

}  // namespace tallycast::peers
