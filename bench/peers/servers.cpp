#include "servers.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <fstream>
#include <span>

#include "runtime/cluster_file.hpp"

namespace tallycast::peers {
namespace {

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  checked(::sched_getaffinity(0, sizeof allowed, &allowed), "cannot list the cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) {
      cores.push_back(core);
    }
  }
  return cores;
}

std::vector<std::string> on_cores(std::span<const int> cores) {
  return {"/usr/bin/env", "taskset", "--cpu-list", fmt::format("{}", fmt::join(cores, ","))};
}

}  // namespace

Servers::Servers(Setup setup, std::filesystem::path folder)
    : setup_(std::move(setup)), folder_(std::move(folder)), cores_(allowed_cores()) {
  const std::size_t count = setup_.servers + (has_primary() ? 1 : 0);
  const std::size_t needed = (count * setup_.threads) + (setup_.pinning == Pinning::kExclusive ? 1 : 0);
  if (setup_.pinning != Pinning::kNone && needed > cores_.size()) {
    throw Error(fmt::format("this pinning needs {} cores, and there are {}", needed, cores_.size()));
  }
  for (std::size_t index = 0; index < count; ++index) {
    ports_.push_back(free_ports_.take());
    route_ports_.push_back(free_ports_.take());
    start(index);
  }
}

std::uint16_t Servers::subscribe_port(std::uint16_t replica) const {
  return ports_[(replica % setup_.servers) + (has_primary() ? 1 : 0)];
}

std::uint16_t Servers::publish_port(std::uint16_t replica) const {
  return has_primary() ? ports_.front() : subscribe_port(replica);
}

std::vector<std::string> Servers::replica_prefix() const {
  const std::size_t taken = setup_.pinning == Pinning::kExclusive ? ports_.size() * setup_.threads : 0;
  return on_cores(std::span(cores_).subspan(taken));
}

void Servers::check() {
  for (std::size_t index = 0; index < children_.size(); ++index) {
    if (const std::optional<int> status = children_[index].wait()) {
      throw Error(
          fmt::format("{} ended with status {}: {}", setup_.program, *status, read_text_file(file(index, "log"))));
    }
  }
}

std::string Servers::valkey_config(std::size_t index) const {
  return fmt::format(R"(bind 127.0.0.1
port {}
dir {:?}
dbfilename {}.rdb
save ""
appendonly no
tcp-backlog 4096
io-threads {}
latency-tracking no
slowlog-log-slower-than -1
repl-diskless-sync-delay 0
repl-disable-tcp-nodelay no
client-output-buffer-limit pubsub 64mb 0 0
client-output-buffer-limit replica 1gb 0 0
{}
)",
                     ports_[index], folder_.string(), index, setup_.threads,
                     index > 0 ? fmt::format("replicaof 127.0.0.1 {}", ports_.front()) : "");
}

// Each server dials those before it, which makes a full mesh.
std::string Servers::nats_config(std::size_t index) const {
  std::string routes;
  for (const std::uint16_t port : std::span(route_ports_).first(index)) {
    routes += fmt::format("\"nats://127.0.0.1:{}\"\n", port);
  }
  return fmt::format(R"(listen: "127.0.0.1:{}"
max_payload: 8MB
max_pending: 64MB
write_deadline: "10s"
cluster {{
name: peers
listen: "127.0.0.1:{}"
no_advertise: true
routes: [
{}]
}}
)",
                     ports_[index], route_ports_[index], routes);
}

std::filesystem::path Servers::file(std::size_t index, std::string_view extension) const {
  return folder_ / fmt::format("server-{}.{}", index, extension);
}

void Servers::start(std::size_t index) {
  const bool valkey = setup_.broker == Broker::kValkey;
  const std::filesystem::path config = file(index, "conf");
  std::ofstream(config) << (valkey ? valkey_config(index) : nats_config(index));

  const std::span all(cores_);
  std::vector<std::string> command =
      on_cores(setup_.pinning == Pinning::kNone ? all : all.subspan(index * setup_.threads, setup_.threads));
  command.insert(command.end(), {"nice", "-n", std::to_string(setup_.nice)});
  if (valkey) {
    command.insert(command.end(), {setup_.program, config});
  } else {
    // Collecting less often helps, but never collecting makes a server touch fresh memory all the time.
    command.insert(command.end(), {"env", fmt::format("GOMAXPROCS={}", setup_.threads), "GOGC=400", setup_.program,
                                   "--config", config});
  }
  children_.emplace_back(std::move(command), file(index, "log"));
}

}  // namespace tallycast::peers
