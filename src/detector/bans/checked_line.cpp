#include "detector/bans/checked_line.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <string_view>

namespace tallycast::detector {
namespace {

constexpr std::string_view kField = R"(,"crc":")";
/// The field's name, eight digits, a quote and the object's brace.
constexpr std::size_t kEndingBytes = kField.size() + 10;

std::string ending_for(std::string_view fields) {
  return fmt::format(R"({}{:08x}"}})", kField,
                     crc32_z(0, reinterpret_cast<const Bytef*>(fields.data()), fields.size()));
}

}  // namespace

std::string with_checksum(std::string object) {
  object.pop_back();
  object += ending_for(object);
  return object;
}

LineCheck take_checksum(std::string& line) {
  if (line.size() < kEndingBytes || line.compare(line.size() - kEndingBytes, kField.size(), kField) != 0) {
    return LineCheck::kUnchecked;
  }
  const std::size_t fields = line.size() - kEndingBytes;
  if (!line.ends_with(ending_for({line.data(), fields}))) {
    return LineCheck::kDamaged;
  }
  line.resize(fields);
  line.push_back('}');
  return LineCheck::kSound;
}

}  // namespace tallycast::detector
