// A replica of a broker: it publishes its ticks and takes flags, and keeps no totals.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "bench/node/tape.hpp"
#include "link.hpp"
#include "nodes.hpp"
#include "runtime/os/scheduling.hpp"
#include "ticks.hpp"

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGreetingInterval = 100ms;

/// Takes flags on a thread of its own, as the brokers' client libraries do, so that none waits for a tick's coding.
class Listener {
 public:
  Listener(const bench::Scenario& scenario, RunBoard& board) : board_(board) {
    if (bench::subscription_of(scenario.cluster, board.index) == bench::Subscription::kNone) {
      heard_all_ = true;
      return;
    }
    for (unsigned way = 0; way < board.setup.ways; ++way) {
      links_.emplace_back(board.setup.broker, board.ports_from(board.index + way, board.setup.ways == 1),
                          std::string(kFlagsSubject));
    }
    thread_ = std::jthread([this](const std::stop_token& stop) {
      prefer_this_thread(Urgency::kRealTime);
      while (!stop.stop_requested()) {
        Link::wait(links_, 500ms);
        std::ranges::for_each(links_, [this](Link& link) { link.read([this](Bytes message) { take(message); }); });
      }
    });
  }

  [[nodiscard]] bool heard_all() const { return heard_all_; }

 private:
  void take(Bytes message) {
    Reader read(message);
    std::uint32_t sender = 0;
    read(sender);
    heard_.insert(sender);
    heard_all_ = heard_.size() == std::size_t{kSummers} * board_.setup.parts;
    while (!read.rest().empty()) {
      Key key{};
      read(key);
      if (flagged_.insert(key).second) {
        board_.flags.push({key, board_.now()});
      }
    }
  }

  RunBoard& board_;
  std::deque<Link> links_;
  absl::flat_hash_set<std::uint32_t> heard_;
  absl::flat_hash_set<Key> flagged_;
  std::atomic<bool> heard_all_ = false;
  std::jthread thread_;
};

/// Has the servers store a replica's ticks. One is saved once every way has acknowledged it, and is never sent again.
class Store {
 public:
  explicit Store(RunBoard& board) : board_(board), setup_(board.setup) {
    if (setup_.clustered()) {
      inbox_ = fmt::format("a.{}", board.index);
      ways_.emplace_back(setup_.broker, board.ports_from(board.leader, true), inbox_);
    }
    for (unsigned way = 0; !setup_.clustered() && way < setup_.ways; ++way) {
      ways_.emplace_back(setup_.broker,
                         std::vector{board.ports.at(setup_.servers + ((board.index + way) % setup_.servers))}, "");
    }
  }

  void list_links(std::vector<Link*>& links) {
    std::ranges::transform(ways_, std::back_inserter(links), [](Way& way) { return &way.link; });
  }

  /// JetStream takes the ticks' own subjects, unless it takes batches.
  void publish(std::string_view subject, Bytes message, Duration due, std::size_t entries) {
    open_ = {open_.entries > 0 ? open_.due : due, open_.entries + entries};
    if (setup_.store_every == 1) {
      store(subject, message);
      return;
    }
    ways_.front().link.queue(subject, message);
    Writer{batch_}(message);
  }

  void store_batch() {
    if (!batch_.empty()) {
      store(fmt::format("b.{}", board_.index % setup_.streams), batch_);
      batch_.clear();
    }
  }

  /// Once a tick, so that an acknowledgment costs no wake-up. They come in order, which spares the servers a subject
  /// for each.
  void read_acks() {
    for (Way& way : ways_) {
      while (!way.waiting.empty() && way.link.read([&](Bytes ack) { on_ack(way, ack); })) {
      }
    }
  }

 private:
  struct Stored {
    Duration due{};
    std::size_t entries = 0;
    std::size_t acks = 0;
  };
  struct Way {
    Way(Broker broker, std::vector<std::uint16_t> ports, std::string inbox)
        : link(broker, std::move(ports), std::move(inbox)) {}

    Link link;
    std::uint64_t losses = 0;
    /// Positions in `stored_`.
    std::deque<std::size_t> waiting;
  };

  void store(std::string_view subject, Bytes message) {
    for (Way& way : ways_) {
      if (std::exchange(way.losses, way.link.losses()) != way.link.losses()) {
        way.waiting.clear();
      }
      if (setup_.clustered() ? way.link.queue(subject, message, inbox_) : way.link.append("ticks", message)) {
        way.waiting.push_back(stored_.size());
      }
    }
    ++board_.unsaved;
    stored_.push_back(std::exchange(open_, {}));
  }

  void on_ack(Way& way, Bytes ack) {
    if (way.waiting.empty()) {
      return;
    }
    Stored& stored = stored_[way.waiting.front()];
    way.waiting.pop_front();
    if (text_of(ack).find("error") == std::string_view::npos && ++stored.acks == ways_.size()) {
      --board_.unsaved;
      board_.times.push(board_.now() - stored.due);
      board_.timely_entries += board_.in_time() ? stored.entries : 0;
    }
  }

  RunBoard& board_;
  Setup setup_;
  std::string inbox_;
  std::deque<Way> ways_;
  Buffer batch_;
  Stored open_;
  std::deque<Stored> stored_;
};

class Publisher {
 public:
  Publisher(const bench::Scenario& scenario, RunBoard& board)
      : scenario_(scenario), board_(board), setup_(board.setup), tape_(board.tape_path.str(), scenario.ticks()) {
    if (setup_.saves()) {
      store_.emplace(board).list_links(all_);
    }
    for (unsigned way = 0; !setup_.clustered() && way < setup_.ways; ++way) {
      all_.push_back(&links_.emplace_back(setup_.broker, board.ports_from(board.index + way, setup_.ways == 1)));
    }
    for (unsigned part = 0; part < setup_.parts; ++part) {
      subjects_.push_back(fmt::format("t.{}.{}", part, board.index % std::max(setup_.streams, 1U)));
    }
  }

  void run() {
    const Listener listener(scenario_, board_);
    prefer_this_thread(Urgency::kRealTime);
    while (board_.start.load() == Time{}) {
      const Buffer greeting = serialize(TickHeader{.publisher = board_.index});
      for (Link* link : all_) {
        std::ranges::for_each(subjects_, [&](const std::string& subject) { link->queue(subject, greeting); });
      }
      rest_until(Clock::now() + kGreetingInterval);
      board_.stage = listener.heard_all() ? Stage::kReady : Stage::kStarting;
    }
    publish_ticks();
    board_.stage = Stage::kSent;
    while (!board_.compare) {
      rest_until(Clock::now() + bench::kTick);
    }
  }

 private:
  /// At the same phases as Tallycast's own replicas.
  [[nodiscard]] Duration end_of(std::uint32_t tick) const {
    const auto share = static_cast<std::uint16_t>(scenario_.traffic.aligned_ticks ? 0 : board_.index * 40'503U);
    return (bench::kTick * (tick + 1)) + (bench::kTick * share / 65'536);
  }

  // As in Tallycast's benchmark, a late tick takes all the traffic that has passed.
  void publish_ticks() {
    Duration before{};
    for (std::uint32_t tick = 0; tick < scenario_.ticks();) {
      const Duration due = end_of(tick);
      rest_until(board_.start.load() + due);
      const Duration now = board_.now();
      tape_.play_floods({before, now}, due % bench::kTick,
                        [this](Duration /*at*/, std::span<const Key> keys, Counts counts) {
                          std::ranges::for_each(keys, [&](Key key) { coder_.add(key, counts); });
                        });
      for (; tick < scenario_.ticks() && end_of(tick) <= now; ++tick) {
        std::ranges::for_each(tape_.read_tick(tick), [this](Entry entry) { coder_.add(entry.key, entry.counts); });
      }
      publish({board_.index, ++number_, std::exchange(before, now).count(), now.count(), due.count()});
      if (store_ && ((number_ + board_.index) % setup_.store_every == 0 || tick == scenario_.ticks())) {
        store_->store_batch();
      }
    }
  }

  void publish(const TickHeader& header) {
    const double even_share = bench::gbps_to_bytes_per_s(scenario_.detect.threshold_gbps) / scenario_.cluster.replicas;
    const double level = setup_.cut * even_share * bench::to_seconds(Duration(header.end_ns - header.begin_ns));
    std::span<const Entry> rest = coder_.take();
    for (unsigned part = 0; part < setup_.parts; ++part) {
      const Key end = setup_.first_key(part + 1, scenario_.cluster.prefixes);
      const std::span<const Entry> own(rest.begin(), std::ranges::lower_bound(rest, end, {}, &Entry::key));
      rest = rest.subspan(own.size());
      const Bytes message = coder_.encode(header, own, static_cast<std::uint64_t>(level));
      std::ranges::for_each(links_, [&](Link& link) { link.queue(subjects_[part], message); });
      if (store_) {
        store_->publish(subjects_[part], message, Duration(header.due_ns), own.size());
      }
      ++board_.messages;
    }
  }

  /// Sends what is queued, and wakes before the deadline only while a server that works takes no more.
  void rest_until(Time deadline) {
    std::ranges::for_each(all_, &Link::flush);
    if (store_) {
      store_->read_acks();
    }
    while (std::ranges::all_of(all_, &Link::blocked) && Clock::now() + 1ms < deadline) {
      std::this_thread::sleep_for(1ms);
      std::ranges::for_each(all_, &Link::flush);
    }
    std::this_thread::sleep_until(deadline);
  }

  const bench::Scenario& scenario_;
  RunBoard& board_;
  Setup setup_;
  bench::Tape tape_;
  TickCoder coder_;
  std::uint32_t number_ = 0;
  std::vector<std::string> subjects_;
  std::deque<Link> links_;
  std::optional<Store> store_;
  /// `links_` and the store's.
  std::vector<Link*> all_;
};

}  // namespace

void run_replica(const bench::Scenario& scenario, RunBoard& board) { Publisher(scenario, board).run(); }

}  // namespace tallycast::peers
