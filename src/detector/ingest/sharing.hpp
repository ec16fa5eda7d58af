// Decides which of an exporter's samples this replica counts, when the exporter also sends to other replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "detector/ingest/source.hpp"
#include "protocol/state/machine.hpp"

namespace tallycast::ingest {

/// The replica with the lowest id holds the exporter. Another leaves it all ports but those that it turns out to lack.
/// A replica begins to count only once its twin has said that it stands back, or has been missing for a whole turn.
/// It has no I/O and no clock.
class Sharing {
 public:
  enum class Turn : std::uint8_t {
    kOwn,
    /// Another replica may be counting it too, so it must enter no rate.
    kInDoubt,
    kOthers,
  };

  /// `name` is the same at every replica. `was_shared` is what the replica's last run knew.
  Sharing(Print name, bool was_shared) : name_(name), is_shared_(was_shared) {}

  /// For each sample. Its print is zero if it has none. `now` is the time of the pull.
  Turn take(std::uint64_t source, Print print, Time arrival, Time now);
  void add_prints(Time now, Shown& shown) const;
  /// Takes an actor's answer to the prints of the time `asked`.
  void hear(const Standing& standing, Time asked);

  [[nodiscard]] bool is_shared() const { return is_shared_; }
  /// `name` begins each sentence.
  void add_troubles(const std::string& name, Time now, std::vector<Trouble>& troubles) const;

 private:
  struct Port {
    Time sampled = kLongAgo;
    /// Since the holder last showed this port: the pulls in which samples were left to it, and the first not judged.
    unsigned left = 0;
    std::optional<Time> left_since;
    bool is_own = false;
  };

  [[nodiscard]] bool came_while_away(Time arrival, Time now) const;
  void keep_print(Print print, Time now);
  [[nodiscard]] Print print_of(std::uint64_t source) const;
  /// True once the holder has been missing for a whole turn.
  bool miss_holder(Time asked);
  void carry_on(const std::vector<std::uint16_t>& silent, Time asked);
  void judge_ports(const Holders& held, Time asked);

  Print name_;
  bool is_shared_;
  /// The lowest print of each of the latest stretches of time, newest first. Any replica that gets the same samples
  /// has some of the same.
  std::array<Print, 8> prints_{};
  Time stretch_ends_;
  absl::flat_hash_map<std::uint64_t, Port> ports_;
  /// The replica that counts these samples in place of this one, by the last word of an actor.
  std::optional<std::uint16_t> holder_;
  /// The first of the answers in a row that have not named it.
  std::optional<Time> unheld_since_;
  Time yields_until_ = kLongAgo;
  Time twin_seen_ = kLongAgo;
  /// Until then no other replica takes the exporter over. After that one may have, until an actor says otherwise.
  Time settled_until_ = kLongAgo;
  std::optional<Time> doubted_since_;
  /// The doubt has run out, and no actor has answered since.
  bool is_unsettled_ = false;
  /// When samples were last found to have been left to a holder that lacked them.
  Time lost_at_ = kLongAgo;
};

}  // namespace tallycast::ingest
