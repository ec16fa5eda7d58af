// One HTTP call, with limits on its whole time and on the size of its answer, which the library lacks.
#pragma once

#include <httplib.h>

#include <cstddef>
#include <functional>

#include "runtime/config/host_port.hpp"
#include "tallycast/types.hpp"

namespace tallycast::service {

class BoundedClient : private httplib::ClientImpl {
 public:
  /// A call fails after a silence of `timeout`, or when it has taken twice that beyond what its bytes need on a very
  /// narrow link. `most_bytes` is for the answer's body.
  BoundedClient(const HostPort& server, Duration timeout, std::size_t most_bytes);

  httplib::Result call(httplib::Request request);
  [[nodiscard]] bool was_too_long() const { return bytes_read_ > room_; }

 private:
  class Connection;

  bool process_socket(const Socket& socket, std::function<bool(httplib::Stream&)> callback) override;

  Duration timeout_;
  std::size_t most_bytes_;
  /// The bytes that may be read, which are few until the headers have ended.
  std::size_t room_;
  std::size_t bytes_read_ = 0;
};

}  // namespace tallycast::service
