// One copy of the operators' orders. Copies merge in any order and any number of times. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/bans/author.hpp"
#include "detector/policy/response.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// A stamp is a time in these units, above twice the id of the actor that made it. The end of a script adds one.
inline constexpr Duration kStampUnit = std::chrono::microseconds(100);
inline constexpr unsigned kIdBits = 16;
/// No clock reaches it, and later stamps still fit.
inline constexpr std::uint64_t kLastStamp = std::uint64_t{1} << 63U;
/// Before any flood, by any actor's clock.
inline constexpr Time kAgesAgo{-std::chrono::years(30)};

/// The run of the actor that took an order, and the order's number in that run, from 1.
struct OrderId {
  std::uint64_t run = 0;
  std::uint64_t number = 0;
  friend auto operator<=>(const OrderId&, const OrderId&) = default;
};

struct Order {
  /// The numbers are stored and sent. Where copies of one order differ in either, the lower stands.
  enum class Kind : std::uint8_t {
    kBan = 0,
    /// Only a restored register knows it, so it may have been lifted after the backup.
    kSuspendedBan = 1,
    /// An unban. No automatic ban may rest on traffic from before its end.
    kExemption = 2,
  };
  /// How `given` reached this copy. A wall clock may be wrong by any amount.
  enum class Dating : std::uint8_t { kSteadyClocks = 0, kOverReboot = 1, kFromRegister = 2 };

  Kind kind = Kind::kBan;
  OrderId id;
  /// The digest of its request, or zero.
  std::uint64_t request = 0;
  /// Above that of every order which its actor had seen.
  std::uint64_t stamp = 0;
  /// Those two of the ban whose place this ban took. It stands for that one if its own request has been undone.
  std::uint64_t earlier_request = 0;
  std::uint64_t earlier_stamp = 0;
  /// The stamp at which the ban began. For an exemption whose end was moved, that of its unban, and otherwise zero.
  std::uint64_t since = 0;
  Time given;
  Dating dating = Dating::kSteadyClocks;
  /// A ban with none lasts until it is lifted.
  Duration lasts{};
  /// For an exemption, `diverts` says that it lifted a diversion by hand, and `response` is that of any
  /// diversion that it lifted within the prefix.
  Handling handling;
  /// Its Author, and then room for fields of later releases, which are passed on unread.
  std::vector<std::uint8_t> extensions;
  /// For a ban that took the place of an exemption: how long before `given` that ended. What it voided stays void.
  std::optional<Duration> after_exemption;
  /// The parts of a diversion that have been lifted. Copies of one order join theirs.
  std::set<Prefix> lifted_parts;
  /// The length of the prefixes that a diversion announces, and how often new rules have changed it. The copy with more
  /// changes stands. It is zero for an order of release 0.9.0 or before, which is filed under one announced prefix.
  std::uint8_t length = 0;
  std::uint32_t length_changes = 0;

  /// The prefixes that it bans, in order, if it is filed under `ordered`.
  [[nodiscard]] std::vector<Prefix> parts(const Prefix& ordered) const;
  [[nodiscard]] bool is_ban() const { return kind != Kind::kExemption; }
  [[nodiscard]] Time end() const { return given + lasts; }
  [[nodiscard]] std::optional<Time> ban_end() const {
    return lasts > Duration::zero() ? std::optional(end()) : std::nullopt;
  }
  [[nodiscard]] bool bans_at(Time now) const { return is_ban() && ban_end().value_or(now) >= now; }
  [[nodiscard]] bool exempts_at(Time now) const { return !is_ban() && end() > now; }
  /// No automatic ban may rest on traffic from before it.
  [[nodiscard]] std::optional<Time> exemption_end() const {
    return !is_ban() || after_exemption ? std::optional(is_ban() ? given - *after_exemption : end()) : std::nullopt;
  }
  /// The stamp of the unban behind an exemption. Zero for a ban.
  [[nodiscard]] std::uint64_t unbanned_at() const {
    if (is_ban()) {
      return 0;
    }
    return since == 0 ? stamp : since;
  }
  friend bool operator==(const Order&, const Order&) = default;
};

/// It holds the live orders, and a vector of all that it has seen. An order that the vector covers and the set lacks
/// has been lifted, so nothing need be kept of an unban to overrule a copy of any age.
class OrderSet {
 public:
  static constexpr std::size_t kMostRequests = 10'000;

  /// How the first attempt at a request ended.
  struct Request {
    std::uint64_t digest = 0;
    bool was_refused = false;
    std::uint64_t stamp = 0;
    /// A digest of its time and response. Zero if it is from release 0.9.0 or before.
    std::uint32_t terms = 0;
    friend auto operator<=>(const Request&, const Request&) = default;
  };

  /// Replaces the prefix's order. With no prefix it is an unban of all, and lifts every ban with an earlier stamp.
  /// An unban also lifts what earlier diversions announce within its prefix.
  /// A run's orders must be added by rising number.
  void add(const std::optional<Prefix>& prefix, Order order);
  void add(std::vector<Request> requests);
  void lift(const Prefix& prefix) { live_.erase(prefix); }
  void lift_part(const Prefix& prefix, const Prefix& part) { live_.at(prefix).lifted_parts.insert(part); }
  void set_lengths(const std::map<Prefix, unsigned>& lengths);
  /// For a copy from a backup. `stamp` is above that of every order from before the restore. Until settle_restore(), no
  /// such ban is in force even if a folder has it too, since that folder may have missed its unban.
  void suspend_bans(std::uint64_t stamp);
  /// Notes that no folder knows more than this copy.
  void settle_restore() { settled_ = restored_; }
  /// They keep their ids, so an unban that comes to light later still lifts them.
  void resume_bans();
  /// Notes that it has the orders which releases before 0.7.0 kept among the totals.
  void mark_upgraded() { is_upgraded_ = true; }
  /// True if this copy has changed.
  bool merge(const OrderSet& other);
  /// Restates the times for a clock that is `offset` ahead, and on which none is after `now`.
  void shift(Duration offset, Order::Dating dating, Time now);

  /// Each under the prefix that the operator named.
  [[nodiscard]] const std::map<Prefix, Order>& live() const { return live_; }
  [[nodiscard]] const Order* find(const Prefix& prefix) const;
  /// Order::exemption_end() of the prefix's order, unless a later diversion that was widened to this prefix stands.
  /// That names only a part of it, so it puts the exemption out of force without ending it.
  [[nodiscard]] std::optional<Time> exemption_end(const Prefix& prefix, Time now) const;
  [[nodiscard]] bool exempts(const Prefix& prefix, Time now) const;
  [[nodiscard]] std::set<Prefix> exempt_at(Time now) const;
  /// Of the prefix's order, if it has one.
  [[nodiscard]] Author author_of(const Prefix& prefix) const;
  [[nodiscard]] const Order* last_unban_of_all() const { return unban_of_all_ ? &*unban_of_all_ : nullptr; }
  [[nodiscard]] const Request* request(std::uint64_t digest) const;
  [[nodiscard]] bool has_seen(const OrderId& id) const;
  [[nodiscard]] bool has_seen_any() const { return !seen_.empty(); }
  [[nodiscard]] bool is_upgraded() const { return is_upgraded_; }
  [[nodiscard]] bool is_restoring() const { return restored_ > settled_; }
  [[nodiscard]] bool is_suspended(const Order& order) const;
  [[nodiscard]] bool is_in_force(const Order& order) const { return order.is_ban() && !is_suspended(order); }
  [[nodiscard]] std::uint64_t latest_stamp() const;
  [[nodiscard]] std::size_t size() const { return live_.size() + seen_.size() + requests_.size(); }
  friend bool operator==(const OrderSet&, const OrderSet&) = default;

  [[nodiscard]] std::string encode() const;
  /// Throws Error for bytes that are malformed, or of a later release.
  static OrderSet decode(std::string_view bytes);

 private:
  static OrderSet of_stored(auto stored);
  void change_kind(Order::Kind from, Order::Kind to);
  void apply_unban_of_all();
  /// Lifts what the diversions announce within the prefixes of later unbans.
  void apply_unbans();
  void apply_unban(const Prefix& prefix, const Order& unban);
  void merge_requests(const std::vector<Request>& more);
  /// Whether this copy, which has `own` for the same prefix, knows that the order's request is undone, or the order
  /// over.
  [[nodiscard]] bool has_undone_request(const Order& order, const Order* own) const;
  [[nodiscard]] bool has_lifted(const Order& order, const Order* own) const;
  /// Which of two copies' orders for one prefix stands. Either may be null.
  [[nodiscard]] std::optional<Order> survivor(const Order* own, const OrderSet& other, const Order* theirs) const;

  std::map<Prefix, Order> live_;
  std::optional<Order> unban_of_all_;
  /// For each run, the number of its last order.
  std::map<std::uint64_t, std::uint64_t> seen_;
  /// The newest, in order of digest.
  std::vector<Request> requests_;
  bool is_upgraded_ = false;
  /// The stamps of the last restore, and of the last that was settled.
  std::uint64_t restored_ = 0;
  std::uint64_t settled_ = 0;
};

}  // namespace tallycast::detector
