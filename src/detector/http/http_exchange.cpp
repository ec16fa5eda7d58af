#include "detector/http/http_exchange.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <utility>
#include <vector>

#include "detector/http/channel.hpp"

namespace tallycast::detector {
namespace {

using enum HttpReply::Outcome;

constexpr std::size_t kLongestHead = std::size_t{64} << 10U;
/// A new connection sends a lost segment again after three round trips, and then the answer takes one.
constexpr int kTripsForLoss = 4;
constexpr std::string_view kEndOfHead = "\r\n\r\n";

std::string escaped(std::string_view text) {
  std::string out;
  for (const char letter : text) {
    out += absl::ascii_isalnum(letter) || letter == '.' ? std::string{letter}
                                                        : fmt::format("%{:02X}", static_cast<unsigned char>(letter));
  }
  return out;
}

std::string request_text(const Callee& callee, const Call& call) {
  std::string query;
  for (const auto& [name, value] : call.query) {
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', escaped(name), escaped(value));
  }
  return fmt::format(
      "{} {}{} HTTP/1.1\r\nHost: {}\r\nAuthorization: {}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n"
      "Connection: {}\r\n\r\n{}",
      verb_of(call.method), call.path, query, callee.address, callee.authorization, call.body.size(),
      callee.trust != nullptr ? "keep-alive" : "close", call.body);
}

/// As recv.
ssize_t read_more(Channel& channel, std::string& text) {
  std::array<char, 16'384> buffer;
  const ssize_t size = channel.read(buffer);
  text.append(buffer.data(), std::max<ssize_t>(size, 0));
  return size;
}

bool parse_head(const std::string& head, HttpReply& reply) {
  const std::vector<std::string> lines = absl::StrSplit(head, "\r\n");
  for (const std::string& line : std::span(lines).subspan(1)) {
    const std::pair<std::string, std::string> field = absl::StrSplit(line, absl::MaxSplits(':', 1));
    reply.headers.emplace(absl::AsciiStrToLower(field.first), absl::StripAsciiWhitespace(field.second));
  }
  const std::vector<std::string> words = absl::StrSplit(lines.front(), ' ');
  return words.size() > 1 && words[0].starts_with("HTTP/1.") && absl::SimpleAtoi(words[1], &reply.status);
}

HttpReply::Outcome read_reply(Channel& channel, std::size_t most_bytes, HttpReply& reply) {
  std::string& text = reply.body;
  std::size_t head_size = 0;
  while ((head_size = text.find(kEndOfHead)) == std::string::npos) {
    if (text.size() > kLongestHead) {
      return kTooLong;
    }
    if (read_more(channel, text) <= 0) {
      return kUnanswered;
    }
  }
  if (!parse_head(text.substr(0, head_size), reply)) {
    return kUnanswered;
  }
  text.erase(0, head_size + kEndOfHead.size());
  // With no length, the body ends with the connection.
  std::size_t length = 0;
  const bool has_length = absl::SimpleAtoi(reply.header("Content-Length"), &length);
  while (std::max(length, text.size()) <= most_bytes) {
    if (has_length && text.size() >= length) {
      return text.size() == length ? kAnswered : kUnanswered;
    }
    if (const ssize_t size = read_more(channel, text); size <= 0) {
      return size == 0 && !has_length ? kAnswered : kUnanswered;
    }
  }
  return kTooLong;
}

}  // namespace

std::string HttpReply::header(const char* name) const {
  const auto found = headers.find(absl::AsciiStrToLower(name));
  return found == headers.end() ? "" : found->second;
}

HttpReply make_call(const Callee& callee, const Call& call) {
  const HostPort server = HostPort::parse(callee.address);
  const bool is_secure = callee.trust != nullptr;
  const Duration timeout = call.timeout + (kTripsForLoss * callee.round_trip);
  std::unique_ptr<Channel> channel = is_secure ? Channel::rested(server, callee.trust) : nullptr;
  if (!channel) {
    channel = Channel::connect(server, timeout, callee.source);
    if (!channel) {
      return {kUnreachable};
    }
    using Handshake = Channel::Handshake;
    if (const Handshake shake = is_secure ? channel->secure(callee.trust, server.host) : Handshake::kDone;
        shake != Handshake::kDone) {
      return {shake == Handshake::kStranger ? kStranger : kNoTls};
    }
  }
  channel->begin_call(timeout + (call.trips * callee.round_trip));
  HttpReply reply{.asked = Clock::now()};
  if (channel->write(request_text(callee, call))) {
    reply.outcome = read_reply(*channel, callee.most_bytes, reply);
  }
  // A connection that has been refused may be ended at any time.
  if (is_secure && reply.outcome == kAnswered && reply.status == http_status::kOk &&
      reply.header("Connection") != "close") {
    Channel::rest(server, std::move(channel));
  }
  return reply;
}

}  // namespace tallycast::detector
