#include "detector/owners/owner_table.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <numeric>
#include <ranges>
#include <utility>

#include "detector/owners/old_owners.hpp"
#include "protocol/wire/bytes.hpp"

namespace tallycast::detector {
namespace {

/// Version 1 was JSON.
constexpr std::uint8_t kTableVersion = 2;

/// Lists a table's fields once, for a Writer and a Reader. A list is its length and then its items.
template <typename Io>
class TableFields {
 public:
  explicit TableFields(Io& io) : io_(&io) {}

  void operator()(auto& table) {
    (*io_)(table.revision.generation, table.revision.number);
    each<std::pair<std::uint16_t, std::uint64_t>>(table.forcings, [&](auto& one) { (*io_)(one.first, one.second); });
    each<RouterHolding>(table.holdings, [&](auto& one) { holding(one); });
  }

 private:
  static constexpr bool kReads = std::is_same_v<Io, Reader>;

  /// Gives the number that was read, or else this one.
  template <typename Number>
  Number number(Number value) {
    (*io_)(value);
    return value;
  }

  template <typename Item>
  void each(auto& items, const auto& fields) {
    std::uint32_t left = number(static_cast<std::uint32_t>(items.size()));
    if constexpr (kReads) {
      for (; left > 0 && io_->ok(); --left) {
        Item item{};
        fields(item);
        items.insert(items.end(), std::move(item));
      }
    } else {
      std::ranges::for_each(items, fields);
    }
  }

  void if_any(auto& optional, const auto& fields) {
    if (number(optional.has_value())) {
      if constexpr (kReads) {
        optional = std::remove_reference_t<decltype(*optional)>{};
      }
      fields(*optional);
    }
  }

  void time(auto& time) {
    using std::chrono::microseconds;
    const microseconds stored(number(std::chrono::floor<microseconds>(time).time_since_epoch().count()));
    if constexpr (kReads) {
      time = Time(stored);
    }
  }

  void address(auto& address) {
    const bool is_ipv4 = number(address.family == Family::kIpv4);
    const Address stored = is_ipv4 ? Address::ipv4(number(address.ipv4_bits()))
                                   : Address{Family::kIpv6, number(address.high), number(address.low)};
    if constexpr (kReads) {
      address = stored;
    }
  }

  void holding(auto& holding) {
    std::optional<Address> agent;
    each<Sender>(holding.senders, [&](auto& sender) {
      address(sender.from);
      if (number(sender.agent != agent)) {
        agent = sender.agent;
        if_any(agent, [&](auto& one) { address(one); });
      }
      if constexpr (kReads) {
        sender.agent = agent;
      }
    });
    (*io_)(holding.holder, holding.is_lent, holding.is_forced, holding.is_vacant);
    if_any(holding.heir, [&](auto& heir) { (*io_)(heir); });
    if_any(holding.cut, [&](auto& cut) {
      time(cut.since);
      time(cut.made);
      each<Arrived>(cut.ends, [&](auto& end) {
        (*io_)(U48(end.mark.part), end.mark.number, end.mark.clock_ms, end.mark.print, end.socket);
        time(end.time);
      });
    });
    if_any(holding.will, [&](auto& will) {
      (*io_)(will.heir, will.bequest.sets);
      time(will.bequest.made);
      each<std::uint64_t>(will.bequest.names, [&](auto& name) { (*io_)(name); });
    });
  }

  Io* io_;
};

/// Finds the holdings of a router, at once if the table has been entered with it.
class HoldingIndex {
 public:
  explicit HoldingIndex(const std::vector<RouterHolding>& holdings) : holdings_(&holdings) {}

  /// The router's only holding, if that has just its senders. Ask for the routers in their order.
  std::optional<std::size_t> whole(const Router& router) {
    const auto fits = [&] { return next_ < holdings_->size() && (*holdings_)[next_].senders == router.senders; };
    if (const std::vector<std::size_t> some = fits() ? std::vector<std::size_t>() : overlapping(router.senders.front());
        !some.empty()) {
      next_ = some.front();
    }
    return fits() ? std::optional(next_++) : std::nullopt;
  }

  std::vector<std::size_t> overlapping(const Sender& sender) {
    for (std::size_t place = by_sender_.empty() ? 0 : holdings_->size(); place < holdings_->size(); ++place) {
      std::ranges::for_each((*holdings_)[place].senders, [&](const Sender& one) { by_sender_.emplace(one, place); });
    }
    std::vector<std::size_t> places;
    each_overlapping(by_sender_, sender, [&](const auto& entry) { places.push_back(entry.second); });
    return places;
  }

 private:
  const std::vector<RouterHolding>* holdings_;
  std::size_t next_ = 0;
  std::map<Sender, std::size_t> by_sender_;
};

/// Adds one sender's holding to those of its router, which begin at `first`. Only that one has a will.
void add_holding(std::vector<RouterHolding>& holdings, std::size_t first, const Sender& sender, RouterHolding one) {
  const auto terms = [](const RouterHolding& it) {
    return std::tie(it.holder, it.heir, it.is_lent, it.is_forced, it.is_vacant, it.cut);
  };
  std::optional<Will> will = std::exchange(one.will, std::nullopt);
  const std::span own = std::span(holdings).subspan(first);
  if (const auto same = std::ranges::find(own, terms(one), terms); same != own.end()) {
    same->senders.push_back(sender);
  } else {
    one.senders = {sender};
    holdings.push_back(std::move(one));
  }
  if (will) {
    holdings[first].will = std::move(will);
  }
}

}  // namespace

OwnerTable OwnerTable::decode(const Cell& cell) {
  if (cell.value.empty() || cell.value.starts_with('{')) {
    return cell.value.empty() ? OwnerTable() : decode_json_owners(cell);
  }
  const Buffer bytes(cell.value.begin(), cell.value.end());
  Reader reader(bytes);
  std::uint8_t version = 0;
  ClusterId history{};
  reader(version, history);
  if (version > kTableVersion) {
    throw Error("the table of routers' owners is of a later release");
  }
  OwnerTable table;
  TableFields{reader}(table);
  if (!reader.ok() || !reader.rest().empty() ||
      std::ranges::any_of(table.holdings, [](const RouterHolding& one) { return one.senders.empty(); })) {
    throw Error("the table of routers' owners is damaged");
  }
  // A restore may have taken that revision away.
  table.revision = history == cell.history ? table.revision : RevisionId{};
  return table;
}

std::string OwnerTable::encode(const Cell& cell) const {
  Buffer bytes;
  Writer writer(bytes);
  writer(kTableVersion, cell.history);
  TableFields{writer}(*this);
  return {bytes.begin(), bytes.end()};
}

void OwnerTable::force(RouterHolding& holding, std::uint16_t heir) {
  ++forcings[holding.holder];
  holding = {
      .senders = holding.senders, .holder = heir, .is_lent = holding.is_lent, .is_forced = true, .will = holding.will};
}

void OwnerTable::enter(const Routers& routers, const std::function<bool(std::uint16_t)>& has_let_go) {
  HoldingIndex index(holdings);
  std::vector<RouterHolding> entered;
  std::vector<bool> is_whole(holdings.size());
  for (const Router& router : routers.all()) {
    if (const std::optional<std::size_t> place = index.whole(router)) {
      entered.push_back(holdings[*place]);
      is_whole[*place] = true;
      continue;
    }
    // A new address goes with the router's others, wherever those are held.
    RouterHolding usual{.holder = router.owner};
    for (const Sender& sender : router.senders) {
      std::ranges::for_each(index.overlapping(sender), [&](std::size_t place) { usual = holdings[place]; });
    }
    usual.will.reset();
    const std::size_t first = entered.size();
    for (const Sender& sender : router.senders) {
      std::map<std::uint16_t, std::size_t> by_holder;
      std::ranges::for_each(index.overlapping(sender), [&](std::size_t at) { by_holder[holdings[at].holder] = at; });
      RouterHolding holding = usual;
      for (const std::size_t place : std::views::values(by_holder)) {
        holding = holdings[place];
        holdings[place].will.reset();
        // Several holders of what is now one sender could not agree on a cut.
        if (by_holder.size() > 1) {
          force(holding, router.owner);
        }
      }
      add_holding(entered, first, sender, std::move(holding));
    }
  }
  // Only its holder can say that it has stopped counting a router that is no longer declared.
  for (std::size_t place = 0; place < holdings.size(); ++place) {
    RouterHolding& left = holdings[place];
    if (!is_whole[place] && !left.is_vacant && !has_let_go(left.holder)) {
      std::erase_if(left.senders, [&](const Sender& sender) { return routers.find(sender) != nullptr; });
      if (!left.senders.empty()) {
        entered.push_back(std::move(left));
      }
    }
  }
  holdings = std::move(entered);
}

OwnerTable::Places OwnerTable::places_of(const Routers& routers) const {
  HoldingIndex index(holdings);
  Places all;
  for (const Router& router : routers.all()) {
    std::vector<std::size_t>& own = all.emplace_back();
    if (const std::optional<std::size_t> place = index.whole(router)) {
      own.push_back(*place);
      continue;
    }
    for (const Sender& sender : router.senders) {
      std::ranges::copy_if(index.overlapping(sender), std::back_inserter(own),
                           [&](std::size_t place) { return std::ranges::count(own, place) == 0; });
    }
  }
  return all;
}

std::size_t OwnerTable::ends() const {
  return std::accumulate(
      holdings.begin(), holdings.end(), std::size_t{0},
      [](std::size_t sum, const RouterHolding& one) { return sum + (one.cut ? one.cut->ends.size() : 0); });
}

}  // namespace tallycast::detector
