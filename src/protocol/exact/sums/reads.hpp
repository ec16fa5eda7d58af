// Reading totals from the witnesses.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/exact/sums/fragments.hpp"
#include "protocol/exact/sums/standing.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// Which totals an answer had, as Answer has them.
struct Origin {
  std::uint64_t source = 0;
  std::uint64_t version = 0;
  Time obtained = kLongAgo;
};

/// Totals of one vector, and the proof of how current they are.
struct Answer {
  std::vector<Counts> totals;
  Standing standing;
  /// On this node's clock: they hold everything that was on two disks before the first, and their age counts from the
  /// second. Both are kLongAgo if nothing is proved.
  Time proven = kLongAgo;
  Time current = kLongAgo;
  /// The witness's run, or zero for the replica's own totals, and the height of the vector.
  std::uint64_t source = 0;
  std::uint64_t version = 0;
  /// When the totals came here. Every update in them was on two disks before that.
  Time obtained;
  /// Their vector, and the digest of an earlier answer's that they are known to hold, or zero.
  VectorName vector;
  std::uint64_t holds = 0;
  /// When a witness last said which publishers are missing.
  Time listed = kLongAgo;

  [[nodiscard]] bool covers(const Origin& earlier) const {
    return version >= earlier.version && (source == earlier.source || proven >= earlier.obtained);
  }
};

/// Keeps a replica's answers from ever going down. One source's totals only grow. Another's hold at least as much if
/// they are proved to have everything that was on two disks when the last answer was obtained. That proof
/// is void once the witnesses have been given old disks, so their vector must also be as high. While nothing is
/// saved there are no new proofs, and another source must show that it holds the vector which the last answer named.
class AnswerOrder {
 public:
  /// The first answer must have everything that was on two disks when the replica started.
  explicit AnswerOrder(Time started = kLongAgo) : started_(started) {}

  [[nodiscard]] bool follows(std::uint64_t source) const { return !last_ || last_->source == source; }
  /// Whether only an answer with a new proof is likely to be admitted from this witness's run.
  [[nodiscard]] bool needs_proof(std::uint64_t source) const { return !follows(source) || uncovered_; }

  /// The replica's own totals were shown outside this order. The next answer must hold them too.
  void shown(const Answer& own);

  /// The vector of the last answer. It names nothing before the first.
  [[nodiscard]] const VectorName& last_vector() const { return last_vector_; }
  /// Whether totals that hold that vector need no proof.
  [[nodiscard]] bool is_covered() const { return !uncovered_; }
  /// Whether the answer holds all that any earlier one did.
  [[nodiscard]] bool is_after_last(const Answer& answer) const;
  [[nodiscard]] bool allows(const Answer& answer) const;
  /// If the answer may be given, it becomes the last.
  bool admit(const Answer& answer);

 private:
  Time started_;
  std::optional<Origin> last_;
  VectorName last_vector_;
  /// When the own totals that were last shown were obtained, and whether no answer has been given since.
  Time shown_ = kLongAgo;
  bool uncovered_ = false;
  /// Of the witnesses' answers, none may be lower than this.
  std::uint64_t shown_version_ = 0;
};

/// Asks the nearest witness, and the next whenever an answer is overdue or stale.
class Reads {
 public:
  /// Gets nothing if the read is refused.
  using Done = std::function<void(std::optional<Answer>)>;
  /// The replica's own totals of these keys.
  using Own = std::function<Answer(std::uint32_t variable, std::span<const Key> keys)>;

  /// To one witness: how long its answer may take, and the quickest round trip lately.
  struct Path {
    Duration timeout{};
    Duration least{};
  };
  using Paths = std::array<Path, kWitnesses>;

  /// `run` goes into each ticket.
  Reads(Context& context, Conversation<Query, Reply>& talk, std::uint64_t run, Own own);

  /// Call before the first read. No answer will lack what was saved before `now`.
  void begin(Time now) { order_ = AnswerOrder(now); }
  /// Returns when it is overdue, or kNever if it has called `done`.
  Time start(std::uint32_t variable, std::span<const Key> keys, Done done, const Paths& paths, Time now);
  /// Gives the replica's own totals, unless they might lack what an earlier answer had.
  std::optional<Answer> without_waiting(std::uint32_t variable, std::span<const Key> keys);
  void shown(const Answer& own) { order_.shown(own); }
  [[nodiscard]] const AnswerOrder& order() const { return order_; }
  /// For every reply of this run, also one that belongs to no read.
  void on_reply(std::size_t witness, const Reply& reply, Time now);
  Time poll(Time now);
  void refuse_all();

 private:
  struct Read {
    std::uint32_t variable = 0;
    std::vector<Key> keys;
    Done done;
    Time began;
    /// How often it has been overdue.
    int misses = 0;
    std::size_t asked = 0;
    Time overdue;
    Time deadline;
    /// From a witness that lags, in case no other does better.
    std::optional<Answer> stale;
  };

  struct Witness {
    std::uint64_t run = 0;
    /// When it last replied with totals that were current there.
    Time sound_at = kLongAgo;
    /// These four are of its last reply.
    Time replied_at = kLongAgo;
    Time proven = kLongAgo;
    std::uint64_t version = 0;
    Duration slack{};
  };

  [[nodiscard]] bool is_sound(std::size_t witness, Time now) const;
  /// Of `count` witnesses from `first` on, the first sound one whose answers are about the youngest, or else `first`.
  [[nodiscard]] std::size_t nearest(std::size_t first, std::size_t count, Time now) const;
  [[nodiscard]] std::size_t after(std::size_t witness, Time now) const {
    return nearest(witness + 1, kWitnesses - 1, now);
  }
  /// For when none is sound, and so no read is repeated. Turns to a witness that replies, and if it can, to one
  /// whose last reply could have been given. Returns whether it has one of those.
  bool prefer_one_in_order(Time now);
  void ask(std::uint64_t id, Read& read, std::size_t witness, Time now);
  /// The same, unless too many reads have been repeated lately. The read then waits for the answers that it has asked
  /// for.
  bool ask_again(std::uint64_t id, Read& read, std::size_t witness, Time now);
  /// For one that is overdue.
  void repeat(std::uint64_t id, Read& read, Time now);

  Context* context_;
  Conversation<Query, Reply>* talk_;
  std::uint64_t run_;
  Own own_;
  std::vector<Witness> witnesses_;
  Paths paths_;
  /// Replicas are dealt over the nearest witnesses, and return to their own when it is sound again.
  std::size_t dealt_;
  std::size_t preferred_;
  Time left_home_ = kLongAgo;
  Time probed_at_ = kLongAgo;
  AnswerOrder order_;
  /// How many more queries may be repeated, so that no trouble multiplies them.
  double repeats_;  // NOLINT(modernize-use-default-member-init): the source file has the value.
  std::map<std::uint64_t, Read> reads_;
  std::uint64_t started_ = 0;
};

}  // namespace tallycast
