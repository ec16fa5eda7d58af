// Code for vector instructions, chosen at run time. Each use has a plain twin that gives the same result.
#pragma once

#include <cstdint>

#ifdef __x86_64__
// GCC 12 warns of the vectors that its own header leaves undefined on purpose.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wuninitialized"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop
#define TALLYCAST_AVX2 __attribute__((target("avx2,bmi,bmi2,popcnt")))
#define TALLYCAST_AVX512 \
  __attribute__((target("avx512f,avx512cd,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,bmi,bmi2,popcnt")))
#endif

/// Compiles a plain function again for processors with wider vectors, and picks one copy at start.
#if defined(__x86_64__) && !defined(__clang__)
#define TALLYCAST_CLONES __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define TALLYCAST_CLONES
#endif

namespace tallycast {

/// Words on which the usual operators work.
using Eight = std::uint32_t __attribute__((vector_size(32)));
using Sixteen = std::uint32_t __attribute__((vector_size(64)));

/// A processor that has one of these has those before it.
enum class Instructions : std::uint8_t { kPlain, kAvx2, kAvx512 };

inline Instructions best_instructions() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vbmi")) {
    return Instructions::kAvx512;
  }
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    return Instructions::kAvx2;
  }
#endif
  return Instructions::kPlain;
}

}  // namespace tallycast
