// Checks of what the protocol's own logic guarantees. Never use one on input from the network or a disk.
#pragma once

#include <stdexcept>

/// Stays on in every build. A simulated run fails with its seed, and a real node stops before it can answer wrongly.
#define TALLYCAST_ASSERT(condition) \
  ((condition) ? void() : ::tallycast::break_invariant("invariant: " #condition ", in " __FILE__))

namespace tallycast {

[[noreturn, gnu::cold]] inline void break_invariant(const char* what) { throw std::logic_error(what); }

}  // namespace tallycast
