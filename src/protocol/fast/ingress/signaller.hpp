// The half of a replica that tells the meters of its heavy entries.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "protocol/fast/ingress/choice.hpp"
#include "protocol/fast/ingress/tick_dater.hpp"
#include "protocol/fast/lane/link.hpp"
#include "protocol/fast/signal/key_limits.hpp"

namespace tallycast {

struct TickTargets;

/// A signal leaves at every tick, whatever the state of saving. It is never acknowledged, resent or repaired, and never
/// enters a total: the same counts go to a Publisher too.
class Signaller {
 public:
  /// The context must be of the fast_view(), and must outlive it.
  Signaller(Context& context, Time now);
  /// For targets in place of the cluster's variables. Their lent keys are added as those of variable 0. `targets` must
  /// outlive it too.
  Signaller(Context& context, const TickTargets& targets, std::uint32_t run, Time now);
  [[nodiscard]] std::uint32_t run() const { return run_; }

  /// Call it before adding a key or a variable that the cluster was not founded with. A variable never shrinks.
  void grow(std::uint32_t variable, std::uint32_t keys);
  /// Page faults make a tick late, and a late tick is larger and has more. So call this before the first, with as many
  /// adds as a spray brings.
  void make_room(std::uint32_t variable, std::size_t adds) {
    variables_[variable].counts.make_room(adds);
    choice_.make_room(adds);
    selector_.make_room(adds);
    sieve_.make_room(adds);
  }
  /// Each thing that a tick touches is cold. Asked for together, they take little longer than one.
  void anticipate() const;
  /// Only for counts that the replica has accepted, and for each once. They passed at unknown moments of the period,
  /// which must end by the tick's end.
  void add(std::uint32_t variable, std::span<const Entry> entries, Period passed, Lanes lanes = Lanes::kBoth);
  void add_packed(std::uint32_t variable, PackedAdds adds, Period passed, Lanes lanes = Lanes::kBoth);
  [[nodiscard]] const TickCounts& counts(std::uint32_t variable) const { return variables_[variable].counts; }
  /// As in TickCounts. The signal's cut covers what is taken out.
  void thin(std::uint32_t variable, const TickCounts::Spill& spill);
  /// The same for adds that the caller has yet to make. `weigh` must put all of them into the buckets, and the caller
  /// then makes only those that are kept.
  Sieve::Buckets sift(std::uint32_t variable, std::size_t adds, const auto& weigh) {
    Sieve::Buckets buckets = sieve_.begin(adds);
    weigh(buckets);
    sieve_.set_level(buckets, sieve_terms());
    ready_to_add(variable).counts.note_thinned(buckets.level);
    return buckets;
  }
  /// They hold from the next tick on. The limits before them come back, to be freed on another thread.
  void swap_limits(std::uint32_t variable, KeyLimits& limits);
  void note_sampled(std::uint32_t variable, std::uint32_t packets, std::uint32_t largest_sample = 0);
  /// A publish has given no times, so its counts are in no rate.
  void note_untimed(std::uint32_t variable);
  /// Some traffic of this tick will be in no rate, so the meters must not call this ingress heard.
  void note_omitted(std::uint32_t variable);
  /// The meters must report this ingress as after note_omitted(), but not call it blind.
  void note_lapse(std::uint32_t variable) { variables_[variable].lapsed_until = ticks_ + 1 + kTicksRepeated; }
  void end_tick(const Ways& ways, Time now);
  /// What the tick that ended last has for the exact lane: one entry for each key, in key order.
  [[nodiscard]] std::span<const Entry> ended(std::uint32_t variable) const { return variables_[variable].ended; }

  void add_status(NodeStatus& status, Time now) const;

 private:
  struct Record {
    /// Of all that its key has in its slice.
    float weight = 0;
    /// Slice::interval_bins, and the slice's last bin.
    TickCounts::Bins slice;
    std::uint64_t word = 0;
  };
  struct Head {
    TickHead head;
    /// What its slices point into.
    Buffer records;
  };
  struct Variable {
    TickCounts counts;
    KeyLimits limits;
    /// Takes the place of `limits` between two ticks, if it is new.
    KeyLimits next_limits;
    bool has_next_limits = false;
    std::uint32_t sampling = 1;
    std::uint32_t largest_sample = 0;
    /// Signals say up to the ticks with these numbers that it has omitted counts, and has had some with no times.
    std::uint64_t omits_until = 0;
    std::uint64_t untimed_until = 0;
    std::uint64_t lapsed_until = 0;
    /// By the tick's number.
    std::array<Head, kTicksRepeated + 1> heads;
    std::span<const Entry> ended;
    /// For Choice::choose.
    float likely_cut = 0;
  };

  /// Gives it its new limits first, if its tick is still empty.
  Variable& ready_to_add(std::uint32_t variable);
  /// Whether a signal of the tick with this number must carry it.
  static bool is_repeated(const Head& head, std::uint64_t tick);
  static bool is_busy(const Variable& variable, std::uint64_t tick);
  /// Sets `share_` and the two after it, which follow the number of replicas.
  void set_budget();
  void set_afforded(Duration span);
  /// Appends the frames of one variable.
  [[nodiscard]] std::uint32_t marks_of(const Variable& variable) const;
  void encode(Variable& variable, std::span<const Entry> entries, std::size_t most_frames);
  [[nodiscard]] Choice::Terms terms(std::size_t most_frames) const;
  Sieve::Terms sieve_terms();
  /// Fills `records_` for the chosen entries, and returns the most slices that they can need.
  std::size_t make_records(Variable& variable, std::span<const Entry> entries, std::span<const Choice::Ranked> chosen);
  /// Adds a record, or several where one has no room. The last two are as for DatedCounts.
  void add_record(float weight, TickCounts::Bins slice, Key key, TickCounts::Amount amount, std::uint32_t first,
                  std::uint32_t first_two);
  void add_huge_records(float weight, TickCounts::Bins slice, Key key, TickCounts::Amount amount, std::uint32_t first,
                        std::uint32_t first_two);
  /// The same for what passed so many bins before the last of the slice.
  void add_in_one_bin(float weight, TickCounts::Bins slice, Key key, TickCounts::Amount amount, std::size_t back);
  /// Adds the record of one key in one slice. False if its bins need one each, and then only sets `weight`.
  bool add_if_even(Key key, const TickCounts::InSlice& in, const KeyLimits::Scale& scale, float& weight);
  /// Adds those of a key whose counts may lie anywhere, and returns how many bins back they reach.
  std::size_t add_split(Variable& variable, Key key, Choice::Ranked one);
  /// Adds the records of one key in one slice, whose bins are given newest first.
  void add_records(Key key, TickCounts::Bins slice, std::span<const TickCounts::Amount> bins, const KeyLimits& limits);
  /// Takes `count` off the front of `rest`, and lays them out as slices.
  void lay_out(std::span<Record>& rest, std::size_t count, const KeyNames& names, Buffer& records,
               std::vector<Slice>& slices) const;
  /// Moves the heads that this tick repeats into `signal_`, oldest first, or back. They keep their memory.
  void lend_heads(Variable& variable);
  void take_back_heads(Variable& variable);
  void append();

  Context* context_;
  std::uint32_t run_;
  std::uint32_t region_ = digest_of_region(context_->places.name_of(context_->places.region_of(context_->self)));
  std::vector<Variable> variables_;
  const TickTargets* targets_ = nullptr;
  /// The weight of this replica's even share of a limit in one tick.
  float share_ = 0;
  /// So many frames are in order of size. Any further ones are only for entries above this weight.
  std::size_t ordered_frames_ = 0;
  float heavy_ = 0;
  /// The part of their frames' room that a tick's entries may take. It is under 1 while ticks are late.
  double afforded_ = 1;
  /// By how much ticks have been late, less the timely ticks since.
  Duration overdue_{};
  TickDater dater_;
  std::uint64_t newest_bin_ = 0;
  std::uint64_t ticks_ = 0;
  Time span_begin_;
  Time sent_ = kLongAgo;
  /// When a variable was last left out for want of frames.
  Time crowded_at_ = kLongAgo;

  /// Scratch space, kept for the sake of its memory.
  Signal signal_;
  Topic mark_{};
  bool is_mixed_ = false;
  Choice choice_;
  Selector selector_;
  Sieve sieve_;
  std::vector<Record> records_;
  Buffer laid_out_;
  std::array<Buffer, kMostSignalFrames> frames_;
  std::size_t frame_count_ = 0;
};

}  // namespace tallycast
