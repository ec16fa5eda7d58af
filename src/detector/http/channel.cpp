#include "detector/http/channel.hpp"

#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <list>
#include <map>
#include <mutex>
#include <tuple>
#include <utility>

#include "detector/http/certificates.hpp"
#include "detector/http/openssl.hpp"

namespace tallycast::detector {
namespace {

/// As on a link of 128 kbit/s.
constexpr Duration kTimeForByte = std::chrono::nanoseconds(62'500);
/// Enough for an actor that asks 400 ingresses, and within the files that a node keeps for itself.
constexpr std::size_t kMostResting = 512;
/// Each takes one of its server's places.
constexpr std::size_t kMostRestingAtOne = 8;

struct Resting {
  HostPort server;
  std::unique_ptr<Channel> channel;
  Time until;
};

struct Pool {
  std::mutex mutex;
  /// Newest first.
  std::list<Resting> channels;
};

Pool& pool() {
  static Pool all;
  return all;
}

}  // namespace

SSL_CTX* trust_in(const Cluster& cluster) {
  static std::mutex mutex;
  static std::map<std::pair<ClusterKey, std::optional<ClusterKey>>, SSL_CTX*> contexts;
  const std::scoped_lock lock(mutex);
  SSL_CTX*& known = contexts[{cluster.key, cluster.other_key}];
  known = known != nullptr ? known : trust_in_authorities(authorities_of(cluster));
  return known;
}

SSL_CTX* trust_in_authorities(const std::string& text) {
  // OpenSSL's own clean-up at exit must be set up first, so that it comes last.
  OPENSSL_init_ssl(0, nullptr);
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<SSL_CTX>> contexts;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<SSL_CTX>& known = contexts[text];
  if (!known) {
    auto context = owned(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
    require_ssl(SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) == 1);
    const auto in = owned(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
    while (BIO_ctrl_pending(in.get()) != 0) {
      const auto authority = owned(PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr), X509_free);
      // This fills its caches, which concurrent handshakes would otherwise do.
      X509_check_purpose(authority.get(), -1, 0);
      require_ssl(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1);
    }
    known = std::move(context);
  }
  return known.get();
}

Channel::Channel(Descriptor socket) : socket_(std::move(socket)), tls_(nullptr, SSL_free) {}

std::unique_ptr<Channel> Channel::connect(const HostPort& server, Duration timeout, in_addr source) {
  auto channel =
      std::make_unique<Channel>(Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)));
  channel->begin_call(timeout);
  const int socket = channel->socket_.fd();
  const sockaddr_in address = server.socket_address();
  const int on = 1;
  if (socket >= 0 && source.s_addr != INADDR_ANY) {
    // Choosing the port at once would make all servers share one range. If the host has lost the address, any will do.
    ::setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
    const sockaddr_in own{.sin_family = AF_INET, .sin_addr = source};
    std::ignore = ::bind(socket, reinterpret_cast<const sockaddr*>(&own), sizeof own);
  }
  int error = 0;
  socklen_t size = sizeof error;
  const bool is_connected =
      socket >= 0 && ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) == 0 &&
      (::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 || errno == EINPROGRESS) &&
      channel->await(POLLOUT) && ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) == 0 && error == 0;
  return is_connected ? std::move(channel) : nullptr;
}

void Channel::begin_call(Duration timeout) {
  timeout_ = timeout;
  deadline_ = Clock::now() + (2 * timeout);
}

// OpenSSL gets no socket, since its own writes would raise SIGPIPE, and its waits know no deadline.
Channel::Handshake Channel::secure(SSL_CTX* trust, const std::string& host) {
  tls_ = owned(SSL_new(trust), SSL_free);
  SSL_set0_rbio(tls_.get(), owned(BIO_new(BIO_s_mem()), BIO_free).release());
  SSL_set0_wbio(tls_.get(), owned(BIO_new(BIO_s_mem()), BIO_free).release());
  require_ssl(X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_.get()), host.c_str()) == 1);
  if (drive([this] { return SSL_connect(tls_.get()); }) == 1) {
    return Handshake::kDone;
  }
  return SSL_get_verify_result(tls_.get()) == X509_V_OK ? Handshake::kFailed : Handshake::kStranger;
}

ssize_t Channel::read(std::span<char> to) {
  return tls_ ? drive([&] { return SSL_read(tls_.get(), to.data(), static_cast<int>(to.size())); }) : receive(to);
}

bool Channel::write(std::span<const char> from) {
  // A record at a time, since OpenSSL's buffer would stay as large as the largest write.
  while (tls_ && !from.empty()) {
    const auto size = static_cast<int>(std::min<std::size_t>(from.size(), SSL3_RT_MAX_PLAIN_LENGTH));
    if (drive([&] { return SSL_write(tls_.get(), from.data(), size); }) != size) {
      return false;
    }
    from = from.subspan(size);
  }
  return send(from);
}

int Channel::drive(const std::function<int()>& step) {
  std::array<char, SSL3_RT_MAX_PACKET_SIZE> buffer;
  while (true) {
    ERR_clear_error();
    const int result = step();
    const int error = SSL_get_error(tls_.get(), result);
    for (int size = 0; (size = BIO_read(SSL_get_wbio(tls_.get()), buffer.data(), buffer.size())) > 0;) {
      if (!send(std::span(buffer).first(size))) {
        return -1;
      }
    }
    if (error != SSL_ERROR_WANT_READ) {
      return error == SSL_ERROR_NONE || error == SSL_ERROR_ZERO_RETURN ? result : -1;
    }
    const ssize_t got = receive(buffer);
    if (got <= 0 || BIO_write(SSL_get_rbio(tls_.get()), buffer.data(), static_cast<int>(got)) != got) {
      return -1;
    }
  }
}

ssize_t Channel::receive(std::span<char> to) {
  return move(POLLIN, [&] { return ::recv(socket_.fd(), to.data(), to.size(), MSG_DONTWAIT); });
}

bool Channel::send(std::span<const char> from) {
  while (!from.empty()) {
    const ssize_t sent =
        move(POLLOUT, [&] { return ::send(socket_.fd(), from.data(), from.size(), MSG_DONTWAIT | MSG_NOSIGNAL); });
    if (sent < 0) {
      return false;
    }
    from = from.subspan(sent);
  }
  return true;
}

// What has arrived is taken even after the deadline, which this process may have slept through.
bool Channel::await(short event) const {
  const Time end = std::min(deadline_, Clock::now() + timeout_);
  pollfd file{socket_.fd(), event};
  int ready = -1;
  for (errno = EINTR; ready < 0 && errno == EINTR;) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::max(end - Clock::now(), Duration::zero()));
    ready = ::poll(&file, 1, static_cast<int>(wait.count()));
  }
  return ready > 0;
}

ssize_t Channel::move(short event, const std::function<ssize_t()>& transfer) {
  while (await(event)) {
    if (const ssize_t size = transfer(); size >= 0 || errno != EAGAIN) {
      deadline_ += kTimeForByte * std::max<ssize_t>(size, 0);
      return size;
    }
  }
  return -1;
}

void Channel::rest(const HostPort& server, std::unique_ptr<Channel> channel) {
  auto& [mutex, channels] = pool();
  const std::scoped_lock lock(mutex);
  const Time now = Clock::now();
  channels.push_front({server, std::move(channel), now + kLongestRest});
  std::size_t at_server = 0;
  channels.remove_if([&](const Resting& one) {
    return one.server.port == server.port && one.server.host == server.host && ++at_server > kMostRestingAtOne;
  });
  while (channels.size() > kMostResting || channels.back().until < now) {
    channels.pop_back();
  }
}

std::unique_ptr<Channel> Channel::rested(const HostPort& server, const SSL_CTX* trust) {
  auto& [mutex, channels] = pool();
  const std::scoped_lock lock(mutex);
  const auto found = std::ranges::find_if(channels, [&](const Resting& one) {
    return one.server.port == server.port && one.server.host == server.host &&
           SSL_get_SSL_CTX(one.channel->tls_.get()) == trust;
  });
  if (found == channels.end()) {
    return nullptr;
  }
  Resting taken = std::move(*found);
  channels.erase(found);
  pollfd file{taken.channel->socket_.fd(), POLLIN};
  return taken.until > Clock::now() && ::poll(&file, 1, 0) == 0 ? std::move(taken.channel) : nullptr;
}

}  // namespace tallycast::detector
