#include "detector/service/first_start.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/cluster_file.hpp"
#include "runtime/folder.hpp"

namespace tallycast::service {
namespace {

constexpr std::string_view kName = "first-start";

}  // namespace

std::filesystem::path FirstStart::home() const { return absolute(settings_->file).parent_path(); }

std::filesystem::path FirstStart::ticket_of(std::uint16_t witness) const {
  return home() / fmt::format("{}-{}", kName, witness);
}

std::filesystem::path FirstStart::taken_by(std::uint16_t witness) const {
  return settings_->cluster.witnesses.at(witness).data_dir / kName;
}

void FirstStart::issue_tickets() const {
  for (std::size_t witness = 0; witness < settings_->cluster.witnesses.size(); ++witness) {
    replace_file(ticket_of(witness), "");
  }
}

bool FirstStart::has_ticket(std::uint16_t witness) const {
  std::error_code unreadable;
  return exists(ticket_of(witness), unreadable);
}

void FirstStart::use_up(std::uint16_t witness) const {
  if (has_ticket(witness)) {
    const Descriptor folder(
        checked(::open(home().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "cannot open " + home().string()));
    std::filesystem::remove(ticket_of(witness));
    checked(::fsync(folder.fd()), "cannot sync " + home().string());
  }
}

Cluster FirstStart::begin(std::uint16_t witness) const {
  Cluster cluster = settings_->cluster;
  const bool on_loopback =
      std::ranges::all_of(cluster.witnesses, [](const NodeSpec& node) { return node.address.starts_with("127."); });
  if (on_loopback && has_ticket(witness) && ::access(home().c_str(), W_OK) == 0) {
    make_folder(taken_by(witness).parent_path());
    replace_file(taken_by(witness), "");
    use_up(witness);
  }
  // The `init` of the releases 0.5 named a cluster, and left it to the operator to mark it.
  const bool is_from_init = !on_loopback && !cluster.name.empty() && settings_->detects();
  std::error_code unreadable;
  cluster.founded = (cluster.founded || is_from_init) && !exists(taken_by(witness), unreadable);
  return cluster;
}

void FirstStart::end(std::uint16_t witness) const {
  std::error_code gone;
  std::filesystem::remove(taken_by(witness), gone);
}

}  // namespace tallycast::service
