#include "detector/http/bounded_client.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <string>
#include <string_view>

namespace tallycast::service {
namespace {

constexpr std::size_t kLongestHead = std::size_t{64} << 10U;
/// As on a link of 128 kbit/s.
constexpr Duration kTimeForByte = std::chrono::nanoseconds(62'500);

}  // namespace

class BoundedClient::Connection : public httplib::Stream {
 public:
  Connection(BoundedClient& client, int socket)
      : client_(&client), socket_(socket), deadline_(Clock::now() + 2 * client.timeout_) {}

  [[nodiscard]] bool is_readable() const override { return !unread_.empty() || await(POLLIN); }
  [[nodiscard]] bool is_writable() const override { return await(POLLOUT); }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] int socket() const override { return socket_; }

  // The library reads the headers a byte at a time.
  ssize_t read(char* to, std::size_t size) override {
    if (unread_.empty()) {
      const ssize_t got =
          move(POLLIN, [this] { return ::recv(socket_, buffer_.data(), buffer_.size(), MSG_DONTWAIT); });
      if (got <= 0) {
        return got;
      }
      unread_ = {buffer_.data(), static_cast<std::size_t>(got)};
    }
    const std::size_t copied = unread_.copy(to, size);
    unread_.remove_prefix(copied);
    client_->bytes_read_ += copied;
    return client_->was_too_long() ? -1 : static_cast<ssize_t>(copied);
  }

  ssize_t write(const char* from, std::size_t size) override {
    return move(POLLOUT, [&] { return ::send(socket_, from, size, MSG_DONTWAIT | MSG_NOSIGNAL); });
  }

 private:
  /// What has arrived is taken even after the deadline, which this process may have slept through.
  [[nodiscard]] bool await(short event) const {
    const Time end = std::min(deadline_, Clock::now() + client_->timeout_);
    pollfd file{socket_, event};
    int ready = -1;
    for (errno = EINTR; ready < 0 && errno == EINTR;) {
      const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::max(end - Clock::now(), Duration::zero()));
      ready = ::poll(&file, 1, static_cast<int>(wait.count()));
    }
    return ready > 0;
  }

  ssize_t move(short event, const std::function<ssize_t()>& transfer) {
    while (await(event)) {
      if (const ssize_t size = transfer(); size >= 0 || errno != EAGAIN) {
        deadline_ += kTimeForByte * std::max<ssize_t>(size, 0);
        return size;
      }
    }
    return -1;
  }

  BoundedClient* client_;
  int socket_;
  Time deadline_;
  std::array<char, 16'384> buffer_{};
  std::string_view unread_;
};

BoundedClient::BoundedClient(const HostPort& server, Duration timeout, std::size_t most_bytes)
    : ClientImpl(server.host, server.port), timeout_(timeout), most_bytes_(most_bytes), room_(kLongestHead) {
  set_connection_timeout(timeout);
  set_tcp_nodelay(true);
  // No node compresses, and a short answer could unpack to any size.
  set_decompress(false);
}

httplib::Result BoundedClient::call(httplib::Request request) {
  request.response_handler = [this](const httplib::Response&) {
    room_ = bytes_read_ + most_bytes_;
    return true;
  };
  return send(request);
}

bool BoundedClient::process_socket(const Socket& socket, std::function<bool(httplib::Stream&)> callback) {
  Connection connection(*this, socket.sock);
  return callback(connection);
}

}  // namespace tallycast::service
