// Lists of bans and attacks at a replica whose own actor is stale, and whose other actors are beyond a cut.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "detector/attacks/attack_search.hpp"
#include "detector/attacks/attacks_api.hpp"
#include "detector/http/channel.hpp"
#include "detector/http/http_server.hpp"
#include "process/ports.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

class ListsInACut : public testing::Test {
 protected:
  ListsInACut() {
    for (std::uint16_t id = 0; id < kMaxActors; ++id) {
      const std::string address = ports.take_address();
      settings.cluster.replicas.push_back({.address = address, .http = address});
      configuration->rules.actions.actors.push_back(id);
    }
  }

  void serve(std::uint16_t id, bool is_fresh) {
    const auto list = [is_fresh](const Request&) {
      return HttpResponse::json({{"fresh", is_fresh}, {"unheard", Json::array()}, {"attacks", Json::array()}});
    };
    servers.push_back(std::make_unique<HttpServer>(settings.cluster.replicas[id].http));
    servers.back()->serve(settings, {Role::kReplica, id}, tokens,
                          {{"/v1/peer/bans", {Method::kGet, list}}, {"/v1/peer/attacks", {Method::kGet, list}}});
  }

  /// A port whose queue is full ignores new connections, as a host beyond a cut does.
  void cut_off(std::uint16_t id) {
    const HostPort port = HostPort::parse(settings.cluster.replicas[id].http);
    const sockaddr_in address = port.socket_address();
    const int listener =
        listeners.emplace_back(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")).fd();
    const int yes = 1;
    ::setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    checked(::bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    checked(::listen(listener, 0), "listen");
    queued.push_back(Channel::connect(port, 30s));
  }

  bool is_fresh(const char* path, const HttpQuery& query = {}) const {
    const Roster roster(settings.cluster);
    const AttacksApi api({&roster, [this] { return silent; }, {Role::kReplica, 0}}, [this] { return configuration; });
    HttpRoutes routes;
    api.add_to(routes);
    return Json::parse(routes.at(path).handle({.query = query}).body).at("fresh") == true;
  }

  std::vector<std::uint16_t> silent{1, 2, 3};
  process::Ports ports;
  Settings settings{.cluster = {.key = make_cluster_key()}, .token = "a-token-of-enough-letters"};
  std::shared_ptr<Configuration> configuration = std::make_shared<Configuration>();
  Tokens tokens{settings.accepted_tokens()};
  std::vector<std::unique_ptr<HttpServer>> servers;
  std::vector<Descriptor> listeners;
  std::vector<std::unique_ptr<Channel>> queued;
};

TEST_F(ListsInACut, AStaleListDoesNotWaitForCallsToTimeOut) {
  serve(0, false);
  for (const std::uint16_t id : {1, 2, 3}) {
    cut_off(id);
  }
  const Time start = Clock::now();
  EXPECT_FALSE(is_fresh("/v1/bans"));
  EXPECT_LT(Clock::now() - start, 3 * 2s) << "each call would take 2 s";
  const auto expect_prompt_attacks = [this] {
    const Time asked = Clock::now();
    EXPECT_FALSE(is_fresh("/v1/attacks", {{"count", "5000"}}));
    EXPECT_LT(Clock::now() - asked, time_to_list(5000));
  };
  expect_prompt_attacks();
  silent = {0, 1, 2, 3};
  settings.cluster.paths = {{{"europe", "asia"}, 10ms}};
  for (NodeSpec& replica : settings.cluster.replicas) {
    replica.region = &replica == settings.cluster.replicas.data() ? "asia" : "europe";
  }
  expect_prompt_attacks();
}

TEST_F(ListsInACut, ASilentActorThatCanBeReachedIsStillAsked) {
  serve(0, false);
  cut_off(1);
  serve(3, true);
  EXPECT_TRUE(is_fresh("/v1/bans"));
  EXPECT_TRUE(is_fresh("/v1/attacks"));
}

}  // namespace
}  // namespace tallycast::detector
