// Serves routes over HTTP/1.1, inside TLS unless on loopback, with a thread for each connection.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "detector/config/node_name.hpp"
#include "detector/config/settings.hpp"
#include "detector/http/connections.hpp"
#include "detector/http/http.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

inline constexpr std::size_t kMaxBodyBytes = std::size_t{1} << 20U;
/// A signed call may carry all orders, or a whole change of prefixes.
inline constexpr std::size_t kMaxSignedBodyBytes = std::size_t{32} << 20U;
/// Clients' bodies that are longer than the first, and such answers as they have yet to read, take the second together.
/// Past that, a token gets more only while it has less than the third.
inline constexpr std::size_t kShortAnswerBytes = std::size_t{128} << 10U;
inline constexpr std::size_t kMaxUnreadBytes = std::size_t{64} << 20U;
inline constexpr std::size_t kSureBytesOfToken = std::size_t{4} << 20U;

class HttpServer {
 public:
  /// Takes the address. Calls wait until serve(). Throws Error if it cannot be bound.
  explicit HttpServer(std::string_view address);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  HttpServer(HttpServer&&) = delete;
  HttpServer& operator=(HttpServer&&) = delete;
  /// Lets calls in progress answer, then closes every connection.
  ~HttpServer();

  /// Paths under /v1/ need one of the `tokens`, which must outlive the server, or a signature for the node `self`.
  /// Those under /v1/peer/ need the latter. A signed call is taken once.
  void serve(const Settings& settings, NodeName self, const Tokens& tokens, HttpRoutes routes);

 private:
  class Daemon;

  Descriptor socket_;
  std::unique_ptr<Daemon> daemon_;
};

}  // namespace tallycast::detector
