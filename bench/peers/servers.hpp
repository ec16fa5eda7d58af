// A broker's servers on loopback.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bench/workload/scenario.hpp"
#include "process/child.hpp"
#include "process/ports.hpp"
#include "setup.hpp"

namespace tallycast::peers {

/// Kernel time included. Zero once it has ended.
Duration cpu_time(const process::Child& child);

class Servers {
 public:
  /// Starts them, and makes the streams. `program` is a path, or a name to find in PATH. Their files and logs go in
  /// `folder`. Throws Error.
  Servers(const Setup& setup, std::string program, std::filesystem::path folder);

  [[nodiscard]] std::uint16_t port(std::size_t server) const { return servers_.at(server).port; }
  /// The server that leads the stream of a replica.
  [[nodiscard]] unsigned leader_for(std::uint16_t replica) const;
  /// Of all their lives.
  [[nodiscard]] Duration cpu_time() const;
  /// Throws Error, with its log, if a server has ended by itself.
  void check();

  /// A kill or a pause. They may overlap.
  void strike(std::size_t server, bench::Harm harm);
  void lift(std::size_t server, bench::Harm harm);

 private:
  struct Server {
    std::uint16_t port = 0;
    std::uint16_t route_port = 0;
    std::optional<process::Child> process;
    Duration earlier_cpu{};
    unsigned kills = 0;
    unsigned pauses = 0;
  };

  [[nodiscard]] std::string valkey_config(std::size_t index) const;
  [[nodiscard]] std::string nats_config(std::size_t index) const;
  [[nodiscard]] std::filesystem::path file(std::size_t index, std::string_view extension) const;
  void start(std::size_t index);
  /// Returns its leader.
  unsigned make_stream(unsigned stream);

  Setup setup_;
  std::string program_;
  std::filesystem::path folder_;
  process::Ports ports_;
  std::deque<Server> servers_;
  std::vector<unsigned> leaders_;
};

}  // namespace tallycast::peers
