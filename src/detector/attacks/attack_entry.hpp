// An actor's entry for an attack: the record that callers get, and some fields that only nodes see.
#pragma once

#include <array>
#include <chrono>
#include <cmath>
#include <string>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/proof/rate_curve.hpp"

namespace tallycast::detector {

/// Until when more traffic would have been a part of the same attack. Before version 5, that was its end.
/// In an active entry it is null, or what holds if its actor dies before the next version.
inline constexpr const char* kClosed = "closed";
/// Its actor stopped watching before it was closed.
inline constexpr const char* kInterrupted = "interrupted";
/// Of an alert that has victims, or of its rest. If it is true, other entries say all, and this one is not shown.
inline constexpr const char* kExplained = "explained";
/// It describes the traffic beside its alert's victims.
inline constexpr const char* kOfRest = "rest";
/// Some ingress did not give its samples to this actor.
inline constexpr const char* kPartial = "partial";
/// The victim of an alert on one address, where the proof needed no packets.
inline constexpr const char* kProvedVictim = "proved";
/// The first prefixes that the group of a sum had.
inline constexpr const char* kMembers = "members";
inline constexpr std::array kFieldsOfNodes{kClosed,  kInterrupted,  kExplained, kOfRest,
                                           kPartial, kProvedVictim, kMembers};

/// Callers get this one. It lists the ingresses whose samples a record lacks, if there are any.
inline constexpr const char* kMissing = "missing_ingresses";

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

/// Of a field with a time in UTC. It is zero if that cannot be read.
WallTime wall_time_in(const Json& field);
std::string to_utc(WallTime time);

/// Entries can tell of the same attack only if this is equal.
std::string subject_of_entry(const Json& entry);
/// Ends an active entry at the last moment that it knows to have been over the limit.
void interrupt(Json& entry, WallTime closed);
/// Adds to its field "actions" those that it lacks.
void add_new_actions(Json& entry, const Json& actions);
/// Release 0.9.2 stored null shares once an attack's limit was gone. They are left out, but for a victim's own.
void mend_shares(Json& entry);
/// Throws a Json::exception if it lacks something that readers rely on.
void check_entry(const Json& entry);

/// The field "rates", for a curve whose times become those of the wall clock when `to_wall` is added. Null if empty.
/// No step is shown above the `peak`, since only the chance of sampling can have put it there.
Json rates_json(const RateCurve& rates, Duration to_wall, const Rate& peak = {HUGE_VAL, HUGE_VAL});
/// The steps of such a field, with the times of the wall clock.
std::vector<Span> steps_in(const Json& rates);

}  // namespace tallycast::detector
