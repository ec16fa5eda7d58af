// Requests, answers and routes, apart from the code that carries them.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::detector {

namespace http_status {
inline constexpr unsigned kOk = 200;
inline constexpr unsigned kMalformed = 400;
inline constexpr unsigned kUnauthorized = 401;
inline constexpr unsigned kForbidden = 403;
inline constexpr unsigned kNotFound = 404;
inline constexpr unsigned kWrongMethod = 405;
inline constexpr unsigned kConflict = 409;
inline constexpr unsigned kTooLarge = 413;
inline constexpr unsigned kInternal = 500;
inline constexpr unsigned kUnavailable = 503;
inline constexpr unsigned kTimedOut = 504;
}  // namespace http_status

/// A field of the 503 with which a starting node answers every token. A signed call would work.
inline constexpr const char* kTokensClosed = "tokens_closed";

using HttpQuery = std::vector<std::pair<std::string, std::string>>;

struct Request {
  HttpQuery query;
  std::string body;
  /// The name of its token, or kKeyHolder. Empty for a call that needs neither, and has neither.
  std::string caller;
  /// The name of the caller's role.
  std::string_view role;
  /// Throws HttpError if its token has been revoked. A handler that has waited calls it before it changes anything.
  std::function<void()> check_token = [] {};

  /// Every value of a parameter, in order.
  [[nodiscard]] std::vector<std::string_view> values(std::string_view name) const;
  /// Throws HttpError for any other parameter, since a misspelt `require` must not pass unnoticed.
  void allow_only(std::initializer_list<std::string_view> names) const;
  /// The parameter `count`, which must be the only one. Throws HttpError unless it is from 1 to `most`.
  [[nodiscard]] unsigned count(unsigned usual, unsigned most) const;
};

struct HttpResponse {
  unsigned status = http_status::kOk;
  std::string body;
  std::string content_type = "application/json";

  static HttpResponse json(const nlohmann::ordered_json& value, unsigned status = http_status::kOk);
  static HttpResponse error(unsigned status, std::string_view cause);
};

/// Thrown by a handler to answer with {"error": cause}.
class HttpError : public std::runtime_error {
 public:
  HttpError(unsigned status, const std::string& cause) : std::runtime_error(cause), status_(status) {}
  [[nodiscard]] unsigned status() const { return status_; }

 private:
  unsigned status_;
};

enum class Method : std::uint8_t { kGet, kPost };
constexpr std::string_view verb_of(Method method) { return method == Method::kPost ? "POST" : "GET"; }

/// A request, as a client makes it.
struct Call {
  std::string path;
  HttpQuery query;
  Method method = Method::kGet;
  std::string body;
  /// The longest silence. The whole call may take twice as long, and more only while its bytes keep coming.
  /// A Client adds what the way to a far region takes.
  Duration timeout = std::chrono::seconds(1);
  /// How many round trips to far regions the node itself may need, before it answers.
  int trips = 0;
};

struct HttpRoute {
  Method method = Method::kGet;
  /// Called from many threads at once. It may block, which delays only its own connection.
  std::function<HttpResponse(const Request&)> handle;
  /// It is called instead when there is no room for the caller's connection or body.
  std::function<void()> on_turned_away = [] {};
};

/// By path.
using HttpRoutes = std::map<std::string, HttpRoute, std::less<>>;

}  // namespace tallycast::detector
