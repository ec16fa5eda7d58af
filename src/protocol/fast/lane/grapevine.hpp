// The rumour as one node has it, and whose traffic a meter may therefore add up.
#pragma once

#include <optional>
#include <vector>

#include "protocol/fast/signal/rumour.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// Two replicas may both signal one router until the rumour has told the one of the other. When they have been apart,
/// their signals could meet sooner than that. So signals and sums bear a *mark* of their sender's rumour, and a meter
/// takes those of a sender that has been away only once both have had the same rumour for long enough to act on it.
/// That costs nothing unless there was news meanwhile, and a sender that waits is reported as silent. A replica with no
/// routers never waits, and a meter that holds no traffic from before the news has nothing to act on.
class Grapevine {
 public:
  /// The context must outlive it.
  explicit Grapevine(const Context& context) : context_(&context) {}

  /// For a Welcome.
  void hear(const Rumour& heard, Time now);
  /// Adds to the rumour, and gives the whole if a switch has lately told it.
  std::optional<Rumour> exchange(const Rumour& own, Time now);
  [[nodiscard]] const Rumour& rumour() const { return rumour_; }

  /// In place of a frame's topic. It is zero until a switch has told a rumour, and at a replica that does not follow
  /// it.
  [[nodiscard]] Topic mark(Time now) const;
  /// At a meter, for each signal and each frame of sums.
  bool admits(const Frame& frame, Time now);

 private:
  /// When a number that keeps rising for a while began to, and when it last did.
  struct Spell {
    Time began = kLongAgo;
    Time last = kLongAgo;

    void note(bool is_news, Time now);
    [[nodiscard]] bool goes_on(Time now) const;
  };
  struct Sender {
    /// Its frames have come without a long gap from the one to the other.
    Time came = kLongAgo;
    Time heard = kLongAgo;
    Time admitted_until = kLongAgo;
  };

  void merge(const Rumour& other, Time now);
  [[nodiscard]] std::uint32_t own_mark(bool is_of_meter, Time now) const;

  const Context* context_;
  Rumour rumour_;
  /// When a switch first told one that was not empty, and when one last answered.
  std::optional<Time> first_told_;
  Time told_ = kLongAgo;
  Time revised_ = kLongAgo;
  Spell stand_ins_;
  Spell forcings_;
  /// It has taken a frame for its mark, so any change of its own is news.
  bool has_agreed_ = false;
  /// Its owner has routers.
  bool is_followed_ = false;
  /// When it last took a frame that may have had a router's traffic, and whether that was long before the last news.
  Time took_routers_ = kLongAgo;
  bool was_idle_ = false;
  /// At a meter, by node id.
  std::vector<Sender> senders_;
  /// By region: until when one of its meters is admitted. That holds for its replicas too, if they turn to this one.
  std::vector<Time> regions_ = std::vector<Time>(context_->places.regions(), kLongAgo);
};

}  // namespace tallycast
