// Any image, into a ledger that holds updates. A refusal changes nothing, and what is installed can be imaged again.
#include "fuzz/core_cluster.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallycast;
  Cluster cluster = rig::small_cluster();
  cluster.tuning.most_keys = rig::kMostFuzzedKeys;
  rig::Holder holder(cluster);
  for (const std::uint64_t number : {1, 2, 4}) {
    holder.accept(holder.peer.update({{{1, Life{1}, number}}}, {}, std::array{Entry{Key{7}, {number, 1}}}));
  }
  const rig::Sums before = holder.sums();
  if (!holder.install({data, size})) {
    rig::require(holder.sums() == before);
    return 0;
  }
  rig::Holder copy(cluster);
  rig::require(copy.install(holder.image()) && copy.sums() == holder.sums());
  // An image with no streams makes the ledger merge again every body that it has kept.
  holder.install(Buffer(4));
  return 0;
}
