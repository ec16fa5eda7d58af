// `tallycast ingress`: adding and retiring replicas on a running cluster.
#pragma once

#include <filesystem>
#include <string>

#include "detector/config/node_name.hpp"

namespace tallycast::cli {

/// Appends a replica to the cluster file. `host` may end in a port.
detector::NodeName add_ingress(const std::filesystem::path& file, const std::string& name, const std::string& host,
                               const std::string& region, const std::string& site);

/// Marks the replica with this name or id as retired. When it reloads, it saves its counts and stops.
detector::NodeName retire_ingress(const std::filesystem::path& file, const std::string& replica);

}  // namespace tallycast::cli
