// The C functions, each a thin layer over the C++ library. No exception may leave one.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <ranges>
#include <utility>

#include "c/handles.hpp"
#include "runtime/threads/replica_driver.hpp"
#include "tallycast/threads.hpp"

namespace tallycast {
namespace {

/// Far more than a thread can add in a tick.
constexpr std::size_t kMostAdds = std::size_t{1} << 24U;

/// What a thread's last calls have left for it to ask for.
struct Last {
  /// Null if `error` has the cause.
  const char* fixed_error = nullptr;
  std::string error;
  /// Of each part.
  std::vector<std::vector<Ack>> acks;
  bool in_rates = false;
  Freshness freshness;
};

// A thread's objects end before the `atexit` handlers and destructors of globals, which may still make calls. So this
// one is only emptied. It is not on the heap, which may be full.
Last& last() {
  alignas(Last) thread_local std::array<std::byte, sizeof(Last)> place;
  thread_local Last* of_thread = nullptr;
  if (of_thread == nullptr) {
    of_thread = std::construct_at(reinterpret_cast<Last*>(place.data()));
    thread_local const absl::Cleanup owner = [] { std::ignore = std::exchange(*of_thread, {}); };
  }
  return *of_thread;
}

void note_error(const std::exception& error) noexcept try {
  last().fixed_error = "there is not enough memory";
  if (dynamic_cast<const std::bad_alloc*>(&error) == nullptr) {
    last().error = error.what();
    last().fixed_error = nullptr;
  }
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): that has been noted.
}

template <typename Result>
Result guarded(Result failure, const auto& work) noexcept {
  try {
    return work();
  } catch (const std::exception& error) {
    note_error(error);
    return failure;
  }
}

/// For work that is safe to repeat, and that may have changed something by the time it runs out of memory.
tallycast_result guarded_change(const auto& work) noexcept {
  return guarded(TALLYCAST_ERROR, [&] {
    try {
      return work();
    } catch (const std::bad_alloc& error) {
      note_error(error);
      return TALLYCAST_UNKNOWN;
    }
  });
}

[[noreturn]] void refuse_null(std::string_view name) { throw Error(fmt::format("{} is NULL", name)); }

template <typename Value>
Value* given(Value* pointer, std::string_view name) {
  if (pointer == nullptr) {
    refuse_null(name);
  }
  return pointer;
}

c::OpenReplica& opened(const tallycast_replica* replica) { return *given(replica, "replica")->open; }
c::OpenReplica& owner_of(const tallycast_variable* variable) { return opened(given(variable, "variable")->owner); }

template <typename Item>
std::span<Item> given(Item* items, std::size_t count, std::string_view name) {
  return {count == 0 ? items : given(items, name), count};
}

template <typename Id>
std::vector<Id> ids_of(std::span<const std::uint32_t> numbers) {
  std::vector<Id> ids(numbers.size());
  std::ranges::transform(numbers, ids.begin(), [](std::uint32_t number) { return Id{number}; });
  return ids;
}

template <typename Item>
std::size_t hand_over(const std::vector<Item>& items, Item* out, std::size_t size) {
  std::copy_n(items.begin(), out == nullptr ? 0 : std::min(size, items.size()), out);
  return items.size();
}

tallycast_result read_with(decltype(&Variable::read) read, const tallycast_variable* variable,
                           const std::uint32_t* keys, std::size_t count, tallycast_counts* totals,
                           tallycast_freshness* freshness, std::optional<Duration> max_age = {}) {
  Freshness& proved = last().freshness = {};
  return guarded(TALLYCAST_ERROR, [&] {
    const std::span out = given(totals, count, "totals");
    std::optional<Reading> reading =
        (given(variable, "variable")->variable.*read)(ids_of<Key>(given(keys, count, "keys")), max_age);
    if (!reading) {
      return TALLYCAST_NOT_READY;
    }
    std::ranges::transform(reading->even_if_stale(), out.begin(),
                           [](Counts total) { return tallycast_counts{total.bytes, total.packets}; });
    proved = reading->freshness();
    // Copying and freeing millions of totals takes milliseconds, and the age must hold when the call returns.
    const Time at = std::exchange(reading, std::nullopt)->at();
    const Duration age = proved.age ? *proved.age + (Clock::now() - at) : Duration(-1);
    if (freshness != nullptr) {
      *freshness = {age.count(), static_cast<std::uint32_t>(proved.silent_publishers.size()),
                    static_cast<std::uint32_t>(proved.holding_publishers.size())};
    }
    return proved.fresh && age <= max_age.value_or(owner_of(variable).freshness_bound()) ? TALLYCAST_OK
                                                                                         : TALLYCAST_STALE;
  });
}

/// That the replica cannot be asked is a problem too.
std::string problems_of(const tallycast_replica& replica) {
  try {
    return fmt::to_string(fmt::join(replica.open->problems(), "\n"));
  } catch (const Error& error) {
    note_error(error);
    return error.what();
  }
}

/// Two of the longest can be taken off the clock.
Duration duration_of(uint64_t nanoseconds) { return Duration(std::min<uint64_t>(nanoseconds, INT64_MAX / 4)); }

Time time_at(int64_t nanoseconds) { return Time(Duration(std::max(nanoseconds, INT64_MIN / 4))); }

std::vector<Entry> converted(std::span<const tallycast_entry> entries) {
  std::vector<Entry> all;
  all.reserve(entries.size());
  for (const tallycast_entry& entry : entries) {
    all.push_back({Key{entry.key}, {entry.counts.bytes, entry.counts.packets}});
  }
  return all;
}

std::optional<Period> period_of(const tallycast_period* passed) {
  return passed == nullptr ? std::nullopt : std::optional(Period{time_at(passed->from_ns), time_at(passed->to_ns)});
}

std::future<PublishResult> begin_publish(const tallycast_variable* variable, std::span<const tallycast_entry> entries,
                                         std::optional<Period> passed) {
  const Variable& target = given(variable, "variable")->variable;
  return passed ? target.publish(converted(entries), passed->from, passed->to) : target.publish(converted(entries));
}

/// Call it before the counts are given, since nothing may fail after that.
void expect_parts(std::size_t entries) {
  last().acks.clear();
  last().in_rates = false;
  last().acks.reserve((entries / kMaxPublishEntries) + kMaxShards);
}

/// Adds the acknowledgments to those of the thread's last call.
tallycast_result await(std::future<PublishResult>& result, Time limit) {
  if (result.wait_for(limit - Clock::now()) != std::future_status::ready) {
    return TALLYCAST_UNKNOWN;
  }
  PublishResult settled = result.get();
  last().acks.push_back(std::move(settled.acks));
  return c::result_of(settled.outcome);
}

tallycast_result publish(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                         std::optional<Period> passed, uint32_t limit_ms) {
  return guarded(TALLYCAST_ERROR, [&] {
    expect_parts(0);
    auto result = begin_publish(variable, given(entries, count, "entries"), passed);
    last().in_rates = ReplicaDriver::last_in_rates();
    return await(result, Clock::now() + std::chrono::milliseconds(limit_ms));
  });
}

}  // namespace
}  // namespace tallycast

using tallycast::given;
using tallycast::guarded;
using tallycast::opened;
using tallycast::owner_of;

const char* tallycast_last_error() {
  const tallycast::Last& last = tallycast::last();
  return last.fixed_error != nullptr ? last.fixed_error : last.error.c_str();
}

tallycast_result tallycast_topic_of(const char* cluster_file, const char* variable, uint32_t key, uint32_t* topic) {
  return guarded(TALLYCAST_ERROR, [&] {
    const tallycast::Cluster cluster = tallycast::load_cluster(given(cluster_file, "cluster_file"));
    *given(topic, "topic") = raw(cluster.topic_of(given(variable, "variable"), tallycast::Key{key}));
    return TALLYCAST_OK;
  });
}

tallycast_result tallycast_found(const char* cluster_file) {
  return guarded(TALLYCAST_ERROR, [&] {
    tallycast::found(given(cluster_file, "cluster_file"));
    return TALLYCAST_OK;
  });
}

tallycast_result tallycast_adopt_folder(const char* cluster_file, uint16_t witness) {
  return guarded(TALLYCAST_ERROR, [&] {
    tallycast::adopt_folder(tallycast::load_cluster(given(cluster_file, "cluster_file")), witness);
    return TALLYCAST_OK;
  });
}

tallycast_result tallycast_set_threads(const unsigned* cores, size_t count, int priority) {
  return guarded(TALLYCAST_ERROR, [&] {
    const std::span chosen = given(cores, count, "cores");
    tallycast::set_threads({{chosen.begin(), chosen.end()}, priority});
    return TALLYCAST_OK;
  });
}

tallycast_replica* tallycast_open(const char* cluster_file, uint16_t id, const uint32_t* topics, size_t topic_count) {
  return guarded<tallycast_replica*>(nullptr, [&] {
    tallycast::ReplicaOptions options;
    if (topics != nullptr) {
      options.topics = tallycast::ids_of<tallycast::Topic>({topics, topic_count});
    }
    return std::make_unique<tallycast_replica>(given(cluster_file, "cluster_file"), id, options).release();
  });
}

tallycast_result tallycast_reload(tallycast_replica* replica) {
  return tallycast::guarded_change([&] {
    opened(replica).reload();
    return TALLYCAST_OK;
  });
}

bool tallycast_ready(const tallycast_replica* replica) {
  return guarded(false, [&] { return opened(replica).replica().status().ready; });
}

size_t tallycast_problems(const tallycast_replica* replica, char* text, size_t size) {
  return guarded<size_t>(0, [&] {
    const std::string lines = tallycast::problems_of(*given(replica, "replica"));
    if (const std::span out = given(text, size, "text"); !out.empty()) {
      out[lines.copy(out.data(), out.size() - 1)] = '\0';
    }
    return lines.size();
  });
}

tallycast_result tallycast_close(tallycast_replica* replica, uint32_t limit_ms) {
  const std::unique_ptr<tallycast_replica> owned(replica);
  return tallycast::guarded_change([&] {
    if (!owned) {
      return TALLYCAST_OK;
    }
    owned->open.abandon_if_inherited();
    return owned->open->replica().stop(std::chrono::milliseconds(limit_ms)) ? TALLYCAST_OK : TALLYCAST_UNKNOWN;
  });
}

tallycast_variable* tallycast_find_variable(tallycast_replica* replica, const char* name) {
  return guarded<tallycast_variable*>(nullptr, [&] { return &opened(replica).variable(given(name, "name")); });
}

tallycast_result tallycast_declare(tallycast_replica* replica, const char* name, uint32_t keys, const char* schema,
                                   uint32_t limit_ms) {
  return tallycast::guarded_change([&] {
    const tallycast::VariableSpec spec{given(name, "name"), keys, 1, schema != nullptr ? schema : ""};
    return opened(replica).follow_variables(
        opened(replica).replica().declare(spec, std::chrono::milliseconds(limit_ms)));
  });
}

tallycast_result tallycast_refresh_variables(tallycast_replica* replica, uint32_t limit_ms) {
  return tallycast::guarded_change([&] {
    return opened(replica).follow_variables(
        opened(replica).replica().refresh_variables(std::chrono::milliseconds(limit_ms)));
  });
}

uint32_t tallycast_keys(const tallycast_variable* variable) {
  return guarded(0U, [&] { return given(variable, "variable")->variable.keys(); });
}

tallycast_result tallycast_set_limit(tallycast_variable* variable, double bits_per_s, double packets_per_s) {
  return guarded(TALLYCAST_ERROR, [&] {
    owner_of(variable).set_limit(variable->variable, {bits_per_s, packets_per_s});
    return TALLYCAST_OK;
  });
}

tallycast_adder* tallycast_make_adder(tallycast_variable* variable) {
  return guarded<tallycast_adder*>(
      nullptr, [&] { return reinterpret_cast<tallycast_adder*>(&given(variable, "variable")->variable.make_adder()); });
}

tallycast_adder* tallycast_make_sized_adder(tallycast_variable* variable, size_t adds) {
  return guarded<tallycast_adder*>(nullptr, [&] {
    if (adds > tallycast::kMostAdds) {
      throw tallycast::Error(fmt::format("an adder can have room for at most {} adds", tallycast::kMostAdds));
    }
    return reinterpret_cast<tallycast_adder*>(&given(variable, "variable")->variable.make_adder(adds));
  });
}

tallycast_result tallycast_before_tick(tallycast_replica* replica,
                                       void (*hook)(void* context, int64_t due_ns, int64_t now_ns), void* context) {
  return guarded(TALLYCAST_ERROR, [&] {
    opened(replica).replica().before_tick([call = given(hook, "hook"), context](auto due, auto now) {
      call(context, due.time_since_epoch().count(), now.time_since_epoch().count());
    });
    return TALLYCAST_OK;
  });
}

tallycast_result tallycast_free_adder(tallycast_variable* variable, tallycast_adder* adder) {
  return guarded(TALLYCAST_ERROR, [&] {
    if (adder != nullptr) {
      given(variable, "variable")->variable.free_adder(*reinterpret_cast<tallycast::Adder*>(adder));
    }
    return TALLYCAST_OK;
  });
}

void tallycast_mark(tallycast_adder* adder, uint64_t nanoseconds_ago) {
  reinterpret_cast<tallycast::Adder*>(adder)->mark(tallycast::Clock::now() - tallycast::duration_of(nanoseconds_ago));
}

void tallycast_mark_between(tallycast_adder* adder, int64_t from_ns, int64_t to_ns) {
  reinterpret_cast<tallycast::Adder*>(adder)->mark(tallycast::time_at(from_ns), tallycast::time_at(to_ns));
}

int64_t tallycast_now(void) { return tallycast::Clock::now().time_since_epoch().count(); }

bool tallycast_add(tallycast_adder* adder, uint32_t key, uint64_t bytes, uint64_t packets) {
  return reinterpret_cast<tallycast::Adder*>(adder)->add(tallycast::Key{key}, {bytes, packets});
}

bool tallycast_admit(const tallycast_variable* variable, tallycast_adder* adder, uint32_t key, uint64_t bytes,
                     uint64_t packets) {
  tallycast_add(adder, key, bytes, packets);
  const tallycast::detector::KeyGate* const gate = variable != nullptr ? variable->gate.load() : nullptr;
  return gate == nullptr || gate->admits(tallycast::Key{key});
}

tallycast_result tallycast_publish(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                   uint32_t limit_ms) {
  return tallycast::publish(variable, entries, count, std::nullopt, limit_ms);
}

tallycast_result tallycast_publish_dated(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                         uint64_t age_ns, uint64_t span_ns, uint32_t limit_ms) {
  const tallycast::Time to = tallycast::Clock::now() - tallycast::duration_of(age_ns);
  return tallycast::publish(variable, entries, count, tallycast::Period{to - tallycast::duration_of(span_ns), to},
                            limit_ms);
}

tallycast_result tallycast_publish_between(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                           int64_t from_ns, int64_t to_ns, uint32_t limit_ms) {
  return tallycast::publish(variable, entries, count,
                            tallycast::Period{tallycast::time_at(from_ns), tallycast::time_at(to_ns)}, limit_ms);
}

tallycast_result tallycast_publish_in_parts(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                            const tallycast_period* passed, uint32_t limit_ms,
                                            tallycast_result* outcomes) {
  return guarded(TALLYCAST_ERROR, [&] {
    tallycast::expect_parts(count);
    const std::span by_entry = given(outcomes, count, "outcomes");
    const tallycast::Time limit = tallycast::Clock::now() + std::chrono::milliseconds(limit_ms);
    std::vector<tallycast::PublishPart> parts =
        given(variable, "variable")
            ->variable.publish_in_parts(tallycast::converted(given(entries, count, "entries")),
                                        tallycast::period_of(passed));
    tallycast::last().in_rates = tallycast::ReplicaDriver::last_in_rates();
    std::optional<tallycast_result> common;
    for (tallycast::PublishPart& part : parts) {
      const tallycast_result outcome = tallycast::await(part.result, limit);
      std::ranges::for_each(part.entries, [&](size_t nth) { by_entry[nth] = outcome; });
      common = common.value_or(outcome) == outcome ? outcome : TALLYCAST_UNKNOWN;
    }
    return common.value_or(TALLYCAST_OK);
  });
}

tallycast_result tallycast_submit(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                  const tallycast_period* passed, uint64_t tag) {
  return guarded(TALLYCAST_ERROR, [&] {
    const std::optional<tallycast::Period> times = tallycast::period_of(passed);
    const auto begin = [&] { return tallycast::begin_publish(variable, given(entries, count, "entries"), times); };
    if (owner_of(variable).submissions().submit(begin, {.kind = TALLYCAST_SETTLED, .variable = variable, .tag = tag})) {
      return TALLYCAST_OK;
    }
    variable->variable.note_omitted();
    return TALLYCAST_REFUSED;
  });
}

bool tallycast_last_in_rates(void) { return tallycast::last().in_rates; }

size_t tallycast_last_acks(tallycast_ack* acks, size_t size) {
  size_t count = 0;
  for (const tallycast::Ack& ack : std::views::join(tallycast::last().acks)) {
    if (acks != nullptr && count < size) {
      std::span(acks, size)[count] = {raw(ack.epoch), raw(ack.sequence), raw(ack.topic)};
    }
    ++count;
  }
  return count;
}

tallycast_result tallycast_read(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                tallycast_counts* totals, tallycast_freshness* freshness) {
  return tallycast::read_with(&tallycast::Variable::read, variable, keys, count, totals, freshness);
}

tallycast_result tallycast_read_local(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                      tallycast_counts* totals, tallycast_freshness* freshness) {
  return tallycast::read_with(&tallycast::Variable::read_local, variable, keys, count, totals, freshness);
}

tallycast_result tallycast_read_within(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                       uint32_t max_age_ms, tallycast_counts* totals, tallycast_freshness* freshness) {
  return tallycast::read_with(&tallycast::Variable::read, variable, keys, count, totals, freshness,
                              std::chrono::milliseconds(max_age_ms));
}

tallycast_result tallycast_read_local_within(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                             uint32_t max_age_ms, tallycast_counts* totals,
                                             tallycast_freshness* freshness) {
  return tallycast::read_with(&tallycast::Variable::read_local, variable, keys, count, totals, freshness,
                              std::chrono::milliseconds(max_age_ms));
}

size_t tallycast_last_silent(uint16_t* ids, size_t size) {
  return tallycast::hand_over(tallycast::last().freshness.silent_publishers, ids, size);
}

size_t tallycast_last_holding(uint16_t* ids, size_t size) {
  return tallycast::hand_over(tallycast::last().freshness.holding_publishers, ids, size);
}

bool tallycast_is_over(const tallycast_variable* variable, uint32_t key) {
  return variable != nullptr && variable->news.is_over(key);
}

tallycast_follower* tallycast_follow(tallycast_variable* variable, const uint32_t* keys, size_t count,
                                     uint32_t max_age_ms) {
  return guarded<tallycast_follower*>(nullptr, [&] {
    return &owner_of(variable).follow(*variable, tallycast::ids_of<tallycast::Key>(given(keys, count, "keys")),
                                      std::chrono::milliseconds(max_age_ms));
  });
}

tallycast_result tallycast_unfollow(tallycast_variable* variable, tallycast_follower* follower) {
  return guarded(TALLYCAST_ERROR, [&] {
    owner_of(variable).unfollow(*given(follower, "follower"));
    return TALLYCAST_OK;
  });
}

tallycast_result tallycast_peek(const tallycast_follower* follower, size_t nth, int64_t now_ns, tallycast_counts* total,
                                int64_t* age_ns) {
  return guarded(TALLYCAST_ERROR, [&] {
    tallycast_counts& out = *given(total, "total");
    if (nth >= given(follower, "follower")->follower.size()) {
      throw tallycast::Error("the follower does not have so many keys");
    }
    const auto kept = follower->follower.peek(nth);
    if (!kept) {
      return TALLYCAST_NOT_READY;
    }
    const tallycast::Duration age = std::max(tallycast::time_at(now_ns), kept->complete_to) - kept->complete_to;
    out = {kept->counts.bytes, kept->counts.packets};
    if (age_ns != nullptr) {
      *age_ns = kept->complete_to == tallycast::Time{} ? -1 : age.count();
    }
    return kept->was_fresh && age <= follower->max_age ? TALLYCAST_OK : TALLYCAST_STALE;
  });
}

int tallycast_event_fd(const tallycast_replica* replica) {
  return guarded(-1, [&] { return opened(replica).event_fd(); });
}

size_t tallycast_take_events(tallycast_replica* replica, tallycast_event* events, size_t size) {
  return guarded<size_t>(0, [&] { return opened(replica).take_events(given(events, size, "events")); });
}
