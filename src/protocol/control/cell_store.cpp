#include "protocol/control/cell_store.hpp"

#include <functional>
#include <numeric>
#include <utility>

#include "protocol/base/invariant.hpp"
#include "protocol/control/register.hpp"
#include "protocol/wire/records.hpp"

namespace tallycast {
namespace {

struct CellRecord {
  Bytes name;
  Proposal accepted;
  bool is_copy = false;
  Bytes value;
  static void fields(auto& io, auto& m) { io(m.name, m.accepted, m.is_copy, m.value); }
};

void append_cell(Buffer& file, std::string_view name, const StoredCell& cell) {
  append_record(file, RecordType::kCell,
                serialize(CellRecord{name_bytes(name), cell.accepted, cell.is_copy, cell.value.bytes()}));
}

}  // namespace

const StoredCell& CellStore::find(std::string_view name) const {
  const auto found = cells_.find(name);
  return found == cells_.end() ? empty_ : found->second;
}

bool CellStore::has_room(std::string_view name, std::size_t bytes, std::size_t slack) const {
  const std::size_t held = find(name).value.id().bytes;
  return (cells_.contains(name) || cells_.size() < slack * kMaxCells) &&
         (bytes <= held || bytes_ - held + bytes <= slack * kMaxRegisterBytes);
}

void CellStore::set(std::string_view name, StoredCell cell) {
  StoredCell& held = cells_[std::string(name)];
  TALLYCAST_ASSERT(cell.accepted >= held.accepted && cell.accepted.value == cell.value.id());
  bytes_ = bytes_ - held.value.id().bytes + cell.value.id().bytes;
  held = std::move(cell);
}

void CellStore::put(std::string_view name, StoredCell cell) {
  cell.change = ++made_;
  set(name, std::move(cell));
  changed_.emplace(name);
}

Buffer CellStore::list() const {
  std::vector<ListedCell> listed;
  listed.reserve(cells_.size());
  for (const auto& [name, cell] : cells_) {
    listed.push_back({name_bytes(name), cell.accepted});
  }
  return listed.empty() ? Buffer{} : serialize(listed);
}

void CellStore::raise_votes(std::size_t witness, std::uint64_t votes) {
  votes_.at(witness) = std::max(votes_.at(witness), votes);
}

bool CellStore::lacks(const Votes& seen) const {
  return std::inner_product(votes_.begin(), votes_.end(), seen.begin(), 0, std::plus(), std::less()) > 1;
}

bool CellStore::load(Bytes record) {
  // A cell's record is longer.
  if (const std::optional<Votes> votes = record.size() == sizeof(Votes) ? parse<Votes>(record) : std::nullopt) {
    votes_ = written_votes_ = synced_votes_ = std::max(votes_, *votes);
    return true;
  }
  const std::optional<CellRecord> cell = parse<CellRecord>(record);
  if (!cell) {
    return false;
  }
  const CellValue value(Buffer(cell->value.begin(), cell->value.end()));
  if (value.id() != cell->accepted.value) {
    return false;
  }
  if (cell->accepted >= find(name_text(cell->name)).accepted) {
    set(name_text(cell->name), {cell->accepted, value, cell->is_copy});
  }
  return true;
}

void CellStore::write_all(Buffer& file) const {
  for (const auto& [name, cell] : cells_) {
    append_cell(file, name, cell);
  }
  if (votes_ != Votes{}) {
    append_record(file, RecordType::kCell, serialize(votes_));
  }
}

void CellStore::write_changes(Buffer& file) {
  for (const std::string& name : std::exchange(changed_, {})) {
    append_cell(file, name, find(name));
  }
  if (std::exchange(written_votes_, votes_) != votes_) {
    append_record(file, RecordType::kCell, serialize(votes_));
  }
  written_ = made_;
}

void CellStore::on_synced() {
  synced_ = written_;
  synced_votes_ = written_votes_;
}

}  // namespace tallycast
