// Every count that a node keeps. All roles have all of them.
#pragma once

#include <cstdint>
#include <vector>

#include "tallycast/node.hpp"

namespace tallycast {

struct Metrics {
  std::uint64_t datagrams_received = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t received_rollups = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t sent_signals = 0;
  std::uint64_t sent_rates = 0;
  std::uint64_t sent_updates = 0;
  std::uint64_t sent_echoes = 0;
  std::uint64_t sent_digests = 0;
  std::uint64_t sent_progress = 0;
  std::uint64_t sent_rollups = 0;
  std::uint64_t sent_hellos = 0;
  std::uint64_t sent_repairs = 0;
  std::uint64_t sent_requests = 0;
  std::uint64_t sent_reads = 0;
  std::uint64_t sent_other = 0;
  std::uint64_t turns = 0;
  std::uint64_t updates_published = 0;
  std::uint64_t updates_saved = 0;
  std::uint64_t updates_resent = 0;
  std::uint64_t stamps_fetched = 0;
  std::uint64_t window_shrinks = 0;
  std::uint64_t ticks_held = 0;
  std::uint64_t ticks_aggregated = 0;
  std::uint64_t entries_drained = 0;
  std::uint64_t updates_applied = 0;
  std::uint64_t entries_applied = 0;
  std::uint64_t sequence_gaps = 0;
  std::uint64_t repair_requests_sent = 0;
  std::uint64_t repairs_served = 0;
  std::uint64_t repair_bytes_received = 0;
  std::uint64_t receipts_unreadable = 0;
  std::uint64_t vectors_fetched = 0;
  std::uint64_t snapshots_served = 0;
  std::uint64_t snapshots_installed = 0;
  std::uint64_t snapshots_refused = 0;
  std::uint64_t rollups_sent = 0;
  std::uint64_t rollup_pages_resent = 0;
  std::uint64_t rollups_adopted = 0;
  std::uint64_t reads_served = 0;
  std::uint64_t reads_repeated = 0;
  std::uint64_t reads_refused = 0;
  std::uint64_t switch_moves = 0;
  std::uint64_t leaf_moves = 0;
  std::uint64_t disk_syncs = 0;
  std::uint64_t checkpoints = 0;
  std::uint64_t damaged_files = 0;
  std::uint64_t no_birth_times = 0;
  std::uint64_t frames_stamped = 0;
  std::uint64_t trains_sent = 0;
  std::uint64_t topic_misses = 0;
  std::uint64_t evictions = 0;
  std::uint64_t dropped_malformed = 0;
  std::uint64_t dropped_forged = 0;
  std::uint64_t dropped_foreign = 0;
  std::uint64_t dropped_other_layout = 0;
  std::uint64_t dropped_other_cluster = 0;
  std::uint64_t dropped_duplicate = 0;
  std::uint64_t dropped_early = 0;
  std::uint64_t dropped_rate_limited = 0;
  std::uint64_t dropped_control_plane = 0;
  std::uint64_t dropped_egress = 0;
  std::uint64_t dropped_send = 0;
  std::uint64_t dropped_receive = 0;
  std::uint64_t dropped_reports = 0;
  std::uint64_t impaired_datagrams = 0;
  std::uint64_t impaired_bytes = 0;
  std::uint64_t impaired_update_bytes = 0;
  std::uint64_t held_bytes = 0;
  std::uint64_t pinned_bytes = 0;
  std::uint64_t unsaved_bytes = 0;
  std::uint64_t held_keys = 0;
  std::uint64_t window_frames = 0;
  std::uint64_t subscribers = 0;
  std::uint64_t clock_error_us = 0;
  std::uint64_t clock_by_hosts = 0;
  std::uint64_t real_time_refused = 0;

  [[nodiscard]] std::vector<Metric> list() const;
};

/// Both must start with a Metrics::list().
inline void add_up(std::vector<Metric>& sum, const std::vector<Metric>& more) {
  for (std::size_t index = 0; index < more.size(); ++index) {
    sum.at(index).value += more[index].value;
  }
}

}  // namespace tallycast
