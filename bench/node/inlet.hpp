// The one place where the benchmark's traffic enters a replica.
#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "tallycast/replica.hpp"

namespace tallycast::bench {

class Inlet {
 public:
  /// `feed` is called just before each tick ends, and only it may call mark() and add().
  Inlet(Replica& replica, const Variable& variable, std::size_t queue, std::function<void(Time due, Time now)> feed)
      : adder_(&variable.make_adder(queue)) {
    // An adder with no mark would have `feed` called within ticks too.
    adder_->mark(Time{});
    replica.before_tick(std::move(feed));
  }

  /// The counts that are added from now on passed at this moment.
  void mark(Time at) { adder_->mark(at, at); }
  void add(Key key, Counts counts) { adder_->add(key, counts); }

 private:
  Adder* adder_;
};

}  // namespace tallycast::bench
