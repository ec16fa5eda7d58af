#include "sim/world/replica_process.hpp"

#include "protocol/fast/ingress/target_signaller.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kMostBetweenReads = 12ms;

}  // namespace

ReplicaProcess::ReplicaProcess(World& world, NodeId node, Medium files)
    : Process(world, node, std::move(files)),
      shards_(world.plan.cluster.shards),
      ended_(world.plan.cluster.variables.size()),
      flags_(world, node),
      collected_(world.now()) {
  Ticker::Host& host = *this;
  auto ticker = std::make_unique<Ticker>(fast_.contexts.front(), host, local_now());
  ticker_ = ticker.get();
  Observer& observer = *this;
  const Cluster& cluster = world.plan.cluster;
  const Topics& topics = world.plan.topics[index_of(node)];
  if (!takes_updates(cluster.replicas[index_of(node)], topics)) {
    fast_.publish_beside(main_);
  }
  std::vector<Context*> reading;
  std::vector<Context*> publishing;
  for (Context& own : main_.contexts) {
    const std::uint8_t shard = own.shard();
    reading.push_back(&own);
    publishing.push_back(
        fast_.publishes() ? &fast_.contexts.emplace_back(view_of_shard(cluster, shard), node, fast_, world.dice.seed())
                          : &own);
    publishing.back()->marks.resume(medium.marks[shard],
                                    [this, shard](const ReplicaMark& mark) { medium.marks[shard] = mark; });
  }
  auto replica = std::make_unique<ShardedReplica>(publishing, observer, topics, local_now());
  auto totals = std::make_unique<ShardedTotals>(*replica, reading, observer, topics);
  replica_ = replica.get();
  totals_ = totals.get();
  std::unique_ptr<Machine> machine = std::move(replica);
  other_ = std::move(totals);
  if (fast_.publishes()) {
    machine.swap(other_);
    ticker_->own(*replica_);
    replica_->connect([this] { main_.wake(world_->now()); },
                      [this] {
                        ticker_->stir();
                        fast_.wake(world_->now());
                      });
  }
  fast_.run(std::move(ticker));
  calls_.emplace(replica_->map().whole());
  for (const Context& own : main_.contexts) {
    follow(own.shard());
  }
  if (totals_->takes_sums()) {
    world.scheduler.after(0ms, [this] { keep_reading(); });
  }
  start_detector();
  main_.run(std::move(machine));
}

void ReplicaProcess::start_detector() {
  const Cluster& cluster = world_->plan.cluster;
  detector::DetectorOptions options = flags_.options(local_now());
  KeyLimits limits(options.rules.limits(), cluster.variables[0].keys);
  ticker_->signaller().swap_limits(0, limits);
  if (!options.rules.targets.empty()) {
    ticker_->targets(local_now()).set_limits(limits_of(options.rules.targets, options.window, options.rules.confirm));
  }
  options.meters = cluster.aggregators.empty();
  // A meter at every replica costs the square of their number.
  if (options.meters && !subscribes() && (world_->plan.capacity || cluster.replicas.size() > kFewReplicas)) {
    return;
  }
  options.on_alert = [this, check = options.on_alert](const detector::Alert& alert) {
    if (subscribes() && !has_caught_up_) {
      throw Violation("P5", "{} flags before it has caught up", name_of(node()));
    }
    check(alert);
  };
  if (RateMeter* const meter = detector_.emplace(std::move(options)).meter()) {
    ticker_->lane().add_meter(*meter);
  } else {
    ticker_->lane().add_listener(std::bind_front(&detector::Detector::on_rates, &*detector_));
  }
}

void ReplicaProcess::follow(std::uint8_t in_shard) {
  Shard& own = shards_[in_shard];
  own.life = world_->histories[in_shard].latest_life(index_of(node()));
  if (Subscriber* const subscriber = replica_->shard(in_shard).subscriber()) {
    audit_ledger(main_.contexts[in_shard], subscriber->follower().ledger);
  } else if (SumsTaker* const taker = totals_->takes_sums() ? totals_->keeper(in_shard)->sums() : nullptr) {
    own.client = std::make_unique<SumsClient>(*world_, main_.contexts[in_shard], clock_, *taker,
                                              [this] { main_.wake(world_->now()); });
    const auto is_here = [&](Topic topic) { return replica_->map().local_topic(in_shard, topic).has_value(); };
    if (const auto& topics = world_->plan.topics[index_of(node())]; !topics || std::ranges::any_of(*topics, is_here)) {
      audits_[in_shard] = own.client->audit_own();
    }
  }
}

void ReplicaProcess::kill() {
  replica_ = nullptr;
  calls_.reset();
  Process::kill();
  totals_ = nullptr;
  other_.reset();
  detector_.reset();
  for (Shard& own : shards_) {
    own.client.reset();
  }
}

void ReplicaProcess::check_totals() {
  Process::check_totals();
  // A key that is read again and again is kept up to date by another path.
  for (const Key key : {Key{0}, Key{kFloodKeys}}) {
    if (audit() != nullptr && raw(key) < context().layout.variables()[0].keys && audit()->subscribed(0, key) &&
        total(key) != audit()->expected(0, key)) {
      throw Violation("P1", "{} gives a client a wrong total for key {}", name_of(node()), raw(key));
    }
  }
}

NodeStatus ReplicaProcess::status() const {
  NodeStatus status = Process::status();
  if (detector_) {
    detector_->add_status(status, local_now());
  }
  return status;
}

void ReplicaProcess::note_unpublished(std::uint32_t variable, const Entry& entry) {
  Shard& own = shards_[replica_->map().shard_of(variable, entry.key)];
  own.last_complete = own.unpublished.empty() ? world_->now() : own.last_complete;
  own.unpublished[{variable, entry.key}] += entry.counts;
}

Time ReplicaProcess::last_complete() const {
  Time last = world_->now();
  for (const Shard& own : shards_) {
    last = own.unpublished.empty() ? last : std::min(last, own.last_complete);
  }
  return last;
}

void ReplicaProcess::add(std::uint32_t variable, const Entry& entry) {
  add(variable, entry, {world_->now(), world_->now()});
}

void ReplicaProcess::grow_to(std::uint32_t variable, Key key) {
  known_.resize(std::max<std::size_t>(known_.size(), variable + 1));
  ended_.resize(known_.size());
  for (std::uint32_t index = 0; index <= variable; ++index) {
    if (const std::uint32_t keys = index == variable ? raw(key) + 1 : 1; keys > known_[index].keys) {
      known_[index].keys = keys;
      replica_->grow(index, keys);
      ticker_->signaller().grow(index, keys);
    }
  }
}

void ReplicaProcess::add(std::uint32_t variable, const Entry& entry, Period passed) {
  grow_to(variable, entry.key);
  note_unpublished(variable, entry);
  has_unended_ = has_untaken_ = true;
  ticker_->signaller().add(variable, {&entry, 1}, {clock_.local(passed.from), clock_.local(passed.to)});
}

bool ReplicaProcess::publish(std::uint32_t variable, std::span<const Entry> entries) {
  std::map<std::uint8_t, std::vector<Entry>> parts;
  for (const Entry& entry : entries) {
    parts[replica_->map().shard_of(variable, entry.key)].push_back(entry);
  }
  const auto taken =
      std::ranges::count_if(parts, [&](const auto& part) { return publish_part(part.first, variable, part.second); });
  return taken == std::ssize(parts);
}

bool ReplicaProcess::publish_part(std::uint8_t shard, std::uint32_t variable, std::span<const Entry> entries) {
  if (!replica_->publish(shard, variable, entries)) {
    return false;
  }
  has_caller_ = true;
  if (replica_->take_idle(shard)) {
    ticker_->stir();
    (fast_.publishes() ? fast_ : main_).wake(world_->now());
  }
  ticker_->signaller().add(variable, entries, {local_now(), local_now()}, Lanes::kFastOnly);
  for (const Entry& entry : entries) {
    note_unpublished(variable, entry);
  }
  calls_.value().on_call(variable, entries);
  ++calls_made;
  return true;
}

/// Only the other variables' counts are large enough for a call to need several updates.
void ReplicaProcess::make_calls() {
  Dice& dice = world_->dice;
  const Cluster& cluster = world_->plan.cluster;
  for (int calls = dice.chance(0.2) ? dice.pick({2, 3, 6}) : 0; calls > 0; --calls) {
    const auto variable = static_cast<std::uint32_t>(dice.below(cluster.variables.size()));
    const std::uint64_t shift = variable == 0 ? 58 : dice.pick({0, 44});
    std::vector<Entry> entries(dice.pick({1, 1, 4, 150}));
    for (Entry& entry : entries) {
      entry = {draw_ordinary_key(dice, cluster.variables[variable].keys, kFloodKeys, cluster.shards),
               {1 + (dice.bits() >> shift), 1 + (dice.bits() >> (shift + 4))}};
    }
    publish(variable, entries);
  }
}

Counts ReplicaProcess::total(Key key) const {
  const std::uint8_t in_shard = replica_->map().shard_of(0, key);
  const std::array keys{replica_->map().local_key(in_shard, 0, key)};
  const std::optional<std::vector<Counts>> shown = totals_->shard(in_shard).read_own(0, keys);
  return shown ? shown->at(0) : totals_->keeper(in_shard)->sums()->read_own(0, keys).totals.at(0);
}

bool ReplicaProcess::drained() const {
  return std::ranges::all_of(shards_,
                             [](const Shard& own) { return own.unpublished.empty() && own.with_entries == 0; });
}

Time ReplicaProcess::last_saved() const {
  return std::ranges::min_element(shards_, {}, &Shard::last_saved)->last_saved;
}

Time ReplicaProcess::waiting_since() const {
  Time since = kNever;
  for (const Shard& own : shards_) {
    since = own.unsaved.empty() ? since : std::min(since, own.unsaved.front().published);
  }
  return since;
}

Topic ReplicaProcess::local_topic(std::uint8_t in_shard, Topic topic) const {
  const ShardMap& map = replica_->map();
  return map.whole().is_catch_all(topic) ? map.part(in_shard).catch_all(map.whole().variable_of(topic))
                                         : map.local_topic(in_shard, topic).value();
}

void ReplicaProcess::on_due(Time due, Time now) {
  has_caller_ = false;
  add_floods();
  if (world_->publishing) {
    for (const Background* const traffic : {&world_->plan.background, &world_->spray}) {
      if (*traffic) {
        (*traffic)(index_of(node()), world_->now(),
                   [&](std::uint32_t variable, const Entry& entry) { add(variable, entry); });
      }
    }
    if (world_->plan.makes_calls) {
      make_calls();
    }
  }
  ticker_->end_tick(now);
  if (fast_.publishes()) {
    has_unended_ = has_untaken_ = false;
    return;
  }
  for (std::uint32_t variable = 0; variable < ended_.size(); ++variable) {
    std::ranges::copy(ticker_->signaller().ended(variable), std::back_inserter(ended_[variable]));
  }
  has_unended_ = false;
  replica_->expect_tick(due);
  main_.wake(world_->now());
}

void ReplicaProcess::add_floods() {
  const Time before = std::exchange(collected_, world_->now());
  if (const auto& traffic = world_->plan.targets.traffic; traffic && world_->publishing && gets_floods) {
    TargetAdder& adder = ticker_->targets(local_now()).adder();
    traffic(index_of(node()), {before, collected_},
            [&](const RateTarget& target, Counts counts, Period passed, std::uint32_t sampling) {
              adder.mark({{clock_.local(passed.from), clock_.local(passed.to)}, sampling});
              adder.add(target, counts);
            });
    adder.flush();
  }
  for (const bench::Attack& attack : world_->attacks) {
    const auto add_between = [&](Time from, Time to, Period stated) {
      if (const Counts counts = attack.between(from.time_since_epoch(), to.time_since_epoch()); counts != Counts{}) {
        add(0, {attack.key, counts}, stated);
      }
    };
    if (!world_->publishing || !gets_floods || Time(attack.end) <= before || !attack.enters_by(index_of(node()))) {
      continue;
    }
    if (!dates_floods) {
      add_between(before, collected_, {before, collected_});
      continue;
    }
    // Each packet is marked with its true time. Those of one bin are alike to the replica, so they are added as one.
    const Time end = std::min(collected_, Time(attack.end));
    for (Time from = std::max(before, Time(attack.begin)); from < end;) {
      const Time local = clock_.local(from);
      const Time to = std::min(from + (ticker_->end_of_bin(local, local_now()) - local), end);
      const Time middle = from + ((to - from) / 2);
      add_between(std::exchange(from, to), to, {middle, middle});
    }
  }
}

void ReplicaProcess::on_tick(Time /*due*/, Time /*now*/) {
  for (std::uint32_t variable = 0; variable < ended_.size(); ++variable) {
    replica_->add(variable, ended_[variable]);
    ended_[variable].clear();
  }
  has_untaken_ = has_unended_;
}

/// An update may have only a part of a key's counts, while the rest is held back.
void ReplicaProcess::take_unpublished(const PublishedUpdate& update, const Entry& entry) {
  auto& unpublished = shards_[update.id.shard].unpublished;
  const auto added = unpublished.find(std::pair(update.variable, entry.key));
  // Only the other variables' counts are large enough to wrap.
  if (added == unpublished.end() || (update.variable == 0 && (entry.counts.bytes > added->second.bytes ||
                                                              entry.counts.packets > added->second.packets))) {
    throw Violation("P6", "update {} has more than was added to key {}", name_of(update.id), raw(entry.key));
  }
  added->second += {-entry.counts.bytes, -entry.counts.packets};
  if (added->second == Counts{}) {
    unpublished.erase(added);
  }
}

void ReplicaProcess::on_published(const PublishedUpdate& update) {
  const std::uint8_t in_shard = update.id.shard;
  History& history = world_->histories[in_shard];
  Shard& own = shards_[in_shard];
  if (history.count_of(update.id.number) == 1) {
    world_->tell("{} publishes as {} in shard {}", name_of(node()), name_of(update.id), in_shard);
    if (update.id.life <= std::exchange(own.life, update.id.life)) {
      throw Violation("P2", "{} takes a life that is not above those before it", name_of(node()));
    }
    // The outcome of what an earlier life of this process left unsaved is unknown.
    own.unsaved.clear();
    own.with_entries = 0;
  }
  if (update.first_call != update.end_call) {
    calls_.value().on_published(update);
  }
  History::Published local{update.variable, local_topic(in_shard, update.topic)};
  local.end_call = update.end_call;
  local.entries.reserve(update.entries.size());
  for (const Entry& entry : update.entries) {
    take_unpublished(update, entry);
    local.entries.push_back({replica_->map().local_key(in_shard, update.variable, entry.key), entry.counts});
  }
  history.on_published(update.id, std::move(local));
  own.unsaved.push_back({last_published_ = world_->now(), !update.entries.empty()});
  own.with_entries += update.entries.empty() ? 0 : 1;
}

void ReplicaProcess::on_saved(const Ack& ack, Time /*now*/) {
  const std::uint8_t in_shard = ack.update.shard;
  Ack local = ack;
  local.update.shard = 0;
  local.topic = local_topic(in_shard, ack.topic);
  world_->histories[in_shard].on_saved(local);
  world_->on_saved(in_shard, local.update);
  Shard& own = shards_[in_shard];
  own.with_entries -= own.unsaved.front().has_entries ? 1 : 0;
  own.unsaved.pop_front();
  own.last_saved = world_->now();
}

void ReplicaProcess::on_applied(const AppliedUpdate& update, Time /*now*/) {
  audit(update.id.shard)->require_saved(started_, "P5");
  if (world_->now() >= world_->telling.datagrams_from) {
    world_->tell("  {} applies {}", name_of(node()), name_of(update.id));
  }
  audit(update.id.shard)->on_applied(update);
  world_->on_summed(update.id.shard, update.id);
}

void ReplicaProcess::on_snapshot(Time /*now*/) {
  world_->tell("{} installs a snapshot", name_of(node()));
  check_all_totals();
}

void ReplicaProcess::on_rollup(const AppliedRollup& /*rollup*/, Time /*now*/) {
  for (const Shard& own : shards_) {
    own.client->on_rollup();
  }
  if (world_->telling.story) {
    world_->tell("{} takes a rollup to{}", name_of(node()), describe_totals());
  }
}

void ReplicaProcess::on_turn(Time /*now*/) {
  const auto has_nothing_to_fetch = [this](const Context& own) {
    return topics_in(replica_->map(), own.shard(), world_->plan.topics[index_of(node())]) == std::vector<Topic>{} &&
           replica_->shard(own.shard()).publisher().life() != Life{};
  };
  has_caught_up_ =
      has_caught_up_ || totals_->caught_up_in_part() || std::ranges::any_of(main_.contexts, has_nothing_to_fetch);
  if (!fast_.publishes()) {
    ticker_->lane().set_open(replica_->may_flag());
  }
  if (replica_->drained() && !has_untaken_ && !(drained() && calls_.value().all_published())) {
    throw Violation("P6", "{} says that all is saved, and it is not", name_of(node()));
  }
  ask();
}

std::optional<Freshness> ReplicaProcess::ask() {
  std::optional<Freshness> whole;
  for (const Context& own : main_.contexts) {
    if (totals_->shard(own.shard()).caught_up()) {
      add_freshness(whole, ask(own.shard()), own.shard(), own.cluster);
    }
  }
  return totals_->caught_up() ? whole : std::nullopt;
}

Freshness ReplicaProcess::ask(std::uint8_t in_shard) {
  const SumsClient* const reader = shards_[in_shard].client.get();
  Freshness freshness = totals_->shard(in_shard).freshness(local_now());
  if (Audit* const kept = audit(in_shard)) {
    kept->require_saved(started_, "P5");
    kept->require_age(*world_, clock_, freshness,
                      reader != nullptr ? kStampedBoundWithSums : world_->plan.cluster.tuning.freshness_bound);
  }
  return reader != nullptr ? reader->freshness() : freshness;
}

void ReplicaProcess::keep_reading() {
  if (!running()) {
    return;
  }
  for (const Context& own : main_.contexts) {
    if (awake() && !replica_->superseded() && totals_->shard(own.shard()).caught_up()) {
      shards_[own.shard()].client->read_at_random();
    }
  }
  // Some reads overlap.
  world_->scheduler.after(world_->dice.between(0ms, kMostBetweenReads), [this] { keep_reading(); });
}

}  // namespace tallycast::sim
