#include "detector/config/cell_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "protocol/wire/sha256.hpp"

namespace tallycast::detector {
namespace {

constexpr std::uint8_t kFormat = 2;
/// Every node fetches the head at every change. Smaller pieces would use up a register's names.
constexpr std::size_t kMostTailBytes = std::size_t{8} << 10U;
/// A narrow link must carry one within the limit of a call.
constexpr std::size_t kMostPieceBytes = std::size_t{128} << 10U;
/// A writer that takes longer may have died.
constexpr Duration kTimeForPiece = std::chrono::milliseconds(250);
constexpr Duration kPause = std::chrono::milliseconds(10);

struct Head {
  std::uint8_t format = kFormat;
  std::vector<PieceId> pieces;
  Buffer tail;
  /// So many of the first pieces are from format 1, which named their cells after their digests.
  std::uint32_t old_pieces = 0;
  /// How many the writer of this version is about to add.
  std::uint32_t claimed = 0;
  static void fields(auto& io, auto& m) {
    io(m.format, m.pieces, m.tail);
    if (m.format > 1) {
      io(m.old_pieces, m.claimed);
    }
  }
};

Head head_in(const Cell& cell, std::string_view name) {
  std::optional<Head> head = cell.version == 0 ? Head{} : parse<Head>(bytes_of(cell.value));
  if (!head || head->format == 0 || head->format > kFormat) {
    throw Error(fmt::format("the witnesses' record \"{}\" has a format that this release cannot read", name));
  }
  if (std::exchange(head->format, kFormat) == 1) {
    head->old_pieces = static_cast<std::uint32_t>(head->pieces.size());
  }
  return *head;
}

PieceId id_of(Bytes piece) {
  PieceId id{};
  std::copy_n(sha256(piece).begin(), id.size(), id.begin());
  return id;
}

std::string piece_name(std::string_view log, const Head& head, std::size_t place) {
  return place < head.old_pieces ? fmt::format("{}/{:02x}", log, fmt::join(head.pieces.at(place), ""))
                                 : fmt::format("{}/{}", log, place);
}

auto fetch_from(std::map<std::string, Cell> by_name) {
  return [by_name = std::move(by_name)](std::span<const std::string> names) mutable {
    std::vector<Cell> cells;
    std::ranges::transform(names, std::back_inserter(cells), [&](const std::string& name) { return by_name[name]; });
    return cells;
  };
}

}  // namespace

CellLog::CellLog(const Cells& cells) : name_(cells.empty() ? throw Error("a log has no head") : cells.back().first) {
  become(cells.back().second, fetch_from({cells.begin(), cells.end()}));
}

Buffer CellLog::bytes() const {
  Buffer all;
  std::ranges::for_each(pieces_, [&all](const Piece& piece) { Writer(all).append(bytes_of(*piece.value)); });
  Writer(all).append(head_in(head_, name_).tail);
  return all;
}

CellLog::Cells CellLog::cells() const {
  std::map<std::string, Cell> pieces;
  for (const Piece& piece : pieces_) {
    pieces[piece.name] = {head_.history, 1, *piece.value};
  }
  Cells all(pieces.begin(), pieces.end());
  all.emplace_back(name_, head_);
  return all;
}

bool CellLog::become(Cell head, const Fetch& fetch) {
  std::vector<Piece> pieces;
  std::vector<std::string> lacking;
  const Head parsed = head_in(head, name_);
  for (const PieceId& id : parsed.pieces) {
    const std::size_t place = pieces.size();
    const bool is_held = place < pieces_.size() && pieces_[place].id == id;
    pieces.push_back({piece_name(name_, parsed, place), id, is_held ? pieces_[place].value : nullptr});
    lacking.insert(lacking.end(), is_held ? 0 : 1, pieces.back().name);
  }
  std::optional<std::vector<Cell>> cells = fetch(lacking);
  if (!cells) {
    return false;
  }
  for (auto cell = cells->begin(); Piece & piece : pieces) {
    if (piece.value) {
      continue;
    }
    if (id_of(bytes_of(cell->value)) != piece.id) {
      throw Error(fmt::format("a part of the record \"{}\" is missing or damaged", name_));
    }
    piece.value = std::make_shared<const std::string>(std::move(cell++->value));
  }
  head_ = std::move(head);
  pieces_ = std::move(pieces);
  return true;
}

bool CellLog::refresh(ControlRegister& from, Duration limit) {
  const std::optional<Cell> head = from.read(name_, head_, limit);
  return head && (head == head_ || become(*head, [&](auto names) { return from.read_all(names, limit); }));
}

// Two long writers would otherwise cut each other short for ever.
Swap CellLog::claim(ControlRegister& to, std::size_t pieces, Duration limit) const {
  Head head = head_in(head_, name_);
  const auto pieces_awaited = std::min<std::int64_t>(head.claimed, 2 * limit / kTimeForPiece);
  const Time end = Clock::now() + (pieces_awaited * (kTimeForPiece + to.travel()));
  while (Clock::now() < end && to.read(name_, head_, limit) == head_) {
    std::this_thread::sleep_for(kPause);
  }
  head.claimed = static_cast<std::uint32_t>(pieces);
  return to.swap(name_, head_, text_of(serialize(head)), limit);
}

// A later claimant changes the cell too. If it does so before the read, the head shows that, and otherwise the swap.
Swap CellLog::write_piece(ControlRegister& to, const Cell& claim, const std::string& name, Bytes piece,
                          Duration limit) const {
  for (std::optional<Cell> held = to.read(name, {}, limit); held;) {
    if (const std::optional<Cell> head = to.read(name_, claim, limit); head != claim) {
      return {head ? Swap::Outcome::kConflict : Swap::Outcome::kUnknown};
    }
    Swap swap = to.swap(name, *held, text_of(piece), limit);
    if (swap.outcome != Swap::Outcome::kConflict) {
      return swap;
    }
    held = std::move(swap.cell);
  }
  return {};
}

std::uint64_t CellLog::version_after(std::size_t more) const {
  const bool needs_claim = head_in(head_, name_).tail.size() + more > kMostTailBytes;
  return head_.version + (needs_claim ? 2 : 1);
}

Swap::Outcome CellLog::append(ControlRegister& to, Bytes more, Duration limit) {
  Head head = head_in(head_, name_);
  Buffer unsealed = std::exchange(head.tail, {});
  Writer(unsealed).append(more);
  const Swap base = unsealed.size() > kMostTailBytes ? claim(to, (unsealed.size() / kMostPieceBytes) + 1, limit)
                                                     : Swap{Swap::Outcome::kDone, head_};
  if (base.outcome != Swap::Outcome::kDone) {
    return base.outcome;
  }
  std::map<std::string, Cell> written;
  Bytes rest = unsealed;
  while (rest.size() > kMostTailBytes) {
    const Bytes piece = rest.first(std::min(rest.size(), kMostPieceBytes));
    const std::string name = piece_name(name_, head, head.pieces.size());
    Swap swap = write_piece(to, base.cell, name, piece, limit);
    if (swap.outcome != Swap::Outcome::kDone) {
      return swap.outcome;
    }
    written[name] = std::move(swap.cell);
    head.pieces.push_back(id_of(piece));
    rest = rest.subspan(piece.size());
  }
  head.tail.assign(rest.begin(), rest.end());
  head.claimed = 0;
  Swap swap = to.swap(name_, base.cell, text_of(serialize(head)), limit);
  if (swap.outcome == Swap::Outcome::kDone) {
    become(std::move(swap.cell), fetch_from(std::move(written)));
  }
  return swap.outcome;
}

}  // namespace tallycast::detector
