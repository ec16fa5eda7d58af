// Attacks and bans, for a terminal.
#pragma once

#include <string>

#include "detector/config/json.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::cli {

/// An alert's largest victim and kind of traffic, as "192.0.2.7 (98%), udp from port 123 (97%)".
std::string describe_findings(const detector::Json& alert);

/// Adds what an alert's limit is for, if not for all traffic to a prefix, as in "acme, host, udp from 53".
std::string with_limit(const std::string& name, const detector::Json& alert);

/// From the answers of /v1/attacks, /v1/bans, and /v1/ban or /v1/unban.
std::string render_attacks(const detector::Json& answer, const Cluster& cluster);
/// All that is known of each.
std::string render_attack_reports(const detector::Json& answer, const Cluster& cluster);
std::string render_bans(const detector::Json& answer, const Cluster& cluster);
std::string render_order(const detector::Json& answer, const Cluster& cluster);

}  // namespace tallycast::cli
