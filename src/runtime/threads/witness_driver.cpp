#include "runtime/threads/witness_driver.hpp"

#include <fmt/format.h>

#include "runtime/config/host_port.hpp"
#include "runtime/disk/birth.hpp"
#include "runtime/disk/founding.hpp"
#include "runtime/os/test_hooks.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

/// Where the node serves HTTP, if that has the IP address of its datagrams.
std::optional<sockaddr_in> http_beside(const NodeSpec& node) try {
  const HostPort http = HostPort::parse(node.http);
  return http.host == HostPort::parse(node.address).host ? std::optional(http.socket_address()) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // Only the program needs one.
}

}  // namespace

WitnessDriver::WitnessDriver(const Cluster& cluster, std::uint16_t id) try
    : Driver(cluster, Role::kWitness, id),
      disk_(spec().data_dir, [this] { wake(); }),
      sums_(WitnessMachine::serves_sums(cluster) ? std::make_unique<SumsThread>(context(), socket()) : nullptr),
      machine_(context(), disk_, take_founding(cluster, id), Clock::now(), sums_.get()) {
  context().metrics.no_birth_times = has_birth_times(spec().data_dir) ? 0 : 1;
  if (const std::function<bool()> grow = machine_.leave_growth(); grow()) {
    grower_ = start_thread([grow](const std::stop_token& stop) {
      while (!stop.stop_requested() && grow()) {
      }
    });
  }
} catch (const std::bad_alloc&) {
  throw Error(kNoMemory);
}

void WitnessDriver::on_stranger(NodeId node, const sockaddr_in& address, Time now) {
  if (const Buffer frame = machine_.answer_stranger(node, now); !frame.empty()) {
    std::ignore = ::sendto(socket().fd(), frame.data(), frame.size(), MSG_DONTWAIT,
                           reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }
}

void WitnessDriver::before_poll() {
  Driver::before_poll();
  if (sums_ && sums_->lacks_memory()) {
    throw std::bad_alloc();
  }
  const std::optional<std::size_t> silent = machine_.silent_witness();
  if (std::exchange(probed_, silent) != silent) {
    probes_.clear();
  }
  if (!silent || Clock::now() < probe_due_) {
    return;
  }
  if (std::ranges::any_of(probes_, [](const PortProbe& probe) { return probe.outcome({}) == ECONNREFUSED; })) {
    machine_.on_port_closed(*silent);
  }
  probes_.clear();
  // A host refuses every connection to a closed port. Of datagrams it refuses only about one a second from each other
  // host, and the nodes' own traffic uses those up.
  if (const std::optional<sockaddr_in> http = http_beside(context().cluster.witnesses.at(*silent))) {
    probes_.emplace_back(*http, SOCK_STREAM);
  } else {
    // Such a witness may take no connections even while it runs, so a paused one is outlived as early as a dead one.
    // The datagram is for a firewall that passes nothing else.
    for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
      probes_.emplace_back(socket().address_of(node_id(Role::kWitness, *silent), context().shard()), type);
    }
  }
  probe_due_ = Clock::now() + timers::kLongestRoundTrip;
}

NodeStatus WitnessDriver::status() {
  NodeStatus status = Driver::status();
  if (sums_) {
    sums_->add_metrics(status.metrics);
  }
  if (disk_.is_copy() && !status.failed) {
    status.problems.insert(
        status.problems.begin(),
        fmt::format("The data folder {} is a copy, and may be old, so it counts as lost. The other two witnesses "
                    "rebuild it if they can. If you moved it, and this witness has not run since it was copied, run "
                    "`tallycast adopt`.",
                    spec().data_dir.string()));
  }
  return status;
}

bool WitnessDriver::accept_loss(std::uint64_t least_unix_s) {
  const auto held = lock();
  const auto unix_s = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
  return machine_.accept_loss(std::max(static_cast<std::uint64_t>(unix_s), least_unix_s), Clock::now());
}

void TestHooks::watch_sums(Node& node, std::function<void(const UpdateId&, bool is_summed)> sees) {
  auto& driver = dynamic_cast<WitnessDriver&>(node.driver());
  const auto held = driver.lock();
  const std::uint8_t shard = std::as_const(driver).context().shard();
  const auto watcher = [shard, sees = std::move(sees)](bool is_summed, const Update& update) {
    if (UpdateId id = update.header.id; !update.block.empty()) {
      id.shard = shard;
      sees(id, is_summed);
    }
  };
  driver.machine().watch(std::bind_front(watcher, false));
  if (SumsThread* const sums = driver.sums()) {
    sums->watch(std::bind_front(watcher, true));
  }
}

}  // namespace tallycast
