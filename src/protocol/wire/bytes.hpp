// Little-endian reading and writing. A record lists its fields once, in a static `fields(io, self)`, for both.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

namespace tallycast {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const std::uint8_t>;
using Buffer = std::vector<std::uint8_t>;

template <std::size_t kWidth>
std::uint64_t load(const std::uint8_t* from) {
  // Six bytes copied into a word would go through the stack, where reading the word back stalls.
  if constexpr (kWidth == 6) {
    return load<4>(from) | (load<2>(from + 4) << 32U);
  }
  std::uint64_t value = 0;
  std::memcpy(&value, from, kWidth);
  return value;
}

template <std::size_t kWidth>
void store(std::uint8_t* to, std::uint64_t value) {
  std::memcpy(to, &value, kWidth);
}

/// A 64-bit field that takes 48 bits on the wire.
template <typename T>
struct U48 {
  explicit U48(T& field) : value(&field) {}
  T* value;
};

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;

/// Appends fields to a buffer. Lists and byte strings get a 32-bit length first.
class Writer {
 public:
  explicit Writer(Buffer& out) : out_(&out) {}

  template <typename... Fields>
  void operator()(const Fields&... fields) {
    (put(fields), ...);
  }
  void append(Bytes bytes) { out_->insert(out_->end(), bytes.begin(), bytes.end()); }

 private:
  template <std::size_t kWidth>
  void number(std::uint64_t value) {
    const std::size_t at = out_->size();
    out_->resize(at + kWidth);
    store<kWidth>(&(*out_)[at], value);
  }
  template <typename T>
  void put(const T& value) {
    if constexpr (Scalar<T>) {
      number<sizeof(T)>(static_cast<std::uint64_t>(value));
    } else {
      T::fields(*this, value);
    }
  }
  template <typename T>
  void put(const U48<T>& field) {
    number<6>(static_cast<std::uint64_t>(*field.value));
  }
  void put(Bytes bytes) {
    number<4>(bytes.size());
    append(bytes);
  }
  template <typename T, std::size_t kSize>
  void put(const std::array<T, kSize>& items) {
    for (const T& item : items) {
      put(item);
    }
  }
  template <typename T>
  void put(const std::vector<T>& items) {
    number<4>(items.size());
    for (const T& item : items) {
      put(item);
    }
  }

  Buffer* out_;
};

/// The inverse of Writer. Reading past the end yields zeros and makes ok() false. Byte strings point into the input.
class Reader {
 public:
  explicit Reader(Bytes in) : rest_(in) {}

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (get(std::forward<Fields>(fields)), ...);
  }
  Bytes take(std::size_t size) {
    if (size > rest_.size()) {
      ok_ = false;
      rest_ = {};
      return {};
    }
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  [[nodiscard]] Bytes rest() const { return rest_; }
  [[nodiscard]] bool ok() const { return ok_; }

 private:
  template <std::size_t kWidth>
  std::uint64_t number() {
    const Bytes bytes = take(kWidth);
    return bytes.empty() ? 0 : load<kWidth>(bytes.data());
  }
  template <typename T>
  void get(T& value) {
    if constexpr (Scalar<T>) {
      value = static_cast<T>(number<sizeof(T)>());
    } else {
      T::fields(*this, value);
    }
  }
  template <typename T>
  void get(U48<T> field) {
    *field.value = static_cast<T>(number<6>());
  }
  void get(Bytes& bytes) { bytes = take(number<4>()); }
  template <typename T, std::size_t kSize>
  void get(std::array<T, kSize>& items) {
    for (T& item : items) {
      get(item);
    }
  }
  template <typename T>
  void get(std::vector<T>& items) {
    items.clear();
    std::uint64_t left = number<4>();
    items.reserve(std::min<std::uint64_t>(left, 2 * rest_.size() / sizeof(T)));
    for (; left > 0 && ok_; --left) {
      get(items.emplace_back());
    }
  }

  Bytes rest_;
  bool ok_ = true;
};

/// The record that fills `bytes` exactly, if there is one.
template <typename Record>
std::optional<Record> parse(Bytes bytes) {
  Record record{};
  Reader reader(bytes);
  reader(record);
  if (!reader.ok() || !reader.rest().empty()) {
    return std::nullopt;
  }
  return record;
}

template <typename Record>
Buffer serialize(const Record& record) {
  Buffer bytes;
  Writer{bytes}(record);
  return bytes;
}

}  // namespace tallycast
