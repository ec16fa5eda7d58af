// Any bytes, as what one exporter of IPFIX or NetFlow sends. Each datagram follows two bytes for its size, and one that
// chooses its port and the pause before it.
#include <cstdlib>

#include "detector/inputs/ipfix/ipfix_exporter.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace ingest = tallycast::ingest;
  static const ingest::PrefixTable table{ingest::PrefixList(std::vector{ingest::Prefix::parse("128.0.0.0/1")})};
  static tallycast::Adder adder(table.keys(), 1U << 10U);
  static ingest::Tally tally{ingest::Matcher(table), adder};
  // So little that it often runs out.
  constexpr std::size_t kPool = 2048;
  ingest::FlowMemory memory{kPool, kPool};
  tallycast::Time now{std::chrono::hours(1)};
  {
    const ingest::ExporterOptions options;
    ingest::Unwrapper unwrapper({});
    ingest::ExporterGate gate(ingest::ExporterGate::State::kOpen, now);
    ingest::FlowExporter exporter(options, memory, unwrapper);
    for (ingest::Reader reader({data, size}); reader.ok();) {
      const std::size_t stated = reader.half();
      const unsigned choice = reader.byte();
      const ingest::Bytes part = reader.take(std::min(stated, reader.rest().size()));
      // A copy, so that reading past its end, or after it has gone, is caught.
      const std::vector<std::uint8_t> bytes(part.begin(), part.end());
      now += std::chrono::milliseconds(choice * choice * choice);
      if (const auto message = ingest::parse_ipfix(bytes)) {
        static std::uint64_t hash = 0;
        exporter.count(
            {*message, static_cast<std::uint16_t>(choice % 2), ++hash, now}, now, [&] { return &gate; }, tally);
      }
      exporter.sweep(now, &gate, tally);
    }
  }
  tally.flush();
  tally.sampler().end_tick(now, now);
  adder.collect([](std::span<const tallycast::Entry> entries, std::optional<tallycast::Period>) {
    if (std::ranges::any_of(entries, [](const auto& one) { return one.counts.bytes / 20 < one.counts.packets; })) {
      std::abort();
    }
  });
  if (memory.for_templates != kPool || memory.for_waiting != kPool) {
    std::abort();
  }
  return 0;
}
