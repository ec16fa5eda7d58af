// Decides when this actor acts, so that the cluster acts once. It has no I/O and no clock.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "detector/act/config.hpp"
#include "detector/act/findings.hpp"
#include "detector/act/record.hpp"
#include "detector/detect/alert.hpp"

namespace tallycast::act {

/// One reading of every actor's records.
struct View {
  bool fresh = false;
  /// By rank. A rank that no replica has is silent.
  std::bitset<kMaxActors> silent;
  /// By rank: it is on this host, and whatever it has done is among these records. So too for a rank that no replica
  /// has.
  std::bitset<kMaxActors> keeps_notes;
  /// The noted ones come first.
  std::vector<Placed> records;
};

enum class Refusal : std::uint8_t { kAtCap, kNoRoom };

/// How this host's ExaBGP is.
enum class Speaker : std::uint8_t {
  kListening,
  kAway,
  /// It is listening, but has been away since any actor last asked.
  kBack,
};

/// An alert, and what it calls for at one target.
struct Demand {
  Target target;
  /// Its id is zero for a ban by hand.
  detect::Alert alert;
  bool ban = false;
  bool route = false;
  std::shared_ptr<const Findings> findings;
};

/// What is in force for one prefix.
struct Ban {
  ingest::Prefix prefix;
  bool by_hand = false;
  bool blackholed = false;
  std::vector<TrafficKind> filters;
};

/// What the coordinator asks of the world.
class Effects {
 public:
  /// False if start() would fail. Then the next actor has its turn.
  virtual bool ready(const Subject& subject) = 0;
  /// Both return false if it cannot be done now, and are called again. `done` is the record to note with it.
  virtual bool start(const Placed& done, const Demand& demand) = 0;
  virtual bool stop(const Placed& done) = 0;
  /// Called at most once for an alert and a kind of subject.
  virtual void refuse(const Subject& subject, Refusal refusal) = 0;
  /// Called once in each step.
  virtual Speaker speaker() = 0;
  /// Whether a script for this target is waiting to start, or would have to.
  virtual bool script_waits(const Target& target, bool is_queued) = 0;
  /// Places a record in this actor's bank, or frees one slot.
  virtual void write(std::size_t slot, const std::optional<Record>& record) = 0;

  virtual ~Effects() = default;
};

struct Timing {
  Duration takeover{};
  Duration linger{};
  /// The longest hold time of any rule: how long a detector may be without an alert for a pulsing attack.
  Duration hold{};
};

Target target_of(const detect::Alert& alert);

/// Actors start things in order of rank, and record each before they do it, so that a crash leaves nothing in force
/// unknown. Notes tell the actors on one host whether it was then done. Only the owner of a subject's standing record
/// stops it. If the owner is silent, another first takes the record over, and sees that it has won.
class Coordinator {
 public:
  Coordinator(std::size_t rank, std::uint8_t speaker, Effects& effects)
      : rank_(rank), speaker_(speaker), effects_(effects) {}

  /// `announces` says whether a ban by hand calls for a route.
  void configure(const Timing& timing, unsigned max_routes, bool announces);
  /// For the start of an alert, its end, or a change in what it calls for.
  void demand(Demand demand);
  /// Call several times in each takeover time.
  void step(const View& view, Time now);

  /// An operator's order: to ban the prefix until further notice, or to lift its ban and leave it alone while its alert
  /// lasts. Only after a step. False if there is no room to record it.
  bool order(const ingest::Prefix& prefix, bool ban);
  /// Whether the other actors can see this actor's last order for the prefix, or it has been superseded.
  [[nodiscard]] bool order_is_known(const ingest::Prefix& prefix) const;
  /// The whole cluster's, in order of prefix.
  [[nodiscard]] std::vector<Ban> bans() const;

  /// An action waits for its record to come back: step again within a few milliseconds.
  [[nodiscard]] bool in_a_hurry() const;
  /// What this actor has in force.
  [[nodiscard]] std::size_t in_force() const;

 private:
  /// A start by this life, from its unsure record to the one that confirms it.
  struct Start {
    Demand demand;
    /// When it was recorded, and then when it was done.
    Time time;
    bool done = false;
  };
  struct Own {
    std::size_t slot = 0;
    Record record;
    std::size_t width = 1;
    std::optional<Start> start;
    /// This life has queued its script.
    bool queued = false;
    /// A view has shown the record, so other actors have it too.
    bool seen = false;
    /// How long fresh views have shown it.
    Duration shown{};
  };
  enum class Cover : std::uint8_t { kNone, kLost, kUndone, kUnsure, kSure };
  struct Wait {
    std::optional<Duration> waited;
    /// It has been in force during this alert.
    bool served = false;
    bool refused = false;
  };
  struct Attack {
    Demand demand;
    Wait ban;
    Wait route;
    Duration since_end{};
    bool by_hand = false;

    [[nodiscard]] bool active() const { return by_hand || demand.alert.active(); }
  };

  void advance_clocks(const View& view, Time now);
  void read_own(const View& view);
  void find_standing(const View& view);
  void follow_orders();
  void notice_lost_routes();
  void tidy_own();
  void advance_start(Own& own);
  void start_due();
  void consider(const Subject& subject, const Attack& attack, Wait& wait);
  bool due(Wait& wait, Cover cover, bool active) const;
  void stop_due();
  void stop(const Placed& standing);

  [[nodiscard]] bool wanted(const Subject& subject) const;
  /// Whether an order to leave a prefix alone touches this target.
  [[nodiscard]] bool spared(const Target& target) const;
  [[nodiscard]] bool abandoned(const Placed& standing) const;
  /// Where a record of this subject lies or would fit.
  [[nodiscard]] std::optional<std::size_t> slot_for(const Subject& subject) const;
  [[nodiscard]] Cover cover_of(const Subject& subject) const;
  [[nodiscard]] Cover cover_by(const Placed& standing) const;
  [[nodiscard]] bool counts_as_route(const Placed& standing) const;
  [[nodiscard]] std::optional<Refusal> refusal_of(const Subject& subject, Cover cover) const;
  [[nodiscard]] Duration turns(std::size_t count) const { return timing_.takeover * static_cast<int>(count); }
  /// This actor's standing record, as its next put() will place it.
  [[nodiscard]] Placed next(Record record) const;
  /// Writes a record that beats the standing one. There must be a slot for it.
  Own& put(Record record);
  void release(const Subject& subject);

  std::size_t rank_;
  std::uint8_t speaker_;
  Effects& effects_;
  Timing timing_;
  unsigned max_routes_ = 0;
  bool announces_ = false;

  std::optional<Time> last_step_;
  bool fresh_ = false;
  std::bitset<kMaxActors> keeps_notes_;
  /// Since the last step. Capped, so that a pause does not count as waiting. The second is zero unless fresh all along.
  Duration elapsed_{};
  Duration fresh_elapsed_{};
  Duration fresh_uptime_{};
  std::array<Duration, kMaxActors> silent_for_{};

  std::map<Target, Attack> attacks_;
  /// For each subject in force: fresh time with no alert here.
  std::map<Subject, Duration> calm_;
  std::map<Subject, Own> own_;
  std::bitset<kBankSize> used_;
  /// Slots that this life has read or written. A record in any other comes from an earlier life.
  std::bitset<kBankSize> known_;
  std::map<Subject, Placed> standing_;
  /// Subjects for which another actor's record, standing or not, says "in force".
  std::set<Subject> claimed_by_others_;
  /// For each order to leave a prefix alone: an alert that starts after this time is a new one, and voids it.
  std::map<ingest::Prefix, Time> spared_until_;
  /// The prefixes of those that are not void.
  std::set<ingest::Prefix> spared_;
  std::size_t routes_ = 0;
};

}  // namespace tallycast::act
