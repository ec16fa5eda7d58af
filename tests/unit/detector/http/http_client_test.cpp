#include "detector/http/http_client.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "runtime/config/host_port.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// Asks a server that sends `head`, and then `part` so many times, each after a pause.
HttpAnswer ask(const std::string& head, const std::string& part, int times, Duration pause,
               const std::string& token = "", const std::vector<PathSpec>& paths = {}) {
  const Descriptor listener(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_in address = HostPort{"127.0.0.1"}.socket_address();
  socklen_t size = sizeof address;
  checked(::bind(listener.fd(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  checked(::listen(listener.fd(), 1), "listen");
  ::getsockname(listener.fd(), reinterpret_cast<sockaddr*>(&address), &size);
  const std::jthread server([&] {
    const Descriptor socket(checked(::accept(listener.fd(), nullptr, nullptr), "accept"));
    const auto send = [&](const std::string& text) {
      return ::send(socket.fd(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
    };
    for (bool is_open = send(head); is_open && times-- > 0; is_open = send(part)) {
      std::this_thread::sleep_for(pause);
    }
    ::shutdown(socket.fd(), SHUT_WR);
    for (char byte = 0; ::recv(socket.fd(), &byte, 1, 0) > 0;) {
    }
  });
  Cluster cluster{.key = make_cluster_key(), .paths = paths};
  cluster.replicas.emplace_back().http = "127.0.0.1:" + std::to_string(ntohs(address.sin_port));
  return Client(cluster, token).ask({Role::kReplica, 0}, {.path = "/v1/status", .timeout = pause == 0s ? 20s : 500ms});
}

TEST(HttpClient, ItWaitsLongerInAClusterWithRegions) {
  const std::string answer = "HTTP/1.1 200 OK\r\n\r\n{}";
  EXPECT_TRUE(ask("", answer, 1, 700ms, "token", {{{"europe", "asia"}, 2s}}).ok());
}

TEST(HttpClient, AnAnswerThatTricklesIsGivenUp) {
  for (const char* head : {"HTTP/1.1 200 OK\r\nName: ", "HTTP/1.1 200 OK\r\n\r\n{}"}) {
    const Time start = Clock::now();
    EXPECT_THAT(ask(head, " ", 1000, 20ms, "token").error(), HasSubstr("no answer"));
    EXPECT_LT(Clock::now() - start, 15s);
  }
}

TEST(HttpClient, ALongAnswerMayTakeItsTime) {
  EXPECT_TRUE(ask("HTTP/1.1 200 OK\r\n\r\n{}", std::string(20'000, ' '), 60, 20ms, "token").ok());
}

TEST(HttpClient, ACallThatAProxyAnswersMayHaveArrived) {
  for (const char* token : {"", "token"}) {
    EXPECT_TRUE(ask("HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n", "", 0, 0s, token).is_lost);
  }
}

TEST(HttpClient, AnErrorOfAnEarlierReleaseKeepsItsFields) {
  const HttpAnswer answer =
      ask("HTTP/1.1 401 Unauthorized\r\n\r\n{\"error\":\"a repeat\",\"run\":7}", "", 0, 0s, "token");
  EXPECT_EQ(answer.error(), "a repeat");
  EXPECT_EQ(answer.body.value("run", 0), 7);
}

TEST(HttpClient, AnAnswerThatIsCutShortOrIsNotHttpIsLost) {
  EXPECT_TRUE(ask("HTTP/1.1 200 OK\r\ncontent-length:  3\r\n\r\n{}", " ", 1, 0s, "token").ok());
  for (const char* text :
       {"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n{}", "\r\n\r\n{}", "ICY 200 OK\r\n\r\n{}", ""}) {
    EXPECT_TRUE(ask(text, "", 0, 0s, "token").is_lost) << text;
  }
}

TEST(HttpClient, AnAnswerHasALargestSize) {
  EXPECT_THAT(ask("HTTP/1.1 200 OK\r\nContent-Length: 9999999999\r\n\r\n", "", 0, 0s).error(), HasSubstr("too long"));
  EXPECT_THAT(ask("HTTP/1.1 200 OK\r\n", "a: b\r\n", 20'000, 0s).error(), HasSubstr("too long"));
  EXPECT_THAT(ask("HTTP/1.1 200 OK\r\n\r\n", std::string(1U << 20U, ' '), 129, 0s).error(), HasSubstr("too long"));
}

}  // namespace
}  // namespace tallycast::detector
