// Asks a subscriber for its totals, as an application's own thread would.
#pragma once

#include <optional>
#include <vector>

#include "bench/node/record.hpp"
#include "bench/workload/random.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::bench {

class Reader {
 public:
  Reader(const Scenario& scenario, const Variable& variable, Record& record);

  /// Makes the read that is scheduled for `due`, or records that it is too late for that. Once a second it
  /// reads the subscriber's own memory too.
  void read(Duration due);
  /// Holds every total in the subscriber's own memory against the truth.
  void compare_totals();

 private:
  /// In turn a busy key, and one drawn anew from all that the subscriber takes. Empty if it takes none.
  std::optional<Key> choose_key(std::size_t turn);
  Read prepare(Duration due, std::size_t turn);
  void note_answer(const std::optional<Reading>& reading, Read& read);
  [[nodiscard]] bool takes(Key key) const;

  const Scenario& scenario_;
  Variable variable_;
  Record& record_;
  Subscription subscription_;
  Random random_;
  std::vector<Key> probes_;
  Duration next_local_{};
};

}  // namespace tallycast::bench
