// The records of the attacks on one subject, from its dated samples. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "detector/attacks/flood_finder.hpp"
#include "detector/proof/inquiry.hpp"

namespace tallycast::detector {

/// For so long a record waits for an ingress, and then says that it is missing.
inline constexpr Duration kPatience = std::chrono::seconds(10);

/// When the traffic that raised the alert passed. That is well before its start at a node that stood still.
inline Time raised_at(const Alert& alert) { return alert.started - alert.age.value_or(Duration()); }

/// How well a flood explains an alert that was raised at one time and last over its limit at another: 2 if their times
/// overlap, 1 if the flood was only reported then, as flows are, and else 0.
int fit_of(const Extent& flood, Time raised, Time last_over);

struct AttackRecord : Extent {
  /// The flood on one address, the flood in all other traffic, and what only the meters tell of an alert.
  enum class Kind : std::uint8_t { kVictim, kRest, kAlert };

  Kind kind = Kind::kAlert;
  /// It is the same in each version of the record. The second is that of its alert's record.
  std::uint64_t number = 0;
  std::uint64_t alert_number = 0;
  std::optional<Address> victim;
  /// Other records say all that this one does.
  bool is_explained = false;
  /// Its alert, with its own rule, limit, rates and ingresses. It ends when no more traffic can be a part of it.
  Alert alert;
  RateCurve rates;
  std::shared_ptr<const Findings> findings = std::make_shared<const Findings>();
  /// In order of time. Empty if there are no new ones.
  std::vector<Sample> packets;
  /// The ingresses whose samples of some of its time did not come.
  std::vector<std::uint16_t> missing;
  /// Its rates are the meters' sums. Their times are rounded outward, so they seem higher where two overlap.
  bool is_metered = false;
};

/// It takes the traffic in steps, in the order in which that passed, and takes a step only once every ingress has been
/// heard past it. So the floods that it finds do not depend on when, or in what order, the samples came.
class Chronicle {
 public:
  /// `tracked` is empty for a group's sum.
  Chronicle(const std::optional<Prefix>& tracked, Terms terms, const Alert& first);

  [[nodiscard]] const std::optional<Prefix>& tracked() const { return tracked_; }
  [[nodiscard]] Duration hold() const { return terms_.hold; }
  [[nodiscard]] Time opened() const { return opened_; }
  [[nodiscard]] const Alert& latest_alert() const { return flags_.back().alert; }
  void set_terms(const std::optional<Prefix>& tracked, Terms terms);
  /// The most packets to keep of a flood. All else that it keeps is in proportion.
  void set_room(std::size_t room) { room_ = room; }

  /// This node's alert has started, changed or ended.
  void flag(const Alert& alert);
  /// What the meters have counted during the latest alert.
  void count(const Span& sum);
  /// The ingress had said that it had nothing more from before `from`.
  void hear(const SampledTraffic& sampled, Time from);
  /// What an ingress sampled before then has gone to other actors, though the meters' sums may have it.
  void begin_samples(Time from);
  /// Its samples between these times are lost.
  void miss(std::uint16_t ingress, Time from, Time to);

  struct Heard {
    std::uint16_t ingress = 0;
    Time until;
    bool is_awaited = true;
  };
  /// Takes the steps that all awaited ingresses have been heard past. It is over once its alerts and floods are.
  void advance(std::span<const Heard> ingresses, Time now);
  [[nodiscard]] bool is_over() const { return is_over_; }
  /// The records that have begun or ended since the last call, and if `all`, the others that have changed.
  std::vector<AttackRecord> take_news(bool all);
  /// Makes all records count as changed.
  void touch();

 private:
  struct Step {
    std::vector<std::pair<std::optional<Address>, Sighting>> shares;
    std::vector<std::pair<std::uint16_t, Sample>> packets;
    std::vector<Span> sums;
    /// The meters may have more than its shares do.
    bool has_gap = false;
  };
  struct Host {
    FloodFinder finder;
    std::optional<Allowance> allowance;
  };
  struct Part {
    const Flood* flood = nullptr;
    std::optional<Address> victim;
  };
  struct Flag {
    Alert alert;
    std::uint64_t number = 0;
    /// The last limit that its traffic passed.
    std::string rule;
    Rate limit;
    RateCurve metered;
    Time began;
    Time last_over;
    std::shared_ptr<const Findings> findings = std::make_shared<const Findings>();
    /// The stretch around its start that is furthest over the limit, until that has been told. It names the victims
    /// before any step can, and those of a burst that is too short for a flood.
    std::vector<Sample> first_packets;
    bool has_final_packets = false;
    bool is_explained = false;
    bool has_changed = true;
    /// Traffic in a far region passed up to this much before `began`.
    Duration lag{};
    /// The highest rate of any one of the meters' sums.
    Rate peak;

    [[nodiscard]] int fit(const Extent& flood) const;
    /// Those that explain it best.
    [[nodiscard]] std::vector<Part> own(std::vector<Part> parts) const;
    /// Renews its findings from these packets.
    void describe(std::span<const Sample> packets, std::span<const Part> parts, const UsualTraffic& usual);
  };
  /// What was last told of a record.
  struct Told {
    bool is_active = false;
    bool is_explained = false;
    bool has_flood = false;
    friend bool operator==(const Told&, const Told&) = default;
  };

  /// If the subject is one address. The second is that address once its samples have proved a flood.
  [[nodiscard]] std::optional<Address> only_address() const;
  [[nodiscard]] std::optional<Address> only_victim() const;
  Step& step_at(Time time);
  void take(Step step);
  void judge();
  void make_room();
  [[nodiscard]] Yardstick yardstick() const;
  Yardstick yardstick_of(const Address& address, Host& host) const;
  /// Traffic waits this long for a proof of its address, before it is judged with the rest.
  [[nodiscard]] Duration doubt() const;
  [[nodiscard]] bool is_active(const Flood& flood, AttackRecord::Kind kind) const;
  [[nodiscard]] const Flag& flag_of(const Extent& flood) const;
  /// The floods of the victims and of the rest, with each one's victim.
  [[nodiscard]] std::vector<Part> all_parts() const;
  /// Finds the first packets of each flag whose first steps have not all been taken yet, or with `only_final`, of each
  /// for which they just have.
  void find_first_packets(bool only_final);
  std::vector<Sample> first_packets(const Flag& flag, Time after);
  /// Whether the record is to be told of now, which it then counts as.
  bool is_news(std::uint64_t number, const Told& told, bool has_changed);
  void tell_flag(Flag& flag, bool all, std::vector<AttackRecord>& news);
  void tell_flood(Flood& flood, const std::optional<Address>& victim, bool all, std::vector<AttackRecord>& news);
  void compare_counts();
  [[nodiscard]] std::vector<std::uint16_t> missing_in(const Extent& extent) const;
  void forget();

  std::optional<Prefix> tracked_;
  Terms terms_;
  std::size_t room_ = 2048;
  Time opened_;
  Time proves_from_;
  std::deque<Flag> flags_;

  /// By their ends. All up to `taken_` have been taken.
  std::map<Time, Step> steps_;
  std::size_t waiting_ = 0;
  Time taken_;
  std::vector<Heard> heard_;
  /// By ingress.
  std::map<std::uint16_t, std::vector<std::pair<Time, Time>>> missing_;

  FloodFinder whole_;
  std::map<Address, Host> hosts_;
  /// The traffic of addresses that are not followed waits here, like that of the others, on its way to the rest.
  FloodFinder unlisted_;
  FloodFinder rest_;
  /// What the meters have counted, and what was sampled, since the samples last had a gap.
  RateCurve metered_;
  Course sampled_;
  /// The flood in their difference.
  std::optional<Flood> counts_;

  std::uint64_t numbers_ = 0;
  std::map<std::uint64_t, Told> told_;
  bool is_over_ = false;
};

}  // namespace tallycast::detector
