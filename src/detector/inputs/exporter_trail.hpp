// Which of an exporter's datagrams are this replica's to count, when the exporter changes its owner.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// An owner that no longer hears an exporter has released it by then.
inline constexpr Duration kHandoverLasts = std::chrono::seconds(10);
/// A datagram whose number is further ahead belongs to another run. One that is overtaken for longer has been lost.
inline constexpr std::uint32_t kLargestGap = 1U << 20U;
inline constexpr Duration kReorderingLasts = std::chrono::milliseconds(500);

/// A datagram's place among those of its sub-agent or observation domain.
struct DatagramMark {
  std::uint32_t sub_agent = 0;
  std::uint32_t sequence = 0;
  std::uint32_t uptime_ms = 0;
  /// Of all its bytes. Zero for a datagram with no number of its own.
  std::uint64_t hash = 0;
  friend bool operator==(const DatagramMark&, const DatagramMark&) = default;
};

/// Consecutive numbers of datagrams. One that a restarted exporter would soon use again stands alone, with a part of
/// its datagram's hash that is never zero.
struct NumberSpan {
  std::uint32_t first = 0;
  std::uint32_t last = 0;
  std::uint32_t hash = 0;
  friend bool operator==(const NumberSpan&, const NumberSpan&) = default;
};

/// The highest datagram of a run that an owner has heard, and which of the latest it or an earlier owner has counted.
struct RunCut {
  DatagramMark mark;
  std::vector<NumberSpan> counted;
  /// The hashes of a few earlier datagrams, by which an heir knows the run while it lacks the highest.
  std::vector<std::uint64_t> earlier;
  friend bool operator==(const RunCut&, const RunCut&) = default;
};

/// An owner counts nothing after its cut, and the next one counts whatever the cut lacks.
using Cut = std::vector<RunCut>;
using KeyCounts = absl::flat_hash_map<Key, Counts>;

/// Gives the counts other keys, or none to drop them.
void move_keys(KeyCounts& counts, const std::function<std::optional<Key>(Key)>& move);

/// A mark cuts a run by its numbers only if the very same datagram came here, since an exporter may restart, or sample
/// and pack in another way for each collector. Until then it bars whatever its owner may have counted.
class ExporterTrail {
 public:
  /// Whether an earlier owner has counted a datagram.
  enum class Counted : std::uint8_t { kNo, kPerhaps, kYes };

  /// For each datagram. `identity` tells its run from the others that go on. An owner keeps only those in doubt.
  /// The `unused` numbers just before its own belong to no datagram that could count.
  Counted hear(const void* identity, bool is_new, const DatagramMark& mark, std::uint32_t unused, Time arrival,
               bool is_owner);
  /// For each sample of that datagram that has not been counted here.
  void keep(Key key, Counts counts);
  void move_keys(const std::function<std::optional<Key>(Key)>& move);
  void forget_counts() { kept_.clear(); }

  /// Ends this replica's part after all that has been heard.
  Cut cut(Time now);
  /// That cut may lack numbers that came until then.
  [[nodiscard]] Time forgotten_until() const { return forgotten_until_; }
  /// Begins its part after `cut`, which lists every counted datagram that can come here from `complete_from` on.
  /// `was_owner` if all that was kept came under this replica's name.
  void inherit(const Cut& cut, Time complete_from, bool was_owner, Time now);
  /// Moves to `sum` what was kept before `end` and is now known to be uncounted. Only what is in doubt stays.
  void add_kept(Time end, KeyCounts& sum);
  /// When the last of the cut's own datagrams came here.
  [[nodiscard]] std::optional<Time> met_at() const { return met_at_; }
  /// The runs of the inherited marks that have not come here are known to have ended.
  void forget_unmet();
  /// When it last left out samples that their owner may lack.
  [[nodiscard]] std::optional<Time> left_out() const { return left_out_; }

 private:
  /// A set of numbers, and when each span of them last grew.
  struct Numbers {
    struct Dated {
      NumberSpan span;
      Time at;
    };
    void add(NumberSpan span, Time at);
    void remove(std::uint32_t number);
    [[nodiscard]] std::vector<Dated>::const_iterator find(std::uint32_t number) const;
    [[nodiscard]] bool has(std::uint32_t number) const { return find(number) != spans.end(); }

    /// In order, and apart.
    std::vector<Dated> spans;
  };
  struct Heard {
    DatagramMark mark;
    Time arrival;
    std::uint64_t run = 0;
  };
  struct Run {
    Heard highest;
    Numbers heard;
    /// The newest comes first, and came at `noted`.
    std::vector<std::uint64_t> earlier;
    Time noted;
  };
  struct Kept {
    Heard datagram;
    KeyCounts counts;
    /// It came so late that the cut would name its run, if its owner had heard that.
    bool is_recent = false;
  };
  struct Inherited : RunCut {
    /// The same datagram as it came here, or else one of the earlier ones.
    std::optional<Heard> met;
    [[nodiscard]] bool has_met_mark() const { return met && met->mark.hash == mark.hash; }
    [[nodiscard]] bool is_of(const Heard& datagram) const { return met && met->run == datagram.run; }
  };

  void sweep(Time now);
  /// Drops the spans from until `oldest`, and the oldest beyond `most`.
  void trim(std::map<const void*, Run>& runs, Time oldest, std::size_t most);
  /// Adds what earlier owners have counted to `counted`, and gives the marks that belong to none of its runs.
  Cut carry_over(std::map<const void*, Run>& counted, Duration age) const;
  void meet(const Heard& datagram);
  [[nodiscard]] bool has_met_all() const;
  [[nodiscard]] bool has_mark(const Heard& datagram) const;
  [[nodiscard]] Counted judge(const Heard& datagram) const;
  [[nodiscard]] Counted judge(const Heard& datagram, const Inherited& one) const;

  std::map<const void*, Run> runs_;
  std::uint64_t last_run_ = 0;
  Time swept_;
  Time forgotten_until_;
  std::deque<Kept> kept_;
  bool keeps_last_ = false;
  std::vector<Inherited> inherited_;
  Time inherited_at_;
  Time complete_from_;
  std::optional<Time> met_at_;
  /// Something has been learnt since the kept datagrams were judged.
  bool has_news_ = false;
  std::optional<Time> left_out_;
};

}  // namespace tallycast::ingest
