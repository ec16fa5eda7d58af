// Whether this replica counts a declared router, which may send to others too.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "detector/inputs/bequest.hpp"
#include "detector/inputs/copies.hpp"
#include "detector/inputs/handover.hpp"
#include "detector/inputs/kept_datagrams.hpp"
#include "detector/inputs/router.hpp"

namespace tallycast::detector {

/// An owner counts what comes for so long after it last asked the witnesses, and was answered.
inline constexpr Duration kGrantLasts = std::chrono::seconds(3);

/// A total must be exact, and can wait. A flag must be prompt. So the declaration alone lets a router's samples into
/// the rates, but they enter the totals only under a *grant* from the witnesses. It has no I/O and no clock.
class ExporterGate {
 public:
  enum class State : std::uint8_t {
    /// The witnesses have not said yet who holds the router.
    kUnknown,
    kOthers,
    /// It is declared here, and another replica still holds it.
    kHeir,
    /// That one has not answered, and its grant is running out.
    kForcing,
    kHolder,
    /// It has made its cut, which the witnesses may not have yet.
    kLeaving,
  };

  struct Standing {
    /// No other replica is known to be counting it.
    [[nodiscard]] bool is_counted_here() const {
      return state == State::kHolder || state == State::kForcing || (state == State::kUnknown && is_declared);
    }
    /// A holder that is no longer declared, or has a rival, may have lost it, unless it has just heard that it has not.
    [[nodiscard]] bool is_to_signal(Time time) const {
      return is_counted_here() && ((is_declared && !is_rivalled) || time < confirmed + kGrantLasts);
    }
    [[nodiscard]] bool signals(Time time) const { return is_to_signal(time) && time >= rivals_know; }

    State state = State::kUnknown;
    /// This replica is the declared owner, or a standby to which that has lent it.
    bool is_declared = false;
    /// By the fast lane's word, another replica may be signalling it.
    bool is_rivalled = false;
    /// If it is declared elsewhere: when its owner will have heard that this replica signals it.
    Time rivals_know;
    /// When it began to wait for the router.
    Time expected;
    std::optional<Time> heard;
    /// When the witnesses last said who holds it.
    Time confirmed;
    /// The sets of its latest bequest that it did not find, and when it gave them up.
    std::uint64_t lost_sets = 0;
    Time lost;
  };

  ExporterGate(std::shared_ptr<KeptRoom> room, Time now)
      : standing_{.expected = now}, since_(now), kept_(std::move(room)) {}

  /// For each datagram.
  DatagramTicket hear(const Router& router, Arrived datagram);
  void declare(bool is_here, Time now);
  /// The router may have been lent to this replica meanwhile, so it keeps what comes until the witnesses have said.
  void doubt();
  void set_rivalled(bool is_rivalled) { standing_.is_rivalled = is_rivalled; }
  void set_rivals_know(Time time) { standing_.rivals_know = time; }

  /// The witnesses named this replica as the holder when it asked. `cut` is the previous holder's, given once.
  void hold(const Router& router, const std::optional<OwnerCut>& cut, Time asked);
  /// Nobody had begun to force the router away at that time.
  void renew(Time asked);
  /// Stops counting. Only just after hold(), so that all before the cut has counted.
  void leave(Time now);
  /// Another replica holds it. If this one did, and made no cut, what it counted after its grant is left out.
  void yield(Time asked);
  void force(Time asked);
  /// Leaves out what is kept, as the gate or the replica ends.
  void give_up();
  /// Gives how many inherited sets it has now given up.
  std::uint64_t end_search(Time now);

  [[nodiscard]] const Standing& standing() const { return standing_; }
  [[nodiscard]] State state() const { return standing_.state; }
  [[nodiscard]] bool is_counted_here() const { return standing_.is_counted_here(); }
  /// It has counts that may enter the totals later.
  [[nodiscard]] bool holds_counts() const;
  [[nodiscard]] std::size_t streams() const { return streams_.size(); }
  /// While it is leaving.
  [[nodiscard]] const OwnerCut& cut() const { return cut_; }
  [[nodiscard]] KeptDatagrams& kept() { return kept_; }
  [[nodiscard]] const KeptDatagrams& kept() const { return kept_; }

  /// For the caller of hold(): the Unix times at which the cuts that it has given were made.
  std::set<Time> cuts_had;
  Estate estate;
  std::shared_ptr<HeardPorts> ports = std::make_shared<HeardPorts>();

 private:
  Fate judge(const Arrived& datagram);
  void decide(Fate fate);

  Standing standing_;
  Time granted_until_;
  /// As in OwnerCut.
  Time since_;
  Streams streams_;
  /// As they were when it became the heir.
  Ends ends_before_;
  OwnerCut cut_;
  std::unique_ptr<Handover> handover_;
  KeptDatagrams kept_;
};

/// The gates of all declared routers. Until declare(), every datagram counts.
class ExporterGates {
 public:
  /// One whose datagrams are not counted, since no [[exporter]] has its addresses and its protocol.
  struct Stranger {
    ExportProtocol protocol{};
    Time heard;
  };

  /// `is_contested` says that other replicas have listeners too. A router keeps its gate if it keeps a sender.
  void declare(std::shared_ptr<const Routers> routers, std::uint16_t self, bool is_contested, Time now);
  /// For a declared sender.
  DatagramTicket hear(const Sender& sender, const Arrived& datagram);
  void note_stranger(const Sender& sender, ExportProtocol protocol, Time now);
  /// The inputs are being read. A replica that stood still may have lost its routers, and first asks about that.
  void note_running(Time now);
  /// The witnesses have answered a question that was asked then.
  void note_answer(Time asked);
  /// Flow records wait in front of a gate, as they do for a template.
  void note_waiting(Time now) { records_waited_ = now; }

  /// Calls `visit` with each router and its gate.
  void each(const auto& visit) {
    for (std::size_t nth = 0; nth < gates_.size(); ++nth) {
      visit(routers_->all()[nth], gates_[nth]);
    }
  }
  /// Only some at a time. Until all are taken, it holds counts.
  KeptRoom::Decided take_decided() { return room_->take_decided(); }
  /// For all that is kept, or decided and not taken.
  void move_keys(const KeyMove& move);
  [[nodiscard]] KeptRoom& room() { return *room_; }

  [[nodiscard]] const std::shared_ptr<const Routers>& routers() const { return routers_; }
  [[nodiscard]] std::size_t place_of(const Router& router) const {
    return static_cast<std::size_t>(&router - routers_->all().data());
  }
  [[nodiscard]] const std::map<Sender, Stranger>& strangers() const { return strangers_; }
  [[nodiscard]] bool is_contested() const { return is_contested_; }
  [[nodiscard]] bool is_counted_here(std::string_view router) const;
  /// Null for one that is not declared.
  [[nodiscard]] ExporterGate* gate_of(std::string_view router);
  [[nodiscard]] RouterCopies& copies_of(const Router& router);
  [[nodiscard]] bool hold_counts() const;
  /// Some of those may be in no replica's rates.
  [[nodiscard]] bool hold_signals(Time now) const;
  /// No traffic waits, at them or in front of them.
  [[nodiscard]] bool have_counted_all() const { return !hold_counts() && !records_wait(); }

  /// The witnesses should be asked at once. Whoever does that clears it.
  bool has_question = false;
  /// The gates have been marked for rivals at least once. Until then, doubt does not end by itself.
  bool knows_rivals = false;
  /// The replicas that will never run again.
  std::set<std::uint16_t> retired;
  /// Of all bequests. Whoever counts them clears it.
  std::uint64_t lost_sets = 0;

 private:
  /// The place of a newly declared router's present gate, among those that no other has taken.
  [[nodiscard]] std::optional<std::size_t> gate_before(const Router& router, const std::vector<bool>& is_taken) const;
  void ask(Time now);
  [[nodiscard]] bool records_wait() const;

  std::shared_ptr<const Routers> routers_;
  /// In the order of the routers.
  std::vector<ExporterGate> gates_;
  std::shared_ptr<KeptRoom> room_ = std::make_shared<KeptRoom>();
  std::map<std::string, RouterCopies, std::less<>> copies_;
  std::map<Sender, Stranger> strangers_;
  std::uint16_t self_ = 0;
  bool is_contested_ = false;
  /// While this is recent and unanswered, nothing enters the rates.
  std::optional<Time> doubted_;
  std::optional<Time> ran_;
  Time swept_;
  std::optional<Time> records_waited_;
};

}  // namespace tallycast::detector
