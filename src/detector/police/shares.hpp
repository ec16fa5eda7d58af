// The rule of policing: from the meters' present rates, the share of each subject's packets that may pass.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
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
  /// For new rules. A subject's readings outlast a change of its terms.
  void restate(FindTerms terms_of);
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
    /// It has had so much throughout a time in which all narrower subjects were read.
    Rate confirmed;
    /// The same for the time that is under way.
    Rate least = rate;
    Time since = at;
  };
  struct Entry {
    Share share;
    Terms terms;
    /// Each meter's last.
    std::vector<Reading> readings;
    /// What its limit lets through while it is over.
    Rate passed;
    /// The most that its limit has taken since `excess_since`, and in the time before.
    std::array<Rate, 2> excess{};
    Time excess_since;
    /// The last reading that had any, and until when that counts.
    Time last_excess;
    Time excess_until;
    /// The rules no longer police it, and it is kept only for its excess.
    bool is_retired = false;
  };

  void link(const WholeSubject& subject, const Terms& terms, bool is_linked);
  void renew(Reading& reading, Time at, const Rate& rate) const;
  void judge(Entry& entry);
  /// What is left of a subject's rate once the narrower limits have dropped their excess.
  [[nodiscard]] Rate remainder(const Entry& outer, const Rate& offered, double margin, Time at) const;

  absl::flat_hash_map<WholeSubject, Entry> entries_;
  /// For each subject, those that name it as wider.
  absl::flat_hash_map<WholeSubject, absl::flat_hash_set<WholeSubject>> narrower_;
  /// Times since which a meter had not read all of its subjects, each with when it last said so.
  std::map<Time, Time> unread_since_;
};

}  // namespace tallycast::detector
