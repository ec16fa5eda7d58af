// The kernel's helpers, and a frame at each hook. libbpf's own header for them is not C++.
#pragma once

#include <linux/bpf.h>

namespace tallycast::detector::kernel {

/// A helper's address is its number.
template <bpf_func_id kHelper, typename Result, typename... Arguments>
[[gnu::always_inline]] inline Result call(Arguments... arguments) {
  return __builtin_bit_cast(Result(*)(Arguments...), static_cast<__u64>(kHelper))(arguments...);
}

template <typename Value>
[[gnu::always_inline]] inline Value* element(void* map, __u32 index) {
  return call<BPF_FUNC_map_lookup_elem, Value*>(map, &index);
}

[[gnu::always_inline]] inline __u64 monotonic_now() { return call<BPF_FUNC_ktime_get_ns, __u64>(); }
[[gnu::always_inline]] inline __u32 random_word() { return call<BPF_FUNC_get_prandom_u32, __u32>(); }

/// Hides from the compiler what it knows of a value, so that it keeps the check that the verifier needs.
[[gnu::always_inline]] inline __u64 opaque(__u64 value) {
  asm volatile("" : "+r"(value));
  return value;
}

template <typename Word>
[[gnu::always_inline]] inline Word read_once(const Word& word) {
  return *static_cast<const volatile Word*>(&word);
}

/// The replica sees all earlier writes before this one.
[[gnu::always_inline]] inline void publish(__u32& word, __u32 value) {
#ifdef TALLYCAST_STORES_KEEP_ORDER
  asm volatile("" ::: "memory");
  *static_cast<volatile __u32*>(&word) = value;
#else
  __atomic_exchange_n(&word, value, __ATOMIC_SEQ_CST);
#endif
}

struct XdpFrame {
  xdp_md* context;

  [[gnu::always_inline]] bool load(__u32 offset, void* to, __u64 size) const {
    return call<BPF_FUNC_xdp_load_bytes, long>(context, offset, to, size) == 0;
  }
  [[gnu::always_inline]] __u32 size() const { return call<BPF_FUNC_xdp_get_buff_len, __u32>(context); }
  static __u64 stamp() { return 0; }
  static __u16 segment_bytes() { return 0; }
  static __u16 segments() { return 0; }
};

struct TcFrame {
  __sk_buff* context;

  [[gnu::always_inline]] bool load(__u32 offset, void* to, __u64 size) const {
    return call<BPF_FUNC_skb_load_bytes, long>(context, offset, to, size) == 0;
  }
  [[gnu::always_inline]] __u32 size() const { return read_once(context->len); }
  [[gnu::always_inline]] __u64 stamp() const { return read_once(context->tstamp); }
  [[gnu::always_inline]] __u16 segment_bytes() const { return read_once(context->gso_size); }
  [[gnu::always_inline]] __u16 segments() const { return read_once(context->gso_segs); }
};

}  // namespace tallycast::detector::kernel
