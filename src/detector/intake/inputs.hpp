// A replica's sources of traffic, and the thread that reads them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "detector/config/rules_file.hpp"
#include "detector/config/settings.hpp"
#include "detector/inputs/interface_claim.hpp"
#include "detector/inputs/source.hpp"
#include "detector/inputs/tally.hpp"
#include "detector/intake/input_snapshot.hpp"
#include "detector/intake/template_store.hpp"
#include "runtime/api/targets.hpp"
#include "runtime/os/descriptor.hpp"
#include "runtime/os/fair_mutex.hpp"
#include "tallycast/rates.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

/// Starts a capture at `start` on every replica that waits for `file`.
void write_start_file(const std::filesystem::path& file, Time start);

/// One thread reads all sources, so that it can tell what two of them both deliver. poll() and stop()
/// belong to the thread that made it, set() and use() to one at a time, and the rest to any.
class Inputs {
 public:
  /// Opens this replica's sources. Throws Error for one that cannot be opened, or two that see the same packets,
  /// unless they were applied: the replica must then run, to get the revision that mends them.
  Inputs(const Settings& settings, std::uint16_t id, Replica& replica);
  Inputs(const Inputs&) = delete;
  Inputs& operator=(const Inputs&) = delete;
  Inputs(Inputs&&) = delete;
  Inputs& operator=(Inputs&&) = delete;
  ~Inputs() { stop(); }

  /// Closes, opens or adjusts the interfaces and listeners. One that cannot be opened is reported, and tried again.
  /// Call use() afterwards.
  void set(const Settings& settings);
  /// Throws Error if set() could not open a source that is new.
  void try_out(const Settings& settings) const;
  /// Counts by `table` from now on, and leaves the `allowed` parts of its prefixes out of their rates. The first call
  /// starts the counting. It calls `between` once, when the adders have all that the old table counted, and are idle.
  void use(const PrefixTable& table, const std::set<Prefix>& allowed, const std::function<void()>& between = [] {});
  /// Counts by the limits for hosts and kinds of traffic in these rules. Call it before each use().
  void use_targets(const PrefixTable& table, const RulesFile& rules);
  /// Counts a publish by those limits. It waits for a pull only if there are some.
  void count_published(const PrefixTable& table, std::span<const Entry> entries, Period passed);
  /// Opens the captures whose start file has appeared, and the other sources that are lost or could not be opened.
  void poll();
  /// Hands over the interfaces on offer, counts what has arrived, and no more after that.
  void stop();
  /// Runs `work` between two pulls, if the counting has begun.
  void with_tally(const std::function<void(TrafficTally&)>& work);
  /// The same for the routers' gates, with the revision that declared them. It also runs at a replica with no input.
  void with_gates(const std::function<void(ExporterGates&, RevisionId)>& work);
  /// As KeptDatagrams::move_keys, for every gate. Only from the `between` of use().
  void move_waiting(const std::function<std::optional<Key>(Key)>& move);
  /// Waits until the witnesses are to be asked about the routers.
  void await_question(const std::stop_token& stop, Time deadline);
  /// Gives the table to every interface. It never waits for a pull.
  void drop(const DropTable& table);
  /// What they have dropped since the last call.
  [[nodiscard]] DropCounts take_drops();
  /// Null for a replica with no input. Only after use().
  [[nodiscard]] const PacketSampler* sampler() const { return sampler_; }
  /// Whether this run has had a listener or a declared router, even another replica's.
  [[nodiscard]] bool has_routers() const { return has_routers_; }
  /// False if the settings give that replica no input.
  [[nodiscard]] bool may_have_input(std::uint16_t replica) const;
  /// The latest. It never waits for a pull.
  [[nodiscard]] std::shared_ptr<const InputSnapshot> snapshot() const;

 private:
  struct WaitingReplay {
    std::filesystem::path start_file;
    ReplayOptions options;
    /// The input's replicas that are not retired.
    std::vector<std::uint32_t> readers;
    /// Among the inputs with that start file.
    std::size_t nth = 0;
  };

  /// Under the lock. Does nothing once it has succeeded.
  void start_reading();
  void run(const std::stop_token& stop);
  void pull();
  void declare(const Settings& settings);
  ExporterGates& gates() { return tally_ ? tally_->gates() : first_gates_; }
  void publish();
  void note_added_until(Time time);
  void replace(std::size_t place, std::unique_ptr<Source> source);
  void adjust(std::size_t place, const InputSpec& input);
  void reopen(std::size_t place, const InputSpec& input, bool has_lapsed);
  void tend();
  void store_templates();
  void close(std::size_t place);
  /// Reads on until another input of this host takes the interface's frames. False if it cannot.
  bool offer(std::size_t place, const std::string& interface);
  /// Closes the interfaces on offer that have been taken or lost.
  void settle_offers();
  /// Completes the handovers that have begun by `deadline`, and withdraws the other offers.
  void end_offers(Time deadline);

  std::uint16_t id_;
  std::string cluster_name_;
  Replica* replica_;
  Variable traffic_;
  /// Null until the rules have had such limits.
  TargetSignaller* targets_ = nullptr;
  /// Waits here until there is a tally.
  std::unique_ptr<TargetCounter> first_targets_;
  /// That one or the tally's. It is used and replaced under `mutex_`.
  std::atomic<const TargetCounter*> target_counter_ = nullptr;
  /// Null for a replica with no input, which then needs no matcher and no thread.
  Adder* adder_ = nullptr;
  /// Null until something is allowed.
  Adder* spared_ = nullptr;
  /// What tells the table in use from others.
  std::tuple<std::uint32_t, std::string, std::set<Prefix>> table_;
  std::atomic<const PacketSampler*> sampler_ = nullptr;
  std::atomic<bool> has_routers_ = false;
  /// By replica.
  std::array<std::atomic<bool>, kMaxReplicas> lacks_input_{};
  Descriptor waker_;
  TemplateStore templates_;

  /// Held to open or close a source, and for what follows. It is taken before `mutex_`.
  mutable std::mutex tending_;
  std::vector<WaitingReplay> waiting_;
  /// The interfaces and listeners, by place in `sources_`.
  std::map<std::size_t, InputSpec> live_;
  /// For the interfaces among them, from before the first pull until after the last.
  std::map<std::size_t, Descriptor> claims_;
  /// Those of all replicas on this host.
  HostInterfaces host_interfaces_;
  Time next_tending_;
  Time takeovers_end_;
  bool is_stopped_ = false;

  /// Held for each pull, and to change what follows. Under overload the thread asks for it again at once.
  mutable FairMutex mutex_;
  std::vector<std::unique_ptr<Source>> sources_;
  /// Held too to change those, and alone to give them a table. It is taken after `mutex_`.
  std::mutex dropping_;
  /// Of the sources that have been closed.
  DropCounts last_drops_;
  std::condition_variable_any asked_;
  /// The thread clears it at its next turn.
  bool is_closing_ = false;
  std::condition_variable_any turned_;
  /// While two interfaces have come to overlap, the interfaces' sources are null, and this says why.
  std::string overlap_;
  /// By place: why a source is null otherwise.
  std::map<std::size_t, std::string> failures_;
  std::vector<std::string> unread_;
  std::string digest_;
  std::optional<TrafficTally> tally_;
  /// They wait here until there is a tally.
  ExporterGates first_gates_;
  RevisionId revision_;
  bool has_unused_listener_ = false;
  /// The counter of packets that were left out: before its latest rises, and after them.
  std::pair<std::uint64_t, std::uint64_t> left_out_;
  Lately has_left_out_;
  Time next_note_;
  bool has_started_ = false;
  bool is_reading_ = false;
  Time next_snapshot_;

  /// Held only to copy or replace the pointer.
  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const InputSnapshot> snapshot_;

  std::jthread thread_;
  /// Under `tending_`: the interfaces in `live_` that wait for their next reader.
  std::map<std::size_t, InterfaceOffer> offers_;
};

}  // namespace tallycast::detector
