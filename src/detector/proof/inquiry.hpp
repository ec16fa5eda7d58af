// Decides from one attack's evidence whom to ban, and keeps a record of each victim. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/proof/evidence.hpp"
#include "detector/proof/filter_choice.hpp"
#include "detector/proof/flood_record.hpp"
#include "detector/proof/remainder.hpp"
#include "detector/proof/verdict.hpp"

namespace tallycast::act {

/// What one ingress has seen of a tracked prefix since it was last asked.
struct SampledTraffic {
  struct Share {
    /// Empty for the sum of the addresses that were too light to list.
    std::optional<ingest::Address> address;
    Span span;
    /// As in Sample.
    Duration delay{};
  };
  /// Together they are all the traffic that it sampled, and none of it is in another answer.
  std::vector<Share> shares;
  /// Some packets, which stand for that same traffic.
  std::vector<ingest::Sample> samples;
  /// The largest stride of its sampler meanwhile.
  std::uint32_t stride = 1;
  /// The shares lack traffic that the meters may have: it was asked too late, or the time or source is in doubt.
  bool has_gap = false;
  /// The meters have bytes that only their senders state.
  bool has_claims = false;
  std::uint16_t ingress = 0;
  /// It answers a query about the past.
  bool is_past = false;
};

/// What the rules say about an address, or another part of a prefix.
struct OwnTerms {
  Allowance allowance;
  bool flowspec = false;
};

/// What the rules say about one tracked prefix.
struct Terms {
  Allowance allowance;
  /// The rule's window.
  Duration window{};
  bool may_ban = false;
  /// The whole prefix is one victim.
  bool may_ban_prefix = false;
  /// The prefix's counts may have traffic to allowed addresses, which is no evidence.
  bool has_allowed_part = false;
  Duration hold{};
  /// For a group's sum: its proof calls for a diversion.
  bool may_divert = false;
  /// For a host: its ban needs no packets.
  bool is_proved_by_meters = false;
  /// The meters may have counts for it that came with no packets.
  bool may_be_published = true;
  bool may_ban_addresses = true;
  /// How long a filter outlasts its kind of traffic.
  Duration linger = std::chrono::seconds(60);
  /// It is given `allowance`.
  std::function<OwnTerms(const ingest::Prefix&, const Allowance&)> of_part =
      [](const ingest::Prefix&, const Allowance& wider) { return OwnTerms{wider}; };
  /// When the last exemption of a part ends. Its filters are chosen anew from the traffic after that.
  std::function<Time(const ingest::Prefix&)> exempt_until = [](const ingest::Prefix&) { return Time::min(); };
};

class Inquiry {
 public:
  /// `alert` is the first of the attack on `tracked`, which is empty for a group's sum.
  Inquiry(const std::optional<ingest::Prefix>& tracked, const Terms& terms, const detect::Alert& alert);

  [[nodiscard]] const std::optional<ingest::Prefix>& tracked() const { return tracked_; }
  [[nodiscard]] const Terms& terms() const { return terms_; }
  /// Under a larger allowance, or once it may have filters, each flood must be proved anew.
  void set_terms(const Terms& terms);
  /// Whether counts that came with no packets could lead to a ban.
  [[nodiscard]] bool wants_counts() const;

  void hear(const SampledTraffic& sampled);
  /// It is to hear the traffic from this time on. The meters may have taken longer to flag a weak flood, and it then
  /// wants the past as well. That dates the flood, and proves nothing.
  [[nodiscard]] Time heard_from() const;
  [[nodiscard]] bool wants_past() const { return wants_past_; }
  void hear_past(const SampledTraffic& sampled);
  /// What the meters have counted for the prefix. The spans may overlap, but not their traffic.
  void count(const Span& sum);
  /// The detector saw the prefix over its limit at this time.
  void flagged(Time time);

  /// What a look at the ingresses came to.
  struct Look {
    Time now;
    /// Every ingress that may have packets has given those from before this time.
    Time heard_until;
    /// The most samples to keep. The number of addresses to follow is in proportion.
    std::size_t room = 0;
  };
  /// Returns the floods that go on, and once more each that has ended.
  std::vector<Conviction> judge(const Look& look);
  /// As of the last judge(): what was over its limit, and is not among those.
  [[nodiscard]] const std::vector<Conviction>& readings() const { return readings_; }
  /// Renews the findings, which are of the whole attack so far. Returns the packets that they rest on, if any.
  std::span<const ingest::Sample> examine();
  /// Drops what is too old, or too much. Call it at the end of each look.
  void make_room(const Look& look);
  /// There will be no more looks, so no more victims.
  void finish();

  [[nodiscard]] const std::shared_ptr<const Findings>& findings() const { return findings_; }
  /// A record that is over stays until make_room().
  [[nodiscard]] const std::map<ingest::Address, VictimRecord>& records() const { return records_; }
  /// The flood of all the alert's traffic, and the one beside the floods that have records. `metered` is what the
  /// meters have counted during the alert.
  [[nodiscard]] Figures whole(const Course& metered) const;
  [[nodiscard]] std::optional<Figures> rest(const Course& metered) const;
  [[nodiscard]] std::span<const ingest::Sample> packets_of_rest() const { return remainder_.trace().packets(); }
  /// As of the last examine(): in both units, nearly all of the traffic was to addresses that have records.
  [[nodiscard]] bool has_only_victims() const { return has_only_victims_; }
  /// The samples' intervals are longer than the rule's window, so the meters understate the rate.
  [[nodiscard]] bool has_held_samples() const { return hold_ > terms_.window; }
  /// An address is well on its way to a proof, so the next look should come soon.
  [[nodiscard]] bool in_a_hurry() const { return in_a_hurry_; }
  /// Whether the address has a flood that is proved.
  [[nodiscard]] bool is_victim(const ingest::Address& address) const;
  /// As of the last judge(): traffic that could lead to a ban keeps up with the limit.
  [[nodiscard]] bool has_suspect() const { return has_suspect_; }
  /// As of the last judge(): nothing is lasting, and the prefix as a whole is under its limit.
  [[nodiscard]] bool is_calm() const { return is_calm_; }
  [[nodiscard]] Time last_over() const { return whole_.flood->last_over; }

 private:
  struct Suspect {
    OwnTerms terms;
    Evidence evidence;
    std::optional<Evidence::Flood> flood;
    std::optional<Conviction> conviction;
    /// The traffic that has moved its flood on, and the choice of its filters if it may have any.
    Evidence proof;
    std::optional<FilterChoice> choice;
    Time chosen_from;
    detect::IngressLoads carried;
    /// The traffic that may yet turn out to be part of a flood.
    Course unrecorded;
    RateCurve past;
    /// When its last flood was last over the limit.
    std::optional<Time> last_over;
  };

  [[nodiscard]] OwnTerms terms_of(const ingest::Prefix& part) const { return terms_.of_part(part, terms_.allowance); }
  Suspect& suspect_at(const ingest::Address& address);
  /// Gives the packet to the choices of filters that it bears on.
  void choose_by(const ingest::Sample& packet);
  [[nodiscard]] bool is_near_proof(const Suspect& suspect) const;
  void judge_address(const ingest::Address& address, Suspect& suspect);
  /// For an address whose flood has just moved on.
  void renew_record(const ingest::Address& address, Suspect& suspect, std::span<const ingest::Sample> packets);
  void describe_victims(Time now);
  /// When the flood in `rates` began, if they show that to be earlier than `noticed`.
  [[nodiscard]] Time start_of(const RateCurve& rates, const detect::Rate& limit, Time last_over, Time noticed) const;
  /// The same for its end, which an ingress may report late.
  [[nodiscard]] Time end_of(const RateCurve& rates, const detect::Rate& limit, Time noticed) const;
  [[nodiscard]] Time onset_in(const RateCurve& rates, const detect::Rate& limit, Time until) const;
  /// Moves a flood's start back, and adds to its rates and its trace, as far as it reaches into the suspect's past.
  void add_past(Suspect& suspect, std::span<const ingest::Sample> packets, Time& began, RateCurve& rates, Trace& trace);
  void use_past();
  /// Traffic from before this time starts no record, unless its address has kept up with the limit since.
  [[nodiscard]] Time settled() const;
  /// Gives the remainder what the suspect had before `time`.
  void release(Suspect& suspect, Time time);
  void review_remainder(Time settled);
  void follow_whole(bool goes_on);
  void extend_trace(Time now);
  /// Whether all of its traffic together can lead to a ban.
  [[nodiscard]] bool judges_all() const;
  void judge_counts(Time known);
  /// While packets account for the counts, these only extend a ban.
  void report_counts(Time known, std::vector<Conviction>& convictions);
  void judge_all(Time known, std::vector<Conviction>& convictions);
  /// Starts or renews the suspect's conviction, whose flood has just moved on. `packets` are a sample of that flood.
  void convict(Suspect& suspect, const ingest::Prefix& prefix, std::span<const ingest::Sample> packets);
  void choose_after_exemption(Suspect& suspect, std::span<const ingest::Sample> packets);
  void report(Suspect& suspect, const ingest::Prefix& prefix, Time now, std::vector<Conviction>& convictions);
  [[nodiscard]] Duration grain() const { return terms_.allowance.grain(); }

  std::optional<ingest::Prefix> tracked_;
  Terms terms_;
  Time started_;
  Time looked_;
  Time heard_until_;
  /// The usual length of a sample's interval, and how much of that its exporter may have held it.
  Duration hold_{};
  Duration wait_{};

  Suspect whole_;
  std::map<ingest::Address, Suspect> addresses_;
  /// It has the traffic of the addresses that were too light to be named.
  Suspect nameless_;
  /// All the traffic, where that is one victim's or a sum's. Unlike `whole_`, it has a flood only once that is proved.
  Suspect all_;
  /// The traffic by the meters, which also have what was published with no packets.
  Suspect counts_;
  /// Sums whose packets may be yet to come.
  std::vector<Span> sums_;
  /// A flood that is reported seldom is not over before its next report is due.
  Time next_sum_due_;
  /// An answer has had a gap since the last judge(), and sums that began before this time may hold its traffic.
  bool has_gap_ = false;
  Time gap_until_;
  /// The same for claimed bytes. Of such sums, only the packets count.
  bool has_claims_ = false;
  Time claims_until_;
  /// These four tell whether packets account for the counts. They begin anew when a flood of packets has ended.
  Time compared_from_;
  Load counted_;
  Load sampled_;
  std::uint32_t stride_ = 1;
  /// The counts have a flood that no packets account for, and had one at the look before.
  bool counts_speak_ = false;
  bool counts_spoke_ = false;
  std::vector<Conviction> readings_;

  /// The newest, in order of time after a judge().
  std::vector<ingest::Sample> samples_;
  /// Of all the prefix's traffic while it was over the limit.
  Trace trace_;
  std::optional<Time> first_found_;
  /// The start of the trace is no longer chosen anew.
  bool is_settled_ = false;
  std::shared_ptr<const Findings> findings_ = std::make_shared<const Findings>();
  std::map<ingest::Address, VictimRecord> records_;
  /// The addresses in the trace that have or had a record.
  std::set<ingest::Address> victims_;
  Remainder remainder_;
  /// All that was sampled. Its ingresses are only those of the times over the limit.
  Course course_;
  Time began_;
  /// When the samples last showed it over the limit, and when that traffic passed.
  Time reported_;
  Time passed_;
  bool wants_past_ = false;
  std::vector<ingest::Sample> past_samples_;
  /// When the last answer about the past came, until that is of no more use.
  std::optional<Time> past_heard_;
  bool has_only_victims_ = false;
  bool in_a_hurry_ = false;
  bool has_suspect_ = false;
  bool is_calm_ = false;
};

}  // namespace tallycast::act
