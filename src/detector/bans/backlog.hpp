// The JSON lines that a leader owes for bans and routes which have changed again since. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "detector/bans/board.hpp"
#include "detector/bans/notification.hpp"

namespace tallycast::detector {

/// A script needs only the present state, which the board gives. A log must also have what came and went meanwhile.
class Backlog {
 public:
  static constexpr std::size_t kMostLines = 65'536;

  /// The subject's last line, whether it is written or owed. Null if it has had none.
  [[nodiscard]] const OutputRecord* last(const BanSubject& subject, const BanBoard& board) const;
  /// The last of each subject that is owed any.
  [[nodiscard]] std::vector<OutputRecord> lasts() const;
  /// The line has the id that any actor would give it.
  void add(Notification line);
  /// For a line that is about to be written, whose id may have changed since.
  void note_id(const OutputRecord& line);
  /// Drops the lines that the board has, whoever wrote them. `leads` is false while another actor does. Only this one
  /// knows of what came and went under its lead, so it still owes that.
  void settle(const BanBoard& board, bool leads);
  /// Up to `most` lines that are next for their subjects, and no longer tell of the present.
  [[nodiscard]] std::vector<Notification> overtaken(const BanBoard& board, std::size_t most) const;
  [[nodiscard]] bool is_overtaken(const BanSubject& subject) const;
  /// How many lines it has given up since the last call.
  std::size_t take_lost() { return std::exchange(lost_, 0); }

 private:
  /// Each list has bans and unbans in turn, and none is empty.
  std::map<BanSubject, std::list<Notification>> owed_;
  std::size_t size_ = 0;
  std::size_t lost_ = 0;
};

}  // namespace tallycast::detector
