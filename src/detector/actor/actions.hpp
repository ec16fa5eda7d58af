// Keeps routes, the script and the JSON lines in step with the cluster's bans, on threads of its own.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/bans/ban.hpp"
#include "detector/bans/command.hpp"
#include "detector/policy/config.hpp"
#include "detector/policy/policy.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "detector/proof/verdict.hpp"
#include "tallycast/node.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

/// An actor's waits each allow for so many round trips. That is a first call to another actor, or a change of a cell.
inline constexpr int kTripsInTravel = 6;
/// Actions::list() and Actions::carry_out() wait for at most so many, beyond their time within one region.
inline constexpr int kTripsInList = 2 * kTripsInTravel;
inline constexpr int kTripsInOrder = 4 * kTripsInTravel;

struct ActionSettings {
  /// It has been validated for `cluster`.
  ActionConfig config;
  Policy policy;
  std::shared_ptr<const PrefixTable> table;
  Cluster cluster;
  /// Of the rules file.
  std::string digest;
  /// For the rules that have no window of their own.
  Duration window{};
  /// Takes each line that a script prints.
  std::function<void(const std::string&)> log = [](const std::string&) {};
};

/// Make one on every replica that detects. On one that is not an actor, it only hands over what it kept while it was.
/// Any thread may use it.
class Actions {
 public:
  /// Gives a text to that replica's exchange(), and returns its answer if there is one.
  using Call = std::function<std::optional<std::string>(std::uint16_t replica, const std::string& text)>;

  /// `replica` has the given id, and must outlive this. Throws Error if the file of bans is a later release's.
  Actions(const Replica& replica, std::uint16_t id, ActionSettings settings, Call call);
  Actions(const Actions&) = delete;
  Actions& operator=(const Actions&) = delete;
  Actions(Actions&&) = delete;
  Actions& operator=(Actions&&) = delete;
  /// Waits for running scripts. It withdraws nothing: bans pass to another actor or to this replica's next life.
  ~Actions();

  void reconfigure(ActionSettings settings);
  /// Call it several times a second. Leases run out only as it says that their ingresses are heard.
  void take(Sightings sightings);
  /// The order takes effect with or without the witnesses, and is done only once they have saved it. An unban must
  /// also have reached every actor. It takes under 4 s at an actor that is at work.
  CommandResult carry_out(const Command& command);
  /// Answers another actor's message. Empty if this replica is not an actor at work. Throws Error for a bad one.
  std::optional<std::string> exchange(const std::string& text);

  /// The whole cluster's, in order of prefix. Null on a replica that is no actor, or has yet to hear from the others.
  [[nodiscard]] std::shared_ptr<const std::vector<Ban>> bans() const;
  /// As bans(), but it first asks the witnesses, which may take over a second.
  [[nodiscard]] std::optional<BanList> list() const;
  /// The answer to a call of kOrdersPath.
  [[nodiscard]] std::string tell_orders(std::string_view known) const;
  /// The last end among the exemptions that overlap the prefix, which may be long ago.
  [[nodiscard]] Time exemption_end(const Prefix& prefix) const;
  /// False while it hears neither most of the actors nor the witnesses.
  [[nodiscard]] bool is_in_touch() const;
  /// Names start with "action".
  [[nodiscard]] std::vector<Metric> metrics() const;
  /// What is wrong, or has failed in the last five minutes, and what to do about it.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  class Actor;
  std::unique_ptr<Actor> actor_;
};

}  // namespace tallycast::detector
