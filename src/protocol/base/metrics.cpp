#include "protocol/base/metrics.hpp"

#include <algorithm>
#include <string>

namespace tallycast {

std::vector<Metric> Metrics::list() const {
  return {
      {"datagrams_received", "Datagrams received.", true, datagrams_received},
      {"bytes_received", "Bytes received, with IP and UDP headers.", true, bytes_received},
      {"received_rollups", "Pages of rollups received.", true, received_rollups},
      {"datagrams_sent", "Datagrams sent. A switch counts each copy.", true, datagrams_sent},
      {"sent_signals", "Frames of signals sent.", true, sent_signals},
      {"sent_rates", "Frames of rates sent, with their repeats.", true, sent_rates},
      {"sent_updates", "Updates and manifests sent.", true, sent_updates},
      {"sent_echoes", "Echoes of rollup pages sent.", true, sent_echoes},
      {"sent_digests", "Digests sent.", true, sent_digests},
      {"sent_progress", "Progress receipts, disk queries and disk reports sent.", true, sent_progress},
      {"sent_rollups", "Pages of rollups sent.", true, sent_rollups},
      {"sent_hellos", "Hellos, Welcomes and Detours sent.", true, sent_hellos},
      {"sent_repairs", "Repairs, vectors and snapshot pages sent.", true, sent_repairs},
      {"sent_requests", "Requests for those or for pages, and offers, sent.", true, sent_requests},
      {"sent_reads", "Queries and replies sent.", true, sent_reads},
      {"sent_other", "Other datagrams of the exact lane sent.", true, sent_other},
      {"turns", "Turns of the node's loop.", true, turns},
      {"updates_published", "Updates that this life has published.", true, updates_published},
      {"updates_saved", "Those of them that were acknowledged.", true, updates_saved},
      {"updates_resent", "Updates sent again because their stamp or their saving was overdue.", true, updates_resent},
      {"stamps_fetched", "Stamps asked of a witness because no digest brought them.", true, stamps_fetched},
      {"window_shrinks", "Times that a tick's frames were halved, for lost or late ones.", true, window_shrinks},
      {"ticks_held", "Ticks that left counts held back.", true, ticks_held},
      {"ticks_aggregated", "Times that entries of many topics shared frames.", true, ticks_aggregated},
      {"entries_drained", "Entries published after they had been held back.", true, entries_drained},
      {"updates_applied", "Updates merged into the totals one by one.", true, updates_applied},
      {"entries_applied", "Entries in those updates.", true, entries_applied},
      {"sequence_gaps", "Gaps seen in a switch's sequence.", true, sequence_gaps},
      {"repair_requests_sent", "Requests sent for missing updates.", true, repair_requests_sent},
      {"repairs_served", "Updates sent in answer to requests.", true, repairs_served},
      {"repair_bytes_received", "Bytes of repair requests and repairs received.", true, repair_bytes_received},
      {"receipts_unreadable", "Receipts too far from this node's vector to be read.", true, receipts_unreadable},
      {"vectors_fetched", "Whole vectors fetched from other nodes.", true, vectors_fetched},
      {"snapshots_served", "Snapshots made for other nodes.", true, snapshots_served},
      {"snapshots_installed", "Snapshots taken from other nodes.", true, snapshots_installed},
      {"snapshots_refused", "Snapshots refused because they would have lost an update.", true, snapshots_refused},
      {"rollups_sent", "Rollups that this witness has sent.", true, rollups_sent},
      {"rollup_pages_resent", "Pages of those that were sent again because their echo was overdue.", true,
       rollup_pages_resent},
      {"rollups_adopted", "Rollups added to the totals of this replica.", true, rollups_adopted},
      {"reads_served", "Reads that this witness has answered.", true, reads_served},
      {"reads_repeated", "Times that a read was sent again because its answer was overdue.", true, reads_repeated},
      {"reads_refused", "Reads refused because any answer might have lacked what an earlier one had.", true,
       reads_refused},
      {"switch_moves", "Moves away from a switch that seemed to carry nothing.", true, switch_moves},
      {"leaf_moves", "Moves to another leaf, from one that is silent or late.", true, leaf_moves},
      {"disk_syncs", "Completed syncs of the log.", true, disk_syncs},
      {"checkpoints", "Completed checkpoints.", true, checkpoints},
      {"damaged_files", "Files found torn or corrupt at start.", true, damaged_files},
      {"no_birth_times", "1 if a witness's file system keeps no birth times.", false, no_birth_times},
      {"frames_stamped", "Frames stamped.", true, frames_stamped},
      {"trains_sent", "Batches of frames queued for a port.", true, trains_sent},
      {"topic_misses", "Frames whose topic had no register.", true, topic_misses},
      {"evictions", "Topics evicted from the registers.", true, evictions},
      {"dropped_malformed", "Datagrams dropped as malformed or of another version.", true, dropped_malformed},
      {"dropped_forged", "Datagrams dropped for a wrong signature.", true, dropped_forged},
      {"dropped_foreign", "Datagrams dropped because their source may not send them.", true, dropped_foreign},
      {"dropped_other_layout", "Datagrams dropped because their sender has other variables.", true,
       dropped_other_layout},
      {"dropped_other_cluster", "Datagrams dropped as another cluster's, or before one side knew its own.", true,
       dropped_other_cluster},
      {"dropped_duplicate", "Updates dropped because they were already here.", true, dropped_duplicate},
      {"dropped_early", "Early updates dropped for lack of room, or after waiting too long.", true, dropped_early},
      {"dropped_rate_limited", "Requests cut short by a rate limit.", true, dropped_rate_limited},
      {"dropped_control_plane", "Topic misses dropped because the control plane's write budget was spent.", true,
       dropped_control_plane},
      {"dropped_egress", "Datagrams dropped because the egress buffer was full or slow.", true, dropped_egress},
      {"dropped_send", "Sends that the kernel refused.", true, dropped_send},
      {"dropped_receive", "Receives that the kernel dropped because the socket was full.", true, dropped_receive},
      {"dropped_reports", "Reports of rates dropped because the observers were too slow.", true, dropped_reports},
      {"clock_error_us", "How far this node's common time may be off, in microseconds.", false, clock_error_us},
      {"clock_by_hosts", "1 if the common time rests on the hosts' clocks, and 0 if on round trips.", false,
       clock_by_hosts},
      {"real_time_refused", "1 if the fast thread runs without real-time priority.", false, real_time_refused},
      {"impaired_datagrams", "Datagrams lost on purpose.", true, impaired_datagrams},
      {"impaired_bytes", "Bytes lost on purpose.", true, impaired_bytes},
      {"impaired_update_bytes", "Those of them that were updates.", true, impaired_update_bytes},
      {"held_bytes", "Bytes of early updates waiting for a hole to be filled.", false, held_bytes},
      {"pinned_bytes", "Bytes of old updates kept because they may not be saved.", false, pinned_bytes},
      {"unsaved_bytes", "Bytes that this life has published and not yet seen saved.", false, unsaved_bytes},
      {"held_keys", "Keys with counts that are held back.", false, held_keys},
      {"window_frames", "The frames that a tick may send, rounded up.", false, window_frames},
      {"subscribers", "Nodes subscribed at this switch or leaf.", false, subscribers},
  };
}

std::uint64_t NodeStatus::metric(std::string_view name) const {
  const auto found = std::ranges::find(metrics, name, &Metric::name);
  if (found == metrics.end()) {
    throw Error("there is no metric named " + std::string(name));
  }
  return found->value;
}

}  // namespace tallycast
