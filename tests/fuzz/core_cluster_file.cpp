// Any text, as a cluster file. It is refused with an Error, or gives a valid cluster.
#include "runtime/config/cluster_file.hpp"
#include "unit/runtime/support.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallycast;
  static const rig::Scratch scratch;
  rig::write_file(scratch.path / "cluster.key", Buffer(64, 'a'));
  rig::write_file(scratch.path / "cluster.toml", {data, size});
  Cluster cluster;
  try {
    cluster = load_cluster(scratch.path / "cluster.toml");
  } catch (const Error&) {
    return 0;
  }
  cluster.validate();
  return 0;
}
