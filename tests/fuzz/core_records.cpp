// Any records, with right checksums or wrong, as a witness's file.
#include "fuzz/core_cluster.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallycast;
  Buffer file;
  append_record(file, RecordType::kFormat,
                serialize(Format{kDiskVersion, Layout(rig::small_cluster().variables).digest()}));
  for (Reader reader({data, size}); !reader.rest().empty();) {
    RecordType type{};
    std::uint16_t length = 0;
    reader(type, length);
    const Bytes payload = reader.take(std::min<std::size_t>(length, reader.rest().size()));
    if (type == RecordType{}) {
      Writer(file).append(payload);
    } else {
      append_record(file, type, payload);
    }
  }
  std::optional<rig::Machines> machines;
  try {
    machines.emplace(file);
  } catch (const Error&) {
    // A format record of another version or layout.
    return 0;
  }
  machines->run(20);
  return 0;
}
