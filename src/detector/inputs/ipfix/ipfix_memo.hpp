// What a replica keeps of its routers' templates for its next run.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// The templates of one session. To the next run, the time between is a loss of datagrams like any other, so the
/// numbers and uptime in `last` show it whether the exporter has restarted.
struct FlowMemo {
  struct Template {
    bool is_options = false;
    /// As its exporter wrote it.
    std::vector<std::uint8_t> bytes;
    /// For so long after `last`, RFC 7011 (section 8.4) forbids another template with its id.
    std::int64_t lasts_ms = 0;
  };

  std::uint16_t port = 0;
  FlowHeader last;
  std::vector<Template> templates;
};

/// By the address that sent them.
using FlowMemos = std::map<Address, std::vector<FlowMemo>>;

}  // namespace tallycast::detector
