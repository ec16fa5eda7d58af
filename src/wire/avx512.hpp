// Code for processors with AVX-512, chosen at run time. Each use has a plain twin that gives the same result.
#pragma once

#include <cstdint>

#ifdef __x86_64__
#include <immintrin.h>
#define TALLYCAST_AVX512 __attribute__((target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,bmi2,popcnt")))
#endif

namespace tallycast {

enum class Instructions : std::uint8_t { kPlain, kAvx512 };

inline Instructions best_instructions() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vbmi")) {
    return Instructions::kAvx512;
  }
#endif
  return Instructions::kPlain;
}

}  // namespace tallycast
