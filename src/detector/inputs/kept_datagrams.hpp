// The counts of a router's datagrams, from their arrival until it is known who is to count them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "detector/inputs/handover.hpp"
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

/// One datagram, or a pile of the oldest ones of a stream.
struct KeptDatagram {
  /// The one that has its counts.
  KeptDatagram& self() { return pile ? *pile : *this; }
  void add(const KeptCount& count);

  Arrived first;
  Arrived last;
  std::optional<Fate> fate;
  std::shared_ptr<KeptDatagram> pile;
  std::vector<KeptCount> counts;
  /// When there are so many, those with one key are summed.
  std::size_t sum_at = 4096;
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
};

class KeptDatagrams {
 public:
  using Decided = std::vector<std::pair<Fate, KeptCount>>;

  std::shared_ptr<KeptDatagram> add(const Arrived& datagram);
  /// Makes room. The oldest then shares its fate with others.
  void pile_up_oldest();
  /// Gives each its fate, in the order of arrival. A pile whose ends have different ones is left out.
  void decide(const std::function<Fate(const Arrived&)>& judge, Decided& decided);
  /// Gives the counts other keys, or none to drop them.
  void move_keys(const std::function<std::optional<Key>(Key)>& move);

  /// Of the datagrams that are kept apart.
  [[nodiscard]] std::size_t size() const { return singles_.size(); }
  [[nodiscard]] bool is_before(Time time) const { return singles_.empty() || singles_.back()->last.time < time; }
  /// Those, and the ends of the piles, oldest first.
  [[nodiscard]] std::vector<Arrived> arrivals() const;
  /// When the first with any counts came.
  [[nodiscard]] std::optional<Time> counts_since() const;

 private:
  std::map<std::uint64_t, std::shared_ptr<KeptDatagram>> piles_;
  std::deque<std::shared_ptr<KeptDatagram>> singles_;
};

}  // namespace tallycast::detector
