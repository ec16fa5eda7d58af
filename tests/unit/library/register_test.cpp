// The register, on real sockets, threads and disks.
#include <thread>

#include "runtime/api/control_register.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/os/test_hooks.hpp"
#include "unit/library/folders.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLimit = 60s;

class Cells : public Folders {
 protected:
  static Cell read(const Node& node, std::string_view name) {
    return register_of(node, 0).read(name, {}, kLimit).value();
  }
  static void write(const Node& node, std::string_view name, const std::string& value) {
    ASSERT_EQ(register_of(node, 0).swap(name, read(node, name), value, kLimit).outcome, Swap::Outcome::kDone);
  }
};

TEST_F(Cells, CallersOnSeveralNodesLoseNoChangeAndNeedNoSwitch) {
  start_nodes();
  const auto replica = join(0);
  nodes[0].reset();
  nodes[1].reset();
  const std::array<const Node*, 4> callers{replica.get(), replica.get(), witness(0).get(), witness(1).get()};
  const auto add_marks = [&](std::size_t caller) {
    for (std::size_t nth = 0; nth < 5; ++nth) {
      const char mark = static_cast<char>('a' + (5 * caller) + nth);
      const auto add = [mark](const Cell& cell) {
        return cell.value.find(mark) == std::string::npos ? std::optional(cell.value + mark) : std::nullopt;
      };
      EXPECT_TRUE(register_of(*callers.at(caller), 0).update("marks", {}, add, kLimit));
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(callers.size());
  for (std::size_t caller = 0; caller < callers.size(); ++caller) {
    threads.emplace_back(add_marks, caller);
  }
  threads.clear();
  ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
  witness(0).reset();
  EXPECT_EQ(read(*witness(2), "marks").version, 20U);
  EXPECT_EQ(read(*replica, "marks").value.size(), 20U);
}

TEST_F(Cells, TheLargestValueCrossesALossyLinkAndOutlivesEachDiskInTurn) {
  start_nodes();
  const auto replica = join(0);
  TestHooks::impair(*replica, {.loss = 0.05});
  std::string value(kMaxCellBytes, 0);
  std::ranges::generate(value, [next = 0U]() mutable { return static_cast<char>(++next % 251); });
  write(*replica, "large", value);
  for (std::uint16_t id = 0; id < kWitnesses; ++id) {
    ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
    witness(id).reset();
    fs::remove_all(folder(id));
    witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
  }
  EXPECT_TRUE(read(*replica, "large").value == value);
}

TEST_F(Cells, ABackupOfManyTakesLessThanARoundTripForEach) {
  constexpr int kCells = 300;
  constexpr Duration kWay = 150ms;
  start_nodes();
  const auto replica = join(0);
  for (int nth = 0; nth < kCells; ++nth) {
    write(*replica, std::to_string(nth), std::string(9000, 'x') + std::to_string(nth));
  }
  TestHooks::impair(*replica, {.delay = kWay});
  Cut cut;
  const Time began = Clock::now();
  ASSERT_TRUE(add_register(cut, *replica, 0, kLimit));
  EXPECT_LT(Clock::now() - began, kCells * kWay);
  EXPECT_EQ(std::ranges::count_if(cut.cells,
                                  [](const Cut::NamedCell& cell) {
                                    return std::string(cell.value.begin(), cell.value.end()) ==
                                           std::string(9000, 'x') + std::string(cell.text_of_name());
                                  }),
            kCells);
}

TEST_F(Cells, OneWitnessAnswersNothingAndAStopEndsTheWait) {
  start_nodes();
  const auto replica = join(0);
  const Cell cell = read(*replica, "cell");
  witness(0).reset();
  witness(1).reset();
  EXPECT_EQ(register_of(*replica, 0).swap("cell", cell, "x", 100ms).outcome, Swap::Outcome::kUnknown);
  const std::jthread reader([&] { EXPECT_FALSE(register_of(*replica, 0).read("cell", cell, 1h)); });
  std::ignore = replica->stop(10ms);
}

TEST_F(Cells, WhatPassesALimitIsRefusedAndChangesNothing) {
  start_nodes();
  const auto replica = join(0);
  const std::string largest(kMaxCellBytes, 'x');
  EXPECT_THROW(std::ignore = register_of(*replica, 1), Error);
  EXPECT_THROW(read(*replica, std::string(kMaxCellNameBytes + 1, 'n')), Error);
  EXPECT_THROW(write(*replica, "cell", largest + "x"), Error);
  for (std::size_t cell = 0; cell < kMaxRegisterBytes / kMaxCellBytes; ++cell) {
    write(*replica, std::to_string(cell), largest);
  }
  EXPECT_THAT([&] { write(*replica, "cell", "x"); }, testing::ThrowsMessage<Error>(testing::HasSubstr("is full")));
  EXPECT_EQ(read(*replica, "cell").version, 0U);
  write(*replica, "0", "smaller");
}

}  // namespace
}  // namespace tallycast
