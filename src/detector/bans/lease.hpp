// A flood's claim to one route for a time, and how that time runs. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "detector/bans/ban.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::detector {

/// No lease outlasts its end by more than this, however long its ingresses go unheard.
inline constexpr Duration kLongestUnconfirmed = std::chrono::minutes(10);

/// What a lease asks for. A target with no prefix gives only JSON lines.
struct Remedy {
  BanTarget target;
  /// Set for a Flowspec rule.
  std::optional<TrafficKind> filter;
  Handling handling;
  friend auto operator<=>(const Remedy&, const Remedy&) = default;
};

/// The ingresses through which a flood may go on.
struct Carriers {
  std::set<std::uint16_t> ingresses;
  /// They are too many to name, so `ingresses` has the others.
  bool are_all_but = false;

  /// `shares` are those of the largest ingresses of a flood that has `size` times its limit. The `unheard` have given
  /// nothing to its proof.
  static Carriers of(std::span<const IngressShare> shares, double size, const std::set<std::uint16_t>& unheard);
  void add(std::uint16_t ingress);
  void add(const Carriers& others);
  [[nodiscard]] bool include(std::uint16_t ingress) const { return ingresses.contains(ingress) != are_all_but; }
  [[nodiscard]] bool include_any(const std::set<std::uint16_t>& others) const;
  friend auto operator<=>(const Carriers&, const Carriers&) = default;
};

/// One run of an actor issues it, and no rule or order alters it. That run renews it by issuing another under the same
/// key, which begins and ends no earlier. So boards merge by union, and keep only the later of two such.
struct Lease {
  /// The number is the stamp of the first lease under the key.
  using Key = std::pair<BanTarget, std::uint64_t>;
  struct Flood {
    /// The start of the newest traffic that proves it. An exemption that ends after this voids the lease.
    Time proved_from;
    /// The linger runs from here.
    Time last_over;
    /// After this it is no longer taken to go on, and gives way to floods that do.
    Time current_until;
    Carriers carriers;
    /// As a multiple of its limit.
    double size = 0;
    std::uint32_t packets_per_s = 0;
    /// As JSON.
    std::string alert;
  };
  /// When the target's ban began, which may have been with an earlier lease.
  struct Start {
    std::uint64_t stamp = 0;
    Time time;
  };

  Remedy remedy;
  std::uint64_t number = 0;
  std::uint64_t stamp = 0;
  /// The life of the actor that issued it.
  std::uint64_t issuer = 0;
  Start start;
  Flood flood;
  /// If its carriers are heard all the while.
  Time ends;

  [[nodiscard]] Key key() const { return {remedy.target, number}; }
  [[nodiscard]] bool lingers(Time now) const { return flood.current_until < now; }
  [[nodiscard]] Time latest_end() const { return ends + kLongestUnconfirmed; }
};

/// A stretch of time in which one actor would have read any flood through any ingress but the `unheard`.
struct Spell {
  /// The stamp of its first form. Each later form is longer.
  std::uint64_t number = 0;
  std::uint64_t stamp = 0;
  Time from;
  Time until;
  std::set<std::uint16_t> unheard;
  /// The latest end of the leases that it bears on.
  Time kept_until;
};

/// As they are sent and stored.
struct Leases {
  std::vector<Lease> leases;
  std::vector<Spell> spells;

  [[nodiscard]] std::size_t size() const { return leases.size() + spells.size(); }
  void append(Leases more);
  /// Restates the times for a clock that is `offset` ahead.
  void shift(Duration offset);
};

/// When any actor heard which ingresses. A flood that has ended looks like one that goes on unheard, so a lease's time
/// runs only while all of its carriers are heard.
class Hearing {
 public:
  Hearing() = default;
  explicit Hearing(std::vector<Spell> spells);

  [[nodiscard]] bool has_run_out(const Lease& lease) const;
  /// Whether its carriers have been heard lately.
  [[nodiscard]] bool confirms(const Lease& lease, Time now) const;
  /// When it ends if nothing changes.
  [[nodiscard]] Time end_of(const Lease& lease, Time now) const;

 private:
  /// In order, and apart from each other.
  using Stretches = std::vector<std::pair<Time, Time>>;

  [[nodiscard]] const Stretches& stretches_of(const Carriers& carriers) const;
  [[nodiscard]] Time last_heard(const Lease& lease) const;
  [[nodiscard]] Duration left_of(const Lease& lease) const;

  /// By their starts.
  std::vector<Spell> spells_;
  Time until_ = Time::min();
  mutable std::map<Carriers, Stretches> stretches_;
};

}  // namespace tallycast::detector
