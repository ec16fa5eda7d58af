// Decides from one attack's evidence whom to ban. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/proof/evidence.hpp"
#include "detector/proof/filter_choice.hpp"
#include "detector/proof/findings.hpp"
#include "detector/proof/verdict.hpp"

namespace tallycast::detector {

/// What one ingress has seen of a tracked prefix in some of its ticks.
struct SampledTraffic {
  struct Share {
    /// Empty for the sum of the addresses that were too light to list.
    std::optional<Address> address;
    Span span;
    /// As in Sample.
    Duration delay{};
  };
  /// Together they are all the traffic that it sampled, and none of it is in another piece.
  std::vector<Share> shares;
  /// Some packets, which stand for that same traffic.
  std::vector<Sample> samples;
  /// The largest stride of its sampler meanwhile.
  std::uint32_t stride = 1;
  /// The shares lack traffic that the meters may have: they were cut too late, or the time or source is in doubt.
  bool has_gap = false;
  /// The meters have bytes that only their senders state.
  bool has_claims = false;
  std::uint16_t ingress = 0;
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
  /// The longest between any two regions. News of traffic may come that much later, and its packets later still.
  Duration round_trip{};
  /// It is given `allowance`.
  std::function<OwnTerms(const Prefix&, const Allowance&)> of_part = [](const Prefix&, const Allowance& wider) {
    return OwnTerms{wider};
  };
  /// When the last exemption of a part ends. Its filters are chosen anew from the traffic after that.
  std::function<Time(const Prefix&)> exempt_until = [](const Prefix&) { return Time::min(); };
};

/// An ingress learns of the flag, opens a connection and sends its packets. The first time, it does so twice.
inline constexpr int kTripsOfPackets = 6;

class Inquiry {
 public:
  /// `alert` is the first of the attack on `tracked`, which is empty for a group's sum.
  Inquiry(const std::optional<Prefix>& tracked, const Terms& terms, const Alert& alert);

  [[nodiscard]] const std::optional<Prefix>& tracked() const { return tracked_; }
  [[nodiscard]] const Terms& terms() const { return terms_; }
  /// Under a larger allowance, or once it may have filters, each flood must be proved anew.
  void set_terms(const Terms& terms);
  /// Whether counts that came with no packets could lead to a ban.
  [[nodiscard]] bool wants_counts() const;

  void hear(const SampledTraffic& sampled);
  /// It is to hear the traffic from this time on.
  [[nodiscard]] Time heard_from() const;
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
  /// Drops what is too old, or too much. Call it at the end of each look.
  void make_room(const Look& look);

  /// `alert` with the figures of the convicted address's own flood.
  [[nodiscard]] Alert alert_for(const Conviction& conviction, Alert alert) const;
  /// An address is well on its way to a proof, so the next look should come soon.
  [[nodiscard]] bool in_a_hurry() const { return in_a_hurry_; }
  /// Whether the address has a flood that is proved.
  [[nodiscard]] bool is_victim(const Address& address) const;
  /// As of the last judge(): traffic that could lead to a ban keeps up with the limit.
  [[nodiscard]] bool has_suspect() const { return has_suspect_; }
  /// As of the last judge(): nothing is lasting, and the prefix as a whole is under its limit.
  [[nodiscard]] bool is_calm() const { return is_calm_; }
  [[nodiscard]] Time last_over() const { return whole_.flood->last_over; }

 private:
  struct Suspect {
    OwnTerms terms;
    SampleEvidence evidence;
    std::optional<SampleEvidence::Flood> flood;
    std::optional<Conviction> conviction;
    /// The traffic that has moved its flood on, and the choice of its filters if it may have any.
    SampleEvidence proof;
    std::optional<FilterChoice> choice;
    Time chosen_from;
    /// All along, and since its flood last moved on.
    IngressLoads carried;
    IngressLoads carried_lately;
    /// About when its flood began.
    Time began;
    /// When its last flood was last over the limit.
    std::optional<Time> last_over;
  };

  [[nodiscard]] OwnTerms terms_of(const Prefix& part) const { return terms_.of_part(part, terms_.allowance); }
  Suspect& suspect_at(const Address& address);
  /// Gives the packet to the choices of filters that it bears on.
  void choose_by(const Sample& packet);
  [[nodiscard]] bool is_near_proof(const Suspect& suspect) const;
  void judge_address(const Address& address, Suspect& suspect);
  /// Whether all of its traffic together can lead to a ban.
  [[nodiscard]] bool judges_all() const;
  void judge_counts(Time known);
  /// While packets account for the counts, these only extend a ban.
  void report_counts(Time known, std::vector<Conviction>& convictions);
  void judge_all(Time known, std::vector<Conviction>& convictions);
  /// Starts or renews the suspect's conviction, whose flood has just moved on. `packets` are a sample of that flood.
  void convict(Suspect& suspect, const Prefix& prefix, std::span<const Sample> packets);
  void choose_after_exemption(Suspect& suspect, std::span<const Sample> packets);
  void report(Suspect& suspect, const Prefix& prefix, Time now, std::vector<Conviction>& convictions);
  [[nodiscard]] Duration grain() const { return terms_.allowance.grain(); }

  std::optional<Prefix> tracked_;
  Terms terms_;
  Time started_;
  Time looked_;
  Time heard_until_;
  /// The usual length of a sample's interval.
  Duration hold_{};

  Suspect whole_;
  std::map<Address, Suspect> addresses_;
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
  SampledLoad counted_;
  SampledLoad sampled_;
  std::uint32_t stride_ = 1;
  /// The counts have a flood that no packets account for, and had one at the look before.
  bool counts_speak_ = false;
  bool counts_spoke_ = false;
  std::vector<Conviction> readings_;

  /// The newest, in order of time after a judge().
  std::vector<Sample> samples_;
  /// When the samples last showed the prefix over the limit.
  Time reported_;
  bool in_a_hurry_ = false;
  bool has_suspect_ = false;
  bool is_calm_ = false;
};

}  // namespace tallycast::detector
