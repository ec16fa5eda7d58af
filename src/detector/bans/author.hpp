// Who gave an order, and why.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tallycast::detector {

inline constexpr std::size_t kLongestReason = 200;

struct Author {
  /// Empty if that is not known.
  std::string name;
  std::string reason;

  /// As the start of Order::extensions: each text, and a zero after it.
  [[nodiscard]] std::vector<std::uint8_t> encode() const {
    const std::string text = name.empty() ? "" : name + '\0' + reason + '\0';
    return {text.begin(), text.end()};
  }

  static Author decode(std::span<const std::uint8_t> extensions) {
    const std::string text = std::string(extensions.begin(), extensions.end()).append(2, '\0');
    const std::size_t second = text.find('\0') + 1;
    return {text.substr(0, second - 1), text.substr(second, text.find('\0', second) - second)};
  }
};

}  // namespace tallycast::detector
