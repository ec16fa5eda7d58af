// Any bytes, as what one exporter of IPFIX or NetFlow sends. Each datagram follows two bytes for its size, and one that
// chooses its port and the pause before it.
#include <cstdlib>
#include <utility>

#include "detector/inputs/ipfix/ipfix_exporter.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace detector = tallycast::detector;
  static const detector::PrefixTable table{detector::PrefixList(std::vector{detector::Prefix::parse("128.0.0.0/1")})};
  static tallycast::Adder adder(table.keys(), 1U << 10U);
  static detector::TrafficTally tally{detector::Matcher(table), adder};
  // So little that it often runs out.
  constexpr std::size_t kPool = 2048;
  detector::FlowMemory memory{{kPool}, {kPool}};
  tallycast::Time now{std::chrono::hours(1)};
  {
    // The size chooses among the declarations.
    const detector::Router router{.measuring = {.sends = detector::Sends::kFlows,
                                                .samples = static_cast<detector::Samples>(size % 4),
                                                .sampling = {size % 3 == 0 ? 1U : 2U, UINT32_MAX},
                                                .multiplied = size % 5 == 0,
                                                .timeout = std::chrono::seconds(1),
                                                .fixed_templates = true,
                                                .reverse_in_out_counts = size % 7 == 0}};
    detector::RouterCounter counter(router.measuring);
    detector::Unwrapper unwrapper({});
    detector::FlowExporter exporter(router, counter, memory, unwrapper);
    detector::RouterSurvey survey;
    survey.begin(now, detector::kLongestSurvey);
    for (detector::FieldReader reader({data, size}); reader.ok();) {
      const std::size_t stated = reader.half();
      const unsigned choice = reader.byte();
      const detector::Bytes part = reader.take(std::min(stated, reader.rest().size()));
      // A copy, so that reading past its end, or after it has gone, is caught.
      const std::vector<std::uint8_t> bytes(part.begin(), part.end());
      now += std::chrono::milliseconds(choice * choice * choice);
      if (const auto message = detector::parse_ipfix(bytes)) {
        exporter.count(*message, {bytes, {{}, static_cast<std::uint16_t>(choice % 2)}, now, router, {}}, now, tally);
      }
      exporter.sweep(now, tally);
      survey.hear({detector::ExportProtocol::kIpfixOrNetflow, {}, 1, bytes}, now,
                  [](const detector::Address& address) { return tally.tracks(address); });
    }
    if (survey.findings(now).size() > 1) {
      std::abort();
    }
    detector::FlowDecoder heir(router.measuring, memory.for_templates, memory.sessions);
    if (const std::vector<detector::FlowMemo> memos = std::exchange(tally.memos(), {})[{}]; !memos.empty()) {
      heir.recall(memos, memos.front().last);
    }
  }
  tally.gates() = {};
  tally.flush();
  tally.sampler().end_tick(now, now);
  adder.collect([](std::span<const tallycast::Entry> entries, std::optional<tallycast::Period>) {
    if (std::ranges::any_of(entries, [](const auto& one) { return one.counts.bytes / 20 < one.counts.packets; })) {
      std::abort();
    }
  });
  if (memory.for_templates.left != kPool || memory.for_waiting.left != kPool) {
    std::abort();
  }
  return 0;
}
