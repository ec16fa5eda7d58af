// A running replica's way to put counts into the rates, and into no total.
#pragma once

#include "tallycast/replica.hpp"

namespace tallycast {

/// As Variable::make_adder.
Adder& make_signal_adder(const Replica& replica, const Variable& variable);
/// As Variable::make_adder, for counts that Variable::note_sampled does not speak of.
Adder& make_unsampled_adder(const Replica& replica, const Variable& variable);
/// As Replica::note_added_until, for the rates alone. Meters then still call the replica heard.
void note_signalled_until(const Replica& replica, Time time);
/// As Variable::note_omitted, for a loss that is past or small. Meters then report the replica, but not as blind.
void note_lapse(const Replica& replica, const Variable& variable);

}  // namespace tallycast
