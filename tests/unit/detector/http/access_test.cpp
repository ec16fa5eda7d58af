// TLS, between a client's channel and a server in the same process.
#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <thread>

#include "detector/http/certificates.hpp"
#include "detector/http/channel.hpp"
#include "detector/http/openssl.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using enum Channel::Handshake;

constexpr ClusterKey kOwnKey{1};
constexpr ClusterKey kOtherKey{2};
constexpr const char* kHost = "192.0.2.1";

void echo(const Certificate& certificate, const Descriptor& socket) {
  const auto context = owned(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  const auto tls = owned(SSL_new(context.get()), SSL_free);
  const std::string text = certificate.text + certificate.private_key;
  const auto in = owned(BIO_new_mem_buf(text.data(), -1), BIO_free);
  SSL_use_certificate(tls.get(), owned(PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr), X509_free).get());
  SSL_use_PrivateKey(tls.get(),
                     owned(PEM_read_bio_PrivateKey(in.get(), nullptr, nullptr, nullptr), EVP_PKEY_free).get());
  SSL_set_fd(tls.get(), socket.fd());
  SSL_set_accept_state(tls.get());
  for (char byte = 0; SSL_read(tls.get(), &byte, 1) == 1;) {
    SSL_write(tls.get(), &byte, 1);
  }
}

/// A channel, whose other end sends back what it gets.
struct Line {
  Line(const ClusterKey& key, const std::string& host) {
    std::array<int, 2> ends{};
    checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
    far_end = Descriptor(ends[0]);
    server = start_thread([this, certificate = Certificate::issue(key, {host})] { echo(certificate, far_end); });
    channel = std::make_unique<Channel>(Descriptor(ends[1]));
    channel->begin_call(60s);
  }

  Descriptor far_end;
  std::jthread server;
  std::unique_ptr<Channel> channel;
};

TEST(Channel, TrustsOnlyItsClustersKeysAndOnlyForTheAddressThatItCalls) {
  const auto shake = [](const ClusterKey& key, const std::string& host, const Cluster& cluster) {
    return Line(key, host).channel->secure(trust_in(cluster), kHost);
  };
  EXPECT_EQ(shake(kOwnKey, kHost, {.key = kOwnKey}), kDone);
  EXPECT_EQ(shake(kOwnKey, "192.0.2.2", {.key = kOwnKey}), kStranger);
  EXPECT_EQ(shake(kOtherKey, kHost, {.key = kOwnKey}), kStranger);
  EXPECT_EQ(shake(kOtherKey, kHost, {.key = kOwnKey, .other_key = kOtherKey}), kDone);
}

TEST(Channel, IsUsedAgainUnlessItsServerHasClosedIt) {
  SSL_CTX* const trust = trust_in({.key = kOwnKey});
  Line line(kOwnKey, kHost);
  ASSERT_EQ(line.channel->secure(trust, kHost), kDone);
  for (const char sent : {'a', 'b'}) {
    char got = 0;
    EXPECT_TRUE(line.channel->write({&sent, 1}));
    EXPECT_EQ(line.channel->read({&got, 1}), 1);
    EXPECT_EQ(got, sent);
    Channel::rest({kHost, 1}, std::exchange(line.channel, {}));
    EXPECT_EQ(Channel::rested({kHost, 2}, trust), nullptr);
    EXPECT_EQ(Channel::rested({kHost, 1}, trust_in({.key = kOtherKey})), nullptr);
    line.channel = Channel::rested({kHost, 1}, trust);
    ASSERT_NE(line.channel, nullptr);
  }
  Channel::rest({kHost, 1}, std::exchange(line.channel, {}));
  ::shutdown(line.far_end.fd(), SHUT_RDWR);
  EXPECT_EQ(Channel::rested({kHost, 1}, trust), nullptr);
}

}  // namespace
}  // namespace tallycast::detector
