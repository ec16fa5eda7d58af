// What a server's callers can take from it.
#include "detector/http/http_server.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "detector/http/call_signature.hpp"
#include "detector/http/channel.hpp"
#include "detector/http/turns.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

constexpr const char* kToken = "a-token-of-enough-letters";
constexpr const char* kOtherToken = "another-token-of-enough-letters";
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
    const auto publish = [this](const Request& request) {
      ++waiting;
      is_held.wait(true);
      request.check_token();
      return HttpResponse{};
    };
    server.serve(settings, kSelf, tokens,
                 {{"/v1/long", {Method::kGet, long_answer}},
                  {"/v1/publish", {Method::kPost, publish, [this] { ++turned_away; }}}});
  }
  void TearDown() override { release(); }

  void release() {
    is_held = false;
    is_held.notify_all();
  }
  /// Sends a publish, and returns whether that has reached its handler, where it waits for release().
  bool post(std::string_view token, std::size_t bytes) {
    const int before = waiting;
    const int refused = turned_away;
    Channel& channel = *channels.emplace_back(Channel::connect(HostPort::parse(address), 30s));
    EXPECT_TRUE(channel.write(
        fmt::format("POST /v1/publish HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{}",
                    token, bytes, std::string(bytes, ' '))));
    EXPECT_TRUE(rig::eventually([&] { return waiting > before || turned_away > refused; }));
    return waiting > before;
  }
  std::string last_answer() {
    std::string first(100, ' ');
    EXPECT_GT(channels.back()->read(first), 0);
    return first;
  }

  /// Reads only the first bytes of the answer, and leaves the connection open.
  std::string ask(std::string_view authorization) {
    Channel& channel = *channels.emplace_back(Channel::connect(HostPort::parse(address), 30s));
    EXPECT_TRUE(
        channel.write(fmt::format("GET /v1/long HTTP/1.1\r\nHost: a\r\nAuthorization: {}\r\n\r\n", authorization)));
    return last_answer();
  }

  process::Ports ports;
  std::string address = ports.take_address();
  Settings settings{.cluster = {.key = make_cluster_key(), .replicas = {{.address = address, .http = address}}},
                    .token = kToken};
  const TokenSpec usual = TokenSpec::of({"usual", TokenRole::kOperate}, kToken);
  Tokens tokens{{usual, TokenSpec::of({"other", TokenRole::kPublish}, kOtherToken)}};
  std::atomic<bool> is_held = true;
  std::atomic<int> waiting = 0;
  std::atomic<int> turned_away = 0;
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

TEST_F(Serving, BodiesPastTheirLimitAreRefusedOnlyToTheTokenThatTookTheRoom) {
  for (std::size_t bytes = 0; bytes < kMaxUnreadBytes; bytes += kMaxBodyBytes) {
    ASSERT_TRUE(post(kToken, kMaxBodyBytes));
  }
  ASSERT_FALSE(post(kToken, kShortAnswerBytes + 1));
  EXPECT_THAT(last_answer(), StartsWith("HTTP/1.1 503"));
  EXPECT_TRUE(post(kToken, kShortAnswerBytes));
  for (std::size_t bytes = 0; bytes < kSureBytesOfToken; bytes += kMaxBodyBytes) {
    EXPECT_TRUE(post(kOtherToken, kMaxBodyBytes));
  }
  EXPECT_FALSE(post(kOtherToken, kMaxBodyBytes));
  release();
  EXPECT_TRUE(rig::eventually([this] { return post(kToken, kMaxBodyBytes); }));
}

TEST_F(Serving, ACallThatHasWaitedIsRefusedIfItsTokenWasRevokedMeanwhile) {
  ASSERT_TRUE(post(kOtherToken, 10));
  tokens.list({usual});
  release();
  EXPECT_THAT(last_answer(), StartsWith("HTTP/1.1 401"));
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
