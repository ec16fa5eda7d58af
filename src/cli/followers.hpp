// Having a replica record a change with the witnesses, and waiting for the replicas and aggregators to follow.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "detector/http/http_client.hpp"

namespace tallycast::cli {

/// Those that answer, and run this numbering and the latest history of the cluster. The ones that are ready come first.
std::vector<detector::NodeName> running_followers(const detector::Settings& settings);

/// A change is safe to repeat, so a replica that is cut off from the witnesses gives way to the next. The answer
/// `is_lost` if any of them may have made it.
detector::HttpAnswer send_change(const detector::Settings& settings, std::span<const detector::NodeName> running,
                                 detector::Call call);

/// Throws Error if nothing was changed. Otherwise it says that the outcome is unknown, and returns the exit status.
int report_failure(const detector::HttpAnswer& answer);

}  // namespace tallycast::cli
