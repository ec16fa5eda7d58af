// The rule of policing: from the meters' present rates, the share of each subject's packets that may pass.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/signal/target.hpp"

namespace tallycast::detector {

/// Nothing is dropped on a reading that is older than this.
inline constexpr Duration kReadingLasts = std::chrono::milliseconds(400);

/// Every ingress passes the same share, which is the limit over the network's rate. So a flood can move between them as
/// it likes, and none needs to know of the others. It has no I/O and no clock. See journal/policing.md.
///
/// Where limits nest, the narrower is served first, and the wider is held only against what that one leaves. Otherwise
/// a flood on one host would cost its neighbours their traffic too.
class Shares {
 public:
  /// What this node's own rules say of a subject.
  struct Terms {
    Rate limit;
    /// The subjects that count all of its packets, narrowest first.
    std::vector<WholeSubject> wider;
    /// Others may name it among theirs.
    bool may_be_wider = false;
    /// Its packets are only counted, so it changes nothing for the subjects whose packets are dropped.
    bool is_dry = false;
    /// Subjects with the same number share no packet.
    std::uint64_t family = 0;
    /// For a target: the tracked prefix that holds it and that one's limit, if it is policed. An ingress that has other
    /// prefixes counts the target's packets for the subjects `around` that.
    WholeSubject home;
    Rate home_limit;
    std::vector<WholeSubject> around;
  };
  /// Empty for a subject that is not to be policed here.
  using FindTerms = absl::FunctionRef<std::optional<Terms>(const PresentRate&)>;

  struct Share {
    /// With the highest rate that a meter has just read.
    PresentRate offered;
    Rate limit;
    /// Of what the narrower limits leave.
    double pass = 1;
    /// Far more than its limit is likely to pass, because a narrower flood is too large to tell what that leaves.
    bool is_loose = false;
    /// After this, all passes.
    Time until;
  };

  /// Takes PresentRates::lag, before the readings that came with it.
  void note_lag(Time at, Duration lag);
  /// Takes one of a meter's readings, in any order. Null if the subject is not policed. Otherwise valid until the next
  /// change.
  const Share* take(std::uint16_t meter, Time at, const PresentRate& present, FindTerms terms_of);
  /// For new rules. A subject's readings outlast a change of its terms. If it loses those, its excess counts on only
  /// if it `has_heir`, which is a limit that may now police the same flood.
  void restate(FindTerms terms_of, absl::FunctionRef<bool(const PresentRate&)> has_heir);
  /// Forgets the subjects whose readings have run out.
  void expire(Time now);

  /// Null if it has no readings.
  [[nodiscard]] const Share* find(const WholeSubject& subject) const {
    const auto found = entries_.find(subject);
    return found != entries_.end() ? &found->second.share : nullptr;
  }
  /// It may stay true after the readings have run out, until expire().
  [[nodiscard]] bool drops_any() const {
    return std::ranges::any_of(entries_, [](const auto& one) { return one.second.share.pass < 1; });
  }
  /// Calls `visit` for each subject that loses packets, with the share that passes the wider limits too.
  void each(Time now, absl::FunctionRef<void(const Share&, double pass)> visit) const;

 private:
  struct Reading {
    std::uint16_t meter = 0;
    Time at;
    Rate rate;
    /// As in PresentRate.
    Duration span{};
    /// It has had so much throughout a time in which all narrower subjects were read.
    Rate confirmed;
    /// The same for the time that is under way.
    Rate least = rate;
    Time since = at;
    /// The span of the reading before, which has helped to confirm it.
    Duration span_before{};
  };
  /// What a subject's limit took, until a later reading said otherwise.
  struct Excess {
    Rate rate;
    Rate offered;
    Time until;
  };
  struct Entry {
    Share share;
    Terms terms;
    /// Each meter's last.
    std::vector<Reading> readings;
    /// By the last of those: what the narrower limits leave, and the share of it that this one lets through.
    Rate left;
    double pass = 1;
    /// The lowest that a meter has just confirmed.
    Rate least;
    /// Oldest first, without those that a later one covers.
    std::vector<Excess> excesses;
    /// The rules no longer police it, and it is kept only for its excess.
    bool is_retired = false;
  };
  /// What the narrower limits do to a subject's traffic.
  struct Inside {
    /// They drop at most this, and let at least this through.
    Rate excess;
    Rate passed;
  };

  void link(const WholeSubject& subject, const Terms& terms, bool is_linked);
  void renew(Reading& reading, Time at, const PresentRate& present) const;
  void judge(Entry& entry, bool is_partial);
  /// For a reading of the time between these two.
  [[nodiscard]] Inside inside(const Entry& outer, Time from, Time at) const;
  [[nodiscard]] Rate surely_passed(const WholeSubject& outer, std::span<const Entry* const> dropping) const;

  absl::flat_hash_map<WholeSubject, Entry> entries_;
  /// For each subject, those that name it as wider, or as around their prefix.
  absl::flat_hash_map<WholeSubject, absl::flat_hash_set<WholeSubject>> narrower_;
  /// Times since which a meter had not read all of its subjects, each with when it last said so.
  std::map<Time, Time> unread_since_;
};

}  // namespace tallycast::detector
