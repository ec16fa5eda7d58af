// The library for C programs. Link with `-ltallycast`.
//
// Every function may be called from any thread, except that each adder belongs to one. A function that gives NULL or
// TALLYCAST_ERROR leaves the cause in tallycast_last_error().
//
// The library's threads take no signals. In the child of a fork(), every call on the parent's replicas, variables and
// adders fails, and tallycast_is_over() and tallycast_peek() learn nothing new.
#ifndef TALLYCAST_TALLYCAST_H
#define TALLYCAST_TALLYCAST_H

// NOLINTBEGIN(modernize-*,readability-identifier-naming,performance-enum-size,cppcoreguidelines-*): this is C.
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tallycast_replica tallycast_replica;
/// A named array of counters. Variables, and adders that are not freed, last until their replica is closed.
typedef struct tallycast_variable tallycast_variable;
typedef struct tallycast_adder tallycast_adder;
typedef struct tallycast_follower tallycast_follower;

typedef enum tallycast_result {
  TALLYCAST_OK = 0,
  /// A bad argument, or a lack of memory. Nothing has changed.
  TALLYCAST_ERROR,
  /// There are no totals to give: the replica has not caught up, or no witness answered.
  TALLYCAST_NOT_READY,
  /// The totals were given, but they are only a lower bound.
  TALLYCAST_STALE,
  /// The counts were never applied anywhere, so it is safe to try again.
  TALLYCAST_REFUSED,
  /// The counts were not saved in time. They may still be, so trying again could count them twice.
  TALLYCAST_UNKNOWN,
} tallycast_result;

typedef struct tallycast_counts {
  uint64_t bytes;
  uint64_t packets;
} tallycast_counts;

typedef struct tallycast_entry {
  uint32_t key;
  tallycast_counts counts;
} tallycast_entry;

/// Proof that an update is saved, with the stamp that a switch gave it. No two updates have the same stamp.
typedef struct tallycast_ack {
  uint64_t epoch;
  uint64_t sequence;
  uint32_t topic;
} tallycast_ack;

typedef struct tallycast_freshness {
  /// The totals hold every update that was saved longer ago than this. -1 when nothing can be proved.
  int64_t age_ns;
  /// How many replicas are silent, and how many hold counts back. That traffic is not in the totals.
  uint32_t silent_publishers;
  uint32_t holding_publishers;
} tallycast_freshness;

/// Two values of tallycast_now().
typedef struct tallycast_period {
  int64_t from_ns;
  int64_t to_ns;
} tallycast_period;

typedef enum tallycast_event_kind {
  /// The key's network-wide rate has passed its `[[limit]]` in the cluster file.
  TALLYCAST_OVER = 1,
  /// That rate is proved to have been under the limit for the hold time.
  TALLYCAST_UNDER,
  /// tallycast_peek() has a new total for a followed key.
  TALLYCAST_CHANGED,
  /// A tallycast_submit() has its outcome.
  TALLYCAST_SETTLED,
} tallycast_event_kind;

typedef struct tallycast_event {
  tallycast_event_kind kind;
  /// Not for TALLYCAST_SETTLED.
  uint32_t key;
  tallycast_variable* variable;
  /// Only for TALLYCAST_SETTLED: the caller's tag, and what tallycast_publish() and tallycast_last_in_rates() give.
  uint64_t tag;
  tallycast_result result;
  bool in_rates;
} tallycast_event;

/// The cause of this thread's last failure. It lasts until the next one.
const char* tallycast_last_error(void);

/// Sets `topic` to that of a variable's key, for tallycast_open(). It reads the cluster file at each call. A topic is a
/// contiguous range of keys, so the first and last key of a range give all its topics.
tallycast_result tallycast_topic_of(const char* cluster_file, const char* variable, uint32_t key, uint32_t* topic);

/// Begins a new cluster whose witnesses are all on this host, before they start: prepares their folders, and adds an
/// identity to the file. A cluster that has begun before keeps its history, and the result is TALLYCAST_OK too.
tallycast_result tallycast_found(const char* cluster_file);

/// Says that the folder of a stopped witness on this host was moved by copying, and that the witness has not run since
/// the copy was made. Otherwise a copy counts as lost. A folder that is no copy is left alone.
tallycast_result tallycast_adopt_folder(const char* cluster_file, uint16_t witness);

/// Chooses the cores and the SCHED_FIFO priority, up to 98, of the threads that the library starts from now on. With no
/// cores they get those of the thread that starts them. With priority 0 they keep its priority too. The default is 1.
tallycast_result tallycast_set_threads(const unsigned* cores, size_t count, int priority);

/// Joins the cluster as replica `id`, and starts the replica's threads. With NULL for `topics` it keeps the totals of
/// every topic, and otherwise of the `topic_count` listed.
tallycast_replica* tallycast_open(const char* cluster_file, uint16_t id, const uint32_t* topics, size_t topic_count);
/// Reads the cluster file again, and takes in its limits and the replicas that were added or retired. Call it after
/// each such change, since answers are fresh only while enough of the listed replicas publish. Others need a restart.
/// It gives TALLYCAST_UNKNOWN if memory ran out, and is safe to repeat.
tallycast_result tallycast_reload(tallycast_replica* replica);
/// Whether the replica has caught up and may publish.
bool tallycast_ready(const tallycast_replica* replica);
/// Writes what is wrong, a line for each problem, as snprintf would. Returns the whole length, which is 0 for none.
size_t tallycast_problems(const tallycast_replica* replica, char* text, size_t size);
/// Publishes what has been added, waits for it to be saved, and frees the replica. It gives up when a wait of
/// `limit_ms` has not made the backlog smaller. Gives TALLYCAST_OK or TALLYCAST_UNKNOWN. No other thread may be using
/// the replica.
tallycast_result tallycast_close(tallycast_replica* replica, uint32_t limit_ms);

tallycast_variable* tallycast_find_variable(tallycast_replica* replica, const char* name);
/// Makes sure that the running cluster has this variable, with at least so many keys. `schema` may be NULL. It gives
/// TALLYCAST_UNKNOWN if two witnesses did not answer in time or memory ran out, and is safe to repeat.
tallycast_result tallycast_declare(tallycast_replica* replica, const char* name, uint32_t keys, const char* schema,
                                   uint32_t limit_ms);
/// Learns of the variables and keys that others have declared, as that call also does. Adders take the new keys too.
tallycast_result tallycast_refresh_variables(tallycast_replica* replica, uint32_t limit_ms);
uint32_t tallycast_keys(const tallycast_variable* variable);
/// Says which network-wide rate of a key the program watches for, so that this replica's signals leave out only the
/// entries that are too light to hide it. Zero means no limit. It raises no flags, and fails for a variable that has a
/// `[[limit]]` in the cluster file, which does both.
tallycast_result tallycast_set_limit(tallycast_variable* variable, double bits_per_s, double packets_per_s);

/// A new adder for one packet thread. It takes 6 MiB.
tallycast_adder* tallycast_make_adder(tallycast_variable* variable);
/// The same with room for `adds` between two ticks, at 24 bytes each, rounded up to a power of two. Further adds are
/// slower and share one interval, but none is dropped.
tallycast_adder* tallycast_make_sized_adder(tallycast_variable* variable, size_t adds);
/// Has `hook` called just before each tick ends, on the real-time thread, for counts that must be fetched. It may use
/// only its own adders, and must never wait. While some adder has never been marked, it is called every 5 ms too.
tallycast_result tallycast_before_tick(tallycast_replica* replica,
                                       void (*hook)(void* context, int64_t due_ns, int64_t now_ns), void* context);
/// For a packet thread that ends. What it has added is still published. A NULL adder is ignored.
tallycast_result tallycast_free_adder(tallycast_variable* variable, tallycast_adder* adder);
/// Takes no lock, allocates nothing and makes no system call. False, and nothing is added, if the key is out of range,
/// if a count is 2^63 or more, as a negative number would be, or in the child of a fork().
bool tallycast_add(tallycast_adder* adder, uint32_t key, uint64_t bytes, uint64_t packets);
/// Adds like tallycast_add(), whatever the answer, and says whether to let the packet through. While the key is over a
/// `[[limit]]` with `response = "police"`, all replicas refuse the same share, so that together they admit the limit.
/// It takes no lock and allocates nothing. While no rates arrive, all is admitted.
bool tallycast_admit(const tallycast_variable* variable, tallycast_adder* adder, uint32_t key, uint64_t bytes,
                     uint64_t packets);
/// Says that the counts that are added from now on passed this long before the call. Call it for each batch of packets,
/// or the replica must wake twice more in each tick to date them, and takes a backlog for a flood.
void tallycast_mark(tallycast_adder* adder, uint64_t nanoseconds_ago);
/// The same for counts that passed at unknown moments between two values of tallycast_now().
void tallycast_mark_between(tallycast_adder* adder, int64_t from_ns, int64_t to_ns);
/// The library's clock, in nanoseconds. It never steps.
int64_t tallycast_now(void);

/// Adds counts, all together or not at all, and waits up to `limit_ms` for them to be saved. Gives TALLYCAST_OK,
/// TALLYCAST_REFUSED or TALLYCAST_UNKNOWN. It is an error to give over 16,384 entries, keys of several shards, or a
/// count of 2^63 or more, as a negative number would be.
tallycast_result tallycast_publish(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                   uint32_t limit_ms);
/// The same for counts that passed at unknown moments between two values of tallycast_now(). Only counts with times
/// enter rates, and they prove one only in spans that hold both.
tallycast_result tallycast_publish_between(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                           int64_t from_ns, int64_t to_ns, uint32_t limit_ms);
/// The same for an interval of `span_ns`, which ended `age_ns` before the call.
tallycast_result tallycast_publish_dated(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                         uint64_t age_ns, uint64_t span_ns, uint32_t limit_ms);
/// Takes any number of entries in any shards, and splits them into publishes that are saved or not each by itself.
/// `passed` may be NULL for counts with no times. Unless it gives TALLYCAST_ERROR, `outcomes` gets that of each entry's
/// publish. It gives TALLYCAST_OK or TALLYCAST_REFUSED if all have that outcome, and otherwise TALLYCAST_UNKNOWN.
tallycast_result tallycast_publish_in_parts(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                            const tallycast_period* passed, uint32_t limit_ms,
                                            tallycast_result* outcomes);
/// As tallycast_publish(), but it waits only for the replica's lock. `passed` may be NULL for counts with no times.
/// After TALLYCAST_OK, one TALLYCAST_SETTLED event brings the outcome and the tag, unless the replica is closed first.
/// It gives TALLYCAST_REFUSED as tallycast_publish() would, and while 65,536 outcomes have yet to be taken.
tallycast_result tallycast_submit(tallycast_variable* variable, const tallycast_entry* entries, size_t count,
                                  const tallycast_period* passed, uint64_t tag);
/// Whether all counts of this thread's last publish entered rates as well as the totals.
bool tallycast_last_in_rates(void);
/// The acknowledgments of this thread's last publish that waited, one for each saved update that carried some of its
/// counts. Writes up to `size` of them, and returns how many there are.
size_t tallycast_last_acks(tallycast_ack* acks, size_t size);

/// Reads `count` keys into `totals`, those of each shard at one instant. Gives TALLYCAST_OK only if they are fresh.
/// `freshness` may be NULL. It takes the replica's lock, and with sums it waits for a witness, so keep it off the
/// packet threads.
tallycast_result tallycast_read(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                tallycast_counts* totals, tallycast_freshness* freshness);
/// The same from the replica's own memory, so it never waits for another node. With sums it gives
/// TALLYCAST_NOT_READY while that lacks something that tallycast_read has shown of the variable.
tallycast_result tallycast_read_local(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                      tallycast_counts* totals, tallycast_freshness* freshness);
/// As those two, with `max_age_ms` in place of the cluster's freshness bound. It must be above zero.
tallycast_result tallycast_read_within(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                       uint32_t max_age_ms, tallycast_counts* totals, tallycast_freshness* freshness);
tallycast_result tallycast_read_local_within(const tallycast_variable* variable, const uint32_t* keys, size_t count,
                                             uint32_t max_age_ms, tallycast_counts* totals,
                                             tallycast_freshness* freshness);
/// The ids of the replicas that this thread's last read found silent, and of those that held counts back. Each writes
/// up to `size` of them, and returns how many there are.
size_t tallycast_last_silent(uint16_t* ids, size_t size);
size_t tallycast_last_holding(uint16_t* ids, size_t size);

/// Whether the key is flagged: true from its TALLYCAST_OVER to its TALLYCAST_UNDER, whether or not those are taken. It
/// takes no lock and makes no system call. While no rates arrive no flag changes, and tallycast_problems() says so.
bool tallycast_is_over(const tallycast_variable* variable, uint32_t key);

/// Starts a thread that reads up to 16,384 keys often enough to keep their totals younger than `max_age_ms`, which is
/// at least the freshness bound and a tick. It lasts until tallycast_unfollow(), or until the replica is closed.
tallycast_follower* tallycast_follow(tallycast_variable* variable, const uint32_t* keys, size_t count,
                                     uint32_t max_age_ms);
/// No other thread may be using the follower.
tallycast_result tallycast_unfollow(tallycast_variable* variable, tallycast_follower* follower);
/// Gives the total of the follower's `nth` key, with no lock or system call. `age_ns` may be NULL. It is as in
/// tallycast_freshness, at the moment `now_ns`: call tallycast_now() once for each batch. Gives TALLYCAST_OK only if
/// its age is within `max_age_ms`, and enough publishers were heard when it was read.
tallycast_result tallycast_peek(const tallycast_follower* follower, size_t nth, int64_t now_ns, tallycast_counts* total,
                                int64_t* age_ns);

/// A descriptor for poll() or epoll, which is readable while events may be waiting, or -1. Do not read or close it.
int tallycast_event_fd(const tallycast_replica* replica);
/// Takes up to `size` events, and returns how many. With none waiting, it takes no lock and makes no system call.
/// However late they are taken, each key that has risen or changed is told, and its last flag event gives its state.
/// Events of one kind for one key may merge into one.
size_t tallycast_take_events(tallycast_replica* replica, tallycast_event* events, size_t size);

#ifdef __cplusplus
}
#endif

// NOLINTEND(modernize-*,readability-identifier-naming,performance-enum-size,cppcoreguidelines-*)
#endif
