#include "detector/config/cell_log.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/wire/sha256.hpp"
#include "unit/control/memory_register.hpp"

namespace tallycast::detector {
namespace {

using enum Swap::Outcome;

constexpr Duration kLimit = std::chrono::milliseconds(1);
constexpr std::size_t kLongBytes = 300'000;

/// Lets a rival in before one of its calls.
class Interrupted final : public ControlRegister {
 public:
  Interrupted(ControlRegister& inner, int calls_before, std::function<void()> rival)
      : inner_(&inner), calls_before_(calls_before), rival_(std::move(rival)) {}

  std::optional<Cell> read(std::string_view name, const Cell& cached, Duration limit) override {
    return next().read(name, cached, limit);
  }
  Swap swap(std::string_view name, const Cell& expected, std::string value, Duration limit) override {
    return next().swap(name, expected, std::move(value), limit);
  }

 private:
  ControlRegister& next() {
    if (calls_before_-- == 0) {
      rival_();
    }
    return *inner_;
  }

  ControlRegister* inner_;
  int calls_before_;
  std::function<void()> rival_;
};

CellLog log_in(ControlRegister& cells) {
  CellLog log("log");
  EXPECT_TRUE(log.refresh(cells, kLimit));
  return log;
}

TEST(CellLog, LostRacesNeitherPileUpNorHarmTheWinner) {
  for (const std::size_t rivals_bytes : {std::size_t{1}, kLongBytes}) {
    MemoryRegister cells;
    Buffer expected;
    const auto append = [&expected](CellLog log, ControlRegister& to, const Buffer& more) {
      const bool is_done = log.append(to, more, kLimit) == kDone;
      Writer(expected).append(is_done ? Bytes(more) : Bytes());
      return is_done;
    };
    std::uint8_t turn = 0;
    for (bool is_done = false; !is_done; ++turn) {
      Interrupted slow(cells, turn, [&] { EXPECT_TRUE(append(log_in(cells), cells, Buffer(rivals_bytes, turn))); });
      is_done = append(log_in(cells), slow, Buffer(kLongBytes, static_cast<std::uint8_t>(100 + turn)));
      ASSERT_TRUE(log_in(cells).bytes() == expected);
      std::size_t held = 0;
      for (const auto& [name, cell] : cells.back_up()) {
        held += cell.value.size();
      }
      ASSERT_LT(held, expected.size() + kLongBytes + 1000);
    }
    EXPECT_GT(turn, 3);
  }
}

TEST(CellLog, GoesOnFromTheFirstFormat) {
  const std::string piece = "an old piece";
  PieceId id{};
  std::copy_n(sha256(bytes_of(piece)).begin(), id.size(), id.begin());
  Buffer head;
  Writer{head}(std::uint8_t{1}, std::vector{id}, Buffer{'.'});
  MemoryRegister cells;
  cells.restore({{"log", {.version = 1, .value = text_of(head)}},
                 {fmt::format("log/{:02x}", fmt::join(id, "")), {.version = 1, .value = piece}}});
  const std::string more(kLongBytes, 'x');
  ASSERT_EQ(log_in(cells).append(cells, bytes_of(more), kLimit), kDone);
  EXPECT_TRUE(text_of(CellLog(log_in(cells).cells()).bytes()) == fmt::format("{}.{}", piece, more));
}

}  // namespace
}  // namespace tallycast::detector
