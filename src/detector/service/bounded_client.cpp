#include "detector/service/bounded_client.hpp"

#include <array>
#include <string>
#include <string_view>

#include "detector/service/access/channel.hpp"
#include "detector/service/http.hpp"

namespace tallycast::service {
namespace {

constexpr std::size_t kLongestHead = std::size_t{64} << 10U;

}  // namespace

class BoundedClient::Stream : public httplib::Stream {
 public:
  Stream(BoundedClient& client, Channel& channel) : client_(&client), channel_(&channel) {}

  [[nodiscard]] bool is_readable() const override { return true; }
  [[nodiscard]] bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] int socket() const override { return -1; }

  // The library reads the headers a byte at a time.
  ssize_t read(char* to, std::size_t size) override {
    if (unread_.empty()) {
      const ssize_t got = channel_->read(buffer_);
      if (got <= 0) {
        return got;
      }
      unread_ = {buffer_.data(), static_cast<std::size_t>(got)};
    }
    const std::size_t copied = unread_.copy(to, size);
    unread_.remove_prefix(copied);
    client_->bytes_read_ += copied;
    return client_->is_too_long() ? -1 : static_cast<ssize_t>(copied);
  }

  ssize_t write(const char* from, std::size_t size) override { return channel_->write({from, size}); }

 private:
  BoundedClient* client_;
  Channel* channel_;
  std::array<char, 16'384> buffer_{};
  std::string_view unread_;
};

BoundedClient::BoundedClient(const HostPort& server, SSL_CTX* trust, Duration timeout, std::size_t most_bytes)
    : ClientImpl(server.host, server.port),
      server_(server),
      trust_(trust),
      timeout_(timeout),
      most_bytes_(most_bytes),
      room_(kLongestHead) {
  // No node compresses, and a short answer could unpack to any size.
  set_decompress(false);
}

BoundedClient::Outcome BoundedClient::call(httplib::Request request, httplib::Response& response) {
  std::unique_ptr<Channel> channel = trust_ != nullptr ? Channel::rested(server_, trust_) : nullptr;
  if (!channel) {
    channel = Channel::connect(server_, timeout_);
    if (!channel) {
      return Outcome::kUnreachable;
    }
    using enum Channel::Handshake;
    if (const auto handshake = trust_ != nullptr ? channel->secure(trust_, server_.host) : kDone; handshake != kDone) {
      return handshake == kStranger ? Outcome::kStranger : Outcome::kNoTls;
    }
  }
  request.response_handler = [this](const httplib::Response&) {
    room_ = bytes_read_ + most_bytes_;
    return true;
  };
  channel->begin_call(timeout_);
  Stream stream(*this, *channel);
  if (httplib::Error error{}; !process_request(stream, request, response, trust_ == nullptr, error)) {
    return is_too_long() ? Outcome::kTooLong : Outcome::kUnanswered;
  }
  // A connection that has been refused may be ended at any time.
  if (trust_ != nullptr && response.status == http_status::kOk && response.get_header_value("Connection") != "close") {
    Channel::rest(server_, std::move(channel));
  }
  return is_too_long() ? Outcome::kTooLong : Outcome::kAnswered;
}

}  // namespace tallycast::service
