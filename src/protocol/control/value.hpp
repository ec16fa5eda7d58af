// The contents of a cell.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "protocol/control/messages.hpp"

namespace tallycast {

/// Immutable, so copies share their bytes.
class CellValue {
 public:
  CellValue() = default;
  explicit CellValue(Buffer bytes);
  explicit CellValue(std::string_view text) : CellValue(Buffer(text.begin(), text.end())) {}

  [[nodiscard]] const ValueId& id() const { return id_; }
  [[nodiscard]] Bytes bytes() const { return bytes_ ? Bytes(*bytes_) : Bytes{}; }
  [[nodiscard]] std::string text() const { return {bytes().begin(), bytes().end()}; }

 private:
  std::shared_ptr<const Buffer> bytes_;
  ValueId id_;
};

inline Bytes name_bytes(std::string_view name) {
  return {reinterpret_cast<const std::uint8_t*>(name.data()), name.size()};
}
inline std::string_view name_text(Bytes name) { return {reinterpret_cast<const char*>(name.data()), name.size()}; }

}  // namespace tallycast
