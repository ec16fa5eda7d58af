#include "cli/gathered.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "runtime/config/host_port.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;

fs::path under_host(const fs::path& gathered, const NodeSpec& witness) {
  return gathered / HostPort::parse(witness.address).host / (witness.data_dir / "").parent_path().filename();
}

}  // namespace

fs::path copy_in(const fs::path& gathered, const NodeSpec& witness) {
  const fs::path deeper = under_host(gathered, witness);
  return exists(deeper) ? deeper : gathered / deeper.filename();
}

void require_own_copy(const fs::path& gathered, const NodeSpec& witness, const Cluster& cluster) {
  if (std::ranges::count(cluster.witnesses, copy_in(gathered, witness), std::bind_front(copy_in, gathered)) > 1) {
    throw Error(
        fmt::format("several witnesses' folders have one name. Put each copy under its host's address, as in {}",
                    under_host(gathered, witness).string()));
  }
}

}  // namespace tallycast::cli
