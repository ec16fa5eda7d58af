// A node's copy of which prefix has which key. Each shard's register holds that for the shard's own keys, so a key's
// meaning is saved, lost and restored together with its total.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "detector/config/cell_log.hpp"
#include "detector/config/settings.hpp"
#include "detector/prefixes/change_file.hpp"
#include "runtime/disk/file_keeper.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

/// The name of each shard's CellLog, and of the cache in a node's folder.
inline constexpr const char* kPrefixesName = "prefixes";

/// A shard's keys are *confirmed* once this run has read its register. Until then they have the meanings in the cache,
/// which may be those of a history that a restore has ended. Usable from any thread.
class PrefixMap {
 public:
  using Table = std::shared_ptr<const PrefixTable>;

  struct Host {
    std::function<ControlRegister&(std::uint8_t shard)> register_of;
    /// Gives totals that hold all that was saved before the call, or throws Error. Without it, the node leaves the
    /// import of an old change file to others.
    std::function<std::vector<Counts>(std::string_view variable, std::span<const Key>)> read;
    /// Gets each new table before table() gives it, one call at a time.
    std::function<void(const Table&)> use = [](const Table&) {};
    std::function<void(std::string_view)> log = [](std::string_view) {};
    /// Whether a free key may have the total of a prefix whose record was lost.
    std::function<bool()> may_follow_loss = [] { return false; };
    /// Has the node take the latest rules, which may have come with new prefixes. False if the first shard's witnesses
    /// do not answer. So a node whose keys are all confirmed has read the rules too.
    std::function<bool(Duration limit)> follow_rules = [](Duration) { return true; };
    /// The cache of a running node that has more than so many changes, or an empty text.
    std::function<std::string(std::size_t changes)> borrow = [](std::size_t) { return ""; };

    /// The replica must outlive it.
    static Host of(const Replica& replica);
  };

  struct Outcome {
    enum class Kind : std::uint8_t {
      kDone,
      /// These two have changed nothing.
      kRefused,
      kUnavailable,
      /// Any part of the changes may have been made. It is safe to make them again.
      kUnknown,
      /// A shard that it would change is not at the version that the caller named. It can name the present one.
      kOutdated,
    };
    Kind kind = Kind::kDone;
    std::string cause;
    /// With kOutdated, those that it may have made before.
    std::size_t changed = 0;
  };
  /// For each shard, one word that names its history and the version of its log.
  using Version = std::vector<std::string>;
  /// Sees the tables before and after a change, and may throw Error to refuse it.
  using Check = std::function<void(const PrefixTable&, const PrefixTable&)>;

  /// Begins from `cache`, which is what cache() gave at some node, unless that is damaged or of another numbering.
  /// `settings` must outlive it. Throws Error for a bad prefix file or change file.
  PrefixMap(const Settings& settings, PrefixTable base, std::string_view cache);
  PrefixMap(const Settings& settings, std::string_view cache)
      : PrefixMap(settings, settings.load_base_prefixes(), cache) {}

  /// Call it once, before any call that needs the witnesses. The cache is kept in `folder`, if there is one.
  void connect(Host host, const std::filesystem::path& folder = {});
  /// Follows every shard from now on, each on a thread of its own.
  void start();
  /// Waits for the calls to the registers that are under way, so stop the node first.
  void stop();
  /// Has the witnesses asked now, and not at the next turn.
  void hurry() const;
  /// Reads a shard's changes, and uses them. False if its witnesses do not answer, or at first if they show that
  /// this node has an old copy of a shard that does not. Throws Error for any other failure.
  bool follow(std::uint8_t shard, Duration limit);
  /// Connects, and reads every shard once. Throws Error if that fails.
  void read_from(const Replica& replica, Duration limit);

  /// No node uses a retirement before it has the additions, so an address that is tracked before and after is tracked
  /// throughout. Gives up when a shard that it needs has not answered for `limit`.
  /// `base` is the version() that the command saw. So a call that is held up undoes nothing that was ordered after it.
  Outcome change(std::span<const PrefixChange> changes, const Version& base, const Check& check, Duration limit);
  /// Gives a shard that is at `base` a new version, and updates `base`. Every change that is under way there then has
  /// to be planned and checked again.
  Swap::Outcome fence(std::uint8_t shard, Version& base, Duration limit);
  /// What change() would make of the present table. Throws Error if it would refuse.
  [[nodiscard]] Table table_after(std::span<const PrefixChange> changes) const;
  /// Writes the map into the blank registers of a cluster with the same keys in other shards. Throws Error.
  void copy_to(const Cluster& cluster, const Host& host, Duration limit) const;

  [[nodiscard]] Table table() const { return state()->table; }
  [[nodiscard]] Version version() const { return version_of(*state()); }
  [[nodiscard]] bool is_confirmed(std::uint8_t shard, const PrefixTable& table) const;
  /// Whether this run was the first to take a change file over.
  [[nodiscard]] bool has_imported() const { return has_imported_; }
  [[nodiscard]] std::string cache() const;
  /// Waits a moment for the cache to be in the folder.
  void await_stored() const {
    kept_->cache.await();
    kept_->lost_list.await();
  }
  /// The version of the shard's log, and how long ago that was known to be the latest, if it ever was.
  [[nodiscard]] std::pair<std::uint64_t, std::optional<Duration>> last_read(std::uint8_t shard) const;
  /// For a backup. Throws Error unless the shard is confirmed.
  [[nodiscard]] CellLog::Cells cells(std::uint8_t shard) const;

  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  struct Shard {
    CellLog log{kPrefixesName};
    bool is_confirmed = false;
  };
  struct State {
    std::vector<Shard> shards;
    Table table;
  };
  /// A call of change(), and how far it has come.
  struct Changing;
  struct Kept {
    explicit Kept(const std::filesystem::path& folder);
    FileKeeper cache;
    FileKeeper lost_list;
    /// Those in that list.
    std::set<Prefix> lost;
  };

  [[nodiscard]] static Version version_of(const State& state);
  [[nodiscard]] std::shared_ptr<const State> state() const;
  [[nodiscard]] PrefixTable table_of(std::span<const Shard> shards) const;
  [[nodiscard]] std::shared_ptr<const State> state_of(const std::vector<Shard>& shards, const PrefixTable& table) const;
  std::optional<CellLog> fetch(std::uint8_t shard, Duration limit);
  bool import_file(std::uint8_t shard, CellLog& log, Duration limit);
  [[nodiscard]] std::vector<Counts> read_claims(std::uint8_t shard) const;
  void adopt(std::map<std::uint8_t, CellLog> logs);
  /// Whether these shards' counts can be let go, though the others are not confirmed: this node's copies of those lack
  /// no prefix that could lie inside one of theirs.
  bool can_do_without_others(const std::map<std::uint8_t, CellLog>& logs, Duration limit);
  /// Adds the other shards' logs that have what takes over from the prefixes which these retire. False if one of those
  /// cannot be read.
  bool fetch_heirs(std::map<std::uint8_t, CellLog>& logs, Duration limit);
  /// Before a shard's log retires prefixes, tells that shard which logs have the tracked ones inside and around them.
  [[nodiscard]] bool announce_heirs(const State& now, std::uint8_t shard, std::span<const KeyRecord> records,
                                    Duration limit) const;
  /// Before a shard's log takes the records, tells each shard that has or may get a prefix around a tracked one of
  /// them. Returns the first that does not answer.
  std::optional<std::uint8_t> announce(const State& now, std::uint8_t shard, std::span<const KeyRecord> records,
                                       Duration limit) const;
  /// Tells the shard of logs that it has never heard of. False if that must be tried again.
  [[nodiscard]] bool introduce_others(std::uint8_t shard) const;
  /// Takes what another node has read of the shards that are not confirmed.
  void borrow();
  /// Writes the cache, and lists the presumed prefixes that have turned out to be lost.
  void keep(std::span<const KeyRecord> presumed, const PrefixTable& after, bool follows_restore);
  /// Returns the first of those shards that does not answer.
  std::optional<std::uint8_t> follow_shards_of(std::span<const PrefixChange> changes, Duration limit);
  /// The first shard that has one of the prefixes, and is still at `base`.
  [[nodiscard]] std::optional<std::uint8_t> unmoved_shard(std::span<const PrefixChange> changes, const State& now,
                                                          const Version& base) const;
  void require_room(const State& now, std::span<const KeyRecord> records) const;
  /// Has each key that is new since `before` count from its present total. Returns why this replica cannot, or nothing.
  std::string set_origins(const PrefixTable& before, std::span<KeyRecord> records) const;
  /// Appends the records, which lie in the shard, if its log is still that of `planned_by`. If so, updates `version`.
  Swap::Outcome commit(const State& planned_by, std::uint8_t shard, std::vector<KeyRecord> records, Version& version,
                       Duration limit);
  /// Plans the changes afresh, and makes the next that lie in one shard. Nothing if the call needs another round.
  std::optional<Outcome> change_a_shard(Changing& call, const State& now);
  void run(std::uint8_t shard, const std::stop_token& stop);

  const Settings* settings_;
  PrefixTable base_;
  /// By shard.
  std::vector<KeyRange> ranges_;
  ChangeFile file_;
  /// What holds for the shards that are not confirmed.
  std::vector<KeyRecord> presumed_;
  /// What the cache had under another numbering. It serves only to list what is lost.
  std::vector<KeyRecord> renumbered_;
  Host host_;
  std::unique_ptr<Kept> kept_ = std::make_unique<Kept>(std::filesystem::path());
  std::atomic<bool> has_imported_ = false;
  /// The shard of which it has an old copy, while that holds others back.
  std::atomic<int> old_copy_of_ = -1;

  /// Taken in this order. The last guards the members after it.
  std::mutex changing_;
  std::mutex adopting_;
  mutable std::mutex mutex_;
  std::shared_ptr<const State> state_;
  /// By shard: why it could not be followed the last time.
  std::vector<std::string> failures_;
  /// By shard: when the last read began that was answered.
  std::map<std::uint8_t, Time> read_at_;
  mutable std::condition_variable_any resting_;
  mutable std::uint64_t hurried_ = 0;
  std::vector<std::jthread> followers_;
};

/// The cache in a node's folder. Empty if there is none.
std::string cached_prefixes(const std::filesystem::path& folder);
/// The cache `own`, with each shard of which a running node has read more.
std::string updated_cache(std::string_view own, std::string_view lent);

}  // namespace tallycast::detector
