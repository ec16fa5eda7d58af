// The counts of a router's datagrams, from their arrival until it is known who is to count them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "detector/inputs/handover.hpp"
#include "detector/inputs/heard_ports.hpp"
#include "detector/prefixes/matcher.hpp"

namespace tallycast::detector {

/// Of some samples or records with one key, which is kNoKey for an untracked address.
struct KeptCount {
  Key key{};
  /// They have entered the rates, and so the counters of what was matched.
  bool is_signalled = false;
  std::uint64_t samples = 1;
  Counts counts;
};

/// Gives another key, or none to drop the counts.
using KeyMove = std::function<std::optional<Key>(Key)>;

struct KeptSums {
  /// Adds it to the one with its key. False if there is none, and no other may be made.
  bool sum(const KeptCount& count, bool may_grow = true);
  void move_keys(const KeyMove& move);

  std::vector<KeptCount> counts;
  /// Of those that sum() has made.
  absl::flat_hash_map<std::pair<Key, bool>, std::size_t> places;
};

/// The sums of several routers' piles. They count only if all of those do.
struct KeptPool {
  /// Piles of one kind are likely to share their fate.
  std::uint32_t kind = 0;
  std::size_t undecided = 0;
  std::optional<Fate> fate;
  /// By key, so that none takes long to grow or to settle.
  std::array<KeptSums, 64> shares;
};

/// One datagram, or a pile of the oldest ones of a stream.
struct KeptDatagram {
  /// The one that has its counts.
  KeptDatagram& self() { return pile ? *pile : *this; }
  void add(const KeptCount& count) { sums.places.empty() ? sums.counts.push_back(count) : void(sums.sum(count)); }

  Arrived first;
  Arrived last;
  std::optional<Fate> fate;
  std::shared_ptr<KeptDatagram> pile;
  KeptSums sums;
  /// It has the rest of a pile's counts, until that is decided.
  KeptPool* pool = nullptr;
  /// What the room has been charged for it.
  std::size_t bytes = 0;
};

/// What becomes of one datagram's samples. It holds for records that can be read only later, too.
struct DatagramTicket {
  /// Empty until it is decided.
  [[nodiscard]] std::optional<Fate> present_fate() const { return kept ? kept->self().fate : fate; }

  /// Unless it is kept.
  Fate fate = Fate::kCounted;
  std::shared_ptr<KeptDatagram> kept;
  /// They are taken for this replica's at once. They then enter the rates if they are timed, and may be evidence.
  bool signals = true;
  bool is_timed = true;
  bool proves = true;
  /// This replica may be the next to hold the router.
  bool may_inherit = false;
  /// Where to note their ports, and under which part. Null unless another replica may hear the router too.
  std::shared_ptr<HeardPorts> ports;
  std::uint64_t part = 0;
};

/// What all routers of a replica share. However long they wait, they take a bounded room, and one sum for each key
/// and kind of pool.
class KeptRoom {
 public:
  using Decided = std::vector<std::pair<Fate, std::vector<KeptCount>>>;

  /// The oldest that have their fate: no more than can be settled while the inputs wait.
  Decided take_decided();
  [[nodiscard]] bool has_decided() const { return !decided_.empty(); }
  void move_keys(const KeyMove& move);

  /// Each has an equal share.
  std::size_t routers = 1;
  /// Of all piles that are in no pool.
  std::size_t most_sums = std::size_t{1} << 18U;

 private:
  friend class KeptDatagrams;

  KeptPool& join_pool(std::uint32_t kind);
  void settle(KeptDatagram& kept, Fate fate);

  /// Of the datagrams that are kept apart.
  std::size_t bytes_ = 0;
  std::list<KeptPool> pools_;
  std::deque<std::pair<Fate, KeptSums>> decided_;
};

/// Those of one router. All must be decided before it ends.
class KeptDatagrams {
 public:
  explicit KeptDatagrams(std::shared_ptr<KeptRoom> room) : room_(std::move(room)) {}

  /// While all routers together keep over `most_bytes` apart, one that has more than its share piles up its oldest,
  /// which then share their fate. `kind` is as in KeptPool.
  std::shared_ptr<KeptDatagram> add(const Arrived& datagram, std::size_t most_bytes, std::uint32_t kind);
  /// Gives each its fate, in the order of arrival. A pile whose ends have different ones is left out.
  void decide(const std::function<Fate(const Arrived&)>& judge);
  void move_keys(const KeyMove& move);

  /// The newest is always kept apart.
  [[nodiscard]] bool empty() const { return singles_.empty(); }
  [[nodiscard]] bool is_before(Time time) const { return singles_.empty() || singles_.back()->last.time < time; }
  /// Those that are kept apart, and the ends of the piles, oldest first.
  [[nodiscard]] std::vector<Arrived> arrivals() const;
  /// When the first with any counts came.
  [[nodiscard]] std::optional<Time> counts_since() const;

 private:
  void pile_up_oldest(std::uint32_t kind);

  std::shared_ptr<KeptRoom> room_;
  /// By whether they came after the first few seconds, which a cut is likelier to leave out, and by stream.
  std::map<std::pair<bool, std::uint32_t>, std::shared_ptr<KeptDatagram>> piles_;
  std::deque<std::shared_ptr<KeptDatagram>> singles_;
  Time began_;
  std::size_t bytes_ = 0;
  std::size_t sums_ = 0;
};

}  // namespace tallycast::detector
