// The tables [[exporter]] and [exporter_defaults] of the cluster file.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>

#include "detector/config/settings.hpp"
#include "detector/inputs/router.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {

inline constexpr std::size_t kMostRouters = 4096;
inline constexpr std::size_t kMostSendersOfRouter = 16;

/// Reads the routers, and gives them to the listeners among these inputs. Throws Error with the line and the cause.
std::shared_ptr<const Routers> declare_routers(Section& top, const Cluster& cluster, std::span<InputSpec> inputs);

/// Passes over the keys with which an [[input]] of release 0.9.2 described its routers, since a stored revision may
/// have them. Gives the error for a file that an operator can edit, or nothing if it has none.
std::string outdated_keys_in(Section& input);

}  // namespace tallycast::detector
