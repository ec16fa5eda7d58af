// Keeps a chronicle of each subject that is attacked, and writes their records into the history. It has no clock.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/alerts/region_names.hpp"
#include "detector/attacks/action_notes.hpp"
#include "detector/attacks/sample_feed.hpp"
#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::detector {

/// Where entries go, and what they are written with.
struct Archive {
  AttackHistory* history = nullptr;
  ActionNotes* actions = nullptr;
  const PrefixTable* table = nullptr;
  const Groups* groups = nullptr;
  /// By replica.
  std::shared_ptr<const Names> names;
  std::uint16_t actor = 0;
  /// As HistoryKeeper::to_wall().
  Duration to_wall{};
};

/// For one thread, but for described().
class Recorder {
 public:
  /// An alert has started, changed or ended. `tracked` is empty for a sum, or while the prefix is not known. False if
  /// there is no room for a flood of its size.
  bool flag(const Alert& alert, const std::optional<Prefix>& tracked, const Terms& terms, Time now);
  void set_terms(const WholeSubject& subject, const std::optional<Prefix>& tracked, const Terms& terms);
  void count(const WholeSubject& subject, const Span& sum);
  /// The bans of this prefix are to be noted among the attack's actions.
  void convict(const WholeSubject& subject, const Prefix& prefix);

  /// Gives the chronicles that are due their samples, and writes what has changed. Its work is bounded.
  void turn(SampleFeed& feed, const Archive& archive, Time now);
  /// The same for all of them, before the actor stops.
  void flush(SampleFeed& feed, const Archive& archive, Time now);
  /// Flushes them, cuts their records short and drops them, as no more samples will come.
  void abandon(SampleFeed& feed, const Archive& archive, Time now);
  [[nodiscard]] std::optional<Time> due() const;
  [[nodiscard]] bool follows(const WholeSubject& subject) const { return files_.contains(subject); }

  struct Described {
    std::shared_ptr<const Findings> findings = std::make_shared<const Findings>();
    /// Some ingress is missing.
    bool is_partial = false;
  };
  /// Of the flood that any node's alert was about, which was raised and last over its limit at these times.
  [[nodiscard]] Described described(const WholeSubject& subject, Time raised, Time last_over) const;

 private:
  static constexpr std::size_t kSizes = 21;

  struct File {
    Chronicle chronicle;
    Time due;
    /// How often its flood has doubled its limit.
    std::size_t size = 0;
    /// When all that had changed was last written.
    Time written;
    /// If this actor dies, its entries may lack the traffic until then.
    Time next_version;
    /// By the numbers of the records.
    std::map<std::uint64_t, std::uint64_t> serials;
    std::set<Prefix> convicted;
    /// As kMembers. They outlast their group.
    std::vector<std::string> members;
  };

  void schedule(const WholeSubject& subject, File& file, Time due);
  void serve(const WholeSubject& subject, SampleFeed& feed, const Archive& archive, Time now);
  /// Stores its packets, and adds its entry to those, which are by serial.
  static void write(File& file, const AttackRecord& record, const Archive& archive, Time now,
                    std::map<std::uint64_t, Json>& entries);
  static void add_actions(Json& entry, const File& file, const AttackRecord& record, const Archive& archive, Time now);
  void remember(const AttackRecord& record);

  absl::node_hash_map<WholeSubject, File> files_;
  /// By File::size. The sizes take turns, so that a carpet delays only the floods of its own.
  std::array<std::set<std::pair<Time, WholeSubject>>, kSizes> due_;

  mutable std::mutex mutex_;
  /// By subject and alert id. `described_order_` has the same, oldest first.
  std::map<std::pair<WholeSubject, std::uint64_t>, std::pair<Extent, Described>> described_;
  std::deque<std::pair<WholeSubject, std::uint64_t>> described_order_;
};

}  // namespace tallycast::detector
