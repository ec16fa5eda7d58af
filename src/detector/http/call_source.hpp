// The address that calls leave from. A firewall knows a host by its address in the cluster file, which need not be the
// one that the kernel would choose.
#pragma once

#include <netinet/in.h>

#include <string_view>

#include "tallycast/cluster.hpp"

namespace tallycast::detector {

/// From now on this process calls as that node.
void call_as(const NodeSpec& node);

/// For a call to that HTTP address. A command takes the address of any node on its host. INADDR_ANY if none fits.
in_addr source_of_call(const Cluster& cluster, std::string_view server);

}  // namespace tallycast::detector
