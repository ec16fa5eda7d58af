// One HTTP call, with limits on its whole time and on the size of its answer, which the library lacks.
#pragma once

#include <httplib.h>

#include <cstddef>
#include <cstdint>

#include "runtime/host_port.hpp"
#include "tallycast/types.hpp"

namespace tallycast::service {

class BoundedClient : private httplib::ClientImpl {
 public:
  /// With the first three, nothing of the request has been sent.
  enum class Outcome : std::uint8_t { kUnreachable, kNoTls, kStranger, kUnanswered, kTooLong, kAnswered };

  /// `timeout` is as Channel's, and `most_bytes` is for the answer's body. `trust` is null for plain HTTP.
  BoundedClient(const HostPort& server, SSL_CTX* trust, Duration timeout, std::size_t most_bytes);

  Outcome call(httplib::Request request, httplib::Response& response);

 private:
  class Stream;

  [[nodiscard]] bool is_too_long() const { return bytes_read_ > room_; }

  HostPort server_;
  SSL_CTX* trust_;
  Duration timeout_;
  std::size_t most_bytes_;
  /// The bytes that may be read, which are few until the headers have ended.
  std::size_t room_;
  std::size_t bytes_read_ = 0;
};

}  // namespace tallycast::service
