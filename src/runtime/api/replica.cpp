#include "tallycast/replica.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <unordered_map>

#include "runtime/threads/replica_driver.hpp"

namespace tallycast {
namespace {

const Layout& layout_of(ReplicaDriver& driver) { return driver.map().whole(); }

void require_in_range(const Variable& variable, Key key) {
  if (raw(key) >= variable.keys()) {
    throw Error(fmt::format("key {} is out of range: the variable has {} keys", raw(key), variable.keys()));
  }
}

void require_valid(const Variable& variable, std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    require_in_range(variable, entry.key);
    if (entry.counts.negative()) {
      throw Error(
          fmt::format("the counts of key {} are negative, or 2^63 or more, and counters only grow", raw(entry.key)));
    }
  }
}

/// Passes on entries that can be saved all together.
std::span<const Entry> one_call(const Variable& variable, const ShardMap& map, std::span<const Entry> entries) {
  require_valid(variable, entries);
  if (entries.size() > kMaxPublishEntries) {
    throw Error(fmt::format("a publish has at most {} entries, not {}; publish them in parts", kMaxPublishEntries,
                            entries.size()));
  }
  const auto shard_of = [&](const Entry& entry) { return map.shard_of(variable.index(), entry.key); };
  if (const auto pair = std::ranges::adjacent_find(entries, std::not_equal_to(), shard_of); pair != entries.end()) {
    throw Error(
        fmt::format("keys {} and {} lie in different shards, which cannot save them together; publish them in parts",
                    raw(pair[0].key), raw(pair[1].key)));
  }
  return entries;
}

std::future<PublishResult> publish_whole(ReplicaDriver& driver, std::uint32_t variable, std::span<const Entry> entries,
                                         std::optional<Period> passed) {
  std::promise<PublishResult> promise;
  std::future<PublishResult> result = promise.get_future();
  ReplicaDriver::last_in_rates() = driver.publish(variable, entries, passed, promise);
  return result;
}

void require_subscribed(const Variable& variable, std::span<const Key> keys) {
  for (const Key key : keys) {
    require_in_range(variable, key);
    if (!variable.subscribed(key)) {
      throw Error(fmt::format("this replica does not subscribe to the topic of key {}, which is {}", raw(key),
                              raw(variable.topic_of(key))));
    }
  }
}

}  // namespace

std::uint32_t Variable::keys() const { return driver_->ticks().keys(index_); }

Topic Variable::topic_of(Key key) const {
  require_in_range(*this, key);
  return layout_of(*driver_).topic_of(index_, key);
}

// A subscription never changes, so this takes no lock.
bool Variable::subscribed(Key key) const { return raw(key) < keys() && driver_->totals().subscribed(index_, key); }

Adder& Variable::make_adder(std::size_t queue) const { return driver_->ticks().make_adder(index_, queue); }

void Variable::free_adder(Adder& adder) const { driver_->ticks().free_adder(index_, adder); }

void Variable::set_limits(const Limits& limits) const {
  driver_->ticks().set_limits(index_, KeyLimits(limits, keys()));
}

void Variable::move_held(const std::function<std::optional<Key>(Key)>& move) const {
  driver_->revise_held(index_, [&](const Entry& held) {
    const std::optional<Key> key = move(held.key);
    return key ? Entry{*key, held.counts} : Entry{};
  });
}

void Variable::withdraw_held(std::span<const Entry> entries) const {
  if (entries.empty()) {
    return;
  }
  std::unordered_map<Key, Counts> withdrawn;
  for (const auto& [key, counts] : entries) {
    withdrawn[key] += counts;
  }
  driver_->revise_held(index_, [&](Entry held) {
    if (const auto found = withdrawn.find(held.key); found != withdrawn.end()) {
      held.counts.bytes -= std::min(held.counts.bytes, found->second.bytes);
      held.counts.packets -= std::min(held.counts.packets, found->second.packets);
    }
    return held;
  });
}

void Variable::note_sampled(std::uint32_t packets) const { note_sampled(packets, 0); }

void Variable::note_sampled(std::uint32_t packets, std::uint32_t largest_sample) const {
  driver_->ticks().note_sampled(index_, packets, largest_sample);
}

void Variable::note_omitted() const { driver_->ticks().note_omitted(index_); }

Shortfall Variable::shortfall() const { return driver_->fast().shortfall(index_); }

std::future<PublishResult> Variable::publish(std::span<const Entry> entries) const {
  return publish_whole(*driver_, index_, one_call(*this, driver_->map(), entries), std::nullopt);
}

std::future<PublishResult> Variable::publish(std::span<const Entry> entries, Time from, Time to) const {
  return publish_whole(*driver_, index_, one_call(*this, driver_->map(), entries), Period{from, to});
}

std::vector<PublishPart> Variable::publish_in_parts(std::span<const Entry> entries,
                                                    std::optional<Period> passed) const {
  require_valid(*this, entries);
  std::vector<PublishPart> parts;
  // By shard: the place of its last part.
  std::array<std::optional<std::size_t>, kMaxShards> open;
  for (std::size_t nth = 0; nth < entries.size(); ++nth) {
    const std::uint8_t shard = driver_->map().shard_of(index_, entries[nth].key);
    std::optional<std::size_t>& place = open.at(shard);
    if (!place || parts[*place].entries.size() == kMaxPublishEntries) {
      place = parts.size();
      parts.push_back({.shard = shard});
    }
    parts[*place].entries.push_back(nth);
  }
  // Once the first part has been taken, nothing may throw.
  std::vector<std::promise<PublishResult>> promises(parts.size());
  std::vector<Entry> own;
  own.reserve(std::min(entries.size(), kMaxPublishEntries));
  bool in_rates = !parts.empty();
  for (auto promise = promises.begin(); PublishPart & part : parts) {
    own.clear();
    std::ranges::transform(part.entries, std::back_inserter(own), [&](std::size_t nth) { return entries[nth]; });
    part.result = promise->get_future();
    in_rates = driver_->publish(index_, own, passed, *promise++) && in_rates;
  }
  ReplicaDriver::last_in_rates() = in_rates;
  return parts;
}

OptionalReading Variable::read(std::span<const Key> keys, std::optional<Duration> max_age) const {
  if (!driver_->totals().takes_sums()) {
    return read_local(keys, max_age);
  }
  require_subscribed(*this, keys);
  if (keys.size() > kMaxReadKeys) {
    return OptionalReading(driver_->read_rollup(index_, keys, max_age));
  }
  return OptionalReading(driver_->read_sums(index_, keys, driver_->totals().bound_of(max_age)));
}

OptionalReading Variable::read_local(std::span<const Key> keys, std::optional<Duration> max_age) const {
  require_subscribed(*this, keys);
  return OptionalReading(driver_->read_own(index_, keys, driver_->totals().bound_of(max_age)));
}

Watch& Variable::watch() const {
  if (driver_->totals().takes_sums()) {
    throw Error(R"(a Watch needs every update, and this replica takes sums; give it takes = "updates")");
  }
  Watch* const watch = driver_->watch(index_);
  if (watch == nullptr) {
    throw Error("a replica that only publishes has nothing to watch");
  }
  return *watch;
}

Replica::Replica(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options)
    : Node(std::make_unique<ReplicaDriver>(cluster, id, options)), self_(&dynamic_cast<ReplicaDriver&>(driver())) {}

// NOLINTNEXTLINE(bugprone-exception-escape): only an inherited node throws.
Replica::~Replica() {
  // Whoever has called stop() knows the outcome.
  if (!self_.is_inherited() && !self_->is_stopping() && !stop(std::chrono::seconds(2))) {
    std::fputs("tallycast: a replica was destroyed before all of its counts were saved\n", stderr);
  }
}

Variable Replica::variable(std::string_view name) const& { return {*self_, self_->variable_named(name)}; }

void Replica::add_observer(Observer& observer, Overrides overrides) { self_->observe(observer, overrides); }

void Replica::observe(RateMeter& meter) { self_->add_meter(meter); }

void Replica::listen(RateCallback on_rates) {
  if (!on_rates) {
    throw Error("listen needs a function to call");
  }
  self_->fast().add_listener(std::move(on_rates));
}

void Replica::before_tick(std::function<void(Time due, Time now)> hook) {
  if (!hook) {
    throw Error("before_tick needs a function to call");
  }
  self_->ticks().add_hook(std::move(hook));
}

void Replica::start() { self_->begin(); }

void Replica::release(std::uint8_t shard) {
  if (shard >= self_->map().shards()) {
    throw Error(fmt::format("there is no shard {}", shard));
  }
  self_->release(shard);
}

void Replica::note_added_until(Time time) { self_->ticks().note_added_until(time); }

bool Replica::stop(Duration limit) { return self_->stop(limit); }

bool Replica::caught_up() const {
  const auto held = self_->lock();
  return !self_->lacks_memory() && self_->totals().caught_up();
}

bool Replica::caught_up_in_any_shard() const {
  const auto held = self_->lock();
  return self_->caught_up_in_part();
}

Freshness Replica::freshness() const {
  const auto held = self_->lock();
  return self_->lacks_memory() ? Freshness{} : self_->totals().freshness(Clock::now());
}

std::vector<Position> Replica::positions() const {
  const auto held = self_->lock();
  return self_->totals().positions();
}

void Replica::exclusively(const std::function<void()>& work) const { self_->exclusively(work); }

}  // namespace tallycast
