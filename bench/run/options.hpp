// The command line of `tallycast bench`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace tallycast::bench {

struct Options {
  std::filesystem::path scenario;
  /// The run's folder is made in this one.
  std::filesystem::path dir;
  bool keep = false;
  std::optional<std::uint64_t> seed;
  std::optional<double> seconds;
  std::optional<std::uint16_t> leaves;
  std::optional<std::uint16_t> aggregators;
  std::optional<std::uint16_t> switches;
  std::optional<std::uint16_t> shards;
  /// "sums", "updates", or empty for sums wherever there are aggregators.
  std::string takes;
  std::uint16_t rates_only = 0;
  /// Saves the work of the scheduled reads. It is off because the run then checks no answer. Turn it on only to compare
  /// with a system that has no reads. See journal/summing-tier.md.
  bool no_reads = false;
  /// This many leaves take their frames from the switches, and the rest from these. Zero: all from the switches.
  std::uint16_t first_tier = 0;
  /// Each is `name=value`, for a key of the cluster file's [tuning].
  std::vector<std::string> settings;

  /// Each is `ADDRESS` or `ADDRESS:PORT`. Empty for a run on this machine alone.
  std::vector<std::string> hosts;
  std::size_t host_index = 0;
  /// This many hosts, from the first, run the switches, witnesses and aggregators, and no replicas.
  std::size_t service_hosts = 0;
  /// Each region in turn has an equal part of the hosts, and `service_hosts` of its own. The network between the
  /// hosts then makes the map's delay and loss, which tests real queues and spares the receivers' threads that work. It
  /// is off because ordinary hosts are close together, so a run would have no distance at all. Turn it on where the
  /// hosts are as far apart as the map says. See journal/separate-machines.md.
  bool real_paths = false;
  std::filesystem::path key_file;
};

}  // namespace tallycast::bench
