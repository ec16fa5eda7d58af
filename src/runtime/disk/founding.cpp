#include "runtime/disk/founding.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <set>

#include "protocol/base/timers.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/disk/birth.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kLongestIdentity = 64;

/// The witnesses that this process has prepared, each with the identity. No disk may hold this, or a copy would too.
struct Prepared {
  std::mutex mutex;
  std::set<std::pair<std::uint16_t, std::string>> witnesses;
};

Prepared& prepared_here() {
  static Prepared prepared;
  return prepared;
}

bool holds_data(const std::filesystem::path& folder) {
  return std::ranges::any_of(std::filesystem::directory_iterator(folder), [](const auto& file) {
    const std::string name = file.path().filename();
    return name == "checkpoint" || name.starts_with("log-");
  });
}

std::string host_of(const NodeSpec& node) {
  return node.address.starts_with("127.") ? "" : HostPort::parse(node.address).host;
}

}  // namespace

std::string make_identity() {
  const auto unix_s = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
  return fmt::format("{}-{}", unix_s, to_hex(make_cluster_key()).substr(0, 16));
}

bool prepare_witness(const Cluster& cluster, std::uint16_t witness, const std::string& identity) try {
  if (witness >= cluster.witnesses.size() || cluster.witnesses[witness].data_dir.empty()) {
    throw Error(fmt::format("the cluster has no witness {} with a data folder", witness));
  }
  if (identity.empty() || identity.size() > kLongestIdentity) {
    throw Error(fmt::format("an identity has 1 to {} characters", kLongestIdentity));
  }
  if (!cluster.identity.empty()) {
    return false;
  }
  const std::filesystem::path& folder = cluster.witnesses[witness].data_dir;
  if (!exists(folder)) {
    make_folder(folder);
    // Root may do this for a witness that runs as the owner of the folder above.
    if (const auto above = canonical(folder).parent_path();
        (status(above).permissions() & std::filesystem::perms::sticky_bit) == std::filesystem::perms::none) {
      copy_access(above, folder);
    }
  }
  if (holds_data(folder)) {
    return false;
  }
  record_birth(folder);
  replace_file(folder / kFoundingFile, identity + "\n");
  sync_ancestors(folder / kFoundingFile);
  const std::scoped_lock lock(prepared_here().mutex);
  prepared_here().witnesses.emplace(witness, identity);
  return true;
} catch (const std::filesystem::filesystem_error& error) {
  throw Error(error.what());
}

Founding take_founding(const Cluster& cluster, std::uint16_t witness) {
  const std::filesystem::path file = cluster.witnesses.at(witness).data_dir / kFoundingFile;
  std::error_code unreadable;
  if (!exists(file, unreadable) || read_text_file(file) != cluster.identity + "\n") {
    return Founding::kNone;
  }
  const std::scoped_lock lock(prepared_here().mutex);
  return prepared_here().witnesses.erase({witness, cluster.identity}) > 0 ? Founding::kSeen : Founding::kRead;
}

void write_identity(const std::filesystem::path& cluster_file, const std::string& identity) {
  const std::filesystem::path file = canonical(cluster_file);
  replace_file(file, fmt::format("identity = {}\n{}", toml_string(identity), read_text_file(file)));
  sync_ancestors(file);
}

bool IdentityWatch::poll() try {
  if (!has_come_ && Clock::now() >= due_) {
    due_ = Clock::now() + timers::kHeartbeat;
    has_come_ = !load_cluster(file_).identity.empty();
  }
  return has_come_;
} catch (const Error&) {
  return false;  // The file may be half copied.
}

bool found(Cluster& cluster) {
  if (!cluster.identity.empty()) {
    return false;
  }
  cluster.validate();
  if (std::ranges::count(cluster.witnesses, host_of(cluster.witnesses.front()), host_of) !=
      std::ssize(cluster.witnesses)) {
    throw Error("the witnesses are on several hosts; use `tallycast found`, or prepare_witness() on each");
  }
  const std::string identity = make_identity();
  bool is_new = true;
  for (std::size_t witness = 0; is_new && witness < cluster.witnesses.size(); ++witness) {
    is_new = prepare_witness(cluster, static_cast<std::uint16_t>(witness), identity);
  }
  // Another identity opens the folders that have data, and leaves the rest as lost.
  cluster.identity = is_new ? identity : make_identity();
  return is_new;
}

bool found(const std::filesystem::path& cluster_file) {
  if (!load_cluster(cluster_file).identity.empty()) {
    return false;
  }
  const Folder lock(absolute(cluster_file).parent_path());
  Cluster cluster = load_cluster(cluster_file);
  const bool was_named = !cluster.identity.empty();
  const bool is_new = found(cluster);
  if (!was_named) {
    write_identity(cluster_file, cluster.identity);
  }
  return is_new;
}

}  // namespace tallycast
