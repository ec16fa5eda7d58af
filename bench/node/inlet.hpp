// The one place where the benchmark's traffic enters a replica.
#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "protocol/fast/ingress/target_signaller.hpp"
#include "runtime/api/targets.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::bench {

/// With Detection::hosts: the ids of the limit for hosts, and of its proof. A host's address is its prefix's key.
inline constexpr std::uint32_t kHostLimit = 1;
inline constexpr std::uint32_t kHostProof = 2;
inline constexpr unsigned kHostBits = 32;

class Inlet {
 public:
  /// `feed` is called just before each tick ends, and only it may call mark() and add().
  Inlet(Replica& replica, const Variable& variable, std::size_t queue, bool has_hosts,
        std::function<void(Time due, Time now)> feed)
      : adder_(&variable.make_adder(queue)), hosts_(has_hosts ? &targets_of(replica).adder() : nullptr) {
    // An adder with no mark would have `feed` called within ticks too.
    adder_->mark(Time{});
    replica.before_tick(std::move(feed));
  }

  /// The counts that are added from now on passed at this moment.
  void mark(Time at) {
    adder_->mark(at, at);
    if (hosts_ != nullptr) [[unlikely]] {
      hosts_->mark({{at, at}});
    }
  }
  void add(Key key, Counts counts) {
    std::ignore = adder_->add(key, counts);
    if (hosts_ != nullptr) [[unlikely]] {
      add_to_host(key, counts.bytes, counts.packets);
    }
  }
  void end_feed() {
    if (hosts_ != nullptr) [[unlikely]] {
      hosts_->flush();
    }
  }

 private:
  /// Given as Counts, the two would pass through the stack, which stalls for longer than the add takes.
  [[gnu::noinline]] void add_to_host(Key key, std::uint64_t bytes, std::uint64_t packets) {
    hosts_->add({std::uint64_t{raw(key)} << kHostBits, 0, kHostProof, kHostBits}, {bytes, packets});
  }

  Adder* adder_;
  TargetAdder* hosts_;
};

}  // namespace tallycast::bench
