#include "servers.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <csignal>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/run/interrupt.hpp"
#include "link.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/os/scheduling.hpp"

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;

constexpr Duration kElectionLimit = 60s;

}  // namespace

Duration cpu_time(const process::Child& child) {
  clockid_t clock{};
  timespec used{};
  if (::clock_getcpuclockid(child.pid(), &clock) == 0) {
    ::clock_gettime(clock, &used);
  }
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

Servers::Servers(const Setup& setup, std::string program, std::filesystem::path folder)
    : setup_(setup), program_(std::move(program)), folder_(std::move(folder)), servers_(setup.all_servers()) {
  for (Server& server : servers_) {
    server.port = ports_.take();
    server.route_port = ports_.take();
  }
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    start(index);
  }
  for (unsigned stream = 0; stream < setup.streams; ++stream) {
    leaders_.push_back(make_stream(stream));
  }
}

unsigned Servers::leader_for(std::uint16_t replica) const {
  return leaders_.empty() ? 0 : leaders_[replica % leaders_.size()];
}

Duration Servers::cpu_time() const {
  Duration used{};
  for (const Server& server : servers_) {
    used += server.earlier_cpu + (server.process ? peers::cpu_time(*server.process) : Duration{});
  }
  return used;
}

void Servers::check() {
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    std::optional<process::Child>& process = servers_[index].process;
    if (const std::optional<int> status = process ? process->wait() : std::nullopt) {
      throw Error(fmt::format("{} ended with status {}: {}", program_, *status, read_text_file(file(index, "log"))));
    }
  }
}

void Servers::strike(std::size_t server, bench::Harm harm) {
  Server& it = servers_.at(server);
  ++(harm == bench::Harm::kKill ? it.kills : it.pauses);
  if (it.process && it.kills > 0) {
    it.earlier_cpu += peers::cpu_time(*it.process);
    it.process.reset();
  } else if (it.process) {
    it.process->signal(SIGSTOP);
  }
}

void Servers::lift(std::size_t server, bench::Harm harm) {
  Server& it = servers_.at(server);
  --(harm == bench::Harm::kKill ? it.kills : it.pauses);
  if (it.kills + it.pauses > 0) {
    return;
  }
  if (it.process) {
    it.process->signal(SIGCONT);
  } else {
    start(server);
  }
}

std::string Servers::valkey_config(std::size_t index) const {
  return fmt::format(R"(bind 127.0.0.1
port {}
dir {:?}
save ""
appendonly {}
appenddirname log-{}
appendfsync always
auto-aof-rewrite-percentage 0
tcp-backlog 4096
io-threads {}
latency-tracking no
slowlog-log-slower-than -1
client-output-buffer-limit pubsub 256mb 0 0
)",
                     port(index), folder_.string(), setup_.fsync ? "yes" : "no", index, setup_.threads);
}

// A server's name is its index, by which a stream names its leader.
std::string Servers::nats_config(std::size_t index) const {
  std::string config = fmt::format(R"(server_name: "{}"
listen: "127.0.0.1:{}"
max_payload: 8MB
max_pending: 256MB
write_deadline: "10s"
)",
                                   index, port(index));
  if (!setup_.clustered()) {
    return config;
  }
  std::string routes;
  for (const Server& server : servers_) {
    routes += fmt::format("\"nats://127.0.0.1:{}\"\n", server.route_port);
  }
  return config + fmt::format(R"(cluster {{
name: peers
listen: "127.0.0.1:{}"
no_advertise: true
routes: [
{}]
}}
jetstream {{
store_dir: {:?}
{}}}
)",
                              servers_[index].route_port, routes, file(index, "store").string(),
                              setup_.fsync ? "sync_interval: always\n" : "");
}

std::filesystem::path Servers::file(std::size_t index, std::string_view extension) const {
  return folder_ / fmt::format("server-{}.{}", index, extension);
}

// The servers have the priority of Tallycast's switches, where the run may give it.
void Servers::start(std::size_t index) {
  const bool valkey = setup_.broker == Broker::kValkey;
  const std::filesystem::path config = file(index, "conf");
  std::ofstream(config) << (valkey ? valkey_config(index) : nats_config(index));
  std::vector<std::string> command{"/usr/bin/env", "nice", "-n", std::to_string(int{raw(Urgency::kSwitch)})};
  if (valkey) {
    command.insert(command.end(), {program_, config});
  } else {
    // Collecting less often helps, but never collecting makes a server touch fresh memory all the time.
    command.insert(command.end(),
                   {"env", fmt::format("GOMAXPROCS={}", setup_.threads), "GOGC=400", program_, "--config", config});
  }
  const process::Child& child = servers_[index].process.emplace(std::move(command), file(index, "log"));
  if (const sched_param lowest{1}; setup_.real_time) {
    ::sched_setscheduler(child.pid(), SCHED_FIFO, &lowest);
  }
}

// Until the servers have chosen a leader among them, a request gets an error or no answer.
unsigned Servers::make_stream(unsigned stream) {
  const nlohmann::json request{{"name", fmt::format("S{}", stream)},
                               {"subjects", {fmt::format("{}.{}", setup_.store_every > 1 ? "b" : "t.*", stream)}},
                               {"storage", "file"},
                               {"num_replicas", kStreamCopies}};
  const nlohmann::json::json_pointer leader("/cluster/leader");
  Link link(Broker::kNats, {port(0)}, "reply");
  nlohmann::json answer;
  for (const Time deadline = Clock::now() + kElectionLimit; !answer.contains(leader);) {
    check();
    if (Clock::now() > deadline) {
      throw Error(fmt::format("cannot make a stream: {} {}", answer.dump(), read_text_file(file(0, "log"))));
    }
    link.queue(fmt::format("$JS.API.STREAM.CREATE.S{}", stream), bytes_of(request.dump()), "reply");
    link.flush();
    bench::sleep_until(Clock::now() + 300ms);
    link.read([&](Bytes bytes) { answer = nlohmann::json::parse(text_of(bytes)); });
  }
  return static_cast<unsigned>(std::stoul(answer.at(leader).get<std::string>()));
}

}  // namespace tallycast::peers
