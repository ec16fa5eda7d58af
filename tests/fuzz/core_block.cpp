// Any block of entries. What is accepted lies in the range, merges to the same sums, and can be coded again.
#include "fuzz/core_cluster.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallycast;
  constexpr KeyRange kKeys{100, 70'000};
  static Totals totals(kKeys.end);
  const std::optional<std::vector<Entry>> decoded = rig::decode({data, size}, kKeys, Instructions::kPlain);
  for (const Instructions instructions : rig::every_instructions()) {
    rig::require(decoded == rig::decode({data, size}, kKeys, instructions));
  }
  rig::Sums sums;
  rig::Sums expected;
  for (const Entry& entry : decoded.value_or(std::vector<Entry>{})) {
    rig::require(raw(entry.key) >= kKeys.begin && raw(entry.key) < kKeys.end);
    sums[entry.key] += entry.counts;
    expected.try_emplace(entry.key, totals.get(entry.key)).first->second += entry.counts;
  }
  rig::require(totals.merge({data, size}, kKeys).has_value() == decoded.has_value());
  std::vector<Entry> entries;
  for (const auto& [key, counts] : sums) {
    rig::require(totals.get(key) == expected[key]);
    entries.push_back({key, counts});
  }
  const std::size_t room = kMinBlockBytes + size;
  for (std::span<const Entry> rest = entries; !rest.empty();) {
    Buffer block;
    const std::size_t taken = encode_block(rest, room, block);
    const std::vector<Entry> again = rig::decode(block, kKeys, best_instructions()).value();
    rig::require(taken > 0 && block.size() <= room && std::ranges::equal(again, rest.first(taken)));
    rest = rest.subspan(taken);
  }
  return 0;
}
