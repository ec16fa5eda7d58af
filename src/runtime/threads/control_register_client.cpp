#include "runtime/threads/control_register_client.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast {
namespace {

/// A swap prepares, has its value fetched and is accepted. The rest is for a lost datagram, or for a rival.
constexpr int kTripsInSwap = 6;
/// A node fetches 64 values at once, and its other callers need some of those.
constexpr std::size_t kMostReadsAtOnce = 48;

void require_within(std::string_view what, std::size_t bytes, std::size_t most) {
  if (bytes > most) {
    throw Error(fmt::format("the {} of a cell has {} bytes, and the register takes at most {}", what, bytes, most));
  }
}

Cell cell_of(const Proposer::Result& result) { return {result.history, result.version, result.value.text()}; }

}  // namespace

RegisterClient::RegisterClient(Context& context, Loop& loop)
    : loop_(&loop), proposer_(context), travel_(kTripsInSwap * context.places.longest_round_trip()) {}

std::optional<Proposer::Result> RegisterClient::run(const std::function<Proposer::CallId()>& begin, Duration limit) {
  const Time deadline = Clock::now() + std::min<Duration>(limit, std::chrono::years(1)) + travel_;
  auto held = loop_->lock();
  const Proposer::CallId call = begin();
  for (Time now = Clock::now(); held.owns_lock() && !is_closed_ && now < deadline; now = Clock::now()) {
    const Time due = proposer_.poll(now);
    loop_->flush();
    if (proposer_.is_done(call)) {
      break;
    }
    changed_.wait_until(held, std::min(due, deadline));
  }
  return proposer_.end(call);
}

std::optional<Cell> RegisterClient::read(std::string_view name, const Cell& cached, Duration limit) {
  require_within("name", name.size(), kMaxCellNameBytes);
  const CellValue known(cached.value);
  const auto result = run([&] { return proposer_.call(name, known); }, limit);
  return result ? std::optional(cell_of(*result)) : std::nullopt;
}

// The reads overlap, or thousands would each wait out a way between regions. They share the link, so there are more of
// them at once only while they are prompt.
std::optional<std::vector<Cell>> RegisterClient::read_all(std::span<const std::string> names, Duration limit) {
  const Duration patience = std::min<Duration>(limit, std::chrono::years(1)) + travel_;
  std::vector<Proposer::Result> results(names.size());
  std::map<Proposer::CallId, std::pair<std::size_t, Time>> open;
  std::size_t begun = 0;
  std::size_t done = 0;
  std::size_t at_once = 1;
  auto held = loop_->lock();
  for (Time now = Clock::now(), deadline = now + patience;
       done < names.size() && held.owns_lock() && !is_closed_ && now < deadline; now = Clock::now()) {
    for (; begun < names.size() && open.size() < at_once; ++begun) {
      open[proposer_.call(names[begun], {})] = {begun, now};
    }
    const Time due = proposer_.poll(now);
    loop_->flush();
    const std::size_t ended = std::erase_if(open, [&](const auto& read) {
      if (!proposer_.is_done(read.first)) {
        return false;
      }
      const auto [place, began] = read.second;
      results[place] = proposer_.end(read.first).value();
      at_once = std::clamp<std::size_t>(now - began < patience / 3 ? at_once + 1 : at_once - 1, 1, kMostReadsAtOnce);
      deadline = now + patience;
      return true;
    });
    done += ended;
    if (ended == 0) {
      changed_.wait_until(held, std::min(due, deadline));
    }
  }
  for (const auto& [call, read] : open) {
    proposer_.end(call);
  }
  held = {};
  std::vector<Cell> cells;
  std::ranges::transform(results, std::back_inserter(cells), cell_of);
  return done == names.size() ? std::optional(std::move(cells)) : std::nullopt;
}

// NOLINTNEXTLINE(bugprone-exception-escape): it takes this for the exchange of two objects.
Swap RegisterClient::swap(std::string_view name, const Cell& expected, std::string value, Duration limit) {
  using enum Proposer::Result::Outcome;
  require_within("name", name.size(), kMaxCellNameBytes);
  require_within("value", value.size(), kMaxCellBytes);
  const CellValue known(expected.value);
  const Proposer::Change change{expected.history, expected.version, CellValue(value)};
  const auto result = run([&] { return proposer_.call(name, known, change); }, limit);
  if (!result) {
    return {};
  }
  if (result->outcome == kFull) {
    throw Error(fmt::format("the witnesses' register is full: it holds at most {} cells and {} MiB", kMaxCells,
                            kMaxRegisterBytes >> 20U));
  }
  return {result->outcome == kChanged ? Swap::Outcome::kDone : Swap::Outcome::kConflict, cell_of(*result)};
}

std::optional<std::set<std::string>> RegisterClient::names(Duration limit) {
  auto result = run([this] { return proposer_.list(); }, limit);
  return result ? std::optional(std::move(result->names)) : std::nullopt;
}

std::optional<bool> RegisterClient::has_room(std::string_view name, const RoomQuestion& keys, Duration limit) {
  const auto result = run([&] { return proposer_.ask_for_room(name, keys); }, limit);
  return result ? std::optional(!result->lacks_room) : std::nullopt;
}

void RegisterClient::receive(NodeId from, Bytes datagram) {
  proposer_.receive(from, datagram, Clock::now());
  changed_.notify_all();
}

void RegisterClient::close() {
  const auto held = loop_->lock();
  is_closed_ = true;
  changed_.notify_all();
}

}  // namespace tallycast
