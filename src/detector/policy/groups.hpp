// The groups of a rules file, and which of them decides each setting for a prefix.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/alerts/rules.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// What a prefix's limit bans: each address that passes it, or the tracked prefix as one victim.
enum class BanUnit : std::uint8_t { kHost, kPrefix };

struct Group {
  /// No response can have this name.
  static constexpr std::string_view kNoBan{};

  std::string name;
  /// The group holds every tracked prefix inside these.
  std::vector<Prefix> prefixes;
  /// Limits on each member. Absent: the default's. Zero: none.
  std::optional<double> bits_per_s;
  std::optional<double> packets_per_s;
  /// Limits on all members together. Zero: none.
  Rate sum_limit;
  /// These two are for the limits that the group sets. One that sets none gives them to its members, whatever their
  /// limits are.
  std::optional<Duration> hold;
  std::optional<Duration> window;
  /// Absent: the default's.
  std::optional<BanUnit> ban_unit;
  /// No ban may cover an address for which this is true.
  std::optional<bool> alert_only;
  /// It has limits for hosts or kinds of traffic, which are in Policy::targets.
  bool limits_targets = false;
  /// For its members' bans.
  std::optional<std::string> response;
  /// The response that diverts all its prefixes once its sum is proved to be over the limit, or empty.
  std::string on_sum;
  /// Its members' limits are policed, or its sum's. `response` is then that of the bans which follow, or kNoBan. That
  /// holds a flood to its limit within 50 ms, and keeps the victim online. It is off because it drops harmless packets
  /// with the flood's, and needs every input to be an interface that can drop. Turn it on where the replicas run on the
  /// routers, once a dry run has dropped nothing. See journal/policing.md.
  bool polices = false;
  bool polices_sum = false;
  /// What it polices is only counted. That shows what a limit would drop, and is off because it protects nobody. Turn
  /// it on to try a new limit. See journal/policing.md.
  bool is_dry_run = false;

  /// What a group may say of each member. Only one that sets no limit gives a window or a hold.
  enum class Setting : std::uint8_t { kLimits, kWindow, kHold, kBanUnit, kResponse, kAlertOnly };
  [[nodiscard]] bool sets(Setting setting) const;
  [[nodiscard]] bool limits_sum() const { return sum_limit != Rate{}; }
};

/// Immutable and indexed, because each ban is checked against it at every change of the board.
class Groups {
 public:
  /// For each prefix of a group that has some setting, the position of that group. Of several, it is the one that
  /// bans least or holds longest.
  using Index = std::map<Prefix, std::uint32_t>;

  Groups() = default;
  explicit Groups(std::vector<Group> groups);
  Groups(std::initializer_list<Group> groups) : Groups(std::vector(groups)) {}

  [[nodiscard]] auto begin() const { return groups_.begin(); }
  [[nodiscard]] auto end() const { return groups_.end(); }
  [[nodiscard]] std::size_t size() const { return groups_.size(); }
  [[nodiscard]] const Group& operator[](std::size_t position) const { return groups_[position]; }

  [[nodiscard]] const Index& index(Group::Setting setting) const { return indexes_.at(raw(setting)); }
  /// Of the groups that have the setting, the one with the longest prefix that holds this one, or null.
  [[nodiscard]] const Group* deciding(Group::Setting setting, const Prefix& prefix) const;
  /// Gives a rule for the prefix the window and the hold of the groups that set no limit. Those that its `owner` names
  /// for a prefix of that `length` give way only to a longer prefix's. The default rule has no owner.
  void give_times(Rule& rule, const Prefix& prefix, const Group* owner, unsigned length) const;
  /// Null if there is none.
  [[nodiscard]] const Group* named(const std::string& name) const;

 private:
  std::vector<Group> groups_;
  std::array<Index, raw(Group::Setting::kAlertOnly) + 1> indexes_;
  std::map<std::string, std::uint32_t> positions_;
};

}  // namespace tallycast::detector
