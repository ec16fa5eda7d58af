#include "runtime/api/holding.hpp"

#include <algorithm>
#include <map>
#include <thread>

#include "protocol/exact/witness/witness_machine.hpp"
#include "runtime/threads/replica_driver.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeysAtOnce = 16'384;
constexpr Duration kImagePatience = 60s;

/// Where one shard's totals are, which is in one of the three. Valid under the driver's lock.
struct Holder {
  const Context* context = nullptr;
  std::optional<Duration> age;
  const Ledger* ledger = nullptr;
  SumsTaker* sums = nullptr;
  WitnessMachine* witness = nullptr;

  /// These two are not for a witness.
  [[nodiscard]] std::vector<std::uint32_t> sizes() const {
    std::vector<std::uint32_t> sizes;
    if (ledger == nullptr) {
      return sums->segments().sizes();
    }
    std::ranges::transform(ledger->totals, std::back_inserter(sizes), &Totals::keys);
    return sizes;
  }
  void read(std::uint32_t variable, std::span<Counts> totals) const {
    std::vector<Key> keys;
    for (std::uint32_t key = 0; key < totals.size(); ++key) {
      if (ledger != nullptr) {
        totals[key] = ledger->totals[variable].get(Key{key});
      } else if (keys.push_back(Key{key}); keys.size() == kKeysAtOnce || key + 1 == totals.size()) {
        std::ranges::copy(sums->read_own(variable, keys).totals, totals.subspan(raw(keys.front())).begin());
        keys.clear();
      }
    }
  }
};

/// It must agree with Published::has_totals, by which the witnesses send the operator to `backup`.
std::optional<Holder> holder_in(ShardedTotals& totals, const Context& context, Time now) {
  OwnTotals& own = totals.shard(context.shard());
  if (!own.caught_up()) {
    return std::nullopt;
  }
  Holder holder{&context, own.freshness(now).age};
  if (KeeperMachine* const keeper = totals.keeper(context.shard())) {
    holder.sums = keeper->sums();
    return holder.sums->takes_all() && !keeper->publisher_state().is_outlived ? std::optional(holder) : std::nullopt;
  }
  holder.ledger = &dynamic_cast<ReplicaMachine&>(own).subscriber()->follower().ledger;
  return holder.ledger->partial() ? std::nullopt : std::optional(holder);
}

std::optional<Holder> holder_in(Driver& driver, std::uint8_t shard) {
  Loop::Work& work = driver.exact_lane();
  const Time now = Clock::now();
  const auto context = std::ranges::find(work.contexts(), shard, &Context::shard);
  if (context == work.contexts().end() || context->is_outlived() || driver.lacks_memory()) {
    return std::nullopt;
  }
  if (auto* const witness = dynamic_cast<WitnessMachine*>(&work.machine());
      witness != nullptr && witness->status(now).ready) {
    const Time proven = witness->proven();
    return Holder{.context = &*context,
                  .age = proven == kLongAgo ? std::nullopt : std::optional(now - proven),
                  .witness = witness};
  }
  auto* const replica = dynamic_cast<ReplicaDriver*>(&driver);
  return replica != nullptr ? holder_in(replica->totals(), *context, now) : std::nullopt;
}

/// An image that a witness is making. It will also have updates that are not saved.
struct Imaging {
  std::uint64_t id = 0;
  /// What the witness had summed when it began, which is what its proof vouches for. Sorted.
  std::vector<Mark> summed;
};

Imaging begin_imaging(WitnessMachine& witness) {
  Imaging imaging{witness.snapshots().build(Clock::now())};
  for (const Stream& stream : witness.ledger().streams.all()) {
    imaging.summed.push_back(stream.at(stream.summed));
  }
  std::ranges::sort(imaging.summed);
  return imaging;
}

/// A witness's totals may be on its second thread, so they are taken as a snapshot is. Returns false until they are.
bool try_to_copy(Driver& driver, std::uint8_t shard, Imaging& image, std::vector<std::vector<Counts>>& totals) {
  auto held = driver.lock();
  const std::optional<Holder> holder = holder_in(driver, shard);
  if (!holder) {
    throw Error("it does not have all totals");
  }
  if (holder->witness == nullptr) {
    const std::vector<std::uint32_t> sizes = holder->sizes();
    totals.resize(sizes.size());
    for (std::uint32_t variable = 0; variable < totals.size(); ++variable) {
      totals[variable].resize(sizes[variable]);
      holder->read(variable, totals[variable]);
    }
    return true;
  }
  SnapshotServer& images = holder->witness->snapshots();
  if (images.image(image.id) == nullptr) {
    if (holder->age && !images.building()) {
      image = begin_imaging(*holder->witness);
    }
    return false;
  }
  const std::shared_ptr<const Buffer> bytes = images.image(image.id);
  held.unlock();
  const Layout& layout = holder->context->layout;
  const Recount saved = saved_part(layout, *bytes, image.summed).value();
  std::map<std::uint32_t, std::size_t> sizes;
  saved.for_each(layout, [&sizes](std::uint32_t variable, Key key, Counts /*counts*/) {
    sizes[variable] = std::max<std::size_t>(sizes[variable], raw(key) + 1);
  });
  for (const auto& [variable, keys] : sizes) {
    totals.resize(std::max<std::size_t>(totals.size(), variable + 1));
    totals[variable].reserve(keys);
    totals[variable].resize(std::max(totals[variable].size(), keys));
  }
  saved.for_each(layout,
                 [&totals](std::uint32_t variable, Key key, Counts counts) { totals[variable][raw(key)] += counts; });
  return true;
}

std::vector<std::vector<Counts>> totals_of(Driver& driver, std::uint8_t shard) {
  const Cluster& cluster = std::as_const(driver).context().cluster;
  // Touching fresh memory takes longer than the copy, so it is done before the node is held.
  std::vector<std::vector<Counts>> totals;
  for (const VariableSpec& variable : cluster.variables) {
    const KeyRange keys = part_of(variable, shard, cluster.shards).keys;
    totals.emplace_back(keys.end - keys.begin);
  }
  const Time limit = Clock::now() + kImagePatience;
  for (Imaging image; !try_to_copy(driver, shard, image, totals); std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > limit) {
      throw Error("it has made no copy of its totals in a minute");
    }
  }
  return totals;
}

}  // namespace

std::optional<Holding> holding_of(const Node& node, std::uint8_t shard) {
  const auto held = driver_of(node).lock();
  const std::optional<Holder> holder = holder_in(driver_of(node), shard);
  return holder ? std::optional(Holding{holder->context->cluster_id, holder->age}) : std::nullopt;
}

std::vector<std::uint32_t> keys_held(const Node& node, std::uint8_t shard) {
  std::vector<std::uint32_t> sizes;
  for (const std::vector<Counts>& totals : totals_of(driver_of(node), shard)) {
    const auto last = std::ranges::find_if(totals.rbegin(), totals.rend(), [](Counts one) { return one != Counts{}; });
    sizes.push_back(static_cast<std::uint32_t>(totals.rend() - last));
  }
  return sizes;
}

Cut cut_of(const Node& node, std::uint8_t shard, const std::function<void(const VariableSpec&, Key)>& check) {
  const Cluster& cluster = std::as_const(driver_of(node)).context().cluster;
  const std::vector<std::vector<Counts>> totals = totals_of(driver_of(node), shard);
  Cut cut = Cut::of(cluster, shard);
  std::size_t counted = 0;
  for (std::uint32_t variable = 0; variable < totals.size(); ++variable) {
    for (std::uint32_t key = 0; key < totals[variable].size(); ++key) {
      const bool has_total = totals[variable][key] != Counts{};
      counted += has_total ? 1 : 0;
      if (has_total && check && variable < cluster.variables.size()) {
        const VariableSpec& spec = cluster.variables[variable];
        check(spec, Key{part_of(spec, shard, cluster.shards).keys.begin + key});
      }
    }
  }
  cut.totals.reserve(kImageBytesOfKey * counted);
  for (std::uint32_t variable = 0; variable < totals.size(); ++variable) {
    const std::span all(totals[variable]);
    for (std::uint32_t key = 0; key < all.size(); key += kKeysAtOnce) {
      append_totals(cut.totals, variable, Key{key},
                    all.subspan(key, std::min<std::size_t>(kKeysAtOnce, all.size() - key)));
    }
  }
  return cut;
}

bool add_register(Cut& cut, const Node& node, std::uint8_t shard, Duration limit) {
  RegisterClient& client = driver_of(node).register_client(shard);
  std::set<std::string> added;
  // A cell may name others that were written before it, so the list is taken again until it has nothing new.
  for (std::size_t known = SIZE_MAX; std::exchange(known, added.size()) != added.size();) {
    const auto names = client.names(limit);
    if (!names) {
      return false;
    }
    std::vector<std::string> unread;
    std::ranges::set_difference(*names, added, std::back_inserter(unread));
    const std::optional<std::vector<Cell>> cells = client.read_all(unread, limit);
    if (!cells) {
      return false;
    }
    for (auto name = unread.begin(); const Cell& cell : *cells) {
      if (cell.version > 0) {
        cut.add_cell(*name, cell.version, cell.value);
        added.insert(*name);
      }
      ++name;
    }
  }
  return true;
}

std::vector<ClusterId> histories_of(const Node& node) {
  const auto held = driver_of(node).lock();
  std::vector<ClusterId> histories;
  std::ranges::transform(driver_of(node).exact_lane().contexts(), std::back_inserter(histories), &Context::cluster_id);
  return histories;
}

bool may_follow_loss(const Node& node) {
  const auto held = driver_of(node).lock();
  return std::ranges::any_of(driver_of(node).exact_lane().contexts(), [](const Context& shard) {
    return shard.history.origin == History::Origin::kLossAccepted || shard.history.origin == History::Origin::kRestored;
  });
}

}  // namespace tallycast
