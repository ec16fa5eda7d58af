// The figures of a report, which a scenario's [expect] may limit. docs/internals/testing.md defines them.
#pragma once

#include <array>
#include <string_view>

namespace tallycast::bench {

/// In the order printed.
inline constexpr auto kFigures = std::to_array<std::string_view>({"wrong_totals",
                                                                  "false_fresh",
                                                                  "missed_floods",
                                                                  "false_flags",
                                                                  "flag_p50_ms",
                                                                  "flag_p99_ms",
                                                                  "flag_worst_ms",
                                                                  "apply_p50_ms",
                                                                  "apply_p99_ms",
                                                                  "ack_p50_ms",
                                                                  "ack_p99_ms",
                                                                  "fresh_share",
                                                                  "fresh_share_worst",
                                                                  "read_p99_ms",
                                                                  "own_age_p99_ms",
                                                                  "drain_ms",
                                                                  "converge_ms",
                                                                  "catch_up_ms",
                                                                  "deliveries_per_s",
                                                                  "entries_per_s",
                                                                  "saved_entries_per_s",
                                                                  "replica_cores",
                                                                  "replica_mib",
                                                                  "replica_mbit",
                                                                  "switch_cores",
                                                                  "witness_cores",
                                                                  "aggregator_cores",
                                                                  "total_cores",
                                                                  "machine_cores",
                                                                  "wakeups_per_tick",
                                                                  "datagrams_per_tick",
                                                                  "switch_datagrams_per_s",
                                                                  "witness_mib",
                                                                  "repair_ratio",
                                                                  "datagrams_lost",
                                                                  "evictions",
                                                                  "faults_injected",
                                                                  "totals_checked",
                                                                  "totals_pending",
                                                                  "reads_judged",
                                                                  "floods_judged",
                                                                  "floods_excused",
                                                                  "hot_prefixes",
                                                                  "tick_late_p99_ms",
                                                                  "clock_error_ms",
                                                                  "unreported_misses",
                                                                  "flag_over_light_p50_ms",
                                                                  "flag_over_light_p99_ms",
                                                                  "flag_over_light_worst_ms",
                                                                  "flag_in_region_p99_ms",
                                                                  "long_haul_mbit"});

}  // namespace tallycast::bench
