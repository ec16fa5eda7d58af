// Keeps two replicas on one host from reading the same packets, while they go by different files.
#pragma once

#include <string>
#include <string_view>

#include "runtime/os/descriptor.hpp"

namespace tallycast::ingest {

/// The sole right among a cluster's replicas to read an interface, until the result is closed or its process ends.
/// Throws Error while another has that, or the right to one that sees the same packets.
Descriptor claim_interface(std::string_view cluster, const std::string& interface);

}  // namespace tallycast::ingest
