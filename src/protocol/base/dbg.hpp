#pragma once
#include <cstdio>
#include <unistd.h>
#include <string>
#include <cstdlib>
#include "tallycast/types.hpp"
namespace tallycast {
inline void dbg(Time at, const char* what, Duration d, double least = 4) {
  if (d.count() / 1e6 < least) return;
  thread_local FILE* f = getenv("DBG") ? fopen((getenv("DBG") + std::to_string(gettid())).c_str(), "a") : nullptr;
  if (f && d.count() / 1e6 >= least) { fprintf(f, "%.4f %s %.1f\n", at.time_since_epoch().count() / 1e9, what, d.count() / 1e6); fflush(f); }
}
#define KNOB(n) ([] { static const int v = getenv(n) ? atoi(getenv(n)) : 0; return v; }())
}
