// A client's side of one HTTP/1.1 call, within limits of time and size. It knows only as much HTTP as nodes speak.
#pragma once

#include <netinet/in.h>
#include <openssl/types.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "detector/http/http.hpp"

namespace tallycast::detector {

struct HttpReply {
  /// With the first three, nothing of the request has been sent.
  enum class Outcome : std::uint8_t { kUnreachable, kNoTls, kStranger, kUnanswered, kTooLong, kAnswered };

  Outcome outcome = Outcome::kUnanswered;
  /// When the request left, which is after any handshake.
  Time asked;
  unsigned status = 0;
  /// The names are in lower case.
  std::map<std::string, std::string> headers;
  std::string body;

  /// Empty if there is none.
  [[nodiscard]] std::string header(const char* name) const;
};

struct Callee {
  std::string_view address;
  /// Null for plain HTTP.
  SSL_CTX* trust = nullptr;
  std::string authorization;
  /// For the body of its reply.
  std::size_t most_bytes = 0;
  /// Where a new connection leaves from.
  in_addr source{};
  /// The longest between any two regions.
  Duration round_trip{};
};

HttpReply make_call(const Callee& callee, const Call& call);

}  // namespace tallycast::detector
