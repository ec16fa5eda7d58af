#include "replica.hpp"

#include <algorithm>
#include <optional>
#include <thread>

#include "bench/workload/roles.hpp"
#include "ticks.hpp"

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;

/// How often a replica greets before the run, and looks for orders.
constexpr Duration kIdleInterval = 50ms;

class Client {
 public:
  Client(const bench::Scenario& scenario, Board& board)
      : board_(board), cutter_(scenario, board.replica), publisher_(board.broker, board.publish_port) {
    if (bench::subscription_of(scenario.cluster, board.replica) == bench::Subscription::kNone) {
      return;
    }
    merger_.emplace(scenario, board);
    if (board.broker == Broker::kValkey) {
      subscriber_.emplace(board.broker, board.subscribe_port);
    }
    input().subscribe();
  }

  void run() {
    while (board_.start.load() == Time{}) {
      publisher_.publish(serialize(TickHeader{.publisher = board_.replica}));
      listen_until(Clock::now() + kIdleInterval, kIdleInterval);
      board_.stage = !merger_ || merger_->heard_all() ? Stage::kReady : Stage::kStarting;
    }
    for (const Time start = board_.start; !cutter_.finished();) {
      listen_until(start + cutter_.next_due(), board_.rest);
      publisher_.publish(cutter_.cut(Clock::now() - start));
    }
    while (!board_.compare) {
      listen_until(Clock::now() + kIdleInterval, board_.rest);
      board_.stage = !merger_ || merger_->applied_all() ? Stage::kApplied : Stage::kReady;
    }
    board_.wrong_totals = merger_ ? merger_->count_wrong() : 0;
    board_.stage = Stage::kCompared;
  }

 private:
  /// NATS needs only one connection.
  Connection& input() { return subscriber_ ? *subscriber_ : publisher_; }

  /// A subscriber that rests polls on a timer, so a server never has to wake it, and a tick's wake-up is also a read.
  void listen_until(Time deadline, Duration rest) {
    for (Time now = Clock::now(); now < deadline; now = Clock::now()) {
      input().receive();
      while (const std::optional<Bytes> message = input().next()) {
        merger_->apply(*message, now);
      }
      if (merger_ && merger_->end_turn(now)) {
        continue;
      }
      if (rest == Duration{}) {
        input().wait(deadline);
      } else if (!input().behind()) {
        std::this_thread::sleep_for(std::min(now + rest, deadline) - Clock::now());
      }
    }
  }

  Board& board_;
  Cutter cutter_;
  Connection publisher_;
  std::optional<Connection> subscriber_;
  std::optional<Merger> merger_;
};

}  // namespace

void run_replica(const std::string& board_path) {
  bench::MemoryFile file(board_path, bench::MemoryFile::Access::kReadWrite);
  Board& board = Board::in(file);
  try {
    bench::Scenario scenario = bench::load_scenario(board.scenario_path.str());
    scenario.length = board.length;
    Client(scenario, board).run();
  } catch (const std::exception& error) {
    board.problem.append(error.what());
  }
}

}  // namespace tallycast::peers
