// Serves routes over HTTP/1.1, with a thread for each connection.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "detector/service/http.hpp"

namespace tallycast::service {

inline constexpr unsigned kMaxConnections = 1024;
inline constexpr std::size_t kMaxBodyBytes = std::size_t{1} << 20U;

class HttpServer {
 public:
  /// Listens at once. Paths under /v1/ need the bearer `token`. Throws Error if the address cannot be bound.
  HttpServer(std::string_view address, std::string token, Routes routes);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  HttpServer(HttpServer&&) = delete;
  HttpServer& operator=(HttpServer&&) = delete;
  /// Lets calls in progress answer, then closes every connection.
  ~HttpServer();

 private:
  class Daemon;
  std::unique_ptr<Daemon> daemon_;
};

}  // namespace tallycast::service
