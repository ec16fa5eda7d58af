#include "detector/http/http_client.hpp"

#include <fmt/format.h>

#include <atomic>
#include <future>

#include "detector/bans/json_input.hpp"
#include "detector/http/bounded_client.hpp"
#include "detector/http/call_signature.hpp"
#include "detector/http/unparsed_answer.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::service {
namespace {

constexpr std::size_t kCallsAtOnce = 64;
/// The longest that a node asks for is an actor's whole history. An operator may ask for every alert.
constexpr std::size_t kLongestForNode = std::size_t{128} << 20U;
constexpr std::size_t kLongestForOperator = std::size_t{1} << 30U;

Answer failure(std::string_view cause) { return {0, {{"error", cause}}}; }

/// Whatever answers in the node's place, such as a proxy, may have passed the call on.
Answer lost(std::string_view cause, unsigned status = 0) {
  return {.status = status, .body = {{"error", cause}}, .is_lost = true};
}

}  // namespace

Answer Client::ask(NodeName node, const Call& call) const {
  if (!token_.empty()) {
    return send(node, call, std::nullopt);
  }
  // Clients are made for single calls, and a receiver must see one caller for the whole process.
  static CallCounter counter;
  const std::string& address = node.in(*cluster_).http;
  const CallNonce nonce = counter.next(address);
  Answer answer = send(node, call, nonce);
  if (answer.status != http_status::kUnauthorized || !answer.body.contains("run")) {
    return answer;
  }
  counter.learn(address, answer.body.at("run"));
  return send(node, call, counter.next(address));
}

Answer Client::send(NodeName node, const Call& call, const std::optional<CallNonce>& nonce) const {
  const std::string& address = node.in(*cluster_).http;
  if (address.empty()) {
    return failure("it has no http address in the cluster file");
  }
  std::optional<CallSignature> signature;
  if (nonce) {
    signature = CallSignature::make(
        cluster_->key, {node, call.method == Method::kPost ? "POST" : "GET", call.path, call.query}, *nonce, call.body);
  }
  httplib::Request request;
  request.set_header("Authorization", signature ? signature->text() : "Bearer " + token_);
  if (call.method == Method::kPost) {
    request.method = "POST";
    request.path = call.path;
    request.body = call.body;
    request.set_header("Content-Type", "application/json");
  } else {
    request.method = "GET";
    request.path = call.query.empty() ? call.path
                                      : httplib::append_query_params(call.path, {call.query.begin(), call.query.end()});
  }
  BoundedClient client(HostPort::parse(address), call.timeout, token_.empty() ? kLongestForNode : kLongestForOperator);
  const Time sent = Clock::now();
  const httplib::Result result = client.call(std::move(request));
  if (client.was_too_long()) {
    return lost(fmt::format("the answer from {} is too long", address));
  }
  if (!result) {
    const bool connected = result.error() == httplib::Error::Read || result.error() == httplib::Error::Write;
    Answer answer = failure(fmt::format("{} {}", connected ? "no answer from" : "cannot connect to", address));
    answer.is_lost =
        result.error() != httplib::Error::Connection && result.error() != httplib::Error::ConnectionTimeout;
    return answer;
  }
  const auto status = static_cast<unsigned>(result->status);
  if (signature &&
      !same_secret(result->get_header_value(kAnswerSignatureHeader), signature->of_answer(status, result->body))) {
    Answer answer = lost(fmt::format("what answers at {} has another cluster key, or is another node", address));
    answer.is_stranger = true;
    return answer;
  }
  const Time midway = sent + (Clock::now() - sent) / 2;
  if (signature && result->get_header_value("Content-Type") == kUnparsedType) {
    return {status, {{kUnparsedField, result->body}}, midway};
  }
  Json body = act::parse_json_or_null<Json>(result->body);
  if (!body.is_object()) {
    return lost(fmt::format("{} answered {} without JSON", address, result->status), http_status::kInternal);
  }
  if (nonce && status == http_status::kUnauthorized && body.value("run", Json()) == nonce->receiver_run) {
    return lost(fmt::format("{} has had this call before", address));
  }
  return {status, std::move(body), midway};
}

std::vector<Answer> Client::ask_all(std::span<const NodeName> nodes, const Call& call) const {
  std::vector<Answer> answers(nodes.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < nodes.size(); i = next++) {
      answers[i] = ask(nodes[i], call);
    }
  };
  std::vector<std::future<void>> workers(std::min(nodes.size(), kCallsAtOnce));
  for (std::future<void>& worker : workers) {
    // With no thread to be had, this one does the work when it waits.
    worker = std::async(std::launch::async | std::launch::deferred, work);
  }
  for (std::future<void>& worker : workers) {
    worker.get();
  }
  return answers;
}

Client operator_client(const Settings& settings) {
  return settings.detects() ? Client(settings.cluster, settings.token) : Client(settings.cluster);
}

}  // namespace tallycast::service
