// What a server's callers can take from it.
#include "detector/http/http_server.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "detector/http/call_signature.hpp"
#include "detector/http/channel.hpp"
#include "detector/http/turns.hpp"
#include "process/ports.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

constexpr const char* kToken = "a-token-of-enough-letters";
constexpr NodeName kSelf{Role::kReplica, 0};

TEST(Turns, ThoseThatGoOneAtATimeShareAThreadAndOutliveAnError) {
  Turns turns(1);
  std::set<std::thread::id> threads;
  const auto note_thread = [&] {
    threads.insert(std::this_thread::get_id());
    return HttpResponse{};
  };
  turns.take(note_thread);
  EXPECT_EQ(turns.take([]() -> HttpResponse { throw HttpError(http_status::kNotFound, "none"); }).status,
            http_status::kNotFound);
  std::jthread([&] { turns.take(note_thread); }).join();
  EXPECT_EQ(threads.size(), 1U);
}

class Serving : public testing::Test {
 protected:
  Serving() {
    const auto long_answer = [](const Request&) { return HttpResponse{.body = std::string(kMaxUnreadBytes / 4, ' ')}; };
    server.serve(settings, kSelf, tokens, {{"/v1/long", {Method::kGet, long_answer}}});
  }

  /// Reads only the first bytes of the answer, and leaves the connection open.
  std::string ask(std::string_view authorization) {
    Channel& channel = *channels.emplace_back(Channel::connect(HostPort::parse(address), 30s));
    EXPECT_TRUE(
        channel.write(fmt::format("GET /v1/long HTTP/1.1\r\nHost: a\r\nAuthorization: {}\r\n\r\n", authorization)));
    std::string first(100, ' ');
    EXPECT_GT(channel.read(first), 0);
    return first;
  }

  process::Ports ports;
  std::string address = ports.take_address();
  Settings settings{.cluster = {.key = make_cluster_key(), .replicas = {{.address = address, .http = address}}},
                    .token = kToken};
  Tokens tokens{settings.accepted_tokens()};
  HttpServer server{address};
  std::vector<std::unique_ptr<Channel>> channels;
};

TEST_F(Serving, LongAnswersAreRefusedWhileTooManyAreUnread) {
  const std::string bearer = fmt::format("Bearer {}", kToken);
  for (int i = 0; i < 4; ++i) {
    ASSERT_THAT(ask(bearer), StartsWith("HTTP/1.1 200"));
  }
  ASSERT_THAT(ask(bearer), StartsWith("HTTP/1.1 503"));
  for (const Time end = Clock::now() + 30s; channels.clear(), !ask(bearer).starts_with("HTTP/1.1 200");) {
    ASSERT_LT(Clock::now(), end);
  }
}

TEST_F(Serving, ANodesConnectionIsClosedOnceThatWouldNotUseItAgain) {
  ask(CallSignature::make(settings.cluster.key, {kSelf, "GET", "/v1/long", {}}, CallCounter().next(address), "")
          .text());
  std::string rest(4096, ' ');
  ssize_t size = 1;
  while (size > 0) {
    size = channels.back()->read(rest);
  }
  EXPECT_EQ(size, 0);
}

}  // namespace
}  // namespace tallycast::detector
