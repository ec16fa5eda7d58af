// Writes the datagrams of IPFIX and NetFlow, as a router would.
#pragma once

#include <chrono>
#include <cstdint>
#include <utility>
#include <vector>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// UDP packets of 100 bytes from one port.
struct RouterFlow {
  std::uint32_t destination = 0xC000'0201;
  std::uint16_t port = 123;
  std::uint64_t packets = 1;
  Time first;
  Time last;
  bool departs = false;
  std::uint32_t input = 1;
};

/// Big-endian numbers, each with its size.
inline std::vector<std::uint8_t> packed(const std::vector<std::pair<std::uint64_t, unsigned>>& numbers) {
  std::vector<std::uint8_t> bytes;
  for (const auto& [number, size] : numbers) {
    for (unsigned left = size; left-- > 0;) {
      bytes.push_back(left < 8 ? static_cast<std::uint8_t>(number >> (8 * left)) : 0);
    }
  }
  return bytes;
}

struct FlowRouter {
  static constexpr std::uint16_t kFlows = 256;
  static constexpr std::uint16_t kOptions = 257;

  /// One or more sets, and how many records they add to the sequence.
  struct Part {
    std::vector<std::uint8_t> bytes;
    std::uint32_t records = 0;

    Part& operator+=(const Part& more) {
      for (const std::uint8_t byte : more.bytes) {
        bytes.push_back(byte);
      }
      records += more.records;
      return *this;
    }
  };
  struct Field {
    std::uint16_t element = 0;
    std::uint16_t size = 0;
    std::uint64_t value = 0;
    std::uint32_t enterprise = 0;
  };
  using Fields = std::vector<Field>;

  static Part set(std::uint16_t id, const Part& body) {
    return Part{packed({{id, 2}, {body.bytes.size() + 4, 2}})} += body;
  }

  /// In options, the first field is the scope.
  [[nodiscard]] Part define(std::uint16_t id, const Fields& fields, bool is_options = false) const {
    Part body{packed({{id, 2}, {fields.size(), 2}})};
    if (is_options) {
      body = {version == kIpfix ? packed({{id, 2}, {fields.size(), 2}, {1, 2}})
                                : packed({{id, 2}, {4, 2}, {4 * (fields.size() - 1), 2}})};
    }
    for (const Field& field : fields) {
      body += {field.enterprise == 0 ? packed({{field.element, 2}, {field.size, 2}})
                                     : packed({{field.element | 0x8000U, 2}, {field.size, 2}, {field.enterprise, 4}})};
    }
    return set((version == kIpfix ? 2 : 0) + (is_options ? 1 : 0), body);
  }

  static Part record(const Fields& fields) {
    Part body{.records = 1};
    for (const Field& field : fields) {
      body += {packed({{field.value, field.size}})};
    }
    return body;
  }

  /// A template, and one record of it.
  [[nodiscard]] Part whole(std::uint16_t id, const Fields& fields, bool is_options = false) const {
    return define(id, fields, is_options) += set(id, record(fields));
  }

  [[nodiscard]] std::uint64_t unix_ms(Time time) const {
    return static_cast<std::uint64_t>((time.time_since_epoch() + unix_at_zero) / std::chrono::milliseconds(1));
  }
  [[nodiscard]] std::uint32_t uptime_ms(Time time) const {
    return static_cast<std::uint32_t>((time - boot) / std::chrono::milliseconds(1));
  }

  [[nodiscard]] Fields fields_of(const RouterFlow& flow) const {
    const bool has_uptime = version != kIpfix;
    // The order and the sizes are those of NetFlow 5, whose padding has the direction here.
    return {{8, 4, 0xC633'6401},
            {12, 4, flow.destination},
            {15, 4},
            {10, 2, flow.input},
            {14, 2, 9},
            {2, 4, flow.packets},
            {1, 4, 100 * flow.packets},
            has_uptime ? Field{22, 4, uptime_ms(flow.first)} : Field{152, 8, unix_ms(flow.first)},
            has_uptime ? Field{21, 4, uptime_ms(flow.last)} : Field{153, 8, unix_ms(flow.last)},
            {7, 2, flow.port},
            {11, 2, 9},
            {61, 1, flow.departs ? 1U : 0U},
            {6, 1},
            {4, 1, 17},
            {210, 9}};
  }

  [[nodiscard]] Part templates() const { return version == kNetflow5 ? Part{} : define(kFlows, fields_of({})); }

  Part options(std::uint32_t one_in) {
    rate = one_in;
    const std::uint16_t system = version == kIpfix ? 149 : 1;
    return version == kNetflow5 ? Part{} : whole(kOptions, {{system, 4}, {34, 4, one_in}}, true);
  }

  [[nodiscard]] Part records(const std::vector<RouterFlow>& flows) const {
    Part body;
    for (const RouterFlow& flow : flows) {
      body += record(fields_of(flow));
    }
    return version == kNetflow5 ? body : set(kFlows, body);
  }

  std::vector<std::uint8_t> datagram(Time now, const std::vector<Part>& parts) {
    Part body;
    for (const Part& part : parts) {
      body += part;
    }
    const std::uint32_t number = std::exchange(sequence, sequence + (version == kNetflow9 ? 1 : body.records));
    Part all{version == kIpfix ? packed({{version, 2}, {16 + body.bytes.size(), 2}})
                               : packed({{version, 2}, {body.records, 2}, {uptime_ms(now), 4}})};
    all += {packed({{unix_ms(now) / 1000, 4}})};
    all += {version == kNetflow5 ? packed({{unix_ms(now) % 1000 * 1'000'000, 4}, {number, 4}, {domain, 2}, {rate, 2}})
                                 : packed({{number, 4}, {domain, 4}})};
    return (all += body).bytes;
  }

  std::uint16_t version = kIpfix;
  std::uint32_t domain = 0;
  std::uint32_t sequence = 0;
  std::uint32_t rate = 0;
  /// Its clock need not be right, nor its seconds begin with the collector's.
  Duration unix_at_zero = std::chrono::milliseconds(1'700'000'000'700);
  Time boot;
};

}  // namespace tallycast::detector
