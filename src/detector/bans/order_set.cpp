#include "detector/bans/order_set.hpp"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "detector/bans/stored.hpp"
#include "detector/policy/config.hpp"
#include "detector/policy/prefix_search.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

/// Over 70 years, and sums of such times do not overflow.
constexpr std::int64_t kMostNanoseconds = INT64_MAX / 4;

constexpr std::uint8_t kLatestVersion = 3;

template <std::uint8_t Version>
struct StoredRequest {
  OrderSet::Request request;

  static void fields(auto& io, auto& self) {
    io(self.request.digest, self.request.was_refused, self.request.stamp);
    if constexpr (Version >= 3) {
      io(self.request.terms);
    }
  }
};

template <std::uint8_t Version>
struct StoredOrder {
  bool is_for_all = false;
  StoredPrefix prefix;
  Order order;
  std::int64_t given_ns = order.given.time_since_epoch().count();
  std::int64_t lasts_ns = order.lasts.count();
  Buffer response{order.handling.response.begin(), order.handling.response.end()};
  std::int64_t after_exemption_ns = order.after_exemption.value_or(Duration(-1)).count();
  std::vector<StoredPrefix> lifted_parts;

  static void fields(auto& io, auto& self) {
    auto& order = self.order;
    io(self.is_for_all, self.prefix, order.kind, order.id.run, order.id.number, order.request, order.earlier_request,
       order.earlier_stamp, order.stamp, order.since, self.given_ns, order.dating, self.lasts_ns, order.extensions);
    if constexpr (Version >= 2) {
      io(self.response, order.handling.diverts);
    }
    if (Version >= 3 && order.is_ban()) {
      io(self.after_exemption_ns, self.lifted_parts, order.length, order.length_changes);
    }
  }
};

struct StoredRun {
  OrderId last;
  static void fields(auto& io, auto& self) { io(self.last.run, self.last.number); }
};

template <std::uint8_t Version = kLatestVersion>
struct StoredSet {
  static constexpr std::uint8_t kVersion = Version;
  bool is_upgraded = false;
  std::uint64_t restored = 0;
  std::uint64_t settled = 0;
  std::vector<StoredRequest<Version>> requests;
  std::vector<StoredRun> runs;
  std::vector<StoredOrder<Version>> orders;
  static void fields(auto& io, auto& self) {
    io(self.is_upgraded, self.restored, self.settled, self.requests, self.runs, self.orders);
  }
};

}  // namespace

std::vector<Prefix> Order::parts(const Prefix& ordered) const {
  std::vector all = length == 0 ? std::vector{ordered}
                                : Response{.lengths = {length, length}}.announced_for(ordered, kMostAnnouncements);
  std::erase_if(all, [this](const Prefix& it) { return longest_around(lifted_parts, it) != nullptr; });
  return all;
}

void OrderSet::add(const std::optional<Prefix>& prefix, Order order) {
  TALLYCAST_ASSERT(!has_seen(order.id));
  seen_[order.id.run] = order.id.number;
  if (prefix) {
    apply_unban(*prefix, live_.insert_or_assign(*prefix, std::move(order)).first->second);
  } else {
    unban_of_all_ = std::move(order);
    apply_unban_of_all();
  }
}

void OrderSet::add(std::vector<Request> requests) {
  std::ranges::sort(requests);
  merge_requests(requests);
}

void OrderSet::set_lengths(const std::map<Prefix, unsigned>& lengths) {
  for (const auto& [prefix, length] : lengths) {
    live_.at(prefix).length = static_cast<std::uint8_t>(length);
    ++live_.at(prefix).length_changes;
  }
}

void OrderSet::change_kind(Order::Kind from, Order::Kind to) {
  for (auto& [prefix, order] : live_) {
    order.kind = order.kind == from ? to : order.kind;
  }
}

void OrderSet::suspend_bans(std::uint64_t stamp) {
  change_kind(Order::Kind::kBan, Order::Kind::kSuspendedBan);
  restored_ = stamp;
}

void OrderSet::resume_bans() {
  change_kind(Order::Kind::kSuspendedBan, Order::Kind::kBan);
  settle_restore();
}

bool OrderSet::is_suspended(const Order& order) const {
  return order.kind == Order::Kind::kSuspendedBan || (order.is_ban() && is_restoring() && order.stamp < restored_);
}

void OrderSet::apply_unban_of_all() {
  const std::uint64_t stamp = unban_of_all_ ? unban_of_all_->stamp : 0;
  std::erase_if(live_, [stamp](const auto& it) { return it.second.is_ban() && it.second.stamp < stamp; });
}

void OrderSet::apply_unban(const Prefix& prefix, const Order& unban) {
  // A late attempt at a request lifts nothing that was ordered after the first.
  const Request* const first = request(unban.request);
  const std::uint64_t stamp = std::min(unban.unbanned_at(), first == nullptr ? UINT64_MAX : first->stamp);
  const auto lift = [&](const Prefix& ordered, Order& order) {
    const unsigned length = order.length == 0 ? ordered.length() : order.length;
    if (order.is_ban() && order.handling.diverts && order.stamp < stamp && prefix.length() <= length) {
      order.lifted_parts.insert(prefix);
    }
  };
  for (unsigned length = 0; stamp != 0 && length < prefix.length(); ++length) {
    if (const auto outer = live_.find({prefix.address(), length}); outer != live_.end()) {
      lift(outer->first, outer->second);
    }
  }
  for (auto inner = live_.upper_bound(prefix); stamp != 0 && inner != live_.end() && prefix.contains(inner->first);
       ++inner) {
    lift(inner->first, inner->second);
  }
}

void OrderSet::apply_unbans() {
  // By family. Most exemptions are of hosts, and so hold no diversion's prefix.
  std::array<unsigned, 2> longest{};
  for (const auto& [prefix, order] : live_) {
    unsigned& length = longest.at(raw(prefix.family()));
    if (order.is_ban() && order.handling.diverts) {
      length = std::max<unsigned>(length, order.length == 0 ? prefix.length() : order.length);
    }
  }
  for (const auto& [prefix, order] : live_) {
    if (!order.is_ban() && prefix.length() <= longest.at(raw(prefix.family()))) {
      apply_unban(prefix, order);
    }
  }
}

void OrderSet::merge_requests(const std::vector<Request>& more) {
  std::vector<Request> all;
  std::ranges::merge(requests_, more, std::back_inserter(all));
  all.erase(std::ranges::unique(all, {}, &Request::digest).begin(), all.end());
  if (all.size() > kMostRequests) {
    const auto age = [](const Request& it) { return std::pair(it.stamp, it.digest); };
    std::vector<Request> by_age = all;
    const auto oldest_kept = by_age.end() - kMostRequests;
    std::ranges::nth_element(by_age, oldest_kept, {}, age);
    std::erase_if(all, [&](const Request& it) { return age(it) < age(*oldest_kept); });
  }
  requests_ = std::move(all);
}

// Actors that are apart may each take an attempt at one request. What has lifted one attempt has lifted all.
bool OrderSet::has_undone_request(const Order& order, const Order* own) const {
  const Request* first = request(order.request);
  return first != nullptr && !first->was_refused && (own == nullptr || own->request != order.request);
}

bool OrderSet::has_lifted(const Order& order, const Order* own) const {
  const bool knows_earlier = order.earlier_request == 0 || request(order.earlier_request) != nullptr;
  return has_seen(order.id) || (has_undone_request(order, own) && knows_earlier);
}

std::optional<Order> OrderSet::survivor(const Order* own, const OrderSet& other, const Order* theirs) const {
  if (theirs == nullptr) {
    return own == nullptr || other.has_lifted(*own, nullptr) ? std::nullopt : std::optional(*own);
  }
  if (own == nullptr) {
    return has_lifted(*theirs, nullptr) ? std::nullopt : std::optional(*theirs);
  }
  if (own->id == theirs->id) {
    Order order = theirs->dating < own->dating ? *theirs : *own;
    order.kind = std::min(own->kind, theirs->kind);
    for (const Order* copy : {own, theirs}) {
      order.lifted_parts.insert(copy->lifted_parts.begin(), copy->lifted_parts.end());
      std::tie(order.length_changes, order.length) =
          std::max(std::pair(order.length_changes, order.length), std::pair(copy->length_changes, copy->length));
    }
    return order;
  }
  // If neither knows of the other, neither was confirmed before the other was given, so either may count as the later.
  const auto rank = [](const Order& order, const OrderSet& rival, const Order* rivals) {
    const bool is_undone = !rival.has_seen(order.id) && rival.has_undone_request(order, rivals);
    return std::tuple(!rival.has_lifted(order, rivals), is_undone ? order.earlier_stamp : order.stamp, order.stamp,
                      order.id);
  };
  return rank(*own, other, theirs) > rank(*theirs, *this, own) ? *own : *theirs;
}

bool OrderSet::merge(const OrderSet& other) {
  OrderSet merged;
  for (const auto& [prefix, own] : live_) {
    if (std::optional<Order> order = survivor(&own, other, other.find(prefix))) {
      merged.live_.emplace_hint(merged.live_.end(), prefix, std::move(*order));
    }
  }
  for (const auto& [prefix, theirs] : other.live_) {
    if (!live_.contains(prefix) && !has_lifted(theirs, nullptr)) {
      merged.live_.emplace(prefix, theirs);
    }
  }
  merged.unban_of_all_ = survivor(last_unban_of_all(), other, other.last_unban_of_all());
  // A late attempt at one request must not lift the bans that were given after the first.
  if (unban_of_all_ && other.unban_of_all_ && unban_of_all_->request == other.unban_of_all_->request &&
      unban_of_all_->request != 0 && unban_of_all_->id != other.unban_of_all_->id) {
    merged.unban_of_all_ = std::ranges::min(*unban_of_all_, *other.unban_of_all_, {}, &Order::stamp);
  }
  merged.apply_unban_of_all();
  merged.seen_ = seen_;
  for (const auto& [run, number] : other.seen_) {
    merged.seen_[run] = std::max(merged.seen_[run], number);
  }
  merged.requests_ = requests_;
  merged.merge_requests(other.requests_);
  merged.apply_unbans();
  merged.is_upgraded_ = is_upgraded_ || other.is_upgraded_;
  merged.restored_ = std::max(restored_, other.restored_);
  merged.settled_ = std::max(settled_, other.settled_);
  std::swap(*this, merged);
  return *this != merged;
}

void OrderSet::shift(Duration offset, Order::Dating dating, Time now) {
  const auto restate = [&](Order& order) {
    order.given = std::min(order.given + offset, now);
    order.dating = std::max(order.dating, dating);
  };
  for (auto& [prefix, order] : live_) {
    restate(order);
  }
  if (unban_of_all_) {
    restate(*unban_of_all_);
  }
}

std::optional<Time> OrderSet::exemption_end(const Prefix& prefix, Time now) const {
  auto next = live_.find(prefix);
  if (next == live_.end()) {
    return std::nullopt;
  }
  const Order& own = next->second;
  if (own.is_ban()) {
    return own.exemption_end();
  }
  Time end = own.end();
  for (++next; next != live_.end() && prefix.contains(next->first); ++next) {
    const auto& [inner, order] = *next;
    if (order.length == prefix.length() && order.stamp > own.unbanned_at() && order.bans_at(now) &&
        is_in_force(order) && !order.parts(inner).empty()) {
      end = std::min(end, order.given);
    }
  }
  return end;
}

bool OrderSet::exempts(const Prefix& prefix, Time now) const {
  return exemption_end(prefix, now) > now && !find(prefix)->is_ban();
}

std::set<Prefix> OrderSet::exempt_at(Time now) const {
  std::set<Prefix> exempt;
  for (const auto& [prefix, order] : live_) {
    if (order.exempts_at(now) && exempts(prefix, now)) {
      exempt.insert(exempt.end(), prefix);
    }
  }
  return exempt;
}

Author OrderSet::author_of(const Prefix& prefix) const {
  const Order* const order = find(prefix);
  return order != nullptr ? Author::decode(order->extensions) : Author{};
}

const Order* OrderSet::find(const Prefix& prefix) const {
  const auto found = live_.find(prefix);
  return found == live_.end() ? nullptr : &found->second;
}

const OrderSet::Request* OrderSet::request(std::uint64_t digest) const {
  const auto found = std::ranges::lower_bound(requests_, digest, {}, &Request::digest);
  return found == requests_.end() || found->digest != digest ? nullptr : &*found;
}

bool OrderSet::has_seen(const OrderId& id) const {
  const auto run = seen_.find(id.run);
  return run != seen_.end() && run->second >= id.number;
}

std::uint64_t OrderSet::latest_stamp() const {
  std::uint64_t stamp = std::max(restored_, unban_of_all_ ? unban_of_all_->stamp : 0);
  for (const auto& [prefix, order] : live_) {
    stamp = std::max(stamp, order.stamp);
  }
  for (const Request& it : requests_) {
    stamp = std::max(stamp, it.stamp);
  }
  return stamp;
}

std::string OrderSet::encode() const {
  StoredSet<> stored{.is_upgraded = is_upgraded_, .restored = restored_, .settled = settled_};
  for (const Request& it : requests_) {
    stored.requests.push_back({it});
  }
  for (const auto& [run, number] : seen_) {
    stored.runs.push_back({{run, number}});
  }
  for (const auto& [prefix, order] : live_) {
    stored.orders.push_back({.prefix = StoredPrefix::of(prefix), .order = order});
    std::ranges::transform(order.lifted_parts, std::back_inserter(stored.orders.back().lifted_parts), StoredPrefix::of);
  }
  if (unban_of_all_) {
    stored.orders.push_back({.is_for_all = true, .order = *unban_of_all_});
  }
  return encode_stored(stored);
}

OrderSet OrderSet::decode(std::string_view bytes) {
  constexpr std::string_view kWhat = "the orders";
  if (bytes.starts_with('\1')) {
    return of_stored(decode_stored<StoredSet<1>>(bytes, kWhat));
  }
  return bytes.starts_with('\2') ? of_stored(decode_stored<StoredSet<2>>(bytes, kWhat))
                                 : of_stored(decode_stored<StoredSet<>>(bytes, kWhat));
}

OrderSet OrderSet::of_stored(auto stored) {
  OrderSet set;
  set.is_upgraded_ = stored.is_upgraded;
  set.restored_ = stored.restored;
  set.settled_ = stored.settled;
  for (const auto& it : stored.requests) {
    set.requests_.push_back(it.request);
  }
  for (const StoredRun& run : stored.runs) {
    set.seen_.emplace_hint(set.seen_.end(), run.last.run, run.last.number);
  }
  bool is_sound = std::ranges::is_sorted(set.requests_);
  for (auto& [is_for_all, prefix, order, given_ns, lasts_ns, response, after_exemption_ns, lifted_parts] :
       stored.orders) {
    order.handling.response.assign(response.begin(), response.end());
    is_sound = is_sound && set.has_seen(order.id) && order.kind <= Order::Kind::kExemption &&
               order.dating <= Order::Dating::kFromRegister && order.length <= prefix.address.width();
    order.given = Time(Duration(std::clamp(given_ns, -kMostNanoseconds, kMostNanoseconds)));
    order.lasts = Duration(std::clamp<std::int64_t>(lasts_ns, 0, kMostNanoseconds));
    if (after_exemption_ns >= 0) {
      order.after_exemption = Duration(std::min(after_exemption_ns, kMostNanoseconds));
    }
    for (const StoredPrefix& part : lifted_parts) {
      order.lifted_parts.insert(part.checked());
    }
    if (is_for_all) {
      set.unban_of_all_ = std::move(order);
    } else {
      set.live_.emplace_hint(set.live_.end(), prefix.checked(), std::move(order));
    }
  }
  if (!is_sound || set.latest_stamp() >= kLastStamp) {
    throw Error("the orders are malformed");
  }
  return set;
}

}  // namespace tallycast::detector
