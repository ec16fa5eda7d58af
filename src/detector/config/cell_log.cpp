#include "detector/config/cell_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "protocol/wire/sha256.hpp"

namespace tallycast::service {
namespace {

constexpr std::uint8_t kFormat = 1;
/// Every node fetches the head at every change. Smaller pieces would use up a register's names.
constexpr std::size_t kMostTailBytes = std::size_t{8} << 10U;
/// A narrow link must carry one within the limit of a call.
constexpr std::size_t kMostPieceBytes = std::size_t{128} << 10U;

using PieceId = std::array<std::uint8_t, 12>;

struct Head {
  std::uint8_t format = kFormat;
  std::vector<PieceId> pieces;
  Buffer tail;
  static void fields(auto& io, auto& m) { io(m.format, m.pieces, m.tail); }
};

Head head_in(const Cell& cell, std::string_view name) {
  const std::optional<Head> head = cell.version == 0 ? Head{} : parse<Head>(bytes_of(cell.value));
  if (!head || head->format != kFormat) {
    throw Error(fmt::format("the witnesses' record \"{}\" has a format that this release cannot read", name));
  }
  return *head;
}

PieceId id_of(Bytes piece) {
  PieceId id{};
  std::copy_n(sha256(piece).begin(), id.size(), id.begin());
  return id;
}

std::string piece_name(std::string_view log, const PieceId& id) {
  return fmt::format("{}/{:02x}", log, fmt::join(id, ""));
}

}  // namespace

CellLog::CellLog(const Cells& cells) : name_(cells.empty() ? throw Error("a log has no head") : cells.back().first) {
  std::map<std::string, Cell> by_name(cells.begin(), cells.end());
  become(cells.back().second, [&](const std::string& name) { return by_name[name]; });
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
  for (const PieceId& id : head_in(head, name_).pieces) {
    const std::string name = piece_name(name_, id);
    if (pieces.size() < pieces_.size() && pieces_[pieces.size()].name == name) {
      pieces.push_back(pieces_[pieces.size()]);
      continue;
    }
    std::optional<Cell> cell = fetch(name);
    if (!cell) {
      return false;
    }
    if (id_of(bytes_of(cell->value)) != id) {
      throw Error(fmt::format("a part of the record \"{}\" is missing or damaged", name_));
    }
    pieces.push_back({name, std::make_shared<const std::string>(std::move(cell->value))});
  }
  head_ = std::move(head);
  pieces_ = std::move(pieces);
  return true;
}

bool CellLog::refresh(ControlRegister& from, Duration limit) {
  const std::optional<Cell> head = from.read(name_, head_, limit);
  return head && (head == head_ || become(*head, [&](const std::string& name) { return from.read(name, {}, limit); }));
}

Swap::Outcome CellLog::append(ControlRegister& to, Bytes more, Duration limit) {
  Head head = head_in(head_, name_);
  Buffer unsealed = std::exchange(head.tail, {});
  Writer(unsealed).append(more);
  std::map<std::string, std::optional<Cell>> written;
  Bytes rest = unsealed;
  while (rest.size() > kMostTailBytes) {
    const Bytes piece = rest.first(std::min(rest.size(), kMostPieceBytes));
    const std::string name = piece_name(name_, head.pieces.emplace_back(id_of(piece)));
    const auto once = [&](const Cell& cell) {
      return cell.version == 0 ? std::optional(text_of(piece)) : std::nullopt;
    };
    written[name] = to.update(name, {}, once, limit);
    if (!written[name]) {
      return Swap::Outcome::kUnknown;
    }
    rest = rest.subspan(piece.size());
  }
  head.tail.assign(rest.begin(), rest.end());
  Swap swap = to.swap(name_, head_, text_of(serialize(head)), limit);
  if (swap.outcome == Swap::Outcome::kDone) {
    become(std::move(swap.cell), [&](const std::string& name) { return written[name]; });
  }
  return swap.outcome;
}

}  // namespace tallycast::service
